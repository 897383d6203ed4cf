#include "runtime/real/tls/tls_network.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/real/core_count.h"
#include "runtime/real/network/pipe_transport.h"
#include "runtime/real/network/socket_acceptor.h"
#include "runtime/real/real_event_loop.h"

namespace reelfs {
namespace {

// Bounds the memory that unauthenticated peers can hold. Further peers wait in the listen backlog.
constexpr size_t kMaximumIncomingHandshakeCount = 4096;
constexpr Duration kHandshakeLimitPollInterval = 100ms;
// Peers abandon a handshake after 10 s. One that begins too late for that only delays the next
// ones, until none is in time.
constexpr Duration kBacklogTimeout = 5s;
// While a name server is down, each lookup takes seconds.
constexpr size_t kResolverThreadCount = 64;

size_t choose_handshake_thread_count(const NetworkOptions& options) {
  constexpr size_t kCoresPerThread = 4;
  constexpr size_t kMaximumThreadCount = 8;
  if (options.handshake_thread_count > 0) return options.handshake_thread_count;
  return std::clamp<size_t>(count_usable_cores() / kCoresPerThread, 1, kMaximumThreadCount);
}

}  // namespace

TlsNetwork::TlsNetwork(RealProcess& process, NetworkOptions options)
    : process_(process),
      options_(std::move(options)),
      resolver_pool_(process.create_on_demand_pool("resolver", kResolverThreadCount)) {}

Status TlsNetwork::start_handshake_loops(const TlsCredentials& credentials) {
  while (handshake_loops_.size() < choose_handshake_thread_count(options_)) {
    ASSIGN_OR_RETURN(TlsContext context, TlsContext::create(credentials));
    handshake_loops_.push_back(std::make_unique<HandshakeLoop>(process_.create_loop("handshake"),
                                                               std::move(context), resolver_pool_));
  }
  return {};
}

std::unique_ptr<Connection> TlsNetwork::connect_to(const std::string& address, LaneIndex lane) {
  if (LaneAcceptor* const acceptor = find_local_acceptor(address, lane)) {
    return PipeTransport::connect_loops(*acceptor->loop, address,
                                        handshake_loops_.front()->context.get_own_identity(),
                                        std::ref(acceptor->handler));
  }
  auto transport =
      std::make_shared<TlsTransport>(get_loop(), address, options_.key_update_record_count);
  HandshakeLoop& target = choose_connecting_loop(address);
  target.spawn_task(complete_outgoing_connection(
      target, {address, lane, &get_loop(), transport, transport->create_connect_progress()}));
  return Transport::create_connection(std::move(transport));
}

Status TlsNetwork::listen_on(const std::string& address) {
  ASSIGN_OR_RETURN(
      FileDescriptor listener,
      open_listening_socket(options_.bind_address.empty() ? address : options_.bind_address));
  {
    const std::scoped_lock lock(mutex_);
    own_address_ = address;
  }
  choose_handshake_loop().spawn_task(accept_sockets(std::move(listener)));
  return {};
}

void TlsNetwork::accept_connections(LaneIndex lane, AcceptHandler handler) {
  const std::scoped_lock lock(mutex_);
  const bool is_new =
      acceptors_.try_emplace(lane, LaneAcceptor{&get_loop(), std::move(handler)}).second;
  REELFS_CHECK(is_new, "lane {} already accepts connections", lane);
}

TlsNetwork::LaneAcceptor* TlsNetwork::find_acceptor(LaneIndex lane) {
  const std::scoped_lock lock(mutex_);
  const auto entry = acceptors_.find(lane);
  return entry == acceptors_.end() ? nullptr : &entry->second;
}

TlsNetwork::LaneAcceptor* TlsNetwork::find_local_acceptor(const std::string& address,
                                                          LaneIndex lane) {
  if (const std::scoped_lock lock(mutex_); address != own_address_) return nullptr;
  return find_acceptor(lane);
}

void TlsNetwork::HandshakeLoop::spawn_task(Task<> task) {
  loop.post_from_any_thread(
      [this, task = std::move(task)]() mutable { tasks.spawn_task(std::move(task)); });
}

Task<> TlsNetwork::HandshakeLoop::wait_for_connect_turn() {
  const Semaphore::Permit turn = co_await connect_turns.acquire();
  co_await sleep_for(Duration());
}

TlsNetwork::HandshakeLoop& TlsNetwork::choose_handshake_loop() {
  return *handshake_loops_[next_handshake_loop_++ % handshake_loops_.size()];
}

TlsNetwork::HandshakeLoop& TlsNetwork::choose_connecting_loop(const std::string& address) {
  if (resolve_numeric_address(address)) return choose_handshake_loop();
  return *handshake_loops_[std::hash<std::string>()(address) % handshake_loops_.size()];
}

Task<> TlsNetwork::wait_for_resolution(std::string address) {
  const Future<bool> resolution;
  HandshakeLoop& target = choose_connecting_loop(address);
  target.spawn_task(complete_resolution(target, std::move(address), get_loop(),
                                        [resolution] { resolution.set_value(true); }));
  co_await resolution.get_value();
}

Task<> TlsNetwork::complete_resolution(HandshakeLoop& target, std::string address, EventLoop& loop,
                                       Callback completion) {
  static_cast<void>(co_await target.resolver.resolve_name(std::move(address)));
  loop.post_from_any_thread(std::move(completion));
}

Task<> TlsNetwork::complete_outgoing_connection(HandshakeLoop& target, ConnectRequest request) {
  Result<AuthenticatedSocket> socket = co_await open_socket(target, request);
  // Otherwise the kernel retransmits the requests of a dead process for minutes.
  if (socket) enable_reset_on_close(socket->descriptor);
  request.loop->post_from_any_thread(
      [weak_transport = request.transport, socket = std::move(socket)]() mutable {
        const std::shared_ptr<TlsTransport> transport = weak_transport.lock();
        if (!transport) return;
        if (socket) {
          transport->attach_socket(std::move(*socket));
        } else {
          transport->close_with_error(std::move(socket.error()));
        }
      });
}

Task<Result<AuthenticatedSocket>> TlsNetwork::open_socket(HandshakeLoop& target,
                                                          const ConnectRequest& request) {
  co_await target.wait_for_connect_turn();
  request.progress->has_started = true;
  TaskScope scope;
  scope.spawn_task(mark_overdue_later(*request.progress, /*socket=*/nullptr));
  CO_ASSIGN_OR_RETURN(SocketAddresses addresses,
                      co_await target.resolver.resolve_name(request.address));
  scope.cancel_tasks();
  if (request.progress->is_cancelled) co_return make_error(ErrorCode::kInterrupted);
  co_return co_await connect_to_any_address(target.context, std::move(addresses), request.lane,
                                            options_.handshake_timeout, request.progress);
}

Task<> TlsNetwork::accept_sockets(FileDescriptor listener) {
  SocketAcceptor acceptor(std::move(listener), kBacklogTimeout);
  while (true) {
    while (incoming_handshake_count_ >= kMaximumIncomingHandshakeCount) {
      co_await sleep_for(kHandshakeLimitPollInterval);
    }
    AcceptedSocket accepted = co_await acceptor.wait_for_socket();
    ++incoming_handshake_count_;
    HandshakeLoop& target = choose_handshake_loop();
    target.spawn_task(complete_incoming_connection(target.context, std::move(accepted)));
  }
}

Task<> TlsNetwork::complete_incoming_connection(const TlsContext& context,
                                                AcceptedSocket accepted) {
  Result<AuthenticatedSocket> socket = co_await authenticate_accepted_socket(
      context, std::move(accepted.descriptor), options_.handshake_timeout);
  --incoming_handshake_count_;
  if (!socket) {
    const bool is_refused = has_error(socket, ErrorCode::kUnauthenticated);
    spdlog::log(is_refused ? spdlog::level::warn : spdlog::level::debug,
                "closed the connection from {}: {}", accepted.peer_address,
                describe_error(socket.error()));
    co_return;
  }
  if (socket->peer_identity.role == PeerRole::kClient &&
      exceeds_share(socket->descriptor, DescriptorShare::kClientConnection)) {
    spdlog::warn("closed the connection from {}, because {} descriptors are open; raise ulimit -n",
                 accepted.peer_address, socket->descriptor.get_value());
    co_return;
  }
  LaneAcceptor* const acceptor = find_acceptor(socket->lane);
  if (acceptor == nullptr) {
    spdlog::debug("closed the connection from {}: lane {} does not exist", accepted.peer_address,
                  socket->lane);
    co_return;
  }
  acceptor->loop->post_from_any_thread(
      [acceptor, key_update_record_count = options_.key_update_record_count,
       socket = std::move(*socket), address = std::move(accepted.peer_address)]() mutable {
        auto transport =
            std::make_shared<TlsTransport>(get_loop(), std::move(address), key_update_record_count);
        transport->attach_socket(std::move(socket));
        acceptor->handler(Transport::create_connection(std::move(transport)));
      });
}

}  // namespace reelfs
