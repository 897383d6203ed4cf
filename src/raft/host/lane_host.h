#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "raft/host.h"
#include "raft/host/downtime_marker.h"
#include "raft/host/replica.h"

namespace reelfs::raft {

// lane_host.cpp drives the replicas; replica_lifecycle.cpp creates and destroys them.
class LaneHost final : public Host {
 public:
  LaneHost(HostOptions options, rpc::Endpoint& endpoint, SharedLog& log,
           StateMachineFactory& factory);

  Status start_group(ShardId shard, std::vector<Member> voters, bool is_verified) override;
  Status restart_empty_group(ShardId shard, uint64_t recovery_epoch,
                             std::vector<NodeId> target_nodes) override;
  bool enter_recovery_epoch(ShardId shard, uint64_t recovery_epoch) override;
  void remove_group(ShardId shard, LogPosition committed_position) override;
  [[nodiscard]] Group* find_group(ShardId shard) override { return find_replica(shard); }
  [[nodiscard]] std::vector<GroupStatus> get_group_statuses() const override;
  ReadRoundTimes take_read_round_times() override {
    return std::exchange(context_.read_round_times, {});
  }

 private:
  // What remains of a replica. It distinguishes a removal from a rollback to a time before the
  // replica existed: only the latter may take part in an election with an empty log.
  struct Tombstone {
    enum class Stage : uint8_t {
      // The stored state is unusable. It is kept until a leader can replace it.
      kDamaged,
      kDestroying,
      kDestroyed,
    };

    LogPosition position;
    HardState hard_state;
    Stage stage = Stage::kDestroying;
  };

  void register_handlers(rpc::Endpoint& endpoint);
  void receive_batch(MessageBatch batch, const rpc::CallContext& context);
  void receive_heartbeat(Member sender, const Peer& peer, const Heartbeat& heartbeat);
  Result<Future<Status>> receive_snapshot_chunk(SnapshotChunk chunk);
  void suspect_leaders(NodeId node);
  Task<> run_ticks();
  void refresh_downtime_marker();
  void schedule_flush();
  void flush_replicas();
  void submit_writes(std::vector<LogWrite> writes, Callback on_durable);

  [[nodiscard]] bool owns_shard(ShardId shard) const;
  Replica* find_replica(ShardId shard);
  void recover_replicas();
  Replica* open_replica(const RecoveredGroup& stored);
  // Requires a tombstone. Returns nullptr unless its state has been destroyed.
  Replica* recreate_replica(ShardId shard);
  Replica* create_replica_for(ShardId shard, const Message& message);
  void remove_replica(Replica& replica, LogPosition position);
  void store_tombstone(ShardId shard, LogPosition position, HardState hard_state);
  Task<> destroy_state(ShardId shard);

  HostOptions options_;
  // Expires with the host. Callbacks that the host cannot cancel hold a weak reference.
  std::shared_ptr<LaneHost*> lifetime_;
  PeerTable peers_;
  ReplicaContext context_;
  DowntimeMarker downtime_marker_{options_.volatile_disk, context_.self.disk, options_.lane};
  TickCount tick_ = 0;
  TickCount next_marker_tick_ = 0;
  TickCount partly_connected_ticks_ = 0;
  std::vector<ShardId> unflushed_shards_;
  bool is_flush_scheduled_ = false;
  std::map<ShardId, Tombstone> tombstones_;
  std::map<ShardId, std::unique_ptr<Replica>> replicas_;
  TaskScope scope_;
};

}  // namespace reelfs::raft
