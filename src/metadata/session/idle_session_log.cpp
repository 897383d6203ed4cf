#include "metadata/session/idle_session_log.h"

#include "metadata/leader_context.h"

namespace reelfs::metadata::session {
namespace {

// Bounds the step that erases all rows. Further idle sessions get a row when others have ended.
constexpr size_t kMaximumIdleSessionRowCount = 16384;

struct ExpiryClockRow {
  // Unused.
  Term term;
  Duration time{};
};

Key make_idle_session_key(SessionId session) { return {Table::kIdleSession, session.value}; }

}  // namespace

Task<Result<IdleSessionLog::ContactTimes>> IdleSessionLog::load_contact_times() {
  ContactTimes contact_times;
  CO_ASSIGN_OR_RETURN(const auto rows, co_await leader_.scan_table(Table::kIdleSession));
  if (rows.empty()) co_return contact_times;
  storage::Leadership& leadership = leader_.get_leadership();
  CO_ASSIGN_OR_RETURN(const ExpiryClockRow clock,
                      co_await leadership.evaluate_step([](storage::View& view) {
                        return Result<ExpiryClockRow>(
                            view.get_row<ExpiryClockRow>(Key(Table::kExpiryClock)).value());
                      }));
  term_start_ = clock.time;
  for (const storage::Row& row : rows) {
    const SessionId session(Key::parse_integer(row.key, 0));
    logged_sessions_.insert(session);
    contact_times[session] = storage::decode_row<Duration>(row.value) - term_start_;
  }
  co_return contact_times;
}

Task<Status> IdleSessionLog::store_contact_times(Duration now,
                                                 std::function<ContactTimes()> list_idle_sessions) {
  storage::Leadership& leadership = leader_.get_leadership();
  std::vector<SessionId> erased;
  const auto write_rows = [&](storage::View& view) -> Status {
    const ContactTimes idle_sessions = list_idle_sessions();
    for (const SessionId session : logged_sessions_) {
      if (idle_sessions.contains(session)) continue;
      view.erase_row(make_idle_session_key(session));
      erased.push_back(session);
    }
    for (const auto& [session, contact_time] : idle_sessions) {
      if (logged_sessions_.size() >= kMaximumIdleSessionRowCount) break;
      if (!logged_sessions_.insert(session).second) continue;
      view.put_row(make_idle_session_key(session), term_start_ + contact_time);
    }
    if (!logged_sessions_.empty()) {
      view.put_row(Key(Table::kExpiryClock),
                   ExpiryClockRow{leadership.get_term(), term_start_ + now});
    }
    return {};
  };
  storage::StepReceipt receipt;
  CO_RETURN_IF_ERROR(co_await leadership.evaluate_step(write_rows, &receipt));
  if (erased.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await leadership.confirm_step(receipt));
  for (const SessionId session : erased) logged_sessions_.erase(session);
  co_return Status();
}

void IdleSessionLog::erase_contact_time(storage::View& view, SessionId session) const {
  if (logged_sessions_.contains(session)) view.erase_row(make_idle_session_key(session));
}

}  // namespace reelfs::metadata::session
