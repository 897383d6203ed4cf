#include "runtime/real/tls/tls_handshake.h"

#include <openssl/err.h>

#include <optional>

#include "runtime/task_scope.h"

namespace reelfs {
namespace {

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
Task<Status> run_handshake(AuthenticatedSocket& socket, SocketWaiter& waiter) {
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
  CO_ASSIGN_OR_RETURN(const ProtocolName protocol, get_negotiated_protocol(*session));
  socket.version = protocol.version;
  socket.lane = protocol.lane;
  CO_ASSIGN_OR_RETURN(socket.peer_identity,
                      read_certificate_identity(*SSL_get0_peer_certificate(session)));
  co_return Status();
}

struct ConnectionAttempts {
  [[nodiscard]] bool has_succeeded() const { return result && result->has_value(); }
  Task<> run_attempt(Task<Result<AuthenticatedSocket>> attempt) {
    ++pending_count;
    Result<AuthenticatedSocket> socket = co_await attempt;
    --pending_count;
    if (!result || (socket && !has_succeeded())) result = std::move(socket);
    waiter.notify_all();
  }

  // The first success, or else the first error.
  std::optional<Result<AuthenticatedSocket>> result;
  size_t pending_count = 0;
  WaitList waiter;
};

}  // namespace

Task<> mark_overdue_later(ConnectProgress& progress, const FileDescriptor* socket) {
  constexpr Duration kOverdueDelay = 100ms;
  co_await sleep_for(kOverdueDelay);
  if (socket == nullptr || !is_socket_connected(*socket)) progress.is_overdue = true;
}

Task<Result<AuthenticatedSocket>> connect_and_authenticate(
    const TlsContext& context, SocketAddress address, LaneIndex lane, Duration timeout,
    std::shared_ptr<ConnectProgress> progress) {
  AuthenticatedSocket socket;
  CO_ASSIGN_OR_RETURN(socket.descriptor, start_connecting(address));
  {
    SocketWaiter waiter(socket.descriptor, "handshake", timeout,
                        CancellationFlag(progress, &progress->is_cancelled));
    TaskScope scope;
    scope.spawn_task(mark_overdue_later(*progress, &socket.descriptor));
    CO_RETURN_IF_ERROR(co_await waiter.wait_until_writable());
    CO_RETURN_IF_ERROR(get_connect_status(socket.descriptor));
    progress->is_accepted = true;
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

Task<Result<AuthenticatedSocket>> connect_to_any_address(
    const TlsContext& context, SocketAddresses addresses, LaneIndex lane, Duration timeout,
    std::shared_ptr<ConnectProgress> progress) {
  // An unreachable address may be silent until `timeout`, so the attempts overlap.
  constexpr Duration kNextAddressDelay = 100ms;
  ConnectionAttempts attempts;
  TaskScope scope;
  for (const SocketAddress& address : addresses) {
    if (attempts.pending_count > 0) co_await attempts.waiter.wait_for(kNextAddressDelay);
    if (attempts.has_succeeded()) break;
    scope.spawn_task(
        attempts.run_attempt(connect_and_authenticate(context, address, lane, timeout, progress)));
  }
  while (attempts.pending_count > 0 && !attempts.has_succeeded()) co_await attempts.waiter.wait();
  co_return std::move(*attempts.result);
}

Task<Result<AuthenticatedSocket>> authenticate_accepted_socket(const TlsContext& context,
                                                               FileDescriptor descriptor,
                                                               Duration timeout) {
  AuthenticatedSocket socket{std::move(descriptor), context.create_server_session()};
  {
    SocketWaiter waiter(socket.descriptor, "handshake", timeout);
    CO_RETURN_IF_ERROR(co_await run_handshake(socket, waiter));
  }
  co_return std::move(socket);
}

}  // namespace reelfs
