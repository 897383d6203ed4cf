#include "chunk/maintenance/anti_entropy.h"

#include "chunk/maintenance/group_comparison.h"
#include "chunk/validation.h"
#include "runtime/backoff.h"
#include "runtime/task_scope.h"

namespace reelfs::chunk {
namespace {

constexpr Duration kFaultyPeerComparisonTimeout = 1s;

std::vector<StorageTarget> list_targets_by_condition(const Peers& peers, bool is_faulty) {
  std::vector<StorageTarget> targets;
  for (const NodeInfo& node : peers.get_map().nodes) {
    for (StorageTarget target{node.id}; target.disk.value <= node.data_disks.size();
         ++target.disk.value) {
      if (is_disk_faulty(peers.get_disk_condition(target)) == is_faulty) targets.push_back(target);
    }
  }
  return targets;
}

Task<Status> reject_missing_chunks(ChunkList /*chunks*/) {
  co_return make_error(ErrorCode::kNotFound);
}

Task<> compare_and_notify(GroupComparison& comparison, std::vector<ChunkGroupId> groups,
                          std::vector<StorageTarget> ignored_targets, Future<bool> completion) {
  co_await comparison.compare_groups(std::move(groups), std::move(ignored_targets));
  completion.set_value(true);
}

// Returns the groups in which a missing chunk was found. A peer whose disk cannot list its chunks
// in time counts as unreachable; otherwise its node could be neither stopped nor drained.
Task<std::set<ChunkGroupId>> compare_with_faulty_peers(const MaintenanceContext& context,
                                                       std::vector<ChunkGroupId> groups,
                                                       std::vector<StorageTarget> ignored_targets) {
  std::set<ChunkGroupId> incomplete_groups;
  GroupComparison comparison(context, [&](ChunkList chunks) {
    incomplete_groups.insert(chunks.front().group);
    return reject_missing_chunks(std::move(chunks));
  });
  const Future<bool> completion;
  TaskScope scope;
  scope.spawn_task(
      compare_and_notify(comparison, std::move(groups), std::move(ignored_targets), completion));
  co_await completion.wait_for(kFaultyPeerComparisonTimeout);
  co_return incomplete_groups;
}

}  // namespace

Task<> AntiEntropy::run_rounds_forever() {
  const MaintenanceOptions& options = context_.options;
  Backoff backoff(options.repair_retry_delay, options.repair_period);
  while (true) {
    is_round_scheduled_ = false;
    const MapVersion version = context_.peers.get_map().version;
    const bool is_complete = co_await run_round();
    const TimePoint next_round_time =
        get_loop().get_time() + (is_complete ? options.repair_period : backoff.take_delay());
    if (is_complete) backoff.reset_delay();
    do {
      co_await sleep_for(options.poll_period);
    } while (!is_round_scheduled_ && context_.peers.get_map().version == version &&
             get_loop().get_time() < next_round_time);
  }
}

Task<bool> AntiEntropy::run_round() {
  GroupComparison comparison(context_, std::bind_front(&AntiEntropy::restore_chunks, this));
  const std::set<ChunkGroupId> failed_groups = co_await comparison.compare_groups(
      list_groups_of_target(context_.peers.get_map(), context_.own_target), {});
  const bool is_handed_over = co_await handover_.hand_over_groups();
  co_return failed_groups.empty() && is_handed_over;
}

Task<Status> AntiEntropy::restore_chunks(ChunkList chunks) {
  co_return co_await repairer_.restore_chunks(chunks);
}

Task<Result<std::vector<ChunkGroupId>>> AntiEntropy::find_incomplete_groups(
    FindIncompleteGroupsRequest request) {
  CO_RETURN_IF_ERROR(check_list_length(request.groups.size()));
  const auto list_ignored_targets = [&](bool is_faulty) {
    std::vector<StorageTarget> targets = list_targets_by_condition(context_.peers, is_faulty);
    for (const NodeId node : request.unreachable_nodes) targets.push_back({node});
    std::ranges::copy(request.unreachable_data_disks, std::back_inserter(targets));
    return targets;
  };
  std::vector<StorageTarget> working_targets = list_ignored_targets(/*is_faulty=*/false);
  GroupComparison comparison(context_, reject_missing_chunks);
  std::set<ChunkGroupId> groups =
      co_await comparison.compare_groups(request.groups, list_ignored_targets(/*is_faulty=*/true));
  groups.merge(
      co_await compare_with_faulty_peers(context_, request.groups, std::move(working_targets)));
  if (!groups.empty()) schedule_round();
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
