#pragma once

#include "runtime/network.h"
#include "runtime/real/tls/credentials.h"
#include "runtime/real/tls/openssl_support.h"

namespace reelfs {

struct TlsSession {
  // Declared first, because it must outlive `ssl`.
  std::shared_ptr<OSSL_LIB_CTX> library;
  OpenSslPointer<SSL> ssl;
};

// Mutual TLS 1.3 with one process's credentials. The ALPN name carries the protocol version and
// the lane. Each context has its own OpenSSL library context, because threads that share one spend
// half of a handshake on its locks (journal/design/real-runtime.md).
class TlsContext {
 public:
  static Result<TlsContext> create(const TlsCredentials& credentials);

  [[nodiscard]] const PeerIdentity& get_own_identity() const { return own_identity_; }
  [[nodiscard]] std::unique_ptr<TlsSession> create_client_session(LaneIndex lane) const;
  [[nodiscard]] std::unique_ptr<TlsSession> create_server_session() const;

 private:
  TlsContext() = default;

  [[nodiscard]] std::unique_ptr<TlsSession> create_session() const;

  std::shared_ptr<OSSL_LIB_CTX> library_;
  OpenSslPointer<SSL_CTX> context_;
  PeerIdentity own_identity_;
};

struct ProtocolName {
  TransportVersion version;
  LaneIndex lane;
};

// Requires that the handshake of `session` is complete.
Result<ProtocolName> get_negotiated_protocol(const SSL& session);

}  // namespace reelfs
