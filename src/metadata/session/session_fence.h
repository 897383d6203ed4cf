#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/keys.h"
#include "metadata/session/messages.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"
#include "storage/view.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::session {

// The expired sessions that this shard knows of. It logs them first and releases their request
// records and locks afterwards, so neither a late request nor a late write can run.
class SessionFence {
 public:
  explicit SessionFence(ShardLeader& leader) : leader_(leader) {}

  bool is_session_expired(storage::View& view, SessionId session);
  Task<Result<rpc::Empty>> fence_sessions(FenceSessionsRequest request);
  // Returns false, and does nothing, if `session` has not expired.
  Task<Result<bool>> repeat_purge(SessionId session);
  // Runs for the whole term, and begins with the sessions that earlier leaders left.
  Task<Status> run_purges();

 private:
  // The step must not read afterwards.
  void schedule_purge(storage::View& view, const IntervalSet& sessions);
  Task<Status> purge_sessions(IntervalSet sessions);
  // Erases the rows of `sessions` in `table`, whose keys begin with a session id.
  Task<Status> purge_table(Table table, const IntervalSet& sessions);

  ShardLeader& leader_;
  // The decoded kExpiredSessions rows. A step that writes one removes it from here.
  absl::flat_hash_map<ShardId, IntervalSet> expired_by_home_;
  bool has_unpurged_sessions_ = true;
  WaitList purge_waiter_;
};

}  // namespace reelfs::metadata::session
