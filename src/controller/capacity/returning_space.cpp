#include "controller/capacity/returning_space.h"

#include <algorithm>

#include "chunk/peers.h"
#include "controller/placement/placement.h"

namespace reelfs::controller {
namespace {

// Garbage that does not shrink for this long stops counting, so that writes cannot wait for ever.
constexpr Duration kGarbageProgressTimeout = 60s;

// True if `source` keeps its chunks of `group` because their destination is full.
bool is_move_blocked(const ClusterMap& map, const TargetTable& targets, ChunkGroupId group,
                     StorageTarget source) {
  const auto is_full_destination = [&](StorageTarget member) {
    const TargetStatus& status = targets.get_status(member);
    return status.is_full() && status.reclaimable_bytes < kMinimumWritableBytes &&
           chunk::is_receiving_member(map, group, member);
  };
  return std::ranges::count(chunk::list_holder_targets(map, group), source) > 0 &&
         std::ranges::any_of(chunk::list_member_targets(map, group), is_full_destination);
}

uint64_t count_pending_bytes(const ClusterMap& map, const TargetTable& targets,
                             const TargetStatus& status) {
  uint64_t pending_bytes = status.reclaimable_bytes;
  for (const auto& [group, byte_count] : status.chunk_groups) {
    if (!chunk::is_group_member(map, group, status.target) &&
        !is_move_blocked(map, targets, group, status.target)) {
      pending_bytes += byte_count;
    }
  }
  return pending_bytes < kMinimumWritableBytes ? 0 : pending_bytes;
}

// Returns the bytes of the smallest member of `source` that may move to `destination`. A node has
// at most one copy of a chunk, but can have several fragments of a stripe.
std::optional<uint64_t> find_smallest_movable_member(const ClusterMap& map,
                                                     const TargetStatus& source,
                                                     StorageTarget destination) {
  std::optional<uint64_t> smallest_bytes;
  for (const auto& [group, byte_count] : source.chunk_groups) {
    if (byte_count == 0 || !chunk::is_group_member(map, group, source.target)) continue;
    const ChunkGroupInfo& info = *chunk::find_chunk_group(map, group);
    if (info.is_encoded() || destination.node == source.target.node ||
        std::ranges::count(info.members, destination.node) == 0) {
      smallest_bytes = std::min(byte_count, smallest_bytes.value_or(byte_count));
    }
  }
  return smallest_bytes;
}

}  // namespace

void ReturningSpace::record_targets(const ClusterMap& map, const TargetTable& targets,
                                    TimePoint now) {
  for (const TargetStatus& status : targets.list_targets()) {
    if (!status.is_alive) continue;
    Record& record = records_[status.target];
    const uint64_t pending_bytes = count_pending_bytes(map, targets, status);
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
  struct Destination {
    StorageTarget target;
    uint64_t pending_bytes = 0;
    // Includes pending_bytes, and excludes the members that the forecast has moved there.
    uint64_t remaining_bytes = 0;
  };
  std::map<std::pair<uint32_t, bool>, Destination> destinations;
  TargetTable forecast = add_absent_disks(targets);
  for (const TargetStatus& status : targets.list_targets()) {
    const uint64_t pending_bytes = get_pending_bytes(status.target, now);
    if (status.state != NodeState::kActive || pending_bytes == 0) continue;
    const uint64_t writable_bytes =
        forecast.get_status(status.target).writable_bytes + pending_bytes;
    forecast.assume_writable_bytes(status.target, writable_bytes);
    Destination& destination = destinations[get_pool(status)];
    if (pending_bytes > destination.pending_bytes)
      destination = {status.target, pending_bytes, writable_bytes};
  }
  for (const TargetStatus& status : targets.list_targets()) {
    const auto entry = destinations.find(get_pool(status));
    if (status.state != NodeState::kActive || !forecast.get_status(status.target).is_full() ||
        entry == destinations.end()) {
      continue;
    }
    Destination& destination = entry->second;
    const auto member_bytes = find_smallest_movable_member(map, status, destination.target);
    if (!member_bytes) continue;
    // The source must become writable, and the destination stay so.
    const uint64_t moved_bytes = std::max(*member_bytes, kMinimumWritableBytes);
    if (moved_bytes + kMinimumWritableBytes > destination.remaining_bytes) continue;
    destination.remaining_bytes -= moved_bytes;
    forecast.assume_writable_bytes(status.target, moved_bytes);
  }
  return forecast;
}

}  // namespace reelfs::controller
