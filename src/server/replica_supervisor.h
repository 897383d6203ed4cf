#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/health/node_status.h"
#include "server/node_options.h"
#include "storage/replica_set.h"
#include "topology/shard_router.h"

namespace reelfs::server {

// Keeps the replicas of one lane in line with the cluster map, without the controller: it starts
// new shards, returns leaderships to the preferred replicas, and deletes replicas that were left
// behind by a move.
class ReplicaSupervisor {
 public:
  ReplicaSupervisor(const NodeOptions& options, LaneIndex lane, DiskId disk, ShardRouter& router,
                    storage::ReplicaSet& replicas);

  // Starts the new shards of the current map whose first replica, or any replica, is this disk.
  void bootstrap_shards(bool includes_followers = false);
  // Asks each leadership to pass to another voter. Returns how many were asked.
  size_t transfer_leaderships();
  [[nodiscard]] std::vector<controller::ReplicaStatus> get_replica_statuses() const;

 private:
  // The progress of the preferred replica, as its leader sees it.
  struct PreferredReplica {
    NodeId node;
    Term term;
    LogIndex previous_commit_index;
    TimePoint current_since;
  };
  struct ReturnAttempt {
    NodeId node;
    Term term;
    TimePoint time = TimePoint::min();
    bool has_failed = false;
  };

  Task<> fetch_first_new_shard();
  Task<> supervise_leaderships();
  void supervise_leadership(const raft::GroupStatus& status);
  void return_leadership(const raft::GroupStatus& status, NodeId preferred_node, Duration delay);
  Task<> supervise_storage();
  Task<> remove_abandoned_replica(raft::GroupStatus status);

  const NodeOptions& options_;
  LaneIndex lane_;
  DiskId disk_;
  ShardRouter& router_;
  storage::ReplicaSet& replicas_;
  // This shard and later ones were created after the process started.
  std::optional<ShardId> first_new_shard_;
  std::map<ShardId, PreferredReplica> preferred_replicas_;
  // The last term in which this node both led a shard and was its preferred leader.
  std::map<ShardId, Term> preferred_terms_;
  std::map<ShardId, ReturnAttempt> return_attempts_;
  std::map<ShardId, uint64_t> byte_counts_;
  TaskScope tasks_;
};

}  // namespace reelfs::server
