#include "controller/capacity/returning_space.h"

#include <algorithm>

#include "chunk/peers.h"
#include "controller/placement/placement.h"

namespace reelfs::controller {
namespace {

// Garbage that does not shrink for this long stops counting, so that writes cannot wait for ever.
constexpr Duration kGarbageProgressTimeout = 60s;

uint64_t count_pending_bytes(const ClusterMap& map, const TargetStatus& status) {
  uint64_t pending_bytes = status.reclaimable_bytes;
  for (const auto& [group, byte_count] : status.chunk_groups) {
    if (!chunk::is_group_member(map, group, status.target)) pending_bytes += byte_count;
  }
  return pending_bytes < kMinimumWritableBytes ? 0 : pending_bytes;
}

}  // namespace

void ReturningSpace::record_targets(const ClusterMap& map, const TargetTable& targets,
                                    TimePoint now) {
  for (const TargetStatus& status : targets.list_targets()) {
    if (!status.is_alive) continue;
    Record& record = records_[status.target];
    const uint64_t pending_bytes = count_pending_bytes(map, status);
    if (record.pending_bytes == 0 || pending_bytes < record.pending_bytes)
      record.progress_time = now;
    record.writable_bytes = status.writable_bytes;
    record.pending_bytes = pending_bytes;
  }
}

uint64_t ReturningSpace::get_pending_bytes(StorageTarget target, TimePoint now) const {
  const auto record = records_.find(target);
  const bool has_progress =
      record != records_.end() && now - record->second.progress_time < kGarbageProgressTimeout;
  return has_progress ? record->second.pending_bytes : 0;
}

TargetTable ReturningSpace::add_absent_disks(TargetTable targets) const {
  // Nothing shows that a disk is full if it has been absent since this controller was elected.
  uint64_t assumed_bytes = kMinimumWritableBytes;
  for (const TargetStatus& status : targets.list_targets())
    assumed_bytes = std::max(assumed_bytes, status.writable_bytes);
  for (const TargetStatus& status : targets.list_targets()) {
    if (status.is_alive || status.state != NodeState::kActive) continue;
    const auto record = records_.find(status.target);
    const uint64_t writable_bytes =
        record == records_.end() ? assumed_bytes : record->second.writable_bytes;
    if (writable_bytes > 0) targets.assume_writable_bytes(status.target, writable_bytes);
  }
  return targets;
}

TargetTable ReturningSpace::add_to_targets(const ClusterMap& map, const TargetTable& targets,
                                           TimePoint now) const {
  const std::vector<uint32_t> racks = number_failure_domains(map.nodes, DomainLevel::kOuter);
  // A full disk can move members to a disk of its rack and kind on which space returns.
  const auto get_pool = [&](const TargetStatus& status) {
    return std::pair(racks[status.target.node.value], status.stores_bulk_data);
  };
  std::map<std::pair<uint32_t, bool>, uint64_t> shared_bytes;
  for (const TargetStatus& status : targets.list_targets()) {
    if (status.state != NodeState::kActive) continue;
    uint64_t& pool_bytes = shared_bytes[get_pool(status)];
    pool_bytes = std::max(pool_bytes, get_pending_bytes(status.target, now) / 2);
  }
  TargetTable forecast = add_absent_disks(targets);
  for (const TargetStatus& status : targets.list_targets()) {
    if (status.state != NodeState::kActive) continue;
    uint64_t writable_bytes =
        forecast.get_status(status.target).writable_bytes + get_pending_bytes(status.target, now);
    if (writable_bytes == 0 && status.is_alive) writable_bytes = shared_bytes[get_pool(status)];
    if (writable_bytes > 0) forecast.assume_writable_bytes(status.target, writable_bytes);
  }
  return forecast;
}

}  // namespace reelfs::controller
