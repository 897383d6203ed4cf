#include "chunk/inspection.h"

#include <algorithm>
#include <list>
#include <map>
#include <set>
#include <span>

#include "chunk/block_query.h"
#include "chunk/peers.h"
#include "chunk/store/segment_format.h"
#include "runtime/concurrency_limit.h"
#include "runtime/test_hooks.h"
#include "topology/repair_priority.h"

namespace reelfs::chunk {
namespace {

// A target reads up to this many chunks for one request.
constexpr size_t kVerificationPageSize = 128;

struct TargetCheck {
  std::vector<ChunkGroupId> groups;
  bool is_reachable = false;
  bool has_unread_range = false;
  std::set<ChunkGroupId> incomplete_groups;
};

Task<> probe_target(PeerPath path, DiskIndex disk, Duration timeout, TargetCheck& check) {
  const auto usage = co_await call_with_one_retry(path, GetChunkUsageRequest{disk}, timeout);
  check.is_reachable = usage.has_value();
  check.has_unread_range = usage && usage->has_unread_range;
}

Task<> check_target(PeerPath path, DiskIndex disk, Duration timeout,
                    std::vector<StorageTarget> unreachable_targets, TargetCheck& check) {
  FindIncompleteGroupsRequest request{.groups = std::exchange(check.groups, {}), .disk = disk};
  for (const StorageTarget peer : unreachable_targets) {
    if (peer.disk == kMetadataDisk) {
      request.unreachable_nodes.push_back(peer.node);
    } else {
      request.unreachable_data_disks.push_back(peer);
    }
  }
  const auto answer = co_await path.call(request, timeout);
  const std::vector<ChunkGroupId>& groups = answer ? *answer : request.groups;
  check.incomplete_groups.insert(groups.begin(), groups.end());
}

// Asks members of groups whether they lack chunks.
class GroupInspection {
 public:
  using Groups = std::vector<const ChunkGroupInfo*>;

  GroupInspection(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder, NodeId own_node,
                  Duration timeout)
      : peers_(endpoint, map_holder, own_node, LaneIndex()), timeout_(timeout) {}

  // The members compare themselves with a leaving member too, unless it is unreachable.
  Task<> probe_holders(const Groups& groups) {
    for (const ChunkGroupInfo* group : groups) {
      for (const StorageTarget target : list_holder_targets(peers_.get_map(), group->id))
        checks_.try_emplace(target);
    }
    std::vector<Task<>> probes;
    probes.reserve(checks_.size());
    for (auto& [target, check] : checks_) {
      if (get_target_state(peers_.get_map(), target) == NodeState::kRemoved) continue;
      probes.push_back(
          probe_target(peers_.get_maintenance_path(target.node), target.disk, timeout_, check));
    }
    co_await wait_for_all_with_limit(std::move(probes), kNodeCallConcurrency);
  }

  // Includes member `index` of `group` in compare_members.
  void add_member(const ChunkGroupInfo& group, size_t index) {
    checks_.at(group.get_member_target(index)).groups.push_back(get_stored_group(group, index));
  }

  // The members do not compare themselves with `ignored_targets`.
  Task<> compare_members(std::set<StorageTarget> ignored_targets = {}) {
    std::vector<StorageTarget> unreachable_targets;
    for (const auto& [target, check] : checks_) {
      if (!check.is_reachable || ignored_targets.contains(target))
        unreachable_targets.push_back(target);
    }
    std::vector<Task<>> comparisons;
    for (auto& [target, check] : checks_) {
      if (!check.is_reachable || check.groups.empty()) continue;
      comparisons.push_back(check_target(peers_.get_maintenance_path(target.node), target.disk,
                                         timeout_, unreachable_targets, check));
    }
    co_await wait_for_all_with_limit(std::move(comparisons), kNodeCallConcurrency);
  }

  [[nodiscard]] bool is_reachable(StorageTarget target) const {
    return checks_.at(target).is_reachable;
  }

  [[nodiscard]] bool has_unread_range(StorageTarget target) const {
    return checks_.at(target).has_unread_range;
  }

  // Requires that the member has been compared.
  [[nodiscard]] bool is_member_complete(const ChunkGroupInfo& group, size_t index) const {
    const TargetCheck& check = checks_.at(group.get_member_target(index));
    return check.is_reachable && !check.incomplete_groups.contains(get_stored_group(group, index));
  }

  [[nodiscard]] DegradedGroup describe_group(const ChunkGroupInfo& group) const {
    DegradedGroup entry{group.id};
    for (size_t index = 0; index < group.members.size(); ++index) {
      if (is_member_complete(group, index)) continue;
      const StorageTarget target = group.get_member_target(index);
      (is_reachable(target) ? entry.incomplete_members : entry.unreachable_members)
          .push_back(target);
    }
    return entry;
  }

 private:
  Peers peers_;
  Duration timeout_;
  std::map<StorageTarget, TargetCheck> checks_;
};

struct CopyCheck {
  ChunkReference chunk;
  CopyReport* report = nullptr;
};

Task<> verify_copies_on_target(rpc::Channel& channel, DiskIndex disk, Duration timeout,
                               Duration maximum_scrub_age, std::span<const CopyCheck> checks) {
  while (!checks.empty()) {
    const auto page = checks.first(std::min(checks.size(), kVerificationPageSize));
    VerifyChunksRequest request{.disk = disk, .maximum_scrub_age = maximum_scrub_age};
    for (const CopyCheck& check : page) request.chunks.push_back(check.chunk);
    const auto states = co_await call_with_one_retry(channel, std::move(request), timeout);
    if (!states || states->size() != page.size()) co_return;
    for (size_t index = 0; index < page.size(); ++index)
      page[index].report->state = (*states)[index];
    checks = checks.subspan(page.size());
  }
}

using CopyChecks = std::map<StorageTarget, std::vector<CopyCheck>>;

Task<> verify_copies(rpc::Endpoint& endpoint, const ClusterMap& map, Duration timeout,
                     Duration maximum_scrub_age, CopyChecks checks_by_target) {
  std::vector<Task<>> calls;
  calls.reserve(checks_by_target.size());
  for (const auto& [target, checks] : checks_by_target) {
    calls.push_back(verify_copies_on_target(get_maintenance_channel(endpoint, map, target.node),
                                            target.disk, timeout, maximum_scrub_age, checks));
  }
  co_await wait_for_all(std::move(calls));
}

// Returns the indexes of the blocks that no holder of `part`, a replicated chunk or a fragment, can
// read. Returns none if a holder does not answer.
Task<std::set<uint32_t>> find_unreadable_blocks(rpc::Endpoint& endpoint, const ClusterMap& map,
                                                ChunkReference part) {
  std::set<uint32_t> block_indexes;
  for (uint64_t offset = 0; offset < part.size; offset += kBlockSize)
    block_indexes.insert(static_cast<uint32_t>(offset / kBlockSize));
  std::vector<StorageTarget> holders = list_holder_targets(map, part.group);
  // A leaving member is asked first, because it deletes its part once the successor has it.
  std::ranges::reverse(holders);
  for (const StorageTarget holder : holders) {
    if (get_target_state(map, holder) == NodeState::kRemoved) continue;
    const ListReadableBlocksRequest request{part, holder.disk};
    const auto readable_indexes = co_await call_with_one_retry(
        get_maintenance_channel(endpoint, map, holder.node), request, kDefaultInspectionTimeout);
    if (!readable_indexes) co_return std::set<uint32_t>();
    for (const uint32_t index : *readable_indexes) block_indexes.erase(index);
  }
  co_return block_indexes;
}

}  // namespace

Task<std::vector<DegradedGroup>> find_degraded_groups(rpc::Endpoint& endpoint, ClusterMap map,
                                                      Duration timeout) {
  const ClusterMapHolder map_holder(std::make_shared<const ClusterMap>(std::move(map)));
  GroupInspection::Groups groups;
  for (const ChunkGroupInfo& group : map_holder.get_map().chunk_groups) groups.push_back(&group);
  GroupInspection inspection(endpoint, map_holder, kNoNode, timeout);
  co_await inspection.probe_holders(groups);
  for (const ChunkGroupInfo* group : groups) {
    for (size_t index = 0; index < group->members.size(); ++index)
      inspection.add_member(*group, index);
  }
  co_await inspection.compare_members();
  std::vector<DegradedGroup> degraded_groups;
  for (const ChunkGroupInfo* group : groups) {
    DegradedGroup entry = inspection.describe_group(*group);
    if (!entry.unreachable_members.empty() || !entry.incomplete_members.empty())
      degraded_groups.push_back(std::move(entry));
  }
  co_return degraded_groups;
}

Task<CopiedHandovers> find_copied_handovers(ShardRouter& router,
                                            std::shared_ptr<const ClusterMap> map,
                                            UnhealthyDisks unhealthy_disks) {
  ClusterMapHolder map_holder(map);
  map_holder.set_unhealthy_disks(std::move(unhealthy_disks));
  GroupInspection::Groups groups;
  for (const ChunkGroupInfo& group : map->chunk_groups) {
    if (!group.leaving_members.empty()) groups.push_back(&group);
  }
  GroupInspection inspection(router.get_endpoint(), map_holder, router.get_own_node(),
                             kDefaultInspectionTimeout);
  co_await inspection.probe_holders(groups);
  // A faulty disk answers the probe, but may never list its chunks.
  const auto is_working = [&](StorageTarget target) {
    return inspection.is_reachable(target) &&
           !is_disk_faulty(map_holder.get_disk_condition(target));
  };
  std::vector<Handover> handovers;
  std::set<StorageTarget> ignored_targets;
  for (const ChunkGroupInfo* group : groups) {
    for (Handover& handover : group->list_handovers()) {
      // Its timeout would delay all other handovers.
      if (map_holder.get_disk_condition(handover.successor) == DiskCondition::kStalled) continue;
      inspection.add_member(*group, handover.member_index);
      std::ranges::remove_copy_if(
          handover.predecessors, std::inserter(ignored_targets, ignored_targets.end()), is_working);
      handovers.push_back(std::move(handover));
    }
  }
  co_await inspection.compare_members(std::move(ignored_targets));

  const auto is_fully_compared = [&](StorageTarget target) {
    return is_working(target) && !inspection.has_unread_range(target);
  };
  const auto is_compared_or_removed = [&](StorageTarget target) {
    return is_fully_compared(target) || get_target_state(*map, target) == NodeState::kRemoved;
  };
  CopiedHandovers copied;
  for (Handover& handover : handovers) {
    const ChunkGroupInfo& group = map->chunk_groups[handover.group.value];
    const bool is_proven = std::ranges::all_of(handover.predecessors, is_compared_or_removed) ||
                           !may_have_unlisted_chunks(*map, group, is_fully_compared);
    if (!is_proven) copied.awaiting_audit.insert(handover);
    if (!inspection.is_member_complete(group, handover.member_index) &&
        !is_bug_planted("controller.finish_incomplete_handover")) {
      continue;
    }
    (is_proven ? copied.finished : copied.unproven).insert(std::move(handover));
  }
  co_return copied;
}

Task<std::vector<std::vector<CopyReport>>> verify_chunk_copies(rpc::Endpoint& endpoint,
                                                               ClusterMap map,
                                                               std::vector<ChunkReference> chunks,
                                                               Duration timeout,
                                                               Duration maximum_scrub_age) {
  std::vector<std::vector<CopyReport>> reports(chunks.size());
  CopyChecks checks_by_target;
  for (size_t index = 0; index < chunks.size(); ++index) {
    const std::vector<StoredChunk> parts = list_stored_chunks(map, chunks[index]);
    reports[index].reserve(parts.size());
    for (const auto& [chunk, target] : parts) {
      checks_by_target[target].push_back({chunk, &reports[index].emplace_back(CopyReport{target})});
    }
  }
  co_await verify_copies(endpoint, map, timeout, maximum_scrub_age, checks_by_target);

  const auto may_have_part = [&](const CopyReport& report) {
    return report.state == CopyState::kIntact ||
           (report.state == CopyState::kUnreachable &&
            get_target_state(map, report.target) != NodeState::kRemoved);
  };
  // The first element of a pair is the report of the successor.
  std::list<std::pair<CopyReport*, CopyReport>> predecessor_reports;
  CopyChecks predecessor_checks;
  for (const auto& [target, checks] : checks_by_target) {
    for (const auto& [chunk, report] : checks) {
      report->may_exist = may_have_part(*report);
      if (report->may_exist) continue;
      const ChunkGroupInfo& group = *find_chunk_group(map, chunk.group);
      for (const Handover& handover : group.list_handovers()) {
        if (handover.successor != target) continue;
        for (const StorageTarget predecessor : handover.predecessors) {
          predecessor_checks[predecessor].push_back(
              {chunk, &predecessor_reports.emplace_back(report, CopyReport{predecessor}).second});
        }
      }
    }
  }
  co_await verify_copies(endpoint, map, timeout, maximum_scrub_age, std::move(predecessor_checks));
  for (const auto& [report, predecessor_report] : predecessor_reports) {
    if (report->state == CopyState::kMissing && predecessor_report.state == CopyState::kIntact)
      *report = predecessor_report;
    report->may_exist |= may_have_part(predecessor_report);
  }
  co_return reports;
}

Task<bool> has_lost_block(rpc::Endpoint& endpoint, std::shared_ptr<const ClusterMap> map,
                          std::vector<ChunkSlice> slices, std::vector<CopyReport> reports) {
  const ChunkReference chunk = slices.front().chunk;
  // One element per fragment, or one for all copies.
  std::vector<std::set<uint32_t>> unreadable_blocks(is_stripe(chunk) ? reports.size() : 1);
  const std::vector<StoredChunk> parts = list_stored_chunks(*map, chunk);
  for (size_t index = 0; index < unreadable_blocks.size(); ++index) {
    if (reports.at(index).may_exist) continue;
    unreadable_blocks[index] =
        co_await find_unreadable_blocks(endpoint, *map, parts.at(index).chunk);
  }
  const ptrdiff_t required_count = is_stripe(chunk) ? chunk.data_fragment_count : 1;
  for (const ChunkSlice& slice : slices) {
    for (const auto& [part, offset, length] : list_stored_slices(slice)) {
      const FragmentIndex part_index = get_fragment_index(part.group).value_or(0);
      for (const uint32_t index : unreadable_blocks.at(part_index)) {
        if (index < offset / kBlockSize || index * kBlockSize >= offset + length) continue;
        const auto has_block = [&](const auto& indexes) { return !indexes.contains(index); };
        if (std::ranges::count_if(unreadable_blocks, has_block) < required_count) co_return true;
      }
    }
  }
  co_return false;
}

}  // namespace reelfs::chunk
