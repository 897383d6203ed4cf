#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "raft/status.h"
#include "raft/types.h"
#include "runtime/task.h"

namespace reelfs::raft {

// The local replica of one Raft group. It belongs to one lane, and is destroyed when the replica is
// removed, so only its state machine keeps a reference across a suspension.
class Group {
 public:
  virtual ~Group() = default;

  [[nodiscard]] virtual ShardId get_shard_id() const = 0;
  // True between StateMachine::on_leadership_gained and on_leadership_lost.
  [[nodiscard]] virtual bool is_leader() const = 0;
  [[nodiscard]] virtual std::optional<NodeId> get_leader_hint() const = 0;
  [[nodiscard]] virtual GroupStatus get_status() const = 0;
  // True if this replica leads, and it and all other voters have durably stored the entry `index`.
  [[nodiscard]] virtual bool is_durable_on_all_voters(LogIndex index) const = 0;

  // Appends an entry and returns its index. Requires is_leader() and a `payload` of at most
  // kMaximumPayloadSize. Indexes increase, with gaps for Raft's own entries. The entry is written
  // and sent from a callback that this call defers; a caller may itself be a deferred callback.
  virtual LogIndex propose_entry(Bytes payload) = 0;
  // True while too many proposed bytes are uncommitted or unapplied, or the log has a backlog. The
  // proposer must then admit no new work; it checks again after on_commit, apply_entry or
  // on_leadership_lost.
  [[nodiscard]] virtual bool is_congested() const = 0;

  // ReadIndex. Succeeds when a round that started after the task did has shown that no later term
  // had a leader. Fails with kNotLeader if the leadership ends first or the replica is removed.
  virtual Task<Status> confirm_leadership() = 0;

  // Logs `nodes` as Configuration::target_nodes; whichever replica leads then adds, promotes and
  // removes members until the voters are those nodes. Idempotent. Fails with kNotLeader, or with
  // kUnavailable while another configuration is uncommitted. get_status shows the progress.
  virtual Status set_target_nodes(std::vector<NodeId> nodes) = 0;
  // Steps down in favor of the voter on `node` as soon as it has caught up, and abandons the
  // attempt if it does not within a second. Without `node`, chooses the most up-to-date voter.
  virtual Status transfer_leadership(std::optional<NodeId> node) = 0;
  // True if this replica leads, and a voter with a healthy disk could replace it.
  [[nodiscard]] virtual bool has_healthy_successor() const = 0;
  // True if most of the voters that this replica hears cannot send requests to its lane.
  [[nodiscard]] virtual bool is_unreachable_for_calls() const = 0;
  // Ends the current leadership within a few ticks, even without a successor.
  virtual void abandon_leadership() = 0;
  // Makes this replica the only voter and verifies it; the group then grows back to the target
  // nodes as they answer. Acknowledged entries that this replica lacks are lost, so it is only for
  // an administrator who knows that the awaited voters will never return with their disks. Call it
  // on the survivor with the greatest GroupStatus::last_position. Refused while there is a leader.
  // The new recovery epoch exceeds this replica's, and is at least `minimum_epoch`.
  virtual Status force_recovery(uint64_t minimum_epoch) = 0;
};

}  // namespace reelfs::raft
