#include "controller/former_replica_sets.h"

#include <algorithm>

#include "controller/map_epoch.h"

namespace reelfs::controller {
namespace {

bool has_majority_learned_end(const ClusterMap& map, const FormerReplicaSet& former,
                              const StatusFinder& find_status) {
  std::set<NodeId> informed_nodes;
  for (const NodeId node : former.replicas) {
    const NodeStatus* const status = find_status(node);
    if (map.nodes[node.value].state == NodeState::kRemoved ||
        (status != nullptr && status->map_version >= former.end_version)) {
      informed_nodes.insert(node);
    }
  }
  return has_majority(former.replicas, informed_nodes);
}

// True if a forced recovery has declared most of the replicas of `shard` lost.
bool has_lost_majority(const ShardInfo& shard, const StatusFinder& find_status) {
  for (const NodeId node : shard.replicas) {
    const NodeStatus* const status = find_status(node);
    if (status == nullptr) continue;
    for (const ReplicaStatus& replica : status->replicas) {
      if (replica.group.shard == shard.id &&
          is_recovered_to_minority(shard, replica.group.term, replica.group.configuration))
        return true;
    }
  }
  return false;
}

}  // namespace

bool is_recovered_to_minority(const ShardInfo& shard, Term term,
                              const raft::Configuration& configuration) {
  std::set<NodeId> voter_nodes;
  for (const raft::Member voter : configuration.voters) voter_nodes.insert(voter.node);
  return raft::get_recovery_epoch(term) > 0 && !shard.has_majority_in(voter_nodes);
}

void update_former_replica_sets(const ClusterMap& previous, ClusterMap& map,
                                const StatusFinder& find_status) {
  // The lost nodes of a forced recovery never report again.
  if (map.feature_version < kFeatureVersion5 || map.recovery_nonce != previous.recovery_nonce ||
      map.version.value / kMapVersionsPerEpoch != previous.version.value / kMapVersionsPerEpoch) {
    map.former_replica_sets.clear();
    return;
  }
  std::erase_if(map.former_replica_sets, [&](const FormerReplicaSet& former) {
    return has_majority_learned_end(map, former, find_status);
  });
  const auto record_change = [&](const ShardInfo& before) {
    const ShardInfo* const after = map.find_shard(before.id);
    if (before.is_abandoned || after == nullptr ||
        (!after->is_abandoned && std::ranges::is_permutation(before.replicas, after->replicas)) ||
        has_lost_majority(before, find_status)) {
      return;
    }
    map.former_replica_sets.push_back({map.version, before.replicas});
  };
  record_change(previous.controller);
  std::ranges::for_each(previous.shards, record_change);
}

}  // namespace reelfs::controller
