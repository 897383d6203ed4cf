// Framed, authenticated connections, real or simulated. Objects belong to one event loop.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/spliced_string.h"
#include "runtime/task.h"

namespace reelfs {

inline constexpr size_t kMaximumFrameSize = size_t{16} << 20;

// See docs/formats/transport.md.
using TransportVersion = StrongId<struct TransportVersionTag, uint32_t>;
inline constexpr TransportVersion kOldestTransportVersion{1};
// That of the release with feature version 4.
inline constexpr TransportVersion kTransportVersion2{2};
inline constexpr TransportVersion kNewestTransportVersion{3};

// Ordered by privilege.
enum class PeerRole : uint8_t { kClient, kAdministrator, kNode };

// What the peer's certificate proves.
struct PeerIdentity {
  PeerRole role = PeerRole::kClient;
  std::string name;
  // The export to which a client is limited. Empty for the whole file system, with root squashed.
  std::string export_path;
  // Distinguishes the certificates of one holder.
  uint64_t serial_number = 0;
};

// Real connections deliver frames once and in order. Simulated ones can also lose, duplicate and
// reorder them. Destroying a connection closes it, and is allowed inside its handlers.
class Connection {
 public:
  struct Handlers {
    absl::AnyInvocable<void(Bytes frame)> on_frame;
    // Called at most once, from the event loop, when the connection fails or the peer closes it.
    absl::AnyInvocable<void(Error cause)> on_close;
    // Optional. Called when a handshake has identified the peer of an outgoing connection, before
    // any frame is sent. An error closes the connection.
    absl::AnyInvocable<Status()> check_peer;
  };

  virtual ~Connection() = default;

  virtual void start_receiving(Handlers handlers) = 0;
  // Queues `frame`, also while connecting. Frames queued in one loop iteration share a write call.
  virtual void send_frame(SplicedString frame) = 0;
  [[nodiscard]] virtual size_t get_unsent_byte_count() const = 0;
  // Increases with every received byte, so that a slow frame is distinguishable from silence.
  [[nodiscard]] virtual uint64_t get_received_byte_count() const = 0;
  // True if output has been backlogged at this call and at the previous one, and the peer's host
  // has acknowledged part of it in between.
  [[nodiscard]] virtual bool poll_send_progress() { return false; }
  // True once the peer's host has accepted an outgoing connection, even before the handshake. The
  // peer's process may be paused.
  [[nodiscard]] virtual bool is_accepted() const { return false; }
  // True while an outgoing connection waits for this process to begin its handshake.
  [[nodiscard]] virtual bool is_connect_queued() const { return false; }
  // While paused, on_frame is not called and the peer's send buffer fills.
  virtual void set_receiving_paused(bool is_paused) = 0;
  // Has an empty name until the handshake has finished.
  [[nodiscard]] virtual const PeerIdentity& get_peer_identity() const = 0;
  [[nodiscard]] virtual const std::string& get_peer_address() const = 0;
  // The highest version that both sides support. Valid when the handshake has finished.
  [[nodiscard]] virtual TransportVersion get_transport_version() const {
    return kNewestTransportVersion;
  }
};

// A process listens on one "host:port" address, and each connection names the lane that serves it.
// Connections to the process's own address do not use a socket.
class Network {
 public:
  using AcceptHandler = absl::AnyInvocable<void(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;

  // Starts to connect the calling event loop to a node. A failure is reported through on_close.
  virtual std::unique_ptr<Connection> connect_to(const std::string& address, LaneIndex lane) = 0;
  // Returns when connect_to would no longer wait for a name server, or when a lookup has failed.
  virtual Task<> wait_for_resolution(std::string /*address*/) { co_return; }
  // Listens on `address`. Called once, after accept_connections for every lane.
  virtual Status listen_on(const std::string& address) = 0;
  // Delivers the authenticated connections for `lane` to the calling event loop.
  virtual void accept_connections(LaneIndex lane, AcceptHandler handler) = 0;
};

}  // namespace reelfs
