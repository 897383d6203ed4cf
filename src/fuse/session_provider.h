#pragma once

#include <memory>
#include <optional>

#include "client/session.h"
#include "runtime/semaphore.h"

namespace reelfs::fuse {

// The current session of a mount, which is replaced when it expires. Handles and requests share
// ownership of the session in which they began.
class SessionProvider {
 public:
  explicit SessionProvider(client::Client& client) : client_(client) {}

  // Returns nullptr if there is no session or it has ended.
  [[nodiscard]] std::shared_ptr<client::Session> find_live_session() const {
    return session_ && !session_->has_ended() ? session_ : nullptr;
  }
  // Returns the live session, after creating one if there is none.
  Task<Result<std::shared_ptr<client::Session>>> obtain_session(
      std::optional<Duration> timeout = std::nullopt);

 private:
  client::Client& client_;
  std::shared_ptr<client::Session> session_;
  Semaphore creation_mutex_{1};
};

}  // namespace reelfs::fuse
