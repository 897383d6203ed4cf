#include "runtime/real/tls_handshake.h"

#include <openssl/err.h>

#include "runtime/real/real_event_loop.h"
#include "runtime/wait_list.h"

namespace reelfs {
namespace {

// Waits for one socket until a deadline that covers the whole handshake.
class HandshakeWaiter {
 public:
  HandshakeWaiter(const FileDescriptor& descriptor, Duration timeout, CancellationFlag is_cancelled)
      : watcher_(RealEventLoop::get_current().get_poller(), descriptor.get_value()),
        deadline_(get_loop().get_time() + timeout),
        is_cancelled_(std::move(is_cancelled)) {}

  Task<Status> wait_until_readable() {
    watcher_.wait_until_readable([this] { readiness_.notify_all(); });
    return wait_for_readiness();
  }
  Task<Status> wait_until_writable() {
    watcher_.wait_until_writable([this] { readiness_.notify_all(); });
    return wait_for_readiness();
  }

 private:
  Task<Status> wait_for_readiness() {
    const Duration timeout = deadline_ - get_loop().get_time();
    if (timeout <= Duration::zero() || !co_await readiness_.wait_for(timeout)) {
      co_return make_error(ErrorCode::kTimeout, "the handshake timed out");
    }
    if (is_cancelled_ && *is_cancelled_) co_return make_error(ErrorCode::kInterrupted);
    co_return Status();
  }

  DescriptorWatcher watcher_;
  TimePoint deadline_;
  CancellationFlag is_cancelled_;
  WaitList readiness_;
};

tl::unexpected<Error> make_handshake_error(const SSL& session) {
  const std::string cause = take_openssl_error();
  const auto verification = SSL_get_verify_result(&session);
  if (verification == X509_V_OK) {
    return make_error(ErrorCode::kUnavailable, "the TLS handshake failed: {}", cause);
  }
  return make_error(ErrorCode::kUnauthenticated,
                    "the peer's certificate is not valid for this cluster's authority: {}",
                    X509_verify_cert_error_string(verification));
}

// Read-ahead is off here, so no byte after the handshake is consumed from the socket.
Task<Status> run_handshake(AuthenticatedSocket& socket, HandshakeWaiter& waiter) {
  SSL* const session = socket.session->ssl.get();
  SSL_set_fd(session, socket.descriptor.get_value());
  while (true) {
    ERR_clear_error();
    const int result = SSL_do_handshake(session);
    if (result == 1) break;
    const int error = SSL_get_error(session, result);
    if (error == SSL_ERROR_WANT_READ) {
      CO_RETURN_IF_ERROR(co_await waiter.wait_until_readable());
    } else if (error == SSL_ERROR_WANT_WRITE) {
      CO_RETURN_IF_ERROR(co_await waiter.wait_until_writable());
    } else {
      co_return make_handshake_error(*session);
    }
  }
  CO_ASSIGN_OR_RETURN(socket.lane, get_negotiated_lane(*session));
  CO_ASSIGN_OR_RETURN(socket.peer_identity,
                      read_certificate_identity(*SSL_get0_peer_certificate(session)));
  co_return Status();
}

}  // namespace

Task<Result<AuthenticatedSocket>> connect_and_authenticate(const TlsContext& context,
                                                           SocketAddress address, LaneIndex lane,
                                                           Duration timeout,
                                                           CancellationFlag is_cancelled) {
  AuthenticatedSocket socket;
  CO_ASSIGN_OR_RETURN(socket.descriptor, start_connecting(address));
  {
    HandshakeWaiter waiter(socket.descriptor, timeout, std::move(is_cancelled));
    CO_RETURN_IF_ERROR(co_await waiter.wait_until_writable());
    CO_RETURN_IF_ERROR(get_connect_status(socket.descriptor));
    socket.session = context.create_client_session(lane);
    CO_RETURN_IF_ERROR(co_await run_handshake(socket, waiter));
  }
  if (socket.peer_identity.role != PeerRole::kNode) {
    co_return make_error(ErrorCode::kUnauthenticated,
                         "the peer's certificate has the role {}, expected node",
                         get_role_name(socket.peer_identity.role));
  }
  co_return std::move(socket);
}

Task<Result<AuthenticatedSocket>> authenticate_accepted_socket(const TlsContext& context,
                                                               FileDescriptor descriptor,
                                                               Duration timeout) {
  AuthenticatedSocket socket{std::move(descriptor), context.create_server_session()};
  {
    HandshakeWaiter waiter(socket.descriptor, timeout, nullptr);
    CO_RETURN_IF_ERROR(co_await run_handshake(socket, waiter));
  }
  co_return std::move(socket);
}

}  // namespace reelfs
