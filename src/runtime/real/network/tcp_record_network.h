#pragma once

#include <deque>
#include <mutex>

#include "runtime/event_loop.h"
#include "runtime/real/network/tcp_socket.h"
#include "runtime/record_network.h"
#include "runtime/task_scope.h"

namespace reelfs {

// For the loops of a RealProcess. Closing an accepted connection, or the end of the process, sends
// a TCP reset, so no socket of the server remains in FIN-WAIT or TIME-WAIT.
class TcpRecordNetwork final : public RecordNetwork {
 public:
  // With `has_floating_addresses`, the kernel probes each connection and can reset it also after
  // its local address has moved away, until the connection is old enough for the address's next
  // holder to know it. That includes the connections that it accepts for a frozen process.
  explicit TcpRecordNetwork(bool has_floating_addresses = false)
      : has_floating_addresses_(has_floating_addresses) {}

  std::unique_ptr<Connection> connect_to(const std::string& address) override;
  void accept_connections(AcceptHandler handler) override;
  Status listen_on(const std::string& address) override;

 private:
  struct Acceptor {
    EventLoop* loop = nullptr;
    AcceptHandler handler;
  };

  Task<> accept_sockets(FileDescriptor listener);
  void deliver_socket(AcceptedSocket accepted);

  const bool has_floating_addresses_;
  std::mutex mutex_;
  std::deque<Acceptor> acceptors_;
  size_t accepted_count_ = 0;
  TaskScope listeners_;
};

}  // namespace reelfs
