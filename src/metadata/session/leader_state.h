#pragma once

#include "metadata/session/expiry_broadcaster.h"
#include "metadata/session/orphan_reclaimer.h"
#include "metadata/session/session_fence.h"

namespace reelfs::metadata::session {

// What a shard leader keeps in memory for sessions.
class LeaderState {
 public:
  explicit LeaderState(ShardLeader& leader)
      : leader_(leader),
        registry_(leader),
        broadcaster_(leader, registry_),
        fence_(leader),
        reclaimer_(leader) {}

  Task<Status> recover_state();

  // Costs one binary search for a live session.
  bool is_session_expired(storage::View& view, SessionId session) {
    return fence_.is_session_expired(view, session);
  }
  // May be called inside a step, and spuriously.
  void notify_orphan_added() { reclaimer_.notify_orphan_added(); }

  SessionRegistry& get_registry() { return registry_; }
  SessionFence& get_fence() { return fence_; }
  OrphanReclaimer& get_reclaimer() { return reclaimer_; }

 private:
  ShardLeader& leader_;
  SessionRegistry registry_;
  ExpiryBroadcaster broadcaster_;
  SessionFence fence_;
  OrphanReclaimer reclaimer_;
};

}  // namespace reelfs::metadata::session
