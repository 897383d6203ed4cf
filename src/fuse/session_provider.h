#pragma once

#include <memory>
#include <optional>

#include "client/session/session.h"
#include "runtime/future.h"

namespace reelfs::fuse {

// The current session of a mount, which is replaced when it expires. Handles and requests share
// ownership of the session in which they began.
//
// A change that meets an expiry has an unknown outcome, and cannot be repeated. So after the daemon
// was stopped, suspended or cut off, no operation starts until the session has been checked.
class SessionProvider {
 public:
  explicit SessionProvider(client::Client& client, client::LockReleaseHandler on_lock_release = {},
                           client::LockLossHandler on_lock_loss = {})
      : client_(client),
        on_lock_release_(std::move(on_lock_release)),
        on_lock_loss_(std::move(on_lock_loss)) {}

  // Returns nullptr if there is no session or it is known to have ended.
  [[nodiscard]] std::shared_ptr<client::Session> find_current_session() const {
    return session_ && !session_->has_ended() ? session_ : nullptr;
  }
  // Also returns nullptr if the session needs a check. Starts one that will soon be needed.
  [[nodiscard]] std::shared_ptr<client::Session> find_live_session();
  // Returns the live session, after checking or creating it. `timeout` limits the creation. Safe to
  // cancel.
  Task<Result<std::shared_ptr<client::Session>>> obtain_session(
      std::optional<Duration> timeout = std::nullopt);
  // Both are for a restart; see client::Session::adopt_session.
  Task<Status> adopt_session(SessionId id, Capability capability, Duration timeout);
  Task<> release_leases() { return session_->get_cache().release_leases(); }
  // All sessions share it.
  [[nodiscard]] client::LostWrites& get_lost_writes() const { return *lost_writes_; }

 private:
  // Returns the outcome of the running restoration, after starting one if there is none.
  Future<Status> start_restoration(std::optional<Duration> timeout);
  Task<> restore_session(std::optional<Duration> timeout, Future<Status> completion);
  Task<> check_session();

  client::Client& client_;
  client::LockReleaseHandler on_lock_release_;
  client::LockLossHandler on_lock_loss_;
  std::shared_ptr<client::Session> session_;
  std::shared_ptr<client::LostWrites> lost_writes_ = std::make_shared<client::LostWrites>();
  // When the request was sent that last created or checked the session.
  TimePoint check_time_;
  // The outcome of the last call of restore_session.
  std::optional<Future<Status>> restoration_;
  TaskScope scope_;
};

}  // namespace reelfs::fuse
