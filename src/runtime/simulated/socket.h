#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "runtime/network.h"
#include "runtime/simulated/loop.h"

namespace reelfs {

class SimulatedHost;
class SimulatedNetwork;

// One end of a simulated connection.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
 public:
  // Returns the connecting end. `loop` is the calling loop.
  static std::unique_ptr<Connection> connect_to(SimulatedNetwork& network, SimulatedLoop& loop,
                                                const std::string& address, LaneIndex lane);

  SimulatedSocket(SimulatedNetwork& network, SimulatedHost& host)
      : network_(network), host_(host) {}

  // The peer sees the close after the frames that were already sent.
  void close_socket();
  // The effect of a power loss. The peer sees a close when it next sends to the rebooted host.
  void abandon_socket();
  // Closes this end without a packet, at the end of the simulation.
  void release_peer();
  // Both ends see a failure, and frames in transit are lost.
  void reset_connection();
  // Delivers the packets that a partition held back, unless the link is still blocked.
  void retransmit_packets();
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  class Handle;
  enum class PacketKind : uint8_t { kOpen, kFrame, kClose };
  struct Packet {
    PacketKind kind = PacketKind::kFrame;
    Bytes frame;
    // Set for a frame that shares the costs of the previous one.
    bool is_batched = false;
  };

  void send_frame(std::string frame);
  void send_packet(Packet packet, bool is_reordered = false);
  // Returns the time at which this end's host has processed `packet`.
  Duration charge_packet(const Packet& packet);
  // Called on the receiving end.
  void queue_arrived_packet(Packet packet);
  [[nodiscard]] bool is_blocked(const Packet& packet) const;
  void receive_packet(Packet packet);
  void process_packet(Packet packet);
  void accept_connection();
  void schedule_delivery();
  void deliver_packets();

  SimulatedNetwork& network_;
  SimulatedHost& host_;
  // Null on the accepting end until the open packet arrives.
  SimulatedLoop* loop_ = nullptr;
  // Released when this end closes, which breaks the reference cycle.
  std::shared_ptr<SimulatedSocket> peer_;
  SimulatedHost* peer_host_ = nullptr;
  std::string address_;
  LaneIndex lane_;
  PeerIdentity peer_identity_;
  TransportVersion version_ = kNewestTransportVersion;
  std::string peer_address_;
  std::optional<Connection::Handlers> handlers_;

  Duration handshake_end_time_{};
  Duration last_send_time_ = Duration::min();
  Duration last_arrival_time_{};
  // Packets for this end that are behind a partition, and packets that its loop has not read.
  std::deque<Packet> held_packets_;
  std::deque<Packet> receive_queue_;
  size_t unread_byte_count_ = 0;
  uint64_t received_byte_count_ = 0;
  bool is_delivery_scheduled_ = false;
  // Set on the connecting end when the open packet has reached the other host.
  bool is_accepted_ = false;
  bool is_paused_ = false;
  bool is_abandoned_ = false;
  bool is_closed_ = false;
};

}  // namespace reelfs
