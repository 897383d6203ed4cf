#include "chunk/inspection.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "chunk/peers.h"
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
  std::set<ChunkGroupId> incomplete_groups;
};

Task<> probe_target(rpc::Channel& channel, DiskIndex disk, Duration timeout, TargetCheck& check) {
  check.is_reachable =
      (co_await call_with_one_retry(channel, GetChunkUsageRequest{disk}, timeout)).has_value();
}

Task<> check_target(rpc::Channel& channel, DiskIndex disk, Duration timeout,
                    std::vector<StorageTarget> unreachable_targets, TargetCheck& check) {
  FindIncompleteGroupsRequest request{.groups = std::exchange(check.groups, {}), .disk = disk};
  for (const StorageTarget peer : unreachable_targets) {
    if (peer.disk == kMetadataDisk) {
      request.unreachable_nodes.push_back(peer.node);
    } else {
      request.unreachable_data_disks.push_back(peer);
    }
  }
  const auto answer = co_await channel.call(request, timeout);
  const std::vector<ChunkGroupId>& groups = answer ? *answer : request.groups;
  check.incomplete_groups.insert(groups.begin(), groups.end());
}

// Asks members of groups whether they lack chunks.
class GroupInspection {
 public:
  using Groups = std::vector<const ChunkGroupInfo*>;

  GroupInspection(rpc::Endpoint& endpoint, const ClusterMap& map, Duration timeout)
      : endpoint_(endpoint), map_(map), timeout_(timeout) {}

  // The members compare themselves with a leaving member too, unless it is unreachable.
  Task<> probe_holders(const Groups& groups) {
    for (const ChunkGroupInfo* group : groups) {
      for (const StorageTarget target : list_holder_targets(map_, group->id))
        checks_.try_emplace(target);
    }
    std::vector<Task<>> probes;
    probes.reserve(checks_.size());
    for (auto& [target, check] : checks_)
      probes.push_back(probe_target(get_channel(target), target.disk, timeout_, check));
    co_await wait_for_all_with_limit(std::move(probes), kNodeCallConcurrency);
  }

  // Asks the reachable members; if `is_receiving` is set, only those for which it is true.
  Task<> compare_members(const Groups& groups, std::optional<bool> is_receiving) {
    for (const ChunkGroupInfo* group : groups) {
      for (size_t index = 0; index < group->members.size(); ++index) {
        if (is_receiving && *is_receiving != group->is_member_receiving(index)) continue;
        checks_.at(group->get_member_target(index))
            .groups.push_back(get_stored_group(*group, index));
      }
    }
    std::vector<StorageTarget> unreachable_targets;
    for (const auto& [target, check] : checks_) {
      if (!check.is_reachable) unreachable_targets.push_back(target);
    }
    std::vector<Task<>> comparisons;
    for (auto& [target, check] : checks_) {
      if (!check.is_reachable || check.groups.empty()) continue;
      comparisons.push_back(
          check_target(get_channel(target), target.disk, timeout_, unreachable_targets, check));
    }
    co_await wait_for_all_with_limit(std::move(comparisons), kNodeCallConcurrency);
  }

  [[nodiscard]] bool is_reachable(StorageTarget target) const {
    return checks_.at(target).is_reachable;
  }

  [[nodiscard]] DegradedGroup describe_group(const ChunkGroupInfo& group) const {
    DegradedGroup entry{group.id};
    for (size_t index = 0; index < group.members.size(); ++index) {
      const StorageTarget target = group.get_member_target(index);
      if (!is_reachable(target)) entry.unreachable_members.push_back(target);
      if (checks_.at(target).incomplete_groups.contains(get_stored_group(group, index)))
        entry.incomplete_members.push_back(target);
    }
    return entry;
  }

  // True if, by the answers so far, `group` is as complete as it can become: only members that are
  // given up are missing, and the successors could read every chunk.
  [[nodiscard]] bool can_finish_handover(const ChunkGroupInfo& group) const {
    const DegradedGroup entry = describe_group(group);
    const auto is_given_up = [&](StorageTarget target) {
      return get_target_state(map_, target) != NodeState::kActive &&
             !is_receiving_member(map_, group.id, target);
    };
    return (entry.incomplete_members.empty() ||
            is_bug_planted("controller.finish_incomplete_handover")) &&
           std::ranges::all_of(entry.unreachable_members, is_given_up) &&
           count_source_members(group, std::bind_front(&GroupInspection::is_reachable, this)) >=
               group.get_required_member_count();
  }

 private:
  rpc::Channel& get_channel(StorageTarget target) {
    return get_maintenance_channel(endpoint_, map_, target.node);
  }

  rpc::Endpoint& endpoint_;
  const ClusterMap& map_;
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

}  // namespace

Task<std::vector<DegradedGroup>> find_degraded_groups(rpc::Endpoint& endpoint, ClusterMap map,
                                                      Duration timeout) {
  GroupInspection::Groups groups;
  for (const ChunkGroupInfo& group : map.chunk_groups) groups.push_back(&group);
  GroupInspection inspection(endpoint, map, timeout);
  co_await inspection.probe_holders(groups);
  co_await inspection.compare_members(groups, std::nullopt);
  std::vector<DegradedGroup> degraded_groups;
  for (const ChunkGroupInfo* group : groups) {
    DegradedGroup entry = inspection.describe_group(*group);
    if (!entry.unreachable_members.empty() || !entry.incomplete_members.empty())
      degraded_groups.push_back(std::move(entry));
  }
  co_return degraded_groups;
}

Task<std::vector<ChunkGroupInfo>> find_finished_handovers(rpc::Endpoint& endpoint,
                                                          std::shared_ptr<const ClusterMap> map) {
  GroupInspection::Groups groups;
  for (const ChunkGroupInfo& group : map->chunk_groups) {
    if (!group.leaving_members.empty()) groups.push_back(&group);
  }
  GroupInspection inspection(endpoint, *map, kDefaultInspectionTimeout);
  co_await inspection.probe_holders(groups);
  // A handover takes hours, so the other members are asked only when the successors are complete.
  for (const bool is_receiving : std::array{true, false}) {
    co_await inspection.compare_members(groups, is_receiving);
    std::erase_if(groups, [&](const ChunkGroupInfo* group) {
      return !inspection.can_finish_handover(*group);
    });
  }
  std::vector<ChunkGroupInfo> finished_groups;
  for (const ChunkGroupInfo* group : groups) finished_groups.push_back(*group);
  co_return finished_groups;
}

Task<std::vector<std::vector<CopyReport>>> verify_chunk_copies(rpc::Endpoint& endpoint,
                                                               ClusterMap map,
                                                               std::vector<ChunkReference> chunks,
                                                               Duration timeout,
                                                               Duration maximum_scrub_age) {
  if (map.feature_version < kFeatureVersion2) maximum_scrub_age = {};
  std::vector<std::vector<CopyReport>> reports(chunks.size());
  std::map<StorageTarget, std::vector<CopyCheck>> checks_by_target;
  for (size_t index = 0; index < chunks.size(); ++index) {
    const std::vector<StoredChunk> parts = list_stored_chunks(map, chunks[index]);
    reports[index].reserve(parts.size());
    for (const auto& [chunk, target] : parts) {
      checks_by_target[target].push_back({chunk, &reports[index].emplace_back(CopyReport{target})});
    }
  }
  std::vector<Task<>> calls;
  calls.reserve(checks_by_target.size());
  for (const auto& [target, checks] : checks_by_target) {
    calls.push_back(verify_copies_on_target(get_maintenance_channel(endpoint, map, target.node),
                                            target.disk, timeout, maximum_scrub_age, checks));
  }
  co_await wait_for_all(std::move(calls));
  co_return reports;
}

}  // namespace reelfs::chunk
