#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "runtime/process.h"
#include "runtime/real/network/host_resolver.h"
#include "runtime/real/real_process.h"
#include "runtime/real/tls/tls_transport.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace reelfs {

// Destroyed after the threads of its process have stopped, and before their loops are destroyed.
class TlsNetwork final : public Network {
 public:
  TlsNetwork(RealProcess& process, NetworkOptions options);

  // Called once, before any other method.
  Status start_handshake_loops(const TlsCredentials& credentials);

  std::unique_ptr<Connection> connect_to(const std::string& address, LaneIndex lane) override;
  Task<> wait_for_resolution(std::string address) override;
  Status listen_on(const std::string& address) override;
  void accept_connections(LaneIndex lane, AcceptHandler handler) override;

 private:
  struct LaneAcceptor {
    EventLoop* loop = nullptr;
    AcceptHandler handler;
  };
  struct HandshakeLoop {
    HandshakeLoop(EventLoop& new_loop, TlsContext new_context, WorkerPool& resolver_pool)
        : loop(new_loop), context(std::move(new_context)), resolver(resolver_pool) {}

    // Thread-safe.
    void spawn_task(Task<> task);
    // Admits a few outgoing connections per loop iteration, so that the steps of running handshakes
    // go first. Otherwise a backlog of thousands is interleaved, and all of them time out.
    Task<> wait_for_connect_turn();

    static constexpr size_t kConnectsPerIteration = 4;

    EventLoop& loop;
    TlsContext context;
    HostResolver resolver;
    Semaphore connect_turns{kConnectsPerIteration};
    TaskScope tasks;
  };
  struct ConnectRequest {
    std::string address;
    LaneIndex lane;
    EventLoop* loop = nullptr;
    // Locked only on `loop`.
    std::weak_ptr<TlsTransport> transport;
    std::shared_ptr<ConnectProgress> progress;
  };

  // Both return null for a lane that does not accept connections.
  LaneAcceptor* find_acceptor(LaneIndex lane);
  LaneAcceptor* find_local_acceptor(const std::string& address, LaneIndex lane);

  HandshakeLoop& choose_handshake_loop();
  // A host name always has the same loop, whose resolver knows it.
  HandshakeLoop& choose_connecting_loop(const std::string& address);
  Task<> complete_outgoing_connection(HandshakeLoop& target, ConnectRequest request);
  Task<Result<AuthenticatedSocket>> open_socket(HandshakeLoop& target,
                                                const ConnectRequest& request);
  static Task<> complete_resolution(HandshakeLoop& target, std::string address, EventLoop& loop,
                                    Callback completion);
  Task<> accept_sockets(FileDescriptor listener);
  Task<> complete_incoming_connection(const TlsContext& context, AcceptedSocket accepted);

  Process& process_;
  const NetworkOptions options_;
  WorkerPool& resolver_pool_;

  std::mutex mutex_;
  std::string own_address_;
  std::map<LaneIndex, LaneAcceptor> acceptors_;

  std::atomic<size_t> incoming_handshake_count_ = 0;
  std::atomic<size_t> next_handshake_loop_ = 0;
  std::vector<std::unique_ptr<HandshakeLoop>> handshake_loops_;
};

}  // namespace reelfs
