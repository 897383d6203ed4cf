#pragma once

#include <map>

#include "metadata/file/leader_state.h"
#include "metadata/keys.h"
#include "metadata/session/messages.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"
#include "storage/view.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::session {

// Logs that sessions have expired, and releases their request records and locks afterwards, so
// neither a late request nor a late write can run. A lock can protect the files of any shard, so it
// is released only when all of them have logged the expiry.
class SessionFence {
 public:
  SessionFence(LeaderContext& leader, file::LeaderState& files) : leader_(leader), files_(files) {}

  Task<Result<rpc::Empty>> fence_sessions(std::vector<FenceSessionsRequest> fences);
  // Returns false, and does nothing, if `session` has not expired.
  Task<Result<bool>> repeat_purge(SessionId session);
  // Runs for the whole term, and begins with the sessions that earlier leaders left.
  Task<Status> run_purges();
  // Starts to end and fence all sessions from before a forced recovery of this shard, unless an
  // earlier leader has finished that. Until then they change no file and no lock here.
  Task<Status> resume_recovery();

 private:
  Task<Status> fence_home_shard(ShardId home_shard, EndSessionsRequest request);
  // `sessions` includes those that were scheduled before.
  void schedule_purge(storage::View& view, const IntervalSet& sessions);
  Task<Status> purge_sessions(IntervalSet sessions);
  // Erases the rows of `sessions` in `table`, whose keys begin with a session id. Adds the sessions
  // whose locks must stay to `lock_holders`.
  Task<Status> purge_table(Table table, const IntervalSet& sessions, IntervalSet& lock_holders);
  [[nodiscard]] bool may_release_locks(SessionId session) const;
  void request_confirmation(Interval sessions);
  // Runs until `home_shard` has no unconfirmed session.
  Task<> fetch_confirmations(ShardId home_shard);

  LeaderContext& leader_;
  file::LeaderState& files_;
  bool has_unpurged_sessions_ = true;
  // The unpurged lock holders that some shard may not have fenced, by home shard, and the others.
  std::map<ShardId, IntervalSet> unconfirmed_sessions_;
  IntervalSet confirmed_sessions_;
  WaitList purge_waiter_;
};

}  // namespace reelfs::metadata::session
