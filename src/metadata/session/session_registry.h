#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <span>

#include "metadata/session/idle_session_log.h"
#include "metadata/session/messages.h"
#include "runtime/semaphore.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"
#include "storage/leadership.h"
#include "storage/view.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::session {

struct SessionRow {
  std::string client_name;
  WallTime creation_time;
  // Its opens are logged (metadata/nfs), so it sends no reports.
  bool is_nfs_client = false;
  // See CreateSessionRequest.
  uint64_t creation_id = 0;
  // Absent for an NFS client.
  std::optional<PeerIdentity> credential;
};

// The sessions whose home is this shard. Their creation and their end are logged, and the
// timers of idle ones. Reports are in memory, and start afresh with each leader.
class SessionRegistry {
 public:
  explicit SessionRegistry(LeaderContext& leader);

  Task<Status> load_sessions();
  // Expires silent sessions, for the whole term.
  Task<Status> run_expiry();

  Task<Result<CreateSessionResponse>> create_session(CreateSessionRequest request);
  Task<Result<ReportRound>> renew_session(KeepAliveRequest request);
  Task<Result<rpc::Empty>> adopt_session(AdoptSessionRequest request);
  Task<Result<rpc::Empty>> close_session(SessionId session);
  // See EndSessionsRequest.
  Task<Status> end_all_sessions(uint64_t recovery_nonce);
  Task<Result<ReportRound>> begin_round();
  // `list_logged_holds` appends the inodes that sessions hold through logged opens.
  Task<Result<CollectReportsRequest::Response>> collect_reports(
      CollectReportsRequest request,
      std::function<void(ShardId, std::vector<InodeId>&)> list_logged_holds);
  Task<Result<std::vector<SessionSummary>>> list_sessions(SessionId after);

  // These two are parts of a step, after its last read. add_session sets row.creation_time.
  Result<SessionId> add_session(storage::View& view, SessionRow row);
  // When the step has committed, the caller passes `session` to forget_sessions.
  void erase_session(storage::View& view, SessionId session);
  void forget_sessions(std::span<const SessionId> sessions);
  // Reads the session's row, so the step waits for the commit of its creation or its end.
  bool is_session_live(storage::View& view, SessionId session) const;
  // Part of a step, after its last read. Restarts the session's timer. Returns false if its end has
  // been proposed.
  bool record_contact(storage::View& view, SessionId session);
  // Logs a present silence of the session from its start, so that a change of leaders keeps it.
  void preserve_idle_time(SessionId id);
  // Returns nothing if the session's end has been proposed.
  [[nodiscard]] std::optional<Duration> find_idle_time(SessionId session) const;
  // True if the end of a session of this shard is committed.
  [[nodiscard]] bool has_session_ended(SessionId session) const {
    return !sessions_.contains(session);
  }

  // Returns the ids whose end is committed.
  [[nodiscard]] IntervalSet list_expired_sessions() const;
  // Changes whenever list_expired_sessions does. 0 while that is empty.
  [[nodiscard]] uint64_t get_expiry_version() const { return expiry_version_; }

 private:
  struct LiveSession {
    SessionRow row;
    Duration last_contact_time{};
    ReportRound reported_round;
    // Sorted.
    std::vector<InodeId> held_inodes;
    std::vector<InodeId> held_directories;
    bool is_ending = false;
    // In this term.
    bool has_contacted_leader = false;
    // On expiry_clock_. See preserve_idle_time.
    Duration preservation_end_time{};
  };

  struct ClientUsage {
    size_t session_count = 0;
    size_t held_inode_count = 0;
  };

  // Returns nullptr unless `credential` has the role kClient.
  ClientUsage* get_client_usage(const std::optional<PeerIdentity>& credential);
  Status store_report(LiveSession& session, KeepAliveRequest& request);
  Result<SessionId> find_or_add_session(storage::View& view, const CreateSessionRequest& request);
  [[nodiscard]] Duration get_idle_time(const LiveSession& session) const;
  [[nodiscard]] Duration get_expiry_timeout(const SessionRow& row) const;
  [[nodiscard]] Duration get_contact_timeout(const SessionRow& row) const;
  Task<Status> load_idle_times();
  [[nodiscard]] bool should_log_idle_time(const LiveSession& session) const;
  Task<Status> store_idle_times();
  // A session with a revoked credential has no time left.
  [[nodiscard]] bool has_timed_out(const LiveSession& session) const;
  Task<Status> wait_for_served_tick();
  void advance_settled_round();
  [[nodiscard]] std::optional<CollectedReports> find_reports(
      const CollectReportsRequest& request) const;
  Task<Status> end_sessions_in_pages(std::span<const SessionId> sessions, bool requires_timeout);
  Task<Status> end_sessions(std::span<const SessionId> sessions, bool requires_timeout);

  LeaderContext& leader_;
  // From the proposal of a session's creation until the commit of its end.
  absl::btree_map<SessionId, LiveSession> sessions_;
  // The sessions that have a creation id, until their end is proposed.
  absl::btree_map<uint64_t, SessionId> sessions_by_creation_id_;
  // By credential name, over sessions_.
  absl::btree_map<std::string, ClientUsage> client_usages_;
  uint64_t issued_count_ = 0;
  uint64_t expiry_version_ = 0;
  IdleSessionLog idle_log_{leader_};
  // Starts at 0 in each term. Advances by one tick interval at a time, and only while the leader
  // can serve keep-alives. A pause of the process or of the quorum therefore counts as at most one
  // interval, and a stall of the commits or reads as at most 5 s.
  Duration expiry_clock_{};
  // The steps that the clock watches, and the ticks for which they have been pending.
  storage::StepWatermark watermark_;
  Duration watermark_age_{};
  // The term is in the high bits, so every round exceeds those of earlier leaders, except that the
  // rounds wrap at every 16th forced recovery.
  ReportRound round_;
  ReportRound first_round_;
  // The values of round_ at the recent ticks, and the newest that is kLoggedHoldDelay old.
  std::deque<std::pair<TimePoint, ReportRound>> recent_rounds_;
  ReportRound settled_round_;
  WaitList first_session_waiter_;
  Semaphore recovery_mutex_{1};
};

}  // namespace reelfs::metadata::session
