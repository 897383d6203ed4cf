#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "raft/group.h"
#include "raft/log/shared_log.h"
#include "raft/state_machine.h"
#include "rpc/endpoint.h"
#include "runtime/disk.h"
#include "runtime/disk_monitor.h"

namespace reelfs::raft {

struct HostOptions {
  NodeId node;
  LaneIndex lane;
  // The host owns the shards whose id modulo `lane_count` is `lane`.
  uint32_t lane_count = 1;
  // Returns the address of a node, or nullopt if it is unknown. A host also learns the addresses
  // of the nodes that send to it, so a node that has no cluster map yet can answer.
  std::function<std::optional<std::string>(NodeId)> resolve_address;
  // The address on which this node listens.
  std::string own_address;
  // The unit of all timeouts. A leader is replaced after 10 ticks of silence.
  Duration tick_interval = 50ms;
  // Called once when the heartbeats of a node have stopped, shortly before it is replaced as a
  // leader.
  std::function<void(NodeId)> on_silent_peer = [](NodeId /*peer*/) {};
  // How many disks of a group may have been rolled back at one time. With five unverified voters, 2
  // requires all of them for an election, and 1 requires four.
  size_t restored_disk_limit = 2;
  // Of the disk that stores the log and the state machines. See LeadershipPolicy. If it is null,
  // the disk counts as healthy.
  const DiskMonitor* disk_monitor = nullptr;
  // Called in each tick. A partly connected lane leads only if no other voter can.
  std::function<bool()> is_partly_connected = [] { return false; };
  // Called in each tick. A demoted lane too leads only if no other voter can.
  std::function<bool()> is_demoted = [] { return false; };
  // Called in each tick, with the time by which it is late.
  std::function<void(Duration)> on_tick_delay = [](Duration) {};
  // False while a peer may run a release that cannot decode Heartbeat::send_time.
  std::function<bool()> may_send_heartbeat_times = [] { return true; };
  // See DowntimeMarker.
  Disk* volatile_disk = nullptr;
};

// The time from the first read of each confirmed ReadIndex round to its confirmation.
struct ReadRoundTimes {
  Duration total_time{};
  int64_t round_count = 0;
};

// The Raft groups of one lane. It exchanges messages with the same lane of other nodes.
//
// A replica is created by bootstrap_group or by a message of its group, and destroys itself when
// the leader reports that its removal has committed. Callers never create or remove replicas to
// move a group; they call Group::set_target_nodes at the leader.
class Host {
 public:
  // Called on the lane. Opens the lane's recovered groups. The arguments outlive the host.
  static std::unique_ptr<Host> create_host(HostOptions options, rpc::Endpoint& endpoint,
                                           SharedLog& log, StateMachineFactory& factory);

  virtual ~Host() = default;

  // Starts a new group. One call on any voter suffices, and that voter becomes the first leader
  // once all `voters` are reachable. Every call for `shard` must pass the same `voters`. It has no
  // effect if this disk has or had a replica, and is safe to repeat on a disk that was rolled back,
  // provided that there are at least two voters.
  Status bootstrap_group(ShardId shard, std::vector<Member> voters) {
    return start_group(shard, std::move(voters), /*is_verified=*/false);
  }
  // Like bootstrap_group. `is_verified` asserts that no call for `shard` was made on any node
  // before this process started, so that no rollback can have erased a replica. A majority of such
  // voters elects a leader without the others.
  virtual Status start_group(ShardId shard, std::vector<Member> voters, bool is_verified) = 0;
  // Makes this node the only voter of a group that has lost every replica, with an empty log.
  // `recovery_epoch` must exceed all that the group has had. Fails with kUnavailable while the
  // state of an earlier replica is being destroyed.
  virtual Status restart_empty_group(ShardId shard, uint64_t recovery_epoch,
                                     std::vector<NodeId> target_nodes) = 0;
  // Advances the replica's term to `recovery_epoch`, as a message of the recovered leader would. It
  // then helps no earlier epoch to a majority, and its own recovery gets a later epoch. Returns
  // false until the term is durable or the replica has a leader; call it again.
  virtual bool enter_recovery_epoch(ShardId shard, uint64_t recovery_epoch) = 0;
  // Destroys the replica of a group whose members have all changed while it was unreachable, so
  // that nobody reports its removal. `committed_position` is an entry at which this member is known
  // not to belong to the group. Has no effect if the replica's log is more up to date than that.
  virtual void remove_group(ShardId shard, LogPosition committed_position) = 0;

  // Returns nullptr if the lane has no replica of `shard`.
  [[nodiscard]] virtual Group* find_group(ShardId shard) = 0;
  // Ordered by shard.
  [[nodiscard]] virtual std::vector<GroupStatus> get_group_statuses() const = 0;
  // Covers all groups since the last call.
  virtual ReadRoundTimes take_read_round_times() = 0;
};

}  // namespace reelfs::raft
