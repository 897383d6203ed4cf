// How a client follows a write or an upload that waits in a gateway.
#pragma once

#include <optional>

#include "protocol/data_operations.h"

namespace reelfs {

// Several requests may have one key. A mistaken match only causes a resend.
struct PendingWriteKey {
  friend bool operator==(const PendingWriteKey&, const PendingWriteKey&) = default;

  // OpenToken::signature, which other sessions do not know.
  uint64_t token_signature = 0;
  uint64_t offset = 0;
};

template <typename Request>
std::optional<PendingWriteKey> make_pending_write_key(const Request& /*request*/) {
  return std::nullopt;
}
inline std::optional<PendingWriteKey> make_pending_write_key(const WriteRequest& request) {
  if (!request.token) return std::nullopt;
  return PendingWriteKey{request.token->signature, request.offset.value_or(0)};
}
inline std::optional<PendingWriteKey> make_pending_write_key(const UploadRequest& request) {
  if (!request.token || request.ranges.empty()) return std::nullopt;
  return PendingWriteKey{request.token->signature, request.ranges.front().offset};
}

// Sent on the connection of the write. Returns whether its data is queued or being stored. Earlier
// releases answer kNotSupported, which has the same effect as false.
struct UpdatePendingWriteRequest {
  static constexpr MethodId kMethod{327};
  using Response = bool;

  PendingWriteKey key;
  // If set, a write that is still queued stores nothing, and fails with kUnavailable.
  bool is_abandoned = false;
};

}  // namespace reelfs
