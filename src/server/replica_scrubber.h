#pragma once

#include <map>
#include <vector>

#include "server/requests.h"
#include "storage/replica_set.h"
#include "topology/shard_router.h"

namespace reelfs::server {

// Compares the replicas of the shards that one lane leads, one shard at a time.
class ReplicaScrubber {
 public:
  // `period` is the pause between two passes.
  ReplicaScrubber(ShardRouter& router, storage::ReplicaSet& replicas, Duration period);

  // Omits the replicas that have since been replaced.
  [[nodiscard]] std::vector<DivergentReplica> list_divergent_replicas() const;

 private:
  Task<> scrub_forever(Duration period);
  Task<> compare_replicas(ShardId shard);

  ShardRouter& router_;
  storage::ReplicaSet& replicas_;
  // The voters that could not be told, and so do not report themselves.
  std::map<ShardId, std::vector<raft::Member>> divergent_voters_;
  TaskScope tasks_;
};

}  // namespace reelfs::server
