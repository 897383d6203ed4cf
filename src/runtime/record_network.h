// Unauthenticated TCP connections whose frames are ONC RPC records (RFC 5531, section 11), real or
// simulated. Connection::get_peer_identity has no meaning on them.
#pragma once

#include "runtime/network.h"

namespace reelfs {

// A larger record closes the connection. It holds 1 MiB of file data and the rest of a request.
inline constexpr size_t kMaximumRecordSize = (size_t{1} << 20) + (size_t{16} << 10);

// Destroyed after the loops of its process have stopped, and before the process.
class RecordNetwork {
 public:
  // `local_address` is the "host:port" to which the peer connected.
  using AcceptHandler =
      absl::AnyInvocable<void(std::unique_ptr<Connection> connection, std::string local_address)>;

  virtual ~RecordNetwork() = default;

  // Starts to connect the calling event loop. The host of `address` is numeric. A failure is
  // reported through on_close.
  virtual std::unique_ptr<Connection> connect_to(const std::string& address) = 0;
  // Adds the calling event loop to those that receive accepted connections, in rotation.
  virtual void accept_connections(AcceptHandler handler) = 0;
  // Listens on `address`, whose host may be the wildcard 0.0.0.0 or [::]. Called for each address
  // from one event loop, after the last accept_connections.
  virtual Status listen_on(const std::string& address) = 0;
};

}  // namespace reelfs
