#include "admin/recovery.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "admin/display_text.h"
#include "admin/map_change.h"
#include "admin/row_scan.h"
#include "controller/map_epoch.h"
#include "controller/requests.h"
#include "metadata/maintenance/rewrite_rows.h"
#include "runtime/concurrency_limit.h"
#include "server/requests.h"

namespace reelfs::admin {
namespace {

constexpr Duration kRecoveryTimeout = 10s;
constexpr Duration kChunkRecoveryPollInterval = 500ms;
// Nodes that know no replica of the controller ask one random peer for its map every few seconds.
constexpr Duration kControllerDiscoveryTimeout = 3min;
constexpr Duration kControllerDiscoveryPollInterval = 1s;

bool awaits_only_lost_nodes(const ShardHealth& shard, const std::vector<NodeId>& lost_nodes) {
  return !shard.awaited_nodes.empty() && std::ranges::all_of(shard.awaited_nodes, [&](NodeId node) {
    return std::ranges::count(lost_nodes, node) > 0;
  });
}

std::vector<const raft::GroupStatus*> list_answering_replicas(const ClusterStatus& status) {
  std::vector<const raft::GroupStatus*> replicas;
  for (const Result<controller::NodeStatus>& node : status.nodes) {
    if (!node) continue;
    for (const controller::ReplicaStatus& replica : node->replicas)
      replicas.push_back(&replica.group);
  }
  return replicas;
}

std::optional<NodeId> choose_survivor(const ClusterStatus& status, ShardId shard) {
  const raft::GroupStatus* survivor = nullptr;
  for (const raft::GroupStatus* replica : list_answering_replicas(status)) {
    if (replica->shard != shard || replica->configuration.voters.empty()) continue;
    if (survivor == nullptr || survivor->last_position < replica->last_position) survivor = replica;
  }
  if (survivor != nullptr) return survivor->self.node;
  return std::nullopt;
}

// Also true if the lost nodes already run on empty disks.
bool has_lost_every_replica(const ClusterStatus& status, const ShardHealth& shard,
                            const std::vector<NodeId>& lost_nodes) {
  const std::vector<NodeId>& replicas = status.map->find_shard(shard.shard)->replicas;
  return !shard.leader && !choose_survivor(status, shard.shard) &&
         (awaits_only_lost_nodes(shard, lost_nodes) ||
          (shard.awaited_nodes.empty() &&
           std::ranges::find_first_of(replicas, lost_nodes) != replicas.end()));
}

std::optional<NodeId> find_unnamed_absent_node(const ClusterStatus& status,
                                               const std::vector<NodeId>& lost_nodes) {
  for (const NodeInfo& node : status.map->nodes) {
    if (node.state != NodeState::kRemoved && !status.nodes[node.id.value] &&
        std::ranges::count(lost_nodes, node.id) == 0)
      return node.id;
  }
  return std::nullopt;
}

// Returns the node on which `shard`, which has lost every replica, restarts empty.
Result<NodeId> choose_restart_node(const ClusterStatus& status, ShardId shard,
                                   const std::vector<NodeId>& lost_nodes) {
  const auto make_refusal = [](std::string cause) {
    return make_error({ErrorCode::kUnavailable, std::move(cause)});
  };
  const ShardInfo& info = *status.map->find_shard(shard);
  const bool is_controller = shard == kControllerShard;
  if (!is_controller && !info.accepts_directories && !info.initial_disks.empty())
    return make_refusal("it is new and empty, and the controller replaces it");
  if (status.map->feature_version < (is_controller ? kFeatureVersion5 : kFeatureVersion4))
    return make_refusal("to restart it empty, finish the upgrade and repeat this command");
  if (const std::optional<NodeId> node = find_unnamed_absent_node(status, lost_nodes)) {
    return make_refusal(
        fmt::format("node {} may have an old one; start it, or name it with --lost-node", *node));
  }
  std::vector<NodeId> nodes;
  for (const NodeInfo& node : status.map->nodes) {
    if (node.state != NodeState::kRemoved && status.nodes[node.id.value]) nodes.push_back(node.id);
  }
  if (nodes.empty()) return make_refusal("no node answers");
  if (is_controller) {
    // It continues from the map of its node.
    return std::ranges::max(nodes, {}, [&](NodeId node) {
      return std::pair(status.nodes[node.value]->map_version,
                       std::ranges::count(info.replicas, node));
    });
  }
  const auto replica = std::ranges::find_first_of(info.replicas, nodes);
  return replica != info.replicas.end() ? *replica : nodes[shard.value % nodes.size()];
}

uint64_t find_highest_recovery_epoch(const ClusterStatus& status) {
  uint64_t epoch = 0;
  for (const raft::GroupStatus* replica : list_answering_replicas(status))
    epoch = std::max(epoch, raft::get_recovery_epoch(replica->term));
  return epoch;
}

// Requires that `survivor` has the newest map.
uint64_t choose_controller_epoch(const ClusterStatus& status, NodeId survivor) {
  uint64_t epoch =
      status.nodes[survivor.value]->map_version.value / controller::kMapVersionsPerEpoch;
  for (const raft::GroupStatus* replica : list_answering_replicas(status)) {
    if (replica->shard == kControllerShard)
      epoch = std::max(epoch, raft::get_recovery_epoch(replica->term));
  }
  return epoch + 1;
}

void find_newer_map(const ClusterStatus& status, const std::vector<NodeId>& lost_nodes,
                    RecoveryPlan& plan) {
  plan.newest_map_version = status.nodes[plan.survivor.value]->map_version;
  for (const NodeInfo& node : status.map->nodes) {
    const Result<controller::NodeStatus>& answer = status.nodes[node.id.value];
    if (!answer || answer->map_version <= plan.newest_map_version ||
        node.state == NodeState::kRemoved || std::ranges::count(lost_nodes, node.id) > 0) {
      continue;
    }
    plan.newest_map_node = node.id;
    plan.newest_map_version = answer->map_version;
  }
}

// The recovered controller adopts only the maps of the nodes that report to it in its first
// seconds. Its own node is one of them, and fetches newer maps from its peers until then.
Task<Status> wait_for_newest_map(ClusterConnection& connection, const RecoveryPlan& plan) {
  const TimePoint deadline = get_loop().get_time() + kControllerDiscoveryTimeout;
  while (get_loop().get_time() < deadline) {
    const ClusterStatus status = co_await collect_status(connection);
    const Result<controller::NodeStatus>& answer = status.nodes[plan.survivor.value];
    if (answer && answer->map_version >= plan.newest_map_version) co_return Status();
    co_await sleep_for(kControllerDiscoveryPollInterval);
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "node {0} has a newer cluster map than the controller's survivor, node {1}; "
                       "repair the network between them, or restart node {1} with node {0} in its "
                       "seed_addresses, and repeat this command",
                       plan.newest_map_node.value_or(NodeId()), plan.survivor);
}

// Returns when every node that answers has a map of `recovery_epoch` that lists `survivor`.
Task<Status> wait_for_controller_discovery(ClusterConnection& connection, NodeId survivor,
                                           uint64_t recovery_epoch) {
  const TimePoint deadline = get_loop().get_time() + kControllerDiscoveryTimeout;
  std::optional<MapVersion> version;
  while (get_loop().get_time() < deadline) {
    co_await sleep_for(kControllerDiscoveryPollInterval);
    static_cast<void>(
        co_await connection.refresh_map(connection.get_map().nodes[survivor.value].address));
    const ClusterStatus status = co_await collect_status(connection);
    if (!version &&
        status.map->version.value / controller::kMapVersionsPerEpoch >= recovery_epoch &&
        std::ranges::count(status.map->controller.replicas, survivor) > 0) {
      version = status.map->version;
    }
    const auto has_older_map = [&](const auto& node) {
      return node && node->map_version < version;
    };
    if (version && std::ranges::none_of(status.nodes, has_older_map)) co_return Status();
  }
  co_return make_error(ErrorCode::kTimeout,
                       "some nodes have not found the controller on node {}; repeat this command",
                       survivor);
}

Task<Status> send_recovery_epoch(ClusterConnection& connection, NodeId node,
                                 server::EnterRecoveryEpochRequest request) {
  rpc::Channel& channel =
      connection.get_channel(node, connection.get_map().get_lane(request.shard));
  const auto response = co_await channel.call(request, kRecoveryTimeout);
  if (response) co_return Status();
  co_return make_error(response.error().code,
                       "node {} has not stored the recovery of shard {}: {}; repeat this command",
                       node, format_shard_name(request.shard), describe_error(response.error()));
}

}  // namespace

Task<ClusterStatus> wait_for_lost_node_expiry(ClusterConnection& connection) {
  co_await sleep_for(kLostNodeExpiryTime);
  co_return co_await collect_status(connection);
}

Status check_survivors(const ClusterStatus& status, const std::vector<NodeId>& lost_nodes) {
  std::vector<std::string> names;
  std::string cause;
  for (const ShardHealth& shard : status.shards) {
    if (!has_lost_every_replica(status, shard, lost_nodes)) continue;
    const Result<NodeId> node = choose_restart_node(status, shard.shard, lost_nodes);
    if (node) continue;
    names.push_back(format_shard_name(shard.shard));
    cause = node.error().message;
  }
  if (names.empty()) return {};
  return make_error(ErrorCode::kUnavailable, "no node that answers has a replica of shard {}: {}",
                    fmt::join(names, ", "), cause);
}

Status check_awaited_nodes(const ClusterStatus& status, const std::vector<NodeId>& lost_nodes) {
  std::vector<std::string> names;
  for (const ShardHealth& shard : status.shards) {
    if (std::ranges::find_first_of(lost_nodes, shard.awaited_nodes) != lost_nodes.end() &&
        !awaits_only_lost_nodes(shard, lost_nodes))
      names.push_back(format_shard_name(shard.shard));
  }
  if (names.empty()) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "shard {} also waits for a node that --lost-node does not name; see 'reelfs status'",
      fmt::join(names, ", "));
}

Result<std::vector<RecoveryPlan>> plan_recovery(const ClusterStatus& status,
                                                const std::vector<NodeId>& lost_nodes) {
  std::vector<RecoveryPlan> plans;
  for (const ShardHealth& shard : status.shards) {
    if (has_lost_every_replica(status, shard, lost_nodes)) {
      if (shard.shard == kControllerShard) RETURN_IF_ERROR(check_survivors(status, lost_nodes));
      const Result<NodeId> node = choose_restart_node(status, shard.shard, lost_nodes);
      if (!node) continue;
      plans.push_back({shard.shard, *node, /*restarts_empty=*/true});
      if (shard.shard == kControllerShard)
        plans.back().controller_epoch = choose_controller_epoch(status, *node);
    } else if (awaits_only_lost_nodes(shard, lost_nodes)) {
      const std::optional<NodeId> survivor = choose_survivor(status, shard.shard);
      if (!survivor) continue;
      plans.push_back({shard.shard, *survivor});
      if (shard.shard == kControllerShard) find_newer_map(status, lost_nodes, plans.back());
    }
  }
  if (plans.empty()) {
    RETURN_IF_ERROR(check_survivors(status, lost_nodes));
    return make_error(ErrorCode::kInvalidArgument,
                      "no shard waits only for those nodes; see 'reelfs status'");
  }
  const auto other_plans = std::ranges::partition(
      plans, [](const RecoveryPlan& plan) { return plan.shard == kControllerShard; });
  if (other_plans.empty()) return plans;
  controller::AnnounceRecoveryRequest& announcement = other_plans.front().announcement.emplace();
  if (status.map->feature_version < kFeatureVersion4) return plans;
  announcement.highest_recovery_epoch = find_highest_recovery_epoch(status);
  for (const RecoveryPlan& plan : other_plans) announcement.survivors[plan.shard] = plan.survivor;
  return plans;
}

Status check_absent_nodes(const ClusterStatus& status, const std::vector<RecoveryPlan>& plans,
                          const std::vector<NodeId>& lost_nodes) {
  if (std::ranges::count(plans, kControllerShard, &RecoveryPlan::shard) == 0) return {};
  const std::optional<NodeId> node = find_unnamed_absent_node(status, lost_nodes);
  if (!node) return {};
  return make_error(ErrorCode::kUnavailable,
                    "node {} may have a newer cluster map than the controller's survivor; start "
                    "it, or name it with --lost-node",
                    *node);
}

Task<Status> recover_shard(ClusterConnection& connection, RecoveryPlan plan) {
  if (plan.newest_map_node) CO_RETURN_IF_ERROR(co_await wait_for_newest_map(connection, plan));
  if (plan.announcement) {
    const Status status = co_await change_cluster_map(connection, *plan.announcement);
    if (!status)
      co_return make_error(status.error().code, "a recovery requires the controller: {}",
                           describe_error(status.error()));
  }
  rpc::Channel& channel =
      connection.get_channel(plan.survivor, connection.get_map().get_lane(plan.shard));
  if (plan.restarts_empty) {
    if (!plan.controller_epoch) CO_RETURN_IF_ERROR(co_await confirm_map(connection));
    const uint64_t epoch =
        plan.controller_epoch.value_or(connection.get_map().maximum_recovery_epoch);
    CO_RETURN_IF_ERROR(co_await channel.call(server::RestartEmptyShardRequest{plan.shard, epoch},
                                             kRecoveryTimeout));
  } else {
    CO_RETURN_IF_ERROR(
        co_await channel.call(server::ForceRecoveryRequest{plan.shard}, kNodeCallTimeout));
  }
  CO_RETURN_IF_ERROR(co_await channel.call(AwaitLeadershipRequest{plan.shard, kRecoveryTimeout},
                                           kRecoveryTimeout + kNodeCallTimeout));
  if (!plan.controller_epoch) co_return Status();
  co_return co_await wait_for_controller_discovery(connection, plan.survivor,
                                                   *plan.controller_epoch);
}

Task<Status> spread_recovery_epochs(ClusterConnection& connection, std::vector<NodeId> lost_nodes) {
  const ClusterStatus status = co_await collect_status(connection);
  if (status.map->feature_version < kFeatureVersion5) co_return Status();
  const std::vector<const raft::GroupStatus*> replicas = list_answering_replicas(status);
  std::map<ShardId, uint64_t> epochs;
  for (const raft::GroupStatus* replica : replicas)
    epochs[replica->shard] =
        std::max(epochs[replica->shard], raft::get_recovery_epoch(replica->term));
  std::vector<Task<Status>> calls;
  for (const raft::GroupStatus* replica : replicas) {
    if (raft::get_recovery_epoch(replica->term) < epochs[replica->shard] &&
        std::ranges::count(lost_nodes, replica->self.node) == 0)
      calls.push_back(send_recovery_epoch(connection, replica->self.node,
                                          {replica->shard, epochs[replica->shard]}));
  }
  for (const Status& result :
       co_await wait_for_all_with_limit(std::move(calls), kNodeCallConcurrency))
    CO_RETURN_IF_ERROR(result);
  co_return Status();
}

Task<FsckReport> repair_recovered_tree(ClusterConnection& connection, FsckOptions options) {
  options.repairs_damage = true;
  options.checks_redundancy = false;
  return run_fsck(connection, std::move(options));
}

Task<Status> wait_for_chunk_recovery(ClusterConnection& connection) {
  const std::shared_ptr<const ClusterMap> map = connection.share_map();
  for (const ShardInfo& shard : map->shards) {
    while (!shard.is_abandoned) {
      bool is_scanning = false;
      const auto read_progress = [&](const storage::Row& row) {
        const auto recovery = decode_value<metadata::file::ChunkRecoveryRow>(row.value);
        is_scanning = recovery && recovery->next_block;
        return false;
      };
      CO_RETURN_IF_ERROR(co_await visit_rows(connection, shard.id,
                                             metadata::Key(metadata::Table::kChunkRecovery),
                                             kRecoveryTimeout, read_progress));
      if (!is_scanning) break;
      co_await sleep_for(kChunkRecoveryPollInterval);
    }
  }
  co_return Status();
}

}  // namespace reelfs::admin
