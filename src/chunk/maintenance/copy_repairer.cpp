#include "chunk/maintenance/copy_repairer.h"

#include <spdlog/spdlog.h>

#include "chunk/maintenance/scrubber.h"

namespace reelfs::chunk {
namespace {

constexpr size_t kMaximumSuspectCount = 1U << 16;
// Covers the timeouts of several holders in a row.
constexpr Duration kRestoreTimeout = 1min;
// Repair runs at its full rate when the node has stored nothing else for this long.
constexpr Duration kClientWriteLifetime = 1s;

}  // namespace

CopyRepairer::CopyRepairer(const MaintenanceContext& context)
    : context_(context), throttle_(context.options.repair_bytes_per_second, [this] {
        return has_recent_client_writes();
      }) {}

bool CopyRepairer::has_recent_client_writes() {
  const TimePoint now = get_loop().get_time();
  const uint64_t count = context_.store.get_write_count();
  if (std::exchange(client_write_count_, count) != count) quiet_time_ = now + kClientWriteLifetime;
  return now < quiet_time_;
}

Task<Status> CopyRepairer::restore_chunks(std::span<const ChunkReference> chunks,
                                          std::function<bool()> should_stop) {
  return window_.process_chunks(
      chunks, std::bind_front(&CopyRepairer::restore_if_available, this, std::move(should_stop)));
}

Task<Status> CopyRepairer::restore_chunk(ChunkReference chunk) {
  const StorageTarget target = context_.own_target;
  CO_RETURN_IF_ERROR(co_await context_.peers.get_repair_channel(target).call(
      RestoreChunkRequest{chunk, target.disk}, kRestoreTimeout));
  ++context_.counters.restored_chunk_count;
  context_.counters.restored_bytes += chunk.size;
  co_return Status();
}

Task<Status> CopyRepairer::restore_if_available(const std::function<bool()>& should_stop,
                                                ChunkReference chunk) {
  if (should_stop()) co_return make_error(ErrorCode::kUnavailable, "the repair was preempted");
  Status status = co_await restore_chunk(chunk);
  if (has_error(status, ErrorCode::kNotFound) || has_error(status, ErrorCode::kCorruptData)) {
    co_return Status();
  }
  co_return status;
}

void CopyRepairer::add_suspect(const ChunkReference& chunk) {
  if (suspects_.size() < kMaximumSuspectCount) suspects_.try_emplace(chunk);
}

void CopyRepairer::collect_damaged_chunks() {
  for (const ChunkReference& chunk : context_.store.take_damaged_chunks()) {
    add_suspect(chunk);
    if (const auto suspect = suspects_.find(chunk); suspect != suspects_.end()) {
      suspect->second.is_damaged = true;
    } else {
      has_dropped_damage_ = true;
    }
  }
}

Task<> CopyRepairer::verify_segments_forever() {
  ChunkStore& store = context_.store;
  ScrubLog& log = store.get_scrub_log();
  while (true) {
    co_await sleep_for(context_.options.poll_period);
    bool has_changes = log.has_last_store_failed();
    Status status;
    while (status && suspects_.size() < kMaximumSuspectCount / 2) {
      if (std::exchange(has_dropped_damage_, false)) log.mark_suspect_segments_unverified();
      const std::optional<SegmentId> segment = log.take_unverified_segment();
      if (!segment) break;
      has_changes = is_verifying_segment_ = true;
      status = co_await verify_segment(store, throttle_, *segment,
                                       std::bind_front(&ChunkStore::verify_chunk, &store));
      if (!status) log.mark_segment_unverified(*segment);
      collect_damaged_chunks();
      is_verifying_segment_ = false;
    }
    if (has_changes) static_cast<void>(co_await store.store_scrub_log());
  }
}

Task<> CopyRepairer::repair_suspects_forever() {
  while (true) {
    co_await sleep_for(context_.options.poll_period);
    collect_damaged_chunks();
    if (!co_await verify_replacement()) continue;
    ChunkList due_chunks;
    for (const auto& [chunk, suspect] : suspects_) {
      if (suspect.attempt_time <= get_loop().get_time()) due_chunks.push_back(chunk);
    }
    static_cast<void>(co_await throttle_.process_chunks(
        due_chunks, std::bind_front(&CopyRepairer::examine_suspect, this)));
  }
}

Task<Status> CopyRepairer::examine_suspect(ChunkReference chunk) {
  if (unreadable_replacement_) co_return make_error(ErrorCode::kIoError);
  if (co_await repair_suspect(chunk)) {
    suspects_.erase(chunk);
  } else {
    suspects_[chunk] = {true, get_loop().get_time() + context_.options.repair_period};
  }
  co_return Status();
}

Task<bool> CopyRepairer::repair_suspect(ChunkReference chunk) {
  const CopyState state = co_await context_.store.verify_chunk(chunk);
  if (state == CopyState::kIntact) co_return true;
  if (state == CopyState::kMissing) {
    // Anti-entropy retries a missing copy. It cannot see a damaged one.
    if (is_group_member(context_.peers.get_map(), chunk.group, context_.own_target)) {
      const auto verdicts = co_await context_.query_verdicts({&chunk, 1}, false);
      if (verdicts.front() != ChunkVerdict::kUnreferenced) {
        static_cast<void>(co_await restore_chunk(chunk));
      }
    }
    co_return true;
  }
  ++context_.counters.damaged_chunk_count;
  const Status status = co_await restore_chunk(chunk);
  spdlog::warn("the copy of chunk {:x} of inode {} in group {} is damaged: {}", chunk.id.nonce,
               chunk.id.inode, chunk.group,
               status ? "replaced from another member" : describe_error(status.error()));
  if (status && co_await context_.store.verify_chunk(chunk) == CopyState::kCorrupt) {
    unreadable_replacement_ = chunk;
  }
  co_return status.has_value();
}

Task<bool> CopyRepairer::verify_replacement() {
  if (!unreadable_replacement_) co_return true;
  DiskMonitor& monitor = context_.store.get_disk_monitor();
  const CopyState state = co_await context_.store.verify_chunk(*unreadable_replacement_);
  if (state == CopyState::kCorrupt)
    monitor.record_error("a chunk is unreadable even after it was written again");
  // The deletion of the chunk says nothing about the disk.
  if (state != CopyState::kIntact && monitor.get_condition() == DiskCondition::kFailing)
    co_return false;
  unreadable_replacement_.reset();
  co_return true;
}

bool CopyRepairer::has_unrepaired_copy(ChunkGroupId group) const {
  if (has_dropped_damage_ || is_verifying_segment_ ||
      context_.store.get_scrub_log().has_unverified_segment()) {
    return true;
  }
  return std::ranges::any_of(suspects_, [&](const auto& suspect) {
    return suspect.first.group == group && suspect.second.is_damaged;
  });
}

}  // namespace reelfs::chunk
