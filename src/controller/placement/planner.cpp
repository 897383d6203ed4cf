#include "controller/placement/planner.h"

#include <algorithm>

#include "controller/commands/node_merge.h"
#include "controller/health/disk_states.h"
#include "controller/placement/balancer.h"
#include "controller/placement/group_membership.h"
#include "controller/placement/group_planner.h"
#include "controller/placement/initial_map.h"
#include "controller/placement/leader_balancer.h"
#include "controller/placement/voter_count.h"
#include "runtime/test_hooks.h"

namespace reelfs::controller {
namespace {

// Bounds the time of one round, and the size of one map update.
constexpr size_t kMaximumNewSetsPerRound = 128;

std::vector<ShardInfo*> list_all_shards(ClusterMap& map) {
  std::vector<ShardInfo*> shards = {&map.controller};
  for (ShardInfo& shard : map.shards) {
    if (!shard.is_abandoned) shards.push_back(&shard);
  }
  return shards;
}

// Returns for how long `node` has been silent or had a hung metadata disk, or nothing if it works.
std::optional<Duration> find_failure_duration(const NodeObservation& node) {
  if (node.status == nullptr) return node.silence;
  const auto failure = node.disk_failure_durations.find(node.status->disk);
  if (failure == node.disk_failure_durations.end()) return std::nullopt;
  return node.status->disk_report.condition == DiskCondition::kStalled ? failure->second
                                                                       : Duration();
}

void update_node_states(ClusterMap& map, const Observation& observation,
                        const ControllerOptions& options) {
  for (NodeInfo& node : map.nodes) {
    const std::optional<Duration> failure_duration =
        find_failure_duration(observation.nodes[node.id.value]);
    const bool can_die =
        node.state == NodeState::kActive ||
        (node.state == NodeState::kDraining && map.feature_version >= kFeatureVersion5);
    if (can_die && failure_duration >= options.dead_node_timeout) {
      record_coverage("controller.node_dead");
      node.resumes_drain = node.state == NodeState::kDraining;
      node.state = NodeState::kDead;
    } else if (node.state == NodeState::kDead && !failure_duration) {
      node.state =
          std::exchange(node.resumes_drain, false) ? NodeState::kDraining : NodeState::kActive;
    }
  }
}

// A shard gets its first directory after initial_disks was cleared, unless it is one of the first
// map. Another shard therefore takes the place of one that may never elect a leader. A forced
// recovery could leave two groups, because the missing disks may return.
void abandon_if_stuck(const ClusterMap& map, const Observation& observation, ShardInfo& shard) {
  if (shard.accepts_directories || shard.id == kControllerShard) {
    return;
  }
  for (size_t index = 0; index < shard.initial_disks.size(); ++index) {
    const NodeId node = shard.replicas[index];
    const NodeStatus* status = observation.nodes[node.value].status;
    shard.is_abandoned |= status == nullptr ? map.nodes[node.value].state != NodeState::kActive
                                            : status->disk != shard.initial_disks[index];
  }
  if (!shard.is_abandoned) return;
  record_coverage("controller.abandon_shard");
  shard.initial_disks.clear();
}

// A founding voter that no leader has verified does not count, so the loss of another one would
// stop the shard. It can be abandoned only while it is closed. A voter that is gone is not awaited.
bool awaits_founding_voter(const ClusterMap& map, const Observation& observation,
                           const ShardInfo& shard, const ReplicaStatus& leader) {
  if (shard.accepts_directories || shard.id == kControllerShard || shard.initial_disks.empty())
    return false;
  for (size_t index = 0; index < shard.initial_disks.size(); ++index) {
    const NodeId node = shard.replicas[index];
    const NodeStatus* status = observation.nodes[node.value].status;
    if (!map.nodes[node.value].accepts_shards() ||
        (status != nullptr && status->disk != shard.initial_disks[index]))
      return false;
  }
  return std::ranges::any_of(leader.group.followers, [](const raft::FollowerStatus& follower) {
    return !follower.is_verified || follower.match_index == LogIndex();
  });
}

// A forced recovery can continue the controller on any node, which the others find through the map.
void add_recovered_controller(ClusterMap& map, const Observation& observation) {
  const ReplicaStatus* leader = observation.find_leader(kControllerShard);
  if (leader == nullptr || raft::get_recovery_epoch(leader->group.term) == 0 ||
      leader->group.configuration.voters.size() > 1) {
    return;
  }
  ShardInfo& shard = map.controller;
  const NodeId node = leader->group.self.node;
  if (std::ranges::count(shard.replicas, node) + std::ranges::count(shard.leaving_replicas, node) >
      0)
    return;
  record_coverage("controller.recovered_controller_added");
  shard.replicas.front() = node;
  shard.initial_disks.clear();
}

void update_shard_states(ClusterMap& map, const Observation& observation,
                         const ControllerOptions& options) {
  for (ShardInfo* shard : list_all_shards(map)) {
    const ReplicaStatus* leader = observation.find_leader(shard->id);
    if (leader == nullptr) {
      abandon_if_stuck(map, observation, *shard);
      continue;
    }
    if (awaits_founding_voter(map, observation, *shard, *leader) ||
        observation.unfenced_shards.contains(shard->id)) {
      continue;
    }
    shard->initial_disks.clear();
    if (has_settled_on_nodes(leader->group, shard->replicas)) shard->leaving_replicas.clear();
    // The lower limit for reopening keeps an estimate near the maximum from changing the map often.
    const uint64_t byte_limit = options.maximum_shard_bytes / (shard->accepts_directories ? 1 : 2);
    shard->accepts_directories = shard->id != kControllerShard && leader->byte_count < byte_limit;
  }
}

// Returns how many sets to add so that there are `sets_per_node` for each working node.
size_t count_missing_sets(const ClusterMap& map, const Observation& observation,
                          size_t sets_per_node, size_t set_count) {
  const size_t node_count = std::ranges::count_if(map.nodes, [&](const NodeInfo& node) {
    return node.accepts_shards() && observation.is_alive(node.id);
  });
  const size_t target_count = std::max(node_count * sets_per_node, set_count);
  return std::min(target_count - set_count, kMaximumNewSetsPerRound);
}

std::vector<NodeId> list_pending_voters(const ShardInfo& shard, const Observation& observation) {
  const ReplicaStatus* leader = observation.find_leader(shard.id);
  std::vector<NodeId> nodes;
  if (leader == nullptr) return nodes;
  std::ranges::copy_if(shard.replicas, std::back_inserter(nodes), [&](NodeId node) {
    return std::ranges::count(leader->group.configuration.voters, node, &raft::Member::node) == 0;
  });
  return nodes;
}

void balance_leaders(ClusterMap& map, const Observation& observation,
                     LeaderBalancer& leader_balancer) {
  const auto is_working = [&](NodeId node) {
    return observation.is_alive(node) && map.nodes[node.value].state == NodeState::kActive;
  };
  std::vector<ShardInfo*> settled_shards;
  for (ShardInfo& shard : map.shards) {
    if (shard.is_abandoned || !shard.initial_disks.empty() || !shard.leaving_replicas.empty() ||
        !list_pending_voters(shard, observation).empty() ||
        !std::ranges::all_of(shard.replicas, is_working)) {
      continue;
    }
    settled_shards.push_back(&shard);
  }
  leader_balancer.rebalance_leaders(settled_shards);
}

void add_shards(ClusterMap& map, const Observation& observation, Balancer& balancer,
                LeaderBalancer& leader_balancer) {
  const size_t open_count = std::ranges::count_if(map.shards, [](const ShardInfo& shard) {
    return shard.accepts_directories || !shard.initial_disks.empty();
  });
  size_t count = count_missing_sets(map, observation, map.shards_per_node, open_count);
  for (; count > 0 && map.shards.size() < kControllerShard.value; --count) {
    std::optional<std::vector<NodeId>> replicas = balancer.place_new_set();
    if (!replicas) return;
    record_coverage("controller.add_shard");
    ShardInfo shard{ShardId(map.shards.size()), std::move(*replicas), false};
    leader_balancer.place_leader(shard);
    for (const NodeId node : shard.replicas) {
      shard.initial_disks.push_back(observation.nodes[node.value].status->disk);
    }
    map.shards.push_back(std::move(shard));
  }
}

// New sets go to the least loaded nodes without any copying, so rebalancing waits for them.
void plan_shards(ClusterMap& map, const Observation& observation, const ControllerOptions& options,
                 uint64_t round) {
  const size_t shard_count = map.shards.size();
  // The balancer points into the vector.
  map.shards.reserve(shard_count + kMaximumNewSetsPerRound);
  const std::vector<double> request_weights =
      compute_request_weights(map, observation.balanced_rates, options.busy_node_request_rate);
  std::vector<ReplicaSet> sets;
  for (ShardInfo* shard : list_all_shards(map)) {
    const ReplicaStatus* leader = observation.find_leader(shard->id);
    ReplicaSet& set = sets.emplace_back(&shard->replicas, &shard->leaving_replicas);
    if (shard->id != kControllerShard) set.request_weight = request_weights[shard->id.value];
    if (leader == nullptr || !shard->initial_disks.empty()) continue;
    set.byte_count = leader->byte_count;
    set.is_movable = true;
    set.sender = leader->group.self.node;
    set.pending_members = list_pending_voters(*shard, observation);
    for (const raft::FollowerStatus& follower : leader->group.followers) {
      if (follower.needs_snapshot) set.outdated_members.push_back(follower.member.node);
      if (follower.is_reachable && follower.match_index >= leader->group.configuration_index)
        set.copied_members.push_back(follower.member.node);
    }
  }
  Balancer balancer(map, observation, std::move(sets), choose_voter_count(map),
                    options.maximum_moves_per_node);
  LeaderBalancer leader_balancer(map, request_weights, observation.slow_nodes);
  balance_leaders(map, observation, leader_balancer);
  add_shards(map, observation, balancer, leader_balancer);
  balancer.shrink_sets();
  balancer.evacuate_nodes();
  balancer.move_sets_off_full_nodes();
  balancer.grow_sets();
  if (map.shards.size() == shard_count) balancer.rebalance_sets(round);
}

// New groups go to the least loaded disks without any copying, so rebalancing waits for them.
void plan_chunk_groups(ClusterMap& map, const Observation& observation,
                       const ControllerOptions& options, uint64_t round) {
  for (const Handover& handover : observation.finished_handovers)
    finish_handover(map.chunk_groups[handover.group.value], handover.member_index);
  const size_t group_count = map.chunk_groups.size();
  GroupPlanner planner(map, observation.list_statuses(), options.maximum_moves_per_node);
  planner.cancel_repairs();
  planner.readmit_former_members();
  planner.add_groups();
  planner.evacuate_disks();
  planner.move_members_off_full_disks();
  if (map.chunk_groups.size() == group_count)
    planner.rebalance_groups(round, /*balances_load=*/!is_merge_unfinished(map));
  planner.update_closed_groups();
}

Status check_stripes_after_drain(ClusterMap map, const Observation& observation, NodeId node) {
  // A node that is gone holds nothing that the drain could endanger.
  if (map.nodes[node.value].state == NodeState::kDead) return {};
  const std::vector<uint64_t> member_sizes =
      list_member_sizes(TargetTable(map, observation.list_statuses()), map.chunk_groups.size());
  // Only the nodes that can receive fragments count.
  for (NodeInfo& other : map.nodes) {
    if (other.id == node || other.state != NodeState::kActive || !observation.is_alive(other.id))
      other.state = NodeState::kDraining;
  }
  const ErasurePolicy policy(map);
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    if (!group.is_encoded() || member_sizes[group.id.value] == 0 ||
        policy.is_spread_possible(group, kDrainMachineFailureCount)) {
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "without node {} the data that is encoded as {}+{} would not survive the "
                      "failure of {} machines or of a rack; start or add a node first",
                      node, group.get_code().data_count, group.get_code().parity_count,
                      kDrainMachineFailureCount);
  }
  return {};
}

Status check_drain(const ClusterMap& map, const Observation& observation, NodeId node) {
  if (map.replica_count == 1) {
    return make_error(ErrorCode::kNotSupported,
                      "node {} cannot be drained, because replica_count is 1", node);
  }
  const auto other_count = std::ranges::count_if(map.nodes, [&](const NodeInfo& other) {
    return other.id != node && other.state == NodeState::kActive;
  });
  if (other_count >= map.replica_count) return check_stripes_after_drain(map, observation, node);
  return make_error(
      ErrorCode::kInvalidArgument,
      "without node {} there are {} active nodes, but replica_count is {}; add a node first", node,
      other_count, map.replica_count);
}

Status check_removal(ClusterMap& map, const Observation& observation, NodeId node,
                     bool accepts_data_loss) {
  if (map.nodes[node.value].state == NodeState::kActive) {
    return make_error(ErrorCode::kInvalidArgument, "node {} is active; drain it first", node);
  }
  const auto has_node = [&](const std::vector<NodeId>& nodes) {
    return std::ranges::find(nodes, node) != nodes.end();
  };
  const auto shard_count = std::ranges::count_if(list_all_shards(map), [&](const ShardInfo* shard) {
    return has_node(shard->replicas) || has_node(shard->leaving_replicas);
  });
  const auto group_count =
      std::ranges::count_if(map.chunk_groups, [&](const ChunkGroupInfo& group) {
        return has_node(group.members) || has_node(group.leaving_members);
      });
  const NodeStatus* status = observation.nodes[node.value].status;
  // A node that is dead or has a hung metadata disk may answer, but deletes no rebuilt chunks.
  const bool has_failed = status == nullptr || map.nodes[node.value].state == NodeState::kDead ||
                          status->disk_report.condition == DiskCondition::kStalled;
  const uint64_t chunk_count = has_failed ? 0 : status->sum_disk_usage().chunk_count;
  const bool are_groups_released = group_count == 0 || (status == nullptr && accepts_data_loss);
  if (shard_count == 0 && are_groups_released && chunk_count == 0) return {};
  // Another node may have failed since the drain was accepted.
  const Status drain = status == nullptr ? Status() : check_drain(map, observation, node);
  return make_error(
      ErrorCode::kNotEmpty, "node {} still has {} shard replicas, {} chunk groups and {} chunks{}",
      node, shard_count, group_count, chunk_count, drain ? "" : "; " + drain.error().message);
}

}  // namespace

void plan_map_changes(ClusterMap& map, const Observation& observation,
                      const ControllerOptions& options, uint64_t round) {
  update_node_states(map, observation, options);
  register_former_data_directories(map, observation);
  update_disk_states(map, observation, options.dead_node_timeout);
  add_recovered_controller(map, observation);
  update_shard_states(map, observation, options);
  plan_shards(map, observation, options, round);
  if (observation.is_group_planning_due) plan_chunk_groups(map, observation, options, round);
}

Result<NodeId> add_node(ClusterMap& map, const std::string& address,
                        const std::string& failure_domain) {
  RETURN_IF_ERROR(check_node_address(address));
  for (const NodeInfo& node : map.nodes) {
    if (node.address != address || node.state == NodeState::kRemoved) continue;
    const auto is_member = [&](const ChunkGroupInfo& group) {
      return std::ranges::count(group.members, node.id) > 0;
    };
    if (node.state != NodeState::kActive || std::ranges::any_of(map.chunk_groups, is_member)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "node {0} has the address {1}; start it there on an empty data directory, "
                        "or run 'reelfs node remove --node {0}' first",
                        node.id, address);
    }
    // An interrupted command is repeated.
    if (node.failure_domain == failure_domain) return node.id;
    return make_error(ErrorCode::kAlreadyExists,
                      "node {} has the address {}, in failure domain '{}'", node.id, address,
                      node.failure_domain);
  }
  if (map.nodes.size() >= kMaximumNodeCount) {
    return make_error(ErrorCode::kOutOfRange, "the cluster has used all {} node ids",
                      kMaximumNodeCount);
  }
  map.nodes.push_back({NodeId(map.nodes.size()), address, failure_domain});
  return map.nodes.back().id;
}

Status set_node_state(ClusterMap& map, const Observation& observation, NodeId node, NodeState state,
                      bool accepts_data_loss) {
  if (map.find_node(node) == nullptr) {
    return make_error(ErrorCode::kNotFound, "node {} does not exist; the ids are 0 to {}", node,
                      map.nodes.size() - 1);
  }
  NodeInfo& info = map.nodes[node.value];
  if (info.state != NodeState::kRemoved) info.merge_target.reset();
  if (info.state == state || (state == NodeState::kDraining && info.resumes_drain)) return {};
  if (info.state == NodeState::kRemoved) {
    return make_error(ErrorCode::kInvalidArgument, "node {} has been removed", node);
  }
  if (state == NodeState::kDraining) {
    RETURN_IF_ERROR(check_drain(map, observation, node));
    RETURN_IF_ERROR(check_drain_space(map, observation.list_statuses(), {node}));
  } else if (state == NodeState::kRemoved) {
    RETURN_IF_ERROR(check_removal(map, observation, node, accepts_data_loss));
  } else if (state != NodeState::kActive) {
    return make_error(ErrorCode::kInvalidArgument, "node state {} cannot be requested",
                      static_cast<int>(state));
  }
  info.state = state;
  info.resumes_drain = false;
  return {};
}

}  // namespace reelfs::controller
