#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "metadata/session/messages.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"
#include "storage/view.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::session {

struct SessionRow {
  std::string client_name;
  WallTime creation_time;
};

// The sessions whose home is this shard (I9). Only their creation and their end are logged. Timers
// and reports are in memory, and start afresh with each leader.
class SessionRegistry {
 public:
  explicit SessionRegistry(ShardLeader& leader);

  Task<Status> load_sessions();
  // Expires silent sessions, for the whole term.
  Task<Status> run_expiry();

  Task<Result<CreateSessionResponse>> create_session(CreateSessionRequest request);
  Task<Result<ReportRound>> renew_session(KeepAliveRequest request);
  Task<Result<rpc::Empty>> close_session(SessionId session);
  Task<Result<ReportRound>> begin_round();
  // Holds of any other kind than reported ones, such as logged holds, must be added here.
  Task<Result<ListHeldInodesRequest::Response>> list_held_inodes(ListHeldInodesRequest request);
  Task<Result<std::vector<SessionSummary>>> list_sessions(SessionId after);

  // Returns the ids whose end is committed.
  [[nodiscard]] IntervalSet list_expired_sessions() const;
  // Changes whenever list_expired_sessions does. 0 while that is empty.
  [[nodiscard]] uint64_t get_expiry_version() const { return expiry_version_; }

 private:
  struct LiveSession {
    SessionRow row;
    uint64_t last_contact_tick = 0;
    ReportRound reported_round;
    // Sorted.
    std::vector<InodeId> held_inodes;
  };

  [[nodiscard]] Duration get_idle_time(const LiveSession& session) const;
  [[nodiscard]] bool has_timed_out(SessionId session) const;
  Task<Status> end_sessions(std::span<const SessionId> sessions, bool requires_timeout);

  ShardLeader& leader_;
  // From the proposal of a session's creation until the commit of its end.
  absl::btree_map<SessionId, LiveSession> sessions_;
  uint64_t issued_count_ = 0;
  uint64_t expiry_version_ = 0;
  // Advances once per tick interval, and only after a quorum has confirmed the leadership. A pause
  // of the process or of the quorum therefore counts as at most one interval.
  uint64_t tick_ = 0;
  // The term is in the high bits, so every round exceeds those of earlier leaders.
  ReportRound round_;
  WaitList first_session_waiter_;
};

}  // namespace reelfs::metadata::session
