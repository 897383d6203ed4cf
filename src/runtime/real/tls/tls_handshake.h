// Connection setup. It runs on loops of its own, because a handshake costs as much CPU as dozens of
// requests and thousands of them arrive together when a node fails.
#pragma once

#include <memory>

#include "base/time.h"
#include "runtime/real/network/socket_waiter.h"
#include "runtime/real/network/tcp_socket.h"
#include "runtime/real/tls/tls_context.h"
#include "runtime/task.h"

namespace reelfs {

// A connection whose handshake is complete. It may be moved to another thread.
struct AuthenticatedSocket {
  FileDescriptor descriptor;
  std::unique_ptr<TlsSession> session;
  PeerIdentity peer_identity;
  TransportVersion version;
  LaneIndex lane;
};

// Shared by the thread that needs a connection and the thread that opens it.
struct ConnectProgress {
  std::atomic<bool> is_cancelled = false;
  std::atomic<bool> has_started = false;
  // TCP has connected.
  std::atomic<bool> is_accepted = false;
  // The name server or the peer's host is late. A backlog of the opening thread does not set it.
  std::atomic<bool> is_overdue = false;
};

// Sets progress.is_overdue after a delay, unless it is cancelled or `socket` has connected.
// `socket` is null while a name is resolved.
Task<> mark_overdue_later(ConnectProgress& progress, const FileDescriptor* socket);

// Fails with kUnauthenticated unless the peer is a node of the same cluster.
Task<Result<AuthenticatedSocket>> connect_and_authenticate(
    const TlsContext& context, SocketAddress address, LaneIndex lane, Duration timeout,
    std::shared_ptr<ConnectProgress> progress);
// The same for the first of `addresses` that succeeds. Otherwise returns the first error.
Task<Result<AuthenticatedSocket>> connect_to_any_address(const TlsContext& context,
                                                         SocketAddresses addresses, LaneIndex lane,
                                                         Duration timeout,
                                                         std::shared_ptr<ConnectProgress> progress);
Task<Result<AuthenticatedSocket>> authenticate_accepted_socket(const TlsContext& context,
                                                               FileDescriptor descriptor,
                                                               Duration timeout);

}  // namespace reelfs
