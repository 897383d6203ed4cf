#include "server/replica_supervisor.h"

#include <algorithm>

#include "runtime/test_hooks.h"
#include "server/requests.h"

namespace reelfs::server {
namespace {

// A replica that leads again this soon after a transfer has passed the leadership to a node that
// cannot win an election. Each such attempt stops the shard for an election timeout.
constexpr Duration kFailedReturnTime = 3s;
constexpr Duration kFailedReturnPause = 1min;
// The preferred replica is examined this many times during leadership_return_delay.
constexpr int kChecksPerReturnDelay = 10;
// The changes that wait for the leases of a failed node finish before its shards move again.
constexpr int kChecksPerFallbackDelay = 3;
constexpr int kReportIntervalsPerStorageCheck = 3;
// In log entries. A stopping node does not wait for a successor that lacks more.
constexpr uint64_t kMaximumSuccessorBacklog = 1024;

bool is_reachable(const raft::GroupStatus& status, NodeId node) {
  return std::ranges::any_of(status.followers, [&](const raft::FollowerStatus& follower) {
    return follower.member.node == node && follower.is_reachable;
  });
}

bool is_nearly_current(const raft::GroupStatus& status, NodeId node) {
  return std::ranges::any_of(status.followers, [&](const raft::FollowerStatus& follower) {
    return follower.member.node == node &&
           follower.match_index.value + kMaximumSuccessorBacklog >= status.commit_index.value;
  });
}

// Returns the replica that should lead `shard` while its first replica is down. Elections leave
// some lanes with twice their load, so the shards of one node and lane alternate between the
// others.
NodeId choose_fallback_leader(const ClusterMap& map, const ShardInfo& shard) {
  const LaneIndex lane = map.get_lane(shard.id);
  const size_t rank = std::ranges::count_if(map.shards, [&](const ShardInfo& other) {
    return other.id < shard.id && map.get_lane(other.id) == lane &&
           other.replicas.front() == shard.replicas.front();
  });
  return shard.replicas[1 + ((lane.value + rank) % (shard.replicas.size() - 1))];
}

}  // namespace

ReplicaSupervisor::ReplicaSupervisor(const NodeOptions& options, LaneIndex lane, DiskId disk,
                                     ShardRouter& router, storage::ReplicaSet& replicas)
    : options_(options), lane_(lane), disk_(disk), router_(router), replicas_(replicas) {
  tasks_.spawn_task(supervise_leaderships());
  tasks_.spawn_task(supervise_storage());
  tasks_.spawn_task(fetch_first_new_shard());
}

void ReplicaSupervisor::bootstrap_shards(bool includes_followers) {
  const ClusterMap& map = router_.get_map();
  const auto bootstrap_shard = [&](const ShardInfo& shard) {
    const auto own_disk = std::ranges::find(shard.initial_disks, disk_);
    if (map.get_lane(shard.id) != lane_ || own_disk == shard.initial_disks.end() ||
        (own_disk != shard.initial_disks.begin() && !includes_followers)) {
      return;
    }
    std::vector<raft::Member> voters;
    for (size_t index = 0; index < shard.replicas.size(); ++index) {
      voters.push_back({shard.replicas[index], shard.initial_disks[index]});
    }
    const bool is_newer_than_process =
        first_new_shard_ && shard.id >= *first_new_shard_ && shard.id != kControllerShard;
    const Status status =
        replicas_.get_host().start_group(shard.id, std::move(voters), is_newer_than_process);
    REELFS_CHECK(status.has_value(), "shard {}: {}", shard.id, describe_error(status.error()));
  };
  bootstrap_shard(map.controller);
  std::ranges::for_each(map.shards, bootstrap_shard);
}

size_t ReplicaSupervisor::transfer_leaderships() {
  size_t count = 0;
  for (const raft::GroupStatus& status : replicas_.get_host().get_group_statuses()) {
    if (status.role != raft::Role::kLeader || status.configuration.voters.size() == 1) continue;
    ++count;
    auto& group = *replicas_.get_host().find_group(status.shard);
    // Any other successor would pass the leadership on again.
    if (const ShardInfo* shard = router_.get_map().find_shard(status.shard);
        shard != nullptr && shard->replicas.size() > 1) {
      const NodeId successor = shard->replicas.front() == options_.node
                                   ? choose_fallback_leader(router_.get_map(), *shard)
                                   : shard->replicas.front();
      if (is_nearly_current(status, successor) && group.transfer_leadership(successor)) continue;
    }
    // After a refusal the caller asks again.
    static_cast<void>(group.transfer_leadership(std::nullopt));
  }
  return count;
}

std::vector<controller::ReplicaStatus> ReplicaSupervisor::get_replica_statuses() const {
  std::vector<controller::ReplicaStatus> statuses;
  for (raft::GroupStatus& status : replicas_.get_host().get_group_statuses()) {
    const auto byte_count = byte_counts_.find(status.shard);
    const bool is_serving = replicas_.get_host().find_group(status.shard)->is_leader();
    statuses.push_back(
        {std::move(status), is_serving, byte_count == byte_counts_.end() ? 0 : byte_count->second});
  }
  return statuses;
}

// The stored map cannot tell, because the disk may have been rolled back.
Task<> ReplicaSupervisor::fetch_first_new_shard() {
  while (!first_new_shard_) {
    const auto shard_count = co_await router_.call_leader(kControllerShard, GetShardCountRequest{});
    if (shard_count) {
      first_new_shard_ = ShardId(*shard_count);
    } else {
      co_await sleep_for(options_.controller.report_interval);
    }
  }
}

Task<> ReplicaSupervisor::supervise_leaderships() {
  while (true) {
    co_await sleep_for(options_.leadership_return_delay / kChecksPerReturnDelay);
    for (const raft::GroupStatus& status : replicas_.get_host().get_group_statuses()) {
      supervise_leadership(status);
    }
  }
}

void ReplicaSupervisor::supervise_leadership(const raft::GroupStatus& status) {
  const ShardInfo* shard = router_.get_map().find_shard(status.shard);
  NodeId preferred_node = options_.node;
  Duration delay = options_.leadership_return_delay;
  if (status.role == raft::Role::kLeader && shard != nullptr) {
    preferred_node = shard->replicas.front();
    if (preferred_node == options_.node) {
      preferred_terms_[status.shard] = status.term;
    } else if (!is_reachable(status, preferred_node) && shard->replicas.size() > 1) {
      preferred_node = choose_fallback_leader(router_.get_map(), *shard);
      delay = delay * kChecksPerFallbackDelay / kChecksPerReturnDelay;
    } else if (preferred_terms_[status.shard] == status.term) {
      // The controller has chosen another leader, to which the clients already send.
      delay /= kChecksPerReturnDelay;
    }
  }
  if (preferred_node == options_.node) {
    preferred_replicas_.erase(status.shard);
  } else {
    return_leadership(status, preferred_node, delay);
  }
}

void ReplicaSupervisor::return_leadership(const raft::GroupStatus& status, NodeId preferred_node,
                                          Duration delay) {
  PreferredReplica& preferred = preferred_replicas_[status.shard];
  const bool is_current =
      std::ranges::any_of(status.followers, [&](const raft::FollowerStatus& follower) {
        return follower.member.node == preferred_node && follower.is_reachable &&
               follower.is_verified && follower.match_index >= preferred.previous_commit_index &&
               status.configuration.has_voter(follower.member);
      });
  const TimePoint now = get_loop().get_time();
  if (!is_current || !router_.is_lane_reachable(preferred_node, lane_) ||
      preferred.term != status.term || preferred.node != preferred_node) {
    preferred.current_since = now;
  }
  preferred.node = preferred_node;
  preferred.term = status.term;
  preferred.previous_commit_index = status.commit_index;
  ReturnAttempt& attempt = return_attempts_[status.shard];
  if (attempt.node == preferred_node && attempt.term != status.term) {
    attempt.has_failed |= now < attempt.time + kFailedReturnTime;
    if (attempt.has_failed && now < attempt.time + kFailedReturnPause) return;
  }
  if (now - preferred.current_since < delay) return;
  attempt = {preferred_node, status.term, now};
  record_coverage("server.return_leadership");
  // A failed attempt is repeated after another delay.
  preferred.current_since = now;
  static_cast<void>(
      replicas_.get_host().find_group(status.shard)->transfer_leadership(preferred_node));
}

// Separate from the status, which must be available while the disk is stalled.
Task<> ReplicaSupervisor::supervise_storage() {
  while (true) {
    std::map<ShardId, uint64_t> byte_counts;
    for (raft::GroupStatus& status : replicas_.get_host().get_group_statuses()) {
      byte_counts[status.shard] = co_await replicas_.estimate_byte_count(status.shard);
      co_await remove_abandoned_replica(std::move(status));
    }
    byte_counts_ = std::move(byte_counts);
    co_await sleep_for(kReportIntervalsPerStorageCheck * options_.controller.report_interval);
    // If the first replica is lost before it has started a shard, the others must exist to be
    // recovered.
    bootstrap_shards(/*includes_followers=*/true);
  }
}

// The map only raises the suspicion. The evidence is a committed configuration without this
// replica.
Task<> ReplicaSupervisor::remove_abandoned_replica(raft::GroupStatus status) {
  const ShardInfo* shard = router_.get_map().find_shard(status.shard);
  if (shard != nullptr && shard->is_abandoned) {
    replicas_.get_host().remove_group(status.shard, status.last_position);
    co_return;
  }
  if (shard == nullptr || std::ranges::count(shard->replicas, options_.node) > 0 ||
      std::ranges::count(shard->leaving_replicas, options_.node) > 0) {
    co_return;
  }
  const auto proves_removal = [&](const Result<raft::GroupStatus>& leader) {
    return leader && leader->configuration_index <= leader->commit_index &&
           !leader->configuration.has_member(status.self);
  };
  // The route may lead to nodes that a forced recovery has declared lost, and that kept running.
  const std::vector<NodeId> other_leaders =
      router_.get_map().recovery_nonce != 0 ? shard->replicas : std::vector<NodeId>();
  auto leader = co_await router_.call_leader(status.shard, GetLeaderStatusRequest{});
  for (const NodeId node : other_leaders) {
    if (proves_removal(leader)) break;
    leader = co_await router_.call_node(
        node, lane_, ShardRequest<GetLeaderStatusRequest>{status.shard}, kDefaultShardTimeout);
  }
  if (!proves_removal(leader)) co_return;
  record_coverage("server.remove_abandoned_replica");
  replicas_.get_host().remove_group(status.shard, {leader->term, leader->commit_index});
}

}  // namespace reelfs::server
