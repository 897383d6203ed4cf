#pragma once

#include <memory>

#include "rpc/frame.h"

namespace reelfs::rpc {

class ServerConnection;

// Sends one-way messages back on the connection on which a frame arrived. They carry TCP's ACKs
// for that connection, which would otherwise be packets of their own.
class ReplyPath {
 public:
  ReplyPath() = default;
  explicit ReplyPath(std::weak_ptr<ServerConnection> connection)
      : connection_(std::move(connection)) {}

  // Returns false, and sends nothing, if the connection has closed or its send buffer is full.
  template <typename Message>
  [[nodiscard]] bool try_send_message(const Message& message) const {
    return !connection_.expired() && try_send_frame(Message::kMethod, encode_frame(message));
  }

 private:
  [[nodiscard]] bool try_send_frame(MethodId method, SplicedString frame) const;

  std::weak_ptr<ServerConnection> connection_;
};

}  // namespace reelfs::rpc
