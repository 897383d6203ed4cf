#include "chunk/maintenance/compactor.h"

#include <spdlog/spdlog.h>

#include "chunk/maintenance/throttle.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

// The first pass comes after this fraction of the period, and the pause then grows with the uptime.
// A node that restarts often would otherwise neither make a deletion durable nor remove a segment.
constexpr int kFirstPassDivisor = 5;
constexpr int kUptimePerPause = 3;
constexpr uint64_t kUrgentCompactionDivisor = 8;

// Ends early if the disk is low on space, and a large deletion has made more of it reclaimable.
Task<> wait_for_next_pass(ChunkStore& store, Duration pause, Duration poll_period) {
  const ChunkUsage initial_usage = store.get_usage();
  const bool is_urgent =
      initial_usage.available_bytes < initial_usage.total_bytes / kUrgentCompactionDivisor;
  do {
    const Duration step = is_urgent ? std::min(pause, poll_period) : pause;
    co_await sleep_for(step);
    pause -= step;
  } while (pause > Duration() &&
           store.get_usage().count_reclaimable_bytes() <= initial_usage.count_reclaimable_bytes());
}

Task<Status> evacuate_segment(ChunkStore& store, Throttle& throttle, SegmentId segment) {
  CO_ASSIGN_OR_RETURN(const std::vector<ChunkReference> chunks,
                      co_await store.list_segment_chunks(segment));
  co_return co_await throttle.process_chunks(chunks,
                                             std::bind_front(&ChunkStore::relocate_chunk, &store));
}

// For a disk whose reserve does not hold the live chunks of a segment. Returns whether that made
// space available.
Task<bool> punch_sparse_segments(ChunkStore& store, std::vector<SegmentId> segments,
                                 TimePoint deadline) {
  const uint64_t initial_bytes = store.get_available_bytes();
  for (const SegmentId segment : segments) {
    static_cast<void>(co_await store.punch_unused_ranges(segment));
    if (get_loop().get_time() >= deadline) break;
  }
  co_return store.get_available_bytes() > initial_bytes;
}

// Stops at `deadline` or once its copies have taken a quarter of the available space, so that
// emptied segments are removed while others remain to be compacted. Returns whether space was freed
// or a segment emptied.
Task<Result<bool>> run_compaction_pass(ChunkStore& store, Throttle& throttle, TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const std::vector<SegmentId> segments, co_await store.reclaim_segments());
  const uint64_t minimum_available_bytes = store.get_available_bytes() / 4 * 3;
  bool has_emptied_segment = false;
  for (const SegmentId segment : segments) {
    const Status status = co_await evacuate_segment(store, throttle, segment);
    has_emptied_segment |= status.has_value();
    reach_crash_point("chunk.segment_evacuated");
    if (has_error(status, ErrorCode::kNoSpace)) {
      co_return has_emptied_segment || co_await punch_sparse_segments(store, segments, deadline);
    }
    if (get_loop().get_time() >= deadline ||
        (has_emptied_segment && store.get_available_bytes() <= minimum_available_bytes)) {
      break;
    }
  }
  co_return has_emptied_segment;
}

}  // namespace

Task<> compact_forever(ChunkStore& store, MaintenanceOptions options) {
  Throttle throttle(options.compaction_bytes_per_second);
  Result<bool> has_emptied_segment = false;
  const TimePoint start_time = get_loop().get_time();
  Duration pause = options.compaction_period / kFirstPassDivisor;
  while (true) {
    co_await wait_for_next_pass(store,
                                has_emptied_segment.value_or(false) ? options.poll_period : pause,
                                options.poll_period);
    const Duration uptime = get_loop().get_time() - start_time;
    pause = std::min(uptime / kUptimePerPause, options.compaction_period);
    has_emptied_segment = co_await run_compaction_pass(
        store, throttle, get_loop().get_time() + options.compaction_period);
    if (!has_emptied_segment) {
      spdlog::warn("reclaiming chunk segments failed: {}",
                   describe_error(has_emptied_segment.error()));
    }
  }
}

}  // namespace reelfs::chunk
