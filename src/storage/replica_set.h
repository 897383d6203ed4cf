#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "raft/host.h"
#include "storage/lane_context.h"
#include "storage/leadership.h"
#include "storage/node_storage.h"
#include "storage/replica.h"

namespace reelfs::storage {

// Called on the lane, outside any step. on_lost follows on_gained with the same object, which is
// then inactive, but is not called when the ReplicaSet is destroyed. Either may be empty.
struct LeadershipObserver {
  std::function<void(const std::shared_ptr<Leadership>&)> on_gained;
  std::function<void(const std::shared_ptr<Leadership>&)> on_lost;
};

// The shard replicas of one lane. It is created and used on that lane's event loop, and destroyed
// after the objects whose tasks use its leaderships.
class ReplicaSet final : private raft::StateMachineFactory, private ReplicaOwner {
 public:
  // Opens the lane's recovered replicas and starts to serve Raft messages on `endpoint`.
  ReplicaSet(NodeStorage& storage, rpc::Endpoint& endpoint, raft::HostOptions options);

  // Bootstrap, status, membership change and leadership transfer are methods of the host and of its
  // groups. Entries are proposed only through a Leadership.
  [[nodiscard]] raft::Host& get_host() { return *host_; }

  // Fails with kNotLeader, whose Error::detail is 1 + the probable leader's NodeId, or 0.
  [[nodiscard]] Result<std::shared_ptr<Leadership>> get_leadership(ShardId shard) const;
  // Calls on_gained at once for each current leadership.
  void add_observer(LeadershipObserver observer);

  // Proposes an entry at which every replica of `shard` computes a digest of its rows, and returns
  // the entry's index when it has committed. Requires the leadership.
  Task<Result<LogIndex>> propose_digest(ShardId shard);
  // Returns the local replica's digest for an index from propose_digest. Fails with kTimeout while
  // it is not computed yet, and with kNotFound if there is no replica, or if a snapshot, a restart
  // or later digests have superseded the entry.
  Task<Result<RowDigest>> get_digest(ShardId shard, LogIndex index, Duration timeout);
  // See ShardState::is_divergent. Has no effect without a local replica.
  void set_divergent(ShardId shard, bool is_divergent);
  [[nodiscard]] std::vector<ShardId> list_divergent_shards() const;
  // Returns the approximate stored size of the local replica, or 0 if there is none. Values of
  // 4 KiB and more may be left out.
  Task<uint64_t> estimate_byte_count(ShardId shard);

 private:
  std::unique_ptr<raft::StateMachine> open_state_machine(raft::Group& group) override;
  Task<Status> destroy_state(ShardId shard) override;
  void on_leadership_changed(const std::shared_ptr<Leadership>& leadership) override;
  void on_flush_requested() override;
  void on_replica_closed(ShardId shard) override;
  Task<> flush_periodically();
  [[nodiscard]] Replica* find_replica(ShardId shard) const;

  LaneContext lane_;
  // Has an element for each shard that may have stored rows; the value is the state to open.
  ShardStates stored_states_;
  std::map<ShardId, Replica*> replicas_;
  std::vector<LeadershipObserver> observers_;
  std::unique_ptr<raft::Host> host_;
  TaskScope flush_task_;
};

}  // namespace reelfs::storage
