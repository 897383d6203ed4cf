#include "chunk/maintenance/scrubber.h"

#include "chunk/maintenance/throttle.h"

namespace reelfs::chunk {
namespace {

// Recovery and repair have the disk first after a restart.
constexpr Duration kMaximumFirstScrubDelay = 10min;
constexpr Duration kScrubCheckpointPeriod = 1min;
// The rate is divided by this while the disk has had other requests within kOtherRequestLifetime.
constexpr uint64_t kYieldingScrubRateDivisor = 3;
constexpr Duration kOtherRequestLifetime = 200ms;

class Scrubber {
 public:
  explicit Scrubber(const MaintenanceContext& context)
      : context_(context),
        store_(context.store),
        log_(store_.get_scrub_log()),
        throttle_(context.options.scrub_bytes_per_second,
                  std::bind_front(&Scrubber::has_other_requests, this), kYieldingScrubRateDivisor) {
  }

  Task<> run_passes() {
    const Duration period = context_.options.scrub_period;
    if (store_.get_usage().chunk_count > 0 || log_.get_progress().start_time)
      co_await sleep_for(std::min(period, kMaximumFirstScrubDelay));
    while (true) {
      ScrubProgress progress = log_.get_progress();
      if (progress.completed_start_time && !progress.remaining_segments) {
        const Duration pause = progress.completion_time + period - get_loop().get_wall_time();
        co_await sleep_for(std::clamp(pause, Duration::zero(), period));
      }
      if (!progress.remaining_segments) progress.start_time = get_loop().get_wall_time();
      co_await finish_pass(progress);
    }
  }

 private:
  // Later segments get only chunks that are new, or were verified when they were relocated.
  Task<> finish_pass(ScrubProgress progress) {
    SegmentRange range = progress.remaining_segments.value_or(store_.get_segment_range());
    TimePoint checkpoint_time = get_loop().get_time() + kScrubCheckpointPeriod;
    while (const std::optional<SegmentId> segment = store_.find_first_segment(range)) {
      progress.remaining_segments = range;
      log_.set_progress(progress);
      if (get_loop().get_time() >= checkpoint_time) {
        checkpoint_time = get_loop().get_time() + kScrubCheckpointPeriod;
        static_cast<void>(co_await store_.store_scrub_log());
      }
      if (!co_await verify_segment(store_, throttle_, *segment,
                                   std::bind_front(&Scrubber::scrub_chunk, this))) {
        log_.mark_segment_unverified(*segment);
      }
      range.begin = segment->get_next();
    }
    log_.set_progress({.start_time = progress.start_time,
                       .completed_start_time = progress.start_time,
                       .completion_time = get_loop().get_wall_time()});
    static_cast<void>(co_await store_.store_scrub_log());
  }

  Task<CopyState> scrub_chunk(ChunkReference chunk) {
    ++own_read_count_;
    const CopyState state = co_await store_.verify_chunk(chunk);
    context_.counters.scrubbed_bytes += chunk.size;
    co_return state;
  }

  bool has_other_requests() {
    const TimePoint now = get_loop().get_time();
    const uint64_t count = store_.get_write_count() + store_.get_read_count() - own_read_count_;
    if (std::exchange(other_request_count_, count) != count)
      quiet_time_ = now + kOtherRequestLifetime;
    return now < quiet_time_;
  }

  const MaintenanceContext& context_;
  ChunkStore& store_;
  ScrubLog& log_;
  Throttle throttle_;
  uint64_t own_read_count_ = 0;
  uint64_t other_request_count_ = 0;
  TimePoint quiet_time_ = TimePoint::min();
};

Task<Status> require_examination(Task<CopyState> verification) {
  if (co_await verification == CopyState::kUnreachable)
    co_return make_error(ErrorCode::kUnavailable);
  co_return Status();
}

}  // namespace

Task<Status> verify_segment(ChunkStore& store, Throttle& throttle, SegmentId segment,
                            std::function<Task<CopyState>(ChunkReference)> verify_chunk) {
  // The store adds a finding for each failed read.
  const uint64_t finding_count = store.get_scrub_log().get_finding_count(segment);
  CO_ASSIGN_OR_RETURN(const ChunkList chunks, co_await store.list_segment_chunks(segment));
  const auto examine_chunk = [&](ChunkReference chunk) {
    return require_examination(verify_chunk(chunk));
  };
  CO_RETURN_IF_ERROR(co_await throttle.process_chunks(chunks, examine_chunk));
  store.get_scrub_log().record_intact_segment(segment, finding_count);
  co_return Status();
}

Task<> scrub_forever(const MaintenanceContext& context) {
  Scrubber scrubber(context);
  co_await scrubber.run_passes();
}

}  // namespace reelfs::chunk
