#include "runtime/real/network/tcp_record_network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "runtime/real/network/record_transport.h"
#include "runtime/real/network/socket_acceptor.h"
#include "runtime/real/real_event_loop.h"

namespace reelfs {
namespace {

// A holder tells its neighbors of a new connection well within this time.
constexpr Duration kNewConnectionProbeTime = 1s;
constexpr int kProbeIntervalSeconds = 1;

// A keep-alive probe has the effect of a tickle ACK. IP_TRANSPARENT allows a source address that is
// no longer local. Accepted sockets inherit the options.
void set_probing(const FileDescriptor& socket, bool is_enabled) {
  const int flag = is_enabled ? 1 : 0;
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL}) {
    setsockopt(socket.get_value(), IPPROTO_TCP, option, &kProbeIntervalSeconds, sizeof(int));
  }
  setsockopt(socket.get_value(), SOL_SOCKET, SO_KEEPALIVE, &flag, sizeof(flag));
  setsockopt(socket.get_value(), IPPROTO_IP, IP_TRANSPARENT, &flag, sizeof(flag));
}

// The reset of a killed process would make the client reconnect before the address has moved.
void end_probing_later(std::weak_ptr<RecordTransport> transport) {
  get_loop().start_timer(kNewConnectionProbeTime, [transport = std::move(transport)] {
    const std::shared_ptr<RecordTransport> alive = transport.lock();
    if (alive && alive->get_socket().is_open()) set_probing(alive->get_socket(), false);
  });
}

}  // namespace

std::unique_ptr<Connection> TcpRecordNetwork::connect_to(const std::string& address) {
  auto transport = std::make_shared<RecordTransport>(get_loop(), address);
  Result<FileDescriptor> socket = resolve_numeric_address(address).and_then(start_connecting);
  if (socket) {
    transport->attach_socket(std::move(*socket));
  } else {
    transport->close_with_error(std::move(socket.error()));
  }
  return Transport::create_connection(std::move(transport));
}

void TcpRecordNetwork::accept_connections(AcceptHandler handler) {
  const std::scoped_lock lock(mutex_);
  acceptors_.push_back({&get_loop(), std::move(handler)});
}

Status TcpRecordNetwork::listen_on(const std::string& address) {
  ASSIGN_OR_RETURN(FileDescriptor listener, open_listening_socket(address));
  enable_reset_on_close(listener);
  if (has_floating_addresses_) set_probing(listener, true);
  listeners_.spawn_task(accept_sockets(std::move(listener)));
  return {};
}

Task<> TcpRecordNetwork::accept_sockets(FileDescriptor listener) {
  SocketAcceptor acceptor(std::move(listener), {}, DescriptorShare::kClientConnection);
  while (true) deliver_socket(co_await acceptor.wait_for_socket());
}

void TcpRecordNetwork::deliver_socket(AcceptedSocket accepted) {
  Acceptor& acceptor = acceptors_[accepted_count_++ % acceptors_.size()];
  acceptor.loop->post_from_any_thread([this, &acceptor, accepted = std::move(accepted)]() mutable {
    std::string local_address = get_local_address(accepted.descriptor);
    auto transport =
        std::make_shared<RecordTransport>(get_loop(), std::move(accepted.peer_address));
    transport->attach_socket(std::move(accepted.descriptor));
    if (has_floating_addresses_) end_probing_later(transport);
    acceptor.handler(Transport::create_connection(std::move(transport)), std::move(local_address));
  });
}

}  // namespace reelfs
