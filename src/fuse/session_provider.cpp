#include "fuse/session_provider.h"

#include <spdlog/spdlog.h>

namespace reelfs::fuse {

Task<Result<std::shared_ptr<client::Session>>> SessionProvider::obtain_session(
    std::optional<Duration> timeout) {
  const Semaphore::Permit permit = co_await creation_mutex_.acquire();
  if (find_live_session()) co_return session_;
  if (session_) {
    spdlog::warn(
        "session {} expired; its open files with locks or unwritten data now fail with EIO",
        session_->get_id());
  }
  CO_ASSIGN_OR_RETURN(session_, co_await client::Session::create_session(client_, timeout));
  co_return session_;
}

}  // namespace reelfs::fuse
