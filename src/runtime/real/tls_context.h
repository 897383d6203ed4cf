#pragma once

#include "runtime/real/credentials.h"
#include "runtime/real/openssl_support.h"

namespace reelfs {

// Mutual TLS 1.3 with one process's credentials. The ALPN name carries the protocol version and
// the lane. Thread-safe.
class TlsContext {
 public:
  static Result<TlsContext> create(const Credentials& credentials);

  [[nodiscard]] const PeerIdentity& get_own_identity() const { return own_identity_; }
  [[nodiscard]] OpenSslPointer<SSL> create_client_session(LaneIndex lane) const;
  [[nodiscard]] OpenSslPointer<SSL> create_server_session() const;

 private:
  TlsContext(OpenSslPointer<SSL_CTX> context, PeerIdentity own_identity)
      : context_(std::move(context)), own_identity_(std::move(own_identity)) {}

  OpenSslPointer<SSL_CTX> context_;
  PeerIdentity own_identity_;
};

// Returns the lane that the completed handshake of `session` named.
Result<LaneIndex> get_negotiated_lane(const SSL& session);

}  // namespace reelfs
