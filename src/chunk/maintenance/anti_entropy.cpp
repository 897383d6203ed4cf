#include "chunk/maintenance/anti_entropy.h"

#include "chunk/validation.h"
#include "runtime/task_scope.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

constexpr Duration kFaultyPeerComparisonTimeout = 1s;

std::vector<StorageTarget> list_targets_if(const ClusterMap& map,
                                           const std::function<bool(StorageTarget)>& matches) {
  std::vector<StorageTarget> targets;
  for (const NodeInfo& node : map.nodes) {
    for (size_t index = 0; index <= node.data_disks.size(); ++index) {
      const StorageTarget target{node.id, DiskIndex(index)};
      if (matches(target)) targets.push_back(target);
    }
  }
  return targets;
}

Task<Status> reject_missing_chunks(ChunkList /*chunks*/) {
  co_return make_error(ErrorCode::kNotFound);
}

Task<> compare_and_notify(GroupComparison& comparison, std::vector<ChunkGroupId> groups,
                          std::vector<StorageTarget> ignored_targets,
                          std::set<ChunkGroupId>& failed_groups, Future<bool> completion) {
  failed_groups = co_await comparison.compare_groups(std::move(groups), std::move(ignored_targets));
  completion.set_value(true);
}

// Adds the groups in which a missing chunk was found to `incomplete_groups`. Returns those whose
// comparison has failed or was not finished in time.
Task<std::set<ChunkGroupId>> compare_with_faulty_peers(const MaintenanceContext& context,
                                                       const ComparedPeers& compared_peers,
                                                       std::vector<ChunkGroupId> groups,
                                                       std::vector<StorageTarget> ignored_targets,
                                                       std::set<ChunkGroupId>& incomplete_groups) {
  GroupComparison comparison(context, compared_peers, [&](ChunkList chunks) {
    incomplete_groups.insert(chunks.front().group);
    return reject_missing_chunks(std::move(chunks));
  });
  std::set<ChunkGroupId> failed_groups(groups.begin(), groups.end());
  const Future<bool> completion;
  TaskScope scope;
  scope.spawn_task(compare_and_notify(comparison, std::move(groups), std::move(ignored_targets),
                                      failed_groups, completion));
  co_await completion.wait_for(kFaultyPeerComparisonTimeout);
  if (is_bug_planted("chunk.ignore_slow_peer")) failed_groups.clear();
  co_return failed_groups;
}

}  // namespace

Task<> AntiEntropy::run_rounds_forever() {
  TaskScope tasks;
  tasks.spawn_task(handover_.hand_over_forever());
  while (true) {
    update_queue();
    while (!queued_groups_.empty()) {
      co_await repair_next_groups();
      // Other tasks can refill the queue faster than it is emptied.
      update_queue();
    }
    if (failed_groups_.empty()) retry_backoff_.reset_delay();
    co_await sleep_for(context_.options.poll_period);
  }
}

void AntiEntropy::update_queue() {
  const ClusterMap& map = context_.peers.get_map();
  const TimePoint now = get_loop().get_time();
  const bool has_map_changed = std::exchange(map_version_, map.version) != map.version;
  // The map changes every second during a rebuild, but the state of the nodes and disks does not.
  if (has_map_changed && std::exchange(nodes_, map.nodes) != map.nodes) {
    retry_time_ = now;
    restore_failures_.clear();
  }
  if (now >= retry_time_) queued_groups_.merge(std::exchange(failed_groups_, {}));
  if (has_map_changed) {
    const auto previous_groups = std::exchange(own_groups_, {});
    for (const ChunkGroupId group : list_groups_of_target(map, context_.own_target)) {
      const ChunkGroupInfo& info = own_groups_[group] = *find_chunk_group(map, group);
      const auto previous = previous_groups.find(group);
      if (previous != previous_groups.end() && previous->second == info) continue;
      queued_groups_.insert(group);
      unfinished_groups_.insert(group);
      restore_failures_.erase(group);
    }
    erase_foreign_groups(failed_groups_);
    erase_foreign_groups(queued_groups_);
    erase_foreign_groups(unfinished_groups_);
    erase_foreign_groups(verified_groups_);
    std::erase_if(compared_peers_,
                  [&](const auto& entry) { return !own_groups_.contains(entry.first); });
  }
  if (!std::exchange(is_round_scheduled_, false)) return;
  compared_peers_.clear();
  active_.has_missed_write = true;
  for (const auto& [group, info] : own_groups_) queued_groups_.insert(group);
}

void AntiEntropy::erase_foreign_groups(std::set<ChunkGroupId>& groups) const {
  std::erase_if(groups, [&](ChunkGroupId group) { return !own_groups_.contains(group); });
}

RepairPriority AntiEntropy::get_priority(ChunkGroupId group) const {
  if (is_bug_planted("chunk.repair_ignores_priority")) return RepairPriority::kRebalance;
  if (const auto failure = restore_failures_.find(group);
      failure != restore_failures_.end() && failure->second == RestoreFailure::kUnrecoverable) {
    return RepairPriority::kRebalance;
  }
  const ClusterMap& map = context_.peers.get_map();
  const RepairPriority priority = compute_repair_priority(map, own_groups_.at(group));
  // Any other member lacks a chunk only if it has missed the write or lost its copy.
  return is_receiving_member(map, group, context_.own_target)
             ? priority
             : std::min(priority, RepairPriority::kLeastUrgentRepair);
}

bool AntiEntropy::depends_on_faulty_peer(ChunkGroupId group) const {
  const ClusterMap& map = context_.peers.get_map();
  const ChunkGroupInfo* info = find_chunk_group(map, group);
  if (info == nullptr) return false;
  if (is_receiving_member(map, group, context_.own_target)) {
    const auto is_faulty = [&](StorageTarget peer) {
      return is_disk_faulty(context_.peers.get_disk_condition(peer));
    };
    // The end of the handover makes the map forget the predecessor.
    if (std::ranges::any_of(info->list_leaving_targets(), is_faulty)) return true;
    // A new member has lost nothing, unless its predecessor is lost.
    if (compute_repair_priority(map, *info) > RepairPriority::kLeastUrgentRepair) return false;
  }
  if (verified_groups_.contains(group)) return false;
  return std::ranges::any_of(list_member_targets(map, group), [&](StorageTarget peer) {
    const DiskCondition condition = context_.peers.get_disk_condition(peer);
    return peer != context_.own_target && get_target_state(map, peer) < NodeState::kDead &&
           (condition == DiskCondition::kSlow || condition == DiskCondition::kStalled);
  });
}

RepairPriority AntiEntropy::find_queue_priority() const {
  RepairPriority priority = RepairPriority::kRebalance;
  for (const ChunkGroupId group : queued_groups_)
    priority = std::min(priority, get_priority(group));
  return priority;
}

Task<> AntiEntropy::repair_next_groups() {
  active_ = {.priority = find_queue_priority()};
  std::vector<ChunkGroupId> groups;
  std::ranges::copy_if(queued_groups_, std::back_inserter(groups),
                       [&](ChunkGroupId group) { return get_priority(group) == active_.priority; });
  for (const ChunkGroupId group : groups) {
    queued_groups_.erase(group);
    failed_groups_.erase(group);
  }
  std::vector<StorageTarget> absent_targets = list_targets_if(
      context_.peers.get_map(), std::bind_front(&Peers::is_target_absent, &context_.peers));
  GroupComparison comparison(context_, compared_peers_,
                             std::bind_front(&AntiEntropy::restore_chunks, this),
                             [this] { return active_.is_preempted; });
  std::vector<GroupPair> pairs =
      list_group_pairs(context_.peers.get_map(), context_.own_target, groups);
  std::set<ChunkGroupId> failed_groups = co_await comparison.compare_groups(groups, absent_targets);
  if (active_.has_missed_write) pairs.clear();
  failed_groups.merge(active_.unrestored_groups);
  erase_foreign_groups(failed_groups);
  if (std::exchange(active_, {}).is_preempted) {
    record_coverage("chunk.repair_preempted");
    queued_groups_.merge(failed_groups);
    co_return;
  }
  for (const ChunkGroupId group : groups) {
    unfinished_groups_.erase(group);
    if (failed_groups.contains(group)) continue;
    restore_failures_.erase(group);
    if (own_groups_.contains(group)) verified_groups_.insert(group);
  }
  for (const GroupPair& pair : pairs) {
    if (own_groups_.contains(pair.own_group) && !failed_groups.contains(pair.own_group) &&
        std::ranges::count(absent_targets, pair.peer) == 0)
      compared_peers_[pair.own_group].insert(pair.peer);
  }
  if (failed_groups_.empty() && !failed_groups.empty())
    retry_time_ = get_loop().get_time() + retry_backoff_.take_delay();
  failed_groups_.merge(failed_groups);
}

bool AntiEntropy::has_lost_priority() const {
  if (!active_.copying_group || !own_groups_.contains(*active_.copying_group)) return false;
  const RepairPriority priority = get_priority(*active_.copying_group);
  return priority > active_.priority &&
         std::ranges::any_of(unfinished_groups_,
                             [&](ChunkGroupId group) { return get_priority(group) < priority; });
}

bool AntiEntropy::check_preemption() {
  if (get_loop().get_time() >= active_.preemption_check_time) {
    active_.preemption_check_time = get_loop().get_time() + context_.options.poll_period;
    update_queue();
    active_.is_preempted |= find_queue_priority() < active_.priority || has_lost_priority();
  }
  return active_.is_preempted;
}

Task<Status> AntiEntropy::restore_chunks(ChunkList chunks) {
  if (active_.copying_group) {
    unfinished_groups_.erase(*active_.copying_group);
  } else {
    // Every attempt thus copies for one period at least.
    active_.preemption_check_time = get_loop().get_time() + context_.options.poll_period;
  }
  unfinished_groups_.insert(active_.copying_group.emplace(chunks.front().group));
  const Status status =
      co_await repairer_.restore_chunks(chunks, [this] { return check_preemption(); });
  const ChunkGroupId group = chunks.front().group;
  if (!status) {
    if (!active_.is_preempted) restore_failures_.try_emplace(group, RestoreFailure::kTransient);
    co_return status;
  }
  // The repairer skips the chunks that it cannot read, which includes those deleted meanwhile.
  CO_ASSIGN_OR_RETURN(chunks, co_await context_.store.find_missing_chunks(std::move(chunks)));
  const auto verdicts = co_await context_.query_verdicts(chunks, false);
  if (std::ranges::count(verdicts, ChunkVerdict::kReferenced) > 0) {
    restore_failures_[group] = RestoreFailure::kUnrecoverable;
    active_.unrestored_groups.insert(group);
  }
  co_return Status();
}

Task<Result<std::vector<ChunkGroupId>>> AntiEntropy::find_incomplete_groups(
    FindIncompleteGroupsRequest request) {
  CO_RETURN_IF_ERROR(check_list_length(request.groups.size()));
  const ClusterMap& map = context_.peers.get_map();
  std::set<ChunkGroupId> groups;
  std::vector<ChunkGroupId> compared_groups;
  std::set<ChunkGroupId> dependent_groups;
  for (const ChunkGroupId group : request.groups) {
    // The controller asks every second, and a comparison would list a page and query its shards.
    const bool awaits_copying = active_.copying_group &&
                                is_receiving_member(map, group, context_.own_target) &&
                                unfinished_groups_.contains(group);
    if (awaits_copying) {
      groups.insert(group);
    } else {
      compared_groups.push_back(group);
      if (depends_on_faulty_peer(group)) dependent_groups.insert(group);
    }
  }
  const auto list_ignored_targets = [&](bool is_faulty) {
    std::vector<StorageTarget> targets = list_targets_if(map, [&](StorageTarget target) {
      return is_disk_faulty(context_.peers.get_disk_condition(target)) == is_faulty;
    });
    for (const NodeId node : request.unreachable_nodes) targets.push_back({node});
    std::ranges::copy(request.unreachable_data_disks, std::back_inserter(targets));
    return targets;
  };
  std::vector<StorageTarget> working_targets = list_ignored_targets(/*is_faulty=*/false);
  GroupComparison comparison(context_, compared_peers_, reject_missing_chunks);
  std::set<ChunkGroupId> differing_groups =
      co_await comparison.compare_groups(compared_groups, list_ignored_targets(/*is_faulty=*/true));
  const std::set<ChunkGroupId> uncompared_groups = co_await compare_with_faulty_peers(
      context_, compared_peers_, compared_groups, std::move(working_targets), differing_groups);
  // If the others counted too, a node with a faulty disk could be neither stopped nor drained.
  std::ranges::set_intersection(uncompared_groups, dependent_groups,
                                std::inserter(groups, groups.end()));
  for (const ChunkGroupId group : differing_groups) {
    if (own_groups_.contains(group) && !restore_failures_.contains(group))
      queued_groups_.insert(group);
    groups.insert(group);
  }
  for (const ChunkGroupId group : request.groups) {
    // With a stale map this node has compared itself with the wrong nodes.
    if (!is_group_member(context_.peers.get_map(), group, context_.own_target) ||
        repairer_.has_unrepaired_copy(group)) {
      groups.insert(group);
    }
  }
  co_return std::vector(groups.begin(), groups.end());
}

}  // namespace reelfs::chunk
