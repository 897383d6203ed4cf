#pragma once

#include "metadata/session/expiry_broadcaster.h"
#include "metadata/session/fence_relay.h"
#include "metadata/session/orphan_reclaimer.h"
#include "metadata/session/session_fence.h"

namespace reelfs::metadata::session {

// What a shard leader keeps in memory for sessions.
class LeaderState {
 public:
  LeaderState(LeaderContext& leader, file::LeaderState& files)
      : leader_(leader),
        registry_(leader),
        broadcaster_(leader, registry_),
        relay_(leader),
        fence_(leader, files),
        reclaimer_(leader, files.get_maintenance()) {}

  Task<Status> recover_state();
  // Called when the leader begins to serve requests, and so keep-alives.
  void start_expiry();

  SessionRegistry& get_registry() { return registry_; }
  ExpiryBroadcaster& get_broadcaster() { return broadcaster_; }
  FenceRelay& get_relay() { return relay_; }
  SessionFence& get_fence() { return fence_; }
  OrphanReclaimer& get_reclaimer() { return reclaimer_; }

 private:
  [[nodiscard]] bool is_home_shard() const;

  LeaderContext& leader_;
  SessionRegistry registry_;
  ExpiryBroadcaster broadcaster_;
  FenceRelay relay_;
  SessionFence fence_;
  OrphanReclaimer reclaimer_;
};

}  // namespace reelfs::metadata::session
