#include "chunk/maintenance/anti_entropy.h"

#include "chunk/maintenance/group_comparison.h"
#include "chunk/validation.h"
#include "runtime/backoff.h"
#include "runtime/task_scope.h"

namespace reelfs::chunk {
namespace {

constexpr Duration kFaultyPeerComparisonTimeout = 1s;

std::vector<NodeId> list_nodes_by_disk(const Peers& peers, bool is_faulty) {
  std::vector<NodeId> nodes;
  for (const NodeInfo& node : peers.get_map().nodes) {
    if (is_disk_faulty(peers.get_disk_condition(node.id)) == is_faulty) nodes.push_back(node.id);
  }
  return nodes;
}

Task<Status> reject_missing_chunks(ChunkList /*chunks*/) {
  co_return make_error(ErrorCode::kNotFound);
}

Task<> compare_and_notify(GroupComparison& comparison, std::vector<ChunkGroupId> groups,
                          std::vector<NodeId> ignored_nodes, Future<bool> completion) {
  co_await comparison.compare_groups(std::move(groups), std::move(ignored_nodes));
  completion.set_value(true);
}

// Returns the groups in which a missing chunk was found. A peer whose disk cannot list its chunks
// in time counts as unreachable; otherwise its node could be neither stopped nor drained.
Task<std::set<ChunkGroupId>> compare_with_faulty_peers(const MaintenanceContext& context,
                                                       std::vector<ChunkGroupId> groups,
                                                       std::vector<NodeId> ignored_nodes) {
  std::set<ChunkGroupId> incomplete_groups;
  GroupComparison comparison(context, [&](ChunkList chunks) {
    incomplete_groups.insert(chunks.front().group);
    return reject_missing_chunks(std::move(chunks));
  });
  const Future<bool> completion;
  TaskScope scope;
  scope.spawn_task(
      compare_and_notify(comparison, std::move(groups), std::move(ignored_nodes), completion));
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
      list_groups_of_node(context_.peers.get_map(), context_.peers.get_own_node()), {});
  const bool is_handed_over = co_await handover_.hand_over_groups();
  co_return failed_groups.empty() && is_handed_over;
}

Task<Status> AntiEntropy::restore_chunks(ChunkList chunks) {
  co_return co_await repairer_.restore_chunks(chunks);
}

Task<Result<std::vector<ChunkGroupId>>> AntiEntropy::find_incomplete_groups(
    FindIncompleteGroupsRequest request) {
  CO_RETURN_IF_ERROR(check_list_length(request.groups.size()));
  const auto list_ignored_nodes = [&](bool is_faulty) {
    std::vector<NodeId> nodes = list_nodes_by_disk(context_.peers, is_faulty);
    nodes.insert(nodes.end(), request.unreachable_nodes.begin(), request.unreachable_nodes.end());
    return nodes;
  };
  std::vector<NodeId> working_nodes = list_ignored_nodes(/*is_faulty=*/false);
  GroupComparison comparison(context_, reject_missing_chunks);
  std::set<ChunkGroupId> groups =
      co_await comparison.compare_groups(request.groups, list_ignored_nodes(/*is_faulty=*/true));
  groups.merge(
      co_await compare_with_faulty_peers(context_, request.groups, std::move(working_nodes)));
  if (!groups.empty()) schedule_round();
  for (const ChunkGroupId group : request.groups) {
    // With a stale map this node has compared itself with the wrong nodes.
    if (!is_group_member(context_.peers.get_map(), group, context_.peers.get_own_node()) ||
        repairer_.has_unrepaired_copy(group)) {
      groups.insert(group);
    }
  }
  co_return std::vector(groups.begin(), groups.end());
}

}  // namespace reelfs::chunk
