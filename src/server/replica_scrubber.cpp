#include "server/replica_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/test_hooks.h"
#include "server/replica_digests.h"

namespace reelfs::server {
namespace {

// Recovery and repair have the disk first after a restart.
constexpr Duration kMaximumFirstComparisonDelay = 10min;

}  // namespace

ReplicaScrubber::ReplicaScrubber(ShardRouter& router, storage::ReplicaSet& replicas,
                                 Duration period)
    : router_(router), replicas_(replicas) {
  tasks_.spawn_task(scrub_forever(period));
}

std::vector<DivergentReplica> ReplicaScrubber::list_divergent_replicas() const {
  std::vector<DivergentReplica> divergent_replicas;
  for (const ShardId shard : replicas_.list_divergent_shards())
    divergent_replicas.push_back({shard, router_.get_own_node()});
  for (const auto& [shard, voters] : divergent_voters_) {
    const raft::Group* group = replicas_.get_host().find_group(shard);
    for (const raft::Member& voter : voters) {
      if (group != nullptr && group->get_status().configuration.has_voter(voter)) {
        divergent_replicas.push_back({shard, voter.node});
      }
    }
  }
  return divergent_replicas;
}

Task<> ReplicaScrubber::scrub_forever(Duration period) {
  co_await sleep_for(std::min(period, kMaximumFirstComparisonDelay));
  while (true) {
    const std::vector<DivergentReplica> divergent_replicas = list_divergent_replicas();
    for (const raft::GroupStatus& status : replicas_.get_host().get_group_statuses()) {
      if (status.role == raft::Role::kLeader ||
          std::ranges::count(divergent_replicas, status.shard, &DivergentReplica::shard) > 0) {
        co_await compare_replicas(status.shard);
      }
    }
    co_await sleep_for(period);
  }
}

// An incomplete comparison cannot tell which replicas are the majority, and changes nothing.
Task<> ReplicaScrubber::compare_replicas(ShardId shard) {
  const auto replicas = co_await fetch_replica_digests(router_, shard);
  const auto has_digest = [](const ReplicaDigest& replica) { return replica.digest.has_value(); };
  if (!replicas || !std::ranges::all_of(*replicas, has_digest)) co_return;
  record_coverage("server.replicas_compared");
  divergent_voters_.erase(shard);
  for (const ReplicaDigest& replica : *replicas) {
    const auto equal_count = std::ranges::count_if(
        *replicas, [&](const ReplicaDigest& other) { return *other.digest == *replica.digest; });
    if (2 * equal_count > std::ssize(*replicas)) {
      if (replica.voter.node == router_.get_own_node()) replicas_.set_divergent(shard, false);
      continue;
    }
    spdlog::error("the replica of shard {} on node {} differs from the others", shard,
                  replica.voter.node);
    if (co_await router_.call_node(replica.voter.node, router_.get_map().get_lane(shard),
                                   AvoidLeadershipRequest{shard}, kDefaultShardTimeout))
      continue;
    divergent_voters_[shard].push_back(replica.voter);
  }
}

}  // namespace reelfs::server
