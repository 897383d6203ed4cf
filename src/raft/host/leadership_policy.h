#pragma once

#include "raft/core/core.h"
#include "runtime/disk_condition.h"

namespace reelfs::raft {

// Decides from the condition of its disk whether a replica may lead. With an unhealthy disk, a
// leader resigns if a successor has a healthy one, and a follower campaigns only after the healthy
// voters have failed to elect a leader. The same applies to a partly connected node. Affects only
// liveness.
class LeadershipPolicy {
 public:
  explicit LeadershipPolicy(Core& core) : core_(core) {}

  void set_partly_connected(bool is_partly_connected) {
    is_partly_connected_ = is_partly_connected;
  }
  // Set while a replica that does not serve yet is far from having applied its log.
  void set_apply_backlog(bool has_apply_backlog) { has_apply_backlog_ = has_apply_backlog; }
  // Called before Core::advance_tick. See DiskMonitor for the arguments.
  void advance_tick(DiskCondition condition, bool has_recent_delay);
  // See Group::abandon_leadership.
  void abandon_leadership() { abandoned_term_ = core_.get_term(); }
  // See StateMachine::is_divergent and HostOptions::is_demoted.
  void set_avoids_leadership(bool avoids_leadership) { avoids_leadership_ = avoids_leadership; }

 private:
  // True if a quorum without the leader has stored entries that the leader's disk has not.
  [[nodiscard]] bool is_quorum_ahead_of_leader() const;

  Core& core_;
  bool is_partly_connected_ = false;
  bool has_apply_backlog_ = false;
  bool avoids_leadership_ = false;
  TickCount leaderless_ticks_ = 0;
  LogIndex durable_index_;
  TickCount trailing_ticks_ = 0;
  Term abandoned_term_;
  TickCount abandoned_ticks_ = 0;
};

}  // namespace reelfs::raft
