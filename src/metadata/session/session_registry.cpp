#include "metadata/session/session_registry.h"

#include "metadata/leader_context.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::session {
namespace {

constexpr int kRoundCounterBits = 36;
constexpr size_t kMaximumClientNameLength = 255;
constexpr size_t kSessionPageSize = 1024;
// Leader changes postpone an expiry by at most this many contact timeouts in all.
constexpr int kMaximumExtensionFactor = 2;
// A commit or a read that takes longer stops the expiry clock. With a keep-alive interval and two
// ticks, this fits into the 10 s by which the expiry timeout exceeds the promised 60 s.
constexpr Duration kMaximumStepDelay = 3s;
// Bounds CollectedReports::awaited_sessions, which the caller logs.
constexpr size_t kMaximumAwaitedIntervalCount = 64;

Key make_session_key(SessionId session) { return {Table::kSession, session.value}; }

}  // namespace

SessionRegistry::SessionRegistry(LeaderContext& leader) : leader_(leader) {}

Task<Status> SessionRegistry::load_sessions() {
  storage::Leadership& leadership = leader_.get_leadership();
  // Round 0 stands for no report.
  round_ = first_round_ = ReportRound((leadership.get_term().value << kRoundCounterBits) + 1);
  CO_ASSIGN_OR_RETURN(
      issued_count_, co_await leadership.evaluate_step([](storage::View& view) -> Result<uint64_t> {
        return view.get_row<uint64_t>(Key(Table::kSessionCounter)).value_or(0);
      }));
  if (issued_count_ == 0) co_return Status();
  const auto load_session = [this](const storage::Row& row) {
    const SessionId id(Key::parse_integer(row.key, 0));
    LiveSession& session = sessions_[id];
    session.row = storage::decode_row<SessionRow>(row.value);
    if (session.row.creation_id != 0) sessions_by_creation_id_[session.row.creation_id] = id;
    if (ClientUsage* usage = get_client_usage(session.row.credential)) ++usage->session_count;
  };
  CO_RETURN_IF_ERROR(co_await leader_.visit_table(Table::kSession, load_session));
  if (sessions_.size() < issued_count_) ++expiry_version_;
  co_return co_await load_idle_times();
}

Task<Status> SessionRegistry::load_idle_times() {
  CO_ASSIGN_OR_RETURN(const auto contact_times, co_await idle_log_.load_contact_times());
  for (const auto& [id, contact_time] : contact_times) {
    const auto position = sessions_.find(id);
    if (position == sessions_.end()) continue;
    record_coverage("session.idle_time_inherited");
    position->second.last_contact_time = contact_time;
    if (position->second.row.is_nfs_client) preserve_idle_time(id);
  }
  co_return Status();
}

// A last renewal may still be on its way. After the contact timeout, every silence is logged.
void SessionRegistry::preserve_idle_time(SessionId id) {
  LiveSession& session = sessions_.at(id);
  session.preservation_end_time = expiry_clock_ + (2 * get_contact_timeout(session.row));
}

// The shorter wait at the start of a term makes short terms count too.
bool SessionRegistry::should_log_idle_time(const LiveSession& session) const {
  if (expiry_clock_ < session.preservation_end_time) return get_idle_time(session) > Duration();
  if (session.has_contacted_leader || session.row.is_nfs_client) {
    return get_idle_time(session) >= get_contact_timeout(session.row);
  }
  return expiry_clock_ - session.last_contact_time >=
         leader_.get_options().sessions.keep_alive_interval;
}

Task<Status> SessionRegistry::store_idle_times() {
  return idle_log_.store_contact_times(expiry_clock_, [this] {
    IdleSessionLog::ContactTimes contact_times;
    for (const auto& [id, session] : sessions_) {
      if (should_log_idle_time(session)) contact_times[id] = session.last_contact_time;
    }
    return contact_times;
  });
}

Task<Result<CreateSessionResponse>> SessionRegistry::create_session(CreateSessionRequest request) {
  CO_ASSIGN_OR_RETURN(const SessionId session,
                      co_await leader_.get_leadership().execute_step(
                          [&](storage::View& view) { return find_or_add_session(view, request); }));
  co_return CreateSessionResponse{session, leader_.get_options().sessions.keep_alive_interval};
}

Result<SessionId> SessionRegistry::find_or_add_session(storage::View& view,
                                                       const CreateSessionRequest& request) {
  const auto existing = sessions_by_creation_id_.find(request.creation_id);
  if (existing != sessions_by_creation_id_.end() && is_session_live(view, existing->second)) {
    record_coverage("session.creation_repeated");
    return existing->second;
  }
  ASSIGN_OR_RETURN(const SessionId session, add_session(view, {.client_name = request.client_name,
                                                               .creation_id = request.creation_id,
                                                               .credential = request.credential}));
  if (request.creation_id != 0) sessions_by_creation_id_[request.creation_id] = session;
  return session;
}

Result<SessionId> SessionRegistry::add_session(storage::View& view, SessionRow row) {
  const size_t session_limit = leader_.get_options().sessions.session_limit_per_shard;
  if (sessions_.size() >= session_limit) {
    return make_error(ErrorCode::kNoSpace, "shard {} has the maximum of {} sessions",
                      leader_.get_shard_id(), session_limit);
  }
  if (ClientUsage* usage = get_client_usage(row.credential)) {
    if (usage->session_count >= leader_.get_options().sessions.session_limit_per_name) {
      return make_error(ErrorCode::kNoSpace,
                        "credential '{}' has the maximum of {} sessions on shard {}",
                        row.credential->name, usage->session_count, leader_.get_shard_id());
    }
    ++usage->session_count;
  }
  const auto session = make_shard_scoped_id<SessionId>(leader_.get_shard_id(), ++issued_count_);
  row.client_name.resize(std::min(row.client_name.size(), kMaximumClientNameLength));
  row.creation_time = leader_.get_time();
  view.put_row(Key(Table::kSessionCounter), issued_count_);
  view.insert_row(make_session_key(session), row);
  // A new session cannot open what was unlinked before the current round began.
  sessions_[session] = {.row = std::move(row),
                        .last_contact_time = expiry_clock_,
                        .reported_round = round_,
                        .has_contacted_leader = true};
  first_session_waiter_.notify_all();
  return session;
}

void SessionRegistry::erase_session(storage::View& view, SessionId session) {
  view.erase_row(make_session_key(session));
  sessions_.at(session).is_ending = true;
  sessions_by_creation_id_.erase(sessions_.at(session).row.creation_id);
}

void SessionRegistry::forget_sessions(std::span<const SessionId> sessions) {
  for (const SessionId id : sessions) {
    const auto node = sessions_.extract(id);
    if (!node) continue;
    ++expiry_version_;
    const LiveSession& session = node.mapped();
    if (ClientUsage* usage = get_client_usage(session.row.credential)) {
      usage->held_inode_count -= session.held_inodes.size();
      if (--usage->session_count == 0) client_usages_.erase(session.row.credential->name);
    }
  }
}

SessionRegistry::ClientUsage* SessionRegistry::get_client_usage(
    const std::optional<PeerIdentity>& credential) {
  return credential && credential->role == PeerRole::kClient ? &client_usages_[credential->name]
                                                             : nullptr;
}

bool SessionRegistry::is_session_live(storage::View& view, SessionId session) const {
  return sessions_.contains(session) && view.get_value(make_session_key(session));
}

bool SessionRegistry::record_contact(storage::View& view, SessionId session) {
  const auto position = sessions_.find(session);
  if (position == sessions_.end() || position->second.is_ending) return false;
  position->second.last_contact_time = expiry_clock_;
  position->second.has_contacted_leader = true;
  idle_log_.erase_contact_time(view, session);
  return true;
}

std::optional<Duration> SessionRegistry::find_idle_time(SessionId session) const {
  const auto position = sessions_.find(session);
  if (position == sessions_.end() || position->second.is_ending) return std::nullopt;
  return get_idle_time(position->second);
}

Task<Result<ReportRound>> SessionRegistry::renew_session(KeepAliveRequest request) {
  const size_t held_inode_limit = leader_.get_options().sessions.held_inode_limit;
  if (request.held_inodes.size() > held_inode_limit) {
    co_return make_error(ErrorCode::kInvalidArgument, "a session may hold at most {} inodes",
                         held_inode_limit);
  }
  if (request.held_directories.size() > KeepAliveRequest::kMaximumHeldDirectoryCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "a session may hold at most {} directories",
                         KeepAliveRequest::kMaximumHeldDirectoryCount);
  }
  // A snapshot needs no hold, and its tag would break the order by shard that find_reports uses.
  std::erase_if(request.held_inodes, is_snapshot_inode);
  std::ranges::sort(request.held_inodes);
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<ReportRound> {
        // The row decides, because the session's end may be proposed and not yet committed.
        if (!view.get_value(make_session_key(request.session))) {
          return make_error(ErrorCode::kSessionExpired);
        }
        LiveSession& session = sessions_.at(request.session);
        record_contact(view, request.session);
        if (request.round >= session.reported_round && request.round <= round_) {
          RETURN_IF_ERROR(store_report(session, request));
        }
        return round_;
      });
}

// A refused report delays reclamation, and the session's files stay intact.
Status SessionRegistry::store_report(LiveSession& session, KeepAliveRequest& request) {
  if (ClientUsage* usage = get_client_usage(session.row.credential)) {
    const size_t limit = leader_.get_options().sessions.held_inode_limit_per_name;
    const size_t count =
        usage->held_inode_count - session.held_inodes.size() + request.held_inodes.size();
    if (count > limit) {
      return make_error(ErrorCode::kNoSpace,
                        "the sessions of credential '{}' on shard {} may hold at most {} inodes",
                        session.row.credential->name, leader_.get_shard_id(), limit);
    }
    usage->held_inode_count = count;
  }
  session.reported_round = request.round;
  session.held_inodes = std::move(request.held_inodes);
  session.held_directories = std::move(request.held_directories);
  return {};
}

Task<Result<rpc::Empty>> SessionRegistry::adopt_session(AdoptSessionRequest request) {
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<rpc::Empty> {
        if (!is_session_live(view, request.session)) return make_error(ErrorCode::kSessionExpired);
        SessionRow& row = sessions_.at(request.session).row;
        const PeerIdentity& credential = request.credential;
        if (!row.credential || row.credential->name != credential.name ||
            row.credential->role != credential.role ||
            row.credential->export_path != credential.export_path) {
          return make_error(ErrorCode::kUnauthenticated,
                            "session {} belongs to a credential of another name, role or export",
                            request.session);
        }
        row.credential = credential;
        view.put_row(make_session_key(request.session), row);
        return rpc::Empty();
      });
}

Task<Result<rpc::Empty>> SessionRegistry::close_session(SessionId session) {
  CO_RETURN_IF_ERROR(co_await end_sessions({&session, 1}, /*requires_timeout=*/false));
  co_return rpc::Empty();
}

Task<Status> SessionRegistry::end_all_sessions(uint64_t recovery_nonce) {
  const Semaphore::Permit permit = co_await recovery_mutex_.acquire();
  const Key key(Table::kSessionRecovery);
  CO_ASSIGN_OR_RETURN(
      const bool is_complete,
      co_await leader_.get_leadership().execute_step([&](storage::View& view) -> Result<bool> {
        return view.get_row<uint64_t>(key) == recovery_nonce;
      }));
  if (is_complete) co_return Status();
  std::vector<SessionId> ids;
  for (const auto& [id, session] : sessions_) ids.push_back(id);
  CO_RETURN_IF_ERROR(co_await end_sessions_in_pages(ids, /*requires_timeout=*/false));
  co_return co_await leader_.get_leadership().execute_step([&](storage::View& view) {
    view.put_row(key, recovery_nonce);
    return Status();
  });
}

Task<Status> SessionRegistry::end_sessions_in_pages(std::span<const SessionId> sessions,
                                                    bool requires_timeout) {
  while (!sessions.empty()) {
    const auto page = sessions.first(std::min(kSessionPageSize, sessions.size()));
    CO_RETURN_IF_ERROR(co_await end_sessions(page, requires_timeout));
    sessions = sessions.subspan(page.size());
  }
  co_return Status();
}

Task<Status> SessionRegistry::end_sessions(std::span<const SessionId> sessions,
                                           bool requires_timeout) {
  std::vector<SessionId> ended;
  const auto erase_rows = [&](storage::View& view) -> Status {
    ended.clear();
    for (const SessionId session : sessions) {
      if (!sessions_.contains(session) ||
          (requires_timeout && !has_timed_out(sessions_.at(session))))
        continue;
      erase_session(view, session);
      ended.push_back(session);
    }
    return {};
  };
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(erase_rows));
  forget_sessions(ended);
  co_return Status();
}

Duration SessionRegistry::get_idle_time(const LiveSession& session) const {
  const Options& options = leader_.get_options().sessions;
  // A client that has just returned needs time to find a new leader.
  const Duration extension =
      std::clamp(get_contact_timeout(session.row) - get_expiry_timeout(session.row) -
                     session.last_contact_time,
                 Duration::zero(), kMaximumExtensionFactor * get_contact_timeout(session.row));
  // The contact may have come at the very end of its tick.
  return std::max(expiry_clock_ - session.last_contact_time - extension - options.tick_interval,
                  Duration::zero());
}

Duration SessionRegistry::get_expiry_timeout(const SessionRow& row) const {
  const Options& options = leader_.get_options().sessions;
  return row.is_nfs_client ? options.nfs_expiry_timeout : options.expiry_timeout;
}

Duration SessionRegistry::get_contact_timeout(const SessionRow& row) const {
  const Options& options = leader_.get_options().sessions;
  return row.is_nfs_client ? options.nfs_contact_timeout : options.contact_timeout;
}

bool SessionRegistry::has_timed_out(const LiveSession& session) const {
  const std::optional<PeerIdentity>& credential = session.row.credential;
  if (credential && is_revoked(leader_.get_router().get_map().revocations, *credential))
    return true;
  return get_idle_time(session) >= get_expiry_timeout(session.row);
}

void SessionRegistry::advance_settled_round() {
  const TimePoint now = get_loop().get_time();
  recent_rounds_.emplace_back(now, round_);
  while (now - recent_rounds_.front().first >= kLoggedHoldDelay) {
    settled_round_ = recent_rounds_.front().second;
    recent_rounds_.pop_front();
  }
}

// A keep-alive can wait for a connection, the admission of its step, a disk read, a commit and a
// read round. A tick waits for the same, except that it tolerates commits and reads that are only
// slow.
Task<Status> SessionRegistry::wait_for_served_tick() {
  storage::Leadership& leadership = leader_.get_leadership();
  // A change of leaders loses the begun tick, and a rebooted machine waits for a preserved time.
  constexpr int kPreservingTickDivisor = 8;
  const bool is_preserving = std::ranges::any_of(sessions_, [this](const auto& entry) {
    return expiry_clock_ < entry.second.preservation_end_time;
  });
  const Duration tick_interval =
      leader_.get_options().sessions.tick_interval / (is_preserving ? kPreservingTickDivisor : 1);
  while (true) {
    co_await sleep_for(tick_interval);
    CO_RETURN_IF_ERROR(co_await leadership.execute_step([](storage::View&) { return Status(); }));
    if (leadership.has_pending_steps(watermark_)) {
      watermark_age_ += tick_interval;
    } else {
      watermark_ = leadership.get_step_watermark();
      watermark_age_ = {};
    }
    if (watermark_age_ <= kMaximumStepDelay && !leadership.is_unreachable_for_calls()) {
      expiry_clock_ += tick_interval;
      co_return Status();
    }
    record_coverage("session.expiry_clock_stopped");
  }
}

Task<Status> SessionRegistry::run_expiry() {
  while (true) {
    while (sessions_.empty()) co_await first_session_waiter_.wait();
    CO_RETURN_IF_ERROR(co_await wait_for_served_tick());
    advance_settled_round();
    std::vector<SessionId> timed_out;
    for (const auto& [id, session] : sessions_) {
      if (has_timed_out(session)) timed_out.push_back(id);
    }
    if (!timed_out.empty()) record_coverage("session.expired");
    CO_RETURN_IF_ERROR(co_await end_sessions_in_pages(timed_out, /*requires_timeout=*/true));
    CO_RETURN_IF_ERROR(co_await store_idle_times());
  }
}

IntervalSet SessionRegistry::list_expired_sessions() const {
  IntervalSet expired;
  const uint64_t base = make_shard_scoped_id<SessionId>(leader_.get_shard_id(), 0).value;
  uint64_t next = base + 1;
  for (const auto& [id, session] : sessions_) {
    if (id.value > next) expired.push_back({next, id.value - 1});
    next = id.value + 1;
  }
  if (next <= base + issued_count_) expired.push_back({next, base + issued_count_});
  return expired;
}

Task<Result<ReportRound>> SessionRegistry::begin_round() {
  const ReportRound round = round_ = round_.get_next();
  // Proves that no later leader, whose rounds are higher, had begun one before the request arrived.
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().confirm_step({}));
  co_return round;
}

std::optional<CollectedReports> SessionRegistry::find_reports(
    const CollectReportsRequest& request) const {
  // A higher round precedes a wrap, so all rounds of this term began after it. If it is that of a
  // later leader, collect_reports fails.
  const ReportRound round = request.round > round_ ? first_round_ : request.round;
  CollectedReports reports;
  IntervalSet& awaited = reports.awaited_sessions;
  bool has_new_report = false;
  for (const Interval& interval : request.awaited_sessions) {
    bool is_previous_awaited = false;
    for (auto position = sessions_.lower_bound(SessionId(interval.first));
         position != sessions_.end() && position->first.value <= interval.last; ++position) {
      const auto& [id, session] = *position;
      const bool is_awaited =
          (session.row.is_nfs_client ? settled_round_ : session.reported_round) < round;
      if (!is_awaited) {
        has_new_report = true;
        const auto inodes =
            std::ranges::equal_range(session.held_inodes, request.inode_shard, {},
                                     [](InodeId inode) { return get_home_shard(inode); });
        reports.held_inodes.insert(reports.held_inodes.end(), inodes.begin(), inodes.end());
        std::ranges::copy(session.held_directories, std::back_inserter(reports.held_directories));
      } else if (is_previous_awaited) {
        awaited.back().last = id.value;
      } else if (awaited.size() < kMaximumAwaitedIntervalCount) {
        awaited.push_back({id.value, id.value});
      } else {
        return std::nullopt;
      }
      is_previous_awaited = is_awaited;
    }
  }
  if (!has_new_report && !awaited.empty()) return std::nullopt;
  return reports;
}

Task<Result<CollectReportsRequest::Response>> SessionRegistry::collect_reports(
    CollectReportsRequest request,
    std::function<void(ShardId, std::vector<InodeId>&)> list_logged_holds) {
  std::optional<CollectedReports> reports = find_reports(request);
  if (!reports) co_return reports;
  list_logged_holds(request.inode_shard, reports->held_inodes);
  for (std::vector<InodeId>* held : {&reports->held_inodes, &reports->held_directories}) {
    std::ranges::sort(*held);
    held->erase(std::ranges::unique(*held).begin(), held->end());
  }
  // A deposed leader would not know the sessions that its successor has created.
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().confirm_step({}));
  co_return reports;
}

Task<Result<std::vector<SessionSummary>>> SessionRegistry::list_sessions(SessionId after) {
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().confirm_step({}));
  std::vector<SessionSummary> page;
  for (auto position = sessions_.upper_bound(after);
       position != sessions_.end() && page.size() < kSessionPageSize; ++position) {
    const auto& [id, session] = *position;
    page.push_back({id, session.row.client_name, session.row.creation_time, get_idle_time(session),
                    session.held_inodes.size()});
  }
  co_return page;
}

}  // namespace reelfs::metadata::session
