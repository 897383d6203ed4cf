#include "admin/maintenance.h"

#include <algorithm>

#include "admin/display_text.h"
#include "controller/requests.h"
#include "server/requests.h"

namespace reelfs::admin {
namespace {

// Covers an election and the new controller's wait for node reports.
constexpr Duration kControllerTimeout = 10s;
constexpr Duration kNewMapPollInterval = 20ms;
constexpr Duration kRecoveryTimeout = 10s;

// Requests would wait for a copy on a disk that is faulty or out of space, so it does not count.
bool needs_node_for_majority(const ClusterStatus& status, const std::vector<NodeId>& members,
                             const std::vector<NodeId>& current_members, NodeId node) {
  const size_t remaining_count = std::ranges::count_if(current_members, [&](NodeId member) {
    const Result<controller::NodeStatus>& answer = status.nodes[member.value];
    return member != node && answer && !is_disk_faulty(answer->get_disk_condition()) &&
           !answer->is_out_of_space;
  });
  return std::ranges::count(members, node) > 0 && 2 * remaining_count <= members.size();
}

Result<NodeId> choose_survivor(const ClusterStatus& status, ShardId shard) {
  const raft::GroupStatus* survivor = nullptr;
  for (const Result<controller::NodeStatus>& node : status.nodes) {
    if (!node) continue;
    for (const controller::ReplicaStatus& replica : node->replicas) {
      if (replica.group.shard != shard || replica.group.configuration.voters.empty()) continue;
      if (survivor == nullptr || survivor->last_position < replica.group.last_position)
        survivor = &replica.group;
    }
  }
  if (survivor != nullptr) return survivor->self.node;
  return make_error(ErrorCode::kUnavailable, "no node that answers has a replica of shard {}",
                    format_shard_name(shard));
}

}  // namespace

Task<Result<NodeId>> add_node(ClusterConnection& connection, std::string address,
                              std::string failure_domain) {
  CO_ASSIGN_OR_RETURN(const NodeId node,
                      co_await connection.get_router().call_leader(
                          kControllerShard,
                          controller::AddNodeRequest{std::move(address), std::move(failure_domain)},
                          kControllerTimeout));
  const TimePoint deadline = get_loop().get_time() + kControllerTimeout;
  while (connection.get_map().find_node(node) == nullptr) {
    if (get_loop().get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "node {} was added, but no node has the new map yet", node);
    }
    co_await sleep_for(kNewMapPollInterval);
    CO_RETURN_IF_ERROR(co_await connection.refresh_map());
  }
  co_return node;
}

Task<Status> set_node_state(ClusterConnection& connection, NodeId node, NodeState state) {
  CO_RETURN_IF_ERROR(co_await connection.get_router().call_leader(
      kControllerShard, controller::SetNodeStateRequest{node, state}, kControllerTimeout));
  co_return Status();
}

Task<Status> revoke_credential(ClusterConnection& connection, Revocation revocation) {
  CO_RETURN_IF_ERROR(co_await connection.get_router().call_leader(
      kControllerShard, controller::RevokeCredentialRequest{std::move(revocation)},
      kControllerTimeout));
  co_return Status();
}

Status check_safe_to_stop(const ClusterStatus& status, NodeId node) {
  if (status.map->find_node(node) == nullptr)
    return make_error(ErrorCode::kNotFound, "node {} does not exist", node);
  const auto shard_count = std::ranges::count_if(status.shards, [&](const ShardHealth& shard) {
    return needs_node_for_majority(status, shard.voters, shard.current_replicas, node);
  });
  const auto group_count =
      std::ranges::count_if(status.chunk_groups, [&](const ChunkGroupHealth& group) {
        return needs_node_for_majority(status, status.map->chunk_groups[group.group.value].members,
                                       group.complete_copies, node);
      });
  if (shard_count == 0 && group_count == 0) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "without node {}, {} shards and {} chunk groups would lack a majority of current "
      "copies on working disks; see 'reelfs status'",
      node, shard_count, group_count);
}

Result<std::vector<RecoveryPlan>> plan_recovery(const ClusterStatus& status,
                                                const std::vector<NodeId>& lost_nodes) {
  const auto is_lost = [&](NodeId node) { return std::ranges::count(lost_nodes, node) > 0; };
  std::vector<RecoveryPlan> plans;
  for (const ShardHealth& shard : status.shards) {
    if (shard.awaited_nodes.empty() || !std::ranges::all_of(shard.awaited_nodes, is_lost)) continue;
    ASSIGN_OR_RETURN(const NodeId survivor, choose_survivor(status, shard.shard));
    plans.push_back({shard.shard, survivor});
  }
  if (plans.empty())
    return make_error(ErrorCode::kInvalidArgument,
                      "no shard waits only for those nodes; see 'reelfs status'");
  return plans;
}

Task<Status> recover_shard(ClusterConnection& connection, RecoveryPlan plan) {
  rpc::Channel& channel =
      connection.get_channel(plan.survivor, connection.get_map().get_lane(plan.shard));
  CO_RETURN_IF_ERROR(
      co_await channel.call(server::ForceRecoveryRequest{plan.shard}, kNodeCallTimeout));
  CO_RETURN_IF_ERROR(co_await channel.call(AwaitLeadershipRequest{plan.shard, kRecoveryTimeout},
                                           kRecoveryTimeout + kNodeCallTimeout));
  co_return Status();
}

}  // namespace reelfs::admin
