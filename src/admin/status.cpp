#include "admin/status.h"

#include <algorithm>
#include <set>

#include "admin/diagnosis.h"
#include "admin/snapshots.h"
#include "admin/trash.h"
#include "controller/placement/observation.h"
#include "raft/quorum.h"
#include "runtime/concurrency_limit.h"
#include "server/requests.h"

namespace reelfs::admin {
namespace {

using controller::NodeStatus;
using controller::ReplicaStatus;

// Under load a follower always trails its leader a little.
constexpr uint64_t kCurrentReplicaLag = 4096;
constexpr Duration kChunkComparisonTimeout = 10s;
constexpr Duration kLeadershipTransferTime = 150ms;
// A leader may not have reached a node that started more recently.
constexpr Duration kReconnectionTime = 5s;
constexpr int kStatusAttemptLimit = 3;

// Returns nullptr unless `node` answered and has a replica of `shard`.
const ReplicaStatus* find_replica(const ClusterStatus& status, NodeId node, ShardId shard) {
  if (node.value >= status.nodes.size() || !status.nodes[node.value]) return nullptr;
  const std::vector<ReplicaStatus>& replicas = status.nodes[node.value]->replicas;
  const auto replica = std::ranges::lower_bound(
      replicas, shard, {}, [](const auto& entry) { return entry.group.shard; });
  return replica != replicas.end() && replica->group.shard == shard ? &*replica : nullptr;
}

bool is_voter_current(const ClusterStatus& status, const raft::GroupStatus& leader,
                      raft::Member voter) {
  if (voter == leader.self) return true;
  const ReplicaStatus* replica = find_replica(status, voter.node, leader.shard);
  if (replica == nullptr || replica->group.self != voter || !replica->group.is_verified)
    return false;
  return std::ranges::any_of(leader.followers, [&](const raft::FollowerStatus& follower) {
    return follower.member == voter && follower.is_reachable && follower.is_verified &&
           !follower.needs_snapshot && follower.match_index >= leader.configuration_index &&
           follower.match_index.value + kCurrentReplicaLag >= leader.commit_index.value;
  });
}

// Returns the answering replica with the best log, which is the one that can win a joint election,
// or nullptr if none has a configuration.
const raft::GroupStatus* find_best_replica(const ClusterStatus& status, const ShardInfo& shard) {
  const raft::GroupStatus* best = nullptr;
  for (const auto* replicas : {&shard.replicas, &shard.leaving_replicas}) {
    for (const NodeId node : *replicas) {
      const ReplicaStatus* replica = find_replica(status, node, shard.id);
      if (replica == nullptr || replica->group.configuration.voters.empty()) continue;
      if (best == nullptr || replica->group.last_position > best->last_position)
        best = &replica->group;
    }
  }
  return best;
}

bool is_voter_present(const ClusterStatus& status, const raft::GroupStatus& candidate,
                      raft::Member voter) {
  if (voter.node.value >= status.nodes.size()) return false;
  const Result<NodeStatus>& node = status.nodes[voter.node.value];
  return node && node->disk == voter.disk &&
         (find_replica(status, voter.node, candidate.shard) != nullptr ||
          std::ranges::count(candidate.awaited_voters, voter) == 0);
}

// A replica's list of awaited voters is as old as its last election round. Voters that do answer
// the administrator therefore count only if nothing else explains the wait, as in a partition.
ShardHealth evaluate_leaderless_shard(const ClusterStatus& status, const ShardInfo& shard) {
  ShardHealth health{.shard = shard.id, .voters = shard.replicas};
  const auto is_answering = [&](NodeId node) {
    return node.value < status.nodes.size() && status.nodes[node.value].has_value();
  };
  const raft::GroupStatus* best = find_best_replica(status, shard);
  std::set<NodeId> nodes;
  if (best == nullptr) {
    for (const auto* replicas : {&shard.replicas, &shard.leaving_replicas}) {
      std::ranges::remove_copy_if(*replicas, std::inserter(nodes, nodes.end()), is_answering);
    }
    health.awaited_nodes.assign(nodes.begin(), nodes.end());
    return health;
  }
  const std::vector<raft::Member>& voters = best->configuration.voters;
  for (const raft::Member& voter : voters) {
    if (!is_voter_present(status, *best, voter)) nodes.insert(voter.node);
  }
  std::set<NodeId> stalled_nodes;
  for (const raft::Member& voter : voters) {
    if (nodes.empty() &&
        status.nodes[voter.node.value]->get_disk_condition() == DiskCondition::kStalled)
      stalled_nodes.insert(voter.node);
  }
  nodes.insert(stalled_nodes.begin(), stalled_nodes.end());
  const auto can_vote = [&](raft::Member voter) {
    return is_voter_present(status, *best, voter) && !stalled_nodes.contains(voter.node);
  };
  const auto has_verified_vote = [&](raft::Member voter) {
    const ReplicaStatus* replica = find_replica(status, voter.node, shard.id);
    return can_vote(voter) && replica != nullptr && replica->group.is_verified;
  };
  const auto has_current_vote = [&](raft::Member voter) {
    return has_verified_vote(voter) &&
           !find_replica(status, voter.node, shard.id)->group.had_long_downtime;
  };
  const size_t restored_disk_limit = status.map->get_restored_disk_limit();
  if (nodes.empty()) {
    for (const raft::Member& voter : best->awaited_voters) nodes.insert(voter.node);
  } else if ((raft::is_quorum(best->configuration, has_verified_vote) &&
              std::ranges::any_of(voters, has_current_vote)) ||
             raft::is_joint_quorum(best->configuration, restored_disk_limit, can_vote)) {
    // The absent nodes are not needed, so a forced recovery would be the wrong remedy.
    return health;
  } else if (!best->configuration.is_transitional()) {
    const size_t joint_quorum_size =
        raft::get_joint_quorum_size(voters.size(), restored_disk_limit);
    const size_t verified_count = std::ranges::count_if(voters, has_verified_vote);
    health.dispensable_node_count = std::min(voters.size() - joint_quorum_size, nodes.size() - 1);
    health.missing_verified_count =
        std::max(raft::get_quorum_size(voters.size()), verified_count) - verified_count;
  }
  health.awaited_nodes.assign(nodes.begin(), nodes.end());
  return health;
}

ShardHealth evaluate_shard(const ClusterStatus& status, const ShardInfo& shard,
                           const ReplicaStatus* leader) {
  if (leader == nullptr) return evaluate_leaderless_shard(status, shard);
  ShardHealth health{.shard = shard.id,
                     .leader = leader->group.self.node,
                     .byte_count = leader->byte_count,
                     .configuration = leader->group.configuration};
  const std::vector<raft::Member>& voters = leader->group.configuration.voters;
  for (const raft::Member& voter : voters) {
    health.voters.push_back(voter.node);
    // While a replaced disk is still a voter beside the new one, the quorum needs all other voters.
    if (std::ranges::count(voters, voter.node, &raft::Member::node) == 1 &&
        is_voter_current(status, leader->group, voter)) {
      health.current_replicas.push_back(voter.node);
    }
  }
  for (const raft::FollowerStatus& follower : leader->group.followers) {
    const NodeId node = follower.member.node;
    const ReplicaStatus* replica = find_replica(status, node, shard.id);
    if (!follower.is_reachable && replica != nullptr && replica->group.self == follower.member &&
        status.nodes[node.value]->uptime >= kReconnectionTime) {
      health.disconnected_replicas.push_back(node);
    }
  }
  return health;
}

Task<Result<NodeStatus>> fetch_node_status(ClusterConnection& connection, NodeId node) {
  const ClusterMap& map = connection.get_map();
  if (map.nodes[node.value].state == NodeState::kRemoved)
    co_return make_error(ErrorCode::kNotFound, "removed");
  const server::GetNodeStatusRequest request{map.cluster_id, node};
  rpc::Channel& channel = connection.get_channel(node);
  Result<NodeStatus> status =
      co_await call_with_reconnect([&] { return channel.call(request, kNodeCallTimeout); });
  if (is_revoked(connection.get_map().revocations, channel.get_peer_identity()))
    co_return make_error(ErrorCode::kAccessDenied, "its certificate is revoked");
  co_return status;
}

Task<std::vector<server::DivergentReplica>> fetch_divergent_replicas(
    ClusterConnection& connection, const std::vector<Result<NodeStatus>>& nodes) {
  std::vector<Task<Result<std::vector<server::DivergentReplica>>>> calls;
  for (const Result<NodeStatus>& node : nodes) {
    if (!node) continue;
    calls.push_back(connection.get_channel(node->node)
                        .call(server::ListDivergentReplicasRequest{}, kNodeCallTimeout));
  }
  std::vector<server::DivergentReplica> replicas;
  for (const auto& answer : co_await wait_for_all(std::move(calls))) {
    if (answer) replicas.insert(replicas.end(), answer->begin(), answer->end());
  }
  co_return replicas;
}

// A shard has no leader for a moment while its leadership is transferred.
bool may_be_transferring_leadership(const ClusterMap& map,
                                    const std::vector<Result<NodeStatus>>& nodes) {
  controller::Observation observation;
  for (const Result<NodeStatus>& node : nodes) observation.add_node(node ? &*node : nullptr, {});
  return std::ranges::any_of(map.shards, [&](const ShardInfo& shard) {
    return !shard.is_abandoned && observation.find_leader(shard.id) == nullptr &&
           std::ranges::all_of(shard.replicas,
                               [&](NodeId node) { return observation.is_alive(node); });
  });
}

}  // namespace

chunk::ScrubStatus ClusterStatus::find_oldest_scrub() const {
  std::vector<chunk::ScrubStatus> scrubs;
  for (const Result<controller::NodeStatus>& node : nodes) {
    if (!node) continue;
    scrubs.push_back(node->scrub);
    for (const controller::DataDiskStatus& disk : node->data_disks) {
      if (disk.phase == controller::DataDiskPhase::kServing) scrubs.push_back(disk.scrub);
    }
  }
  if (scrubs.empty()) return {};
  return {std::ranges::max(scrubs, {}, &chunk::ScrubStatus::age).age,
          std::ranges::all_of(scrubs, &chunk::ScrubStatus::has_complete_pass)};
}

const controller::DataDiskStatus* ClusterStatus::find_data_disk(StorageTarget target) const {
  const Result<NodeStatus>& node = nodes[target.node.value];
  if (!node || target.disk == kMetadataDisk) return nullptr;
  return node->find_data_disk(map->nodes[target.node.value].data_disks[target.disk.value - 1].id);
}

bool ClusterStatus::is_capacity_known() const {
  const auto answering_count =
      std::ranges::count_if(nodes, [](const auto& node) { return node.has_value(); });
  // If every node has a copy of everything, the capacity is that of one node.
  return answering_count >= map->replica_count ||
         std::ssize(nodes) -
                 std::ranges::count(map->nodes, NodeState::kRemoved, &NodeInfo::state) <=
             map->replica_count;
}

bool ClusterStatus::is_serving(StorageTarget target) const {
  if (target.disk == kMetadataDisk) return nodes[target.node.value].has_value();
  const controller::DataDiskStatus* disk = find_data_disk(target);
  return disk != nullptr && disk->phase == controller::DataDiskPhase::kServing;
}

std::optional<NodeState> ClusterStatus::get_disk_state(NodeId node, DiskId disk) const {
  const std::vector<DataDiskInfo>& disks = map->nodes[node.value].data_disks;
  const auto info = std::ranges::find(disks, disk, &DataDiskInfo::id);
  return info == disks.end() ? std::nullopt : std::optional(info->state);
}

ClusterStatus evaluate_status(std::shared_ptr<const ClusterMap> map,
                              std::vector<Result<NodeStatus>> nodes,
                              const std::vector<chunk::DegradedGroup>& degraded_groups,
                              std::vector<server::DivergentReplica> divergent_replicas) {
  ClusterStatus status{.map = std::move(map),
                       .nodes = std::move(nodes),
                       .divergent_replicas = std::move(divergent_replicas)};
  controller::Observation observation;
  std::vector<const NodeStatus*> answers;
  for (const Result<NodeStatus>& node : status.nodes)
    observation.add_node(answers.emplace_back(node ? &*node : nullptr), {});
  status.capacity = controller::compute_capacity(*status.map, answers);
  for (const ShardInfo& shard : status.map->shards) {
    if (shard.is_abandoned) continue;
    status.shards.push_back(evaluate_shard(status, shard, observation.find_leader(shard.id)));
  }
  status.shards.push_back(
      evaluate_shard(status, status.map->controller, observation.find_leader(kControllerShard)));

  const std::vector<uint64_t> member_sizes = controller::list_member_sizes(
      controller::TargetTable(*status.map, answers), status.map->chunk_groups.size());
  for (const ChunkGroupInfo& group : status.map->chunk_groups) {
    status.chunk_groups.push_back(
        {group.id, group.list_member_targets(), member_sizes[group.id.value]});
    std::erase_if(status.chunk_groups.back().complete_copies,
                  [&](StorageTarget member) { return !status.is_serving(member); });
  }
  for (const chunk::DegradedGroup& group : degraded_groups) {
    std::vector<StorageTarget>& copies = status.chunk_groups[group.group.value].complete_copies;
    for (const StorageTarget member : group.unreachable_members) std::erase(copies, member);
    for (const StorageTarget member : group.incomplete_members) std::erase(copies, member);
  }

  status.problems = diagnose_problems(status);
  if (!status.problems.empty()) status.health = status.problems.front().severity;
  return status;
}

Task<ClusterStatus> collect_status(ClusterConnection& connection) {
  std::shared_ptr<const ClusterMap> map;
  std::vector<Result<NodeStatus>> nodes;
  for (int attempt = 0; attempt < kStatusAttemptLimit; ++attempt) {
    if (map == connection.share_map()) {
      if (!may_be_transferring_leadership(*map, nodes)) break;
      co_await sleep_for(kLeadershipTransferTime);
    }
    map = connection.share_map();
    std::vector<Task<Result<NodeStatus>>> calls;
    for (const NodeInfo& node : map->nodes) calls.push_back(fetch_node_status(connection, node.id));
    nodes = co_await wait_for_all_with_limit(std::move(calls), kNodeCallConcurrency);
    const Result<NodeStatus>& newest = *std::ranges::max_element(
        nodes, {},
        [](const Result<NodeStatus>& node) { return node ? node->map_version : MapVersion(); });
    if (newest && newest->map_version > map->version) {
      static_cast<void>(co_await connection.refresh_map(map->nodes[newest->node.value].address));
    }
  }
  const std::vector<chunk::DegradedGroup> degraded_groups = co_await chunk::find_degraded_groups(
      connection.get_router().get_endpoint(), *map, kChunkComparisonTimeout);
  auto divergent_replicas = co_await fetch_divergent_replicas(connection, nodes);
  ClusterStatus status = evaluate_status(std::move(map), std::move(nodes), degraded_groups,
                                         std::move(divergent_replicas));
  status.trash = co_await collect_trash_status(connection, status);
  const WallTime now = connection.get_router().get_endpoint().get_clock().get_time();
  for (const std::string& name : list_overdue_snapshots(status.map->snapshot_catalog, now)) {
    status.problems.push_back(
        {Health::kHealthy, fmt::format("the scheduled snapshot {:?} has not been created", name),
         fmt::format("if this lasts, `reelfs snapshot create` shows why: every shard needs a "
                     "leader that answers promptly, and fewer than {} snapshots may exist",
                     kMaximumSnapshotCount)});
  }
  co_return status;
}

}  // namespace reelfs::admin
