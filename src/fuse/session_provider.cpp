#include "fuse/session_provider.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace reelfs::fuse {
namespace {

// Longer than a failover delays a keep-alive, and much shorter than the expiry timeout.
constexpr Duration kMaximumUncheckedDuration = 10s;
constexpr Duration kSessionCheckTimeout = 4s;

}  // namespace

std::shared_ptr<client::Session> SessionProvider::find_live_session() {
  std::shared_ptr<client::Session> session = find_current_session();
  if (!session) return nullptr;
  const Duration unchecked_duration =
      get_loop().get_time() - std::max(check_time_, session->get_renewal_time());
  if (unchecked_duration >= kMaximumUncheckedDuration / 2) start_restoration(std::nullopt);
  return unchecked_duration < kMaximumUncheckedDuration ? session : nullptr;
}

Task<Result<std::shared_ptr<client::Session>>> SessionProvider::obtain_session(
    std::optional<Duration> timeout) {
  while (!find_live_session()) {
    CO_RETURN_IF_ERROR(co_await start_restoration(timeout).get_value());
  }
  co_return session_;
}

Task<Status> SessionProvider::adopt_session(SessionId id, Capability capability, Duration timeout) {
  check_time_ = get_loop().get_time();
  CO_ASSIGN_OR_RETURN(session_, co_await client::Session::adopt_session(client_, id, capability,
                                                                        timeout, lost_writes_));
  session_->set_lock_release_handler(on_lock_release_);
  session_->set_lock_loss_handler(on_lock_loss_);
  co_return Status();
}

Future<Status> SessionProvider::start_restoration(std::optional<Duration> timeout) {
  if (!restoration_ || restoration_->is_ready()) {
    scope_.spawn_task(restore_session(timeout, restoration_.emplace()));
  }
  return *restoration_;
}

Task<> SessionProvider::restore_session(std::optional<Duration> timeout,
                                        Future<Status> completion) {
  if (find_current_session()) {
    co_await check_session();
    completion.set_value(Status());
    co_return;
  }
  if (session_) {
    spdlog::warn(
        "session {} expired; its open files with locks or unwritten data now fail with EIO",
        session_->get_id());
  }
  check_time_ = get_loop().get_time();
  auto session = co_await client::Session::create_session(client_, timeout, lost_writes_);
  if (session) {
    session_ = std::move(*session);
    session_->set_lock_release_handler(on_lock_release_);
    session_->set_lock_loss_handler(on_lock_loss_);
  }
  completion.set_value(session ? Status() : make_error(std::move(session.error())));
}

// If a node answers and then the session's home shard does not, that shard has no quorum and counts
// no idle time. Operations on the other shards must go on.
Task<> SessionProvider::check_session() {
  static_cast<void>(co_await session_->call(ListNodesRequest()));
  const TimePoint start_time = get_loop().get_time();
  static_cast<void>(co_await session_->renew_session(kSessionCheckTimeout));
  check_time_ = start_time;
}

}  // namespace reelfs::fuse
