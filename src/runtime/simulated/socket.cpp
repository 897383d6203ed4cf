#include "runtime/simulated/socket.h"

#include "base/hash.h"
#include "runtime/simulated/host.h"
#include "runtime/simulated/network.h"

namespace reelfs {

class SimulatedSocket::Handle final : public Connection {
 public:
  explicit Handle(std::shared_ptr<SimulatedSocket> socket) : socket_(std::move(socket)) {}
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() override { socket_->close_socket(); }

  void start_receiving(Handlers handlers) override {
    socket_->handlers_ = std::move(handlers);
    socket_->schedule_delivery();
  }
  void send_frame(SplicedString frame) override {
    socket_->send_frame(std::move(frame.flatten_text()));
  }
  [[nodiscard]] size_t get_unsent_byte_count() const override {
    const size_t unread_count = socket_->peer_ ? socket_->peer_->unread_byte_count_ : 0;
    return unread_count - std::min(unread_count, kSocketBufferSize);
  }
  [[nodiscard]] uint64_t get_received_byte_count() const override {
    return socket_->received_byte_count_;
  }
  [[nodiscard]] bool is_accepted() const override { return socket_->is_accepted_; }
  void set_receiving_paused(bool is_paused) override {
    socket_->is_paused_ = is_paused;
    socket_->schedule_delivery();
  }
  [[nodiscard]] TransportVersion get_transport_version() const override {
    return socket_->version_;
  }
  [[nodiscard]] const PeerIdentity& get_peer_identity() const override {
    return socket_->peer_identity_;
  }
  [[nodiscard]] const std::string& get_peer_address() const override {
    return socket_->peer_address_;
  }

 private:
  static constexpr size_t kSocketBufferSize = size_t{64} << 10;

  std::shared_ptr<SimulatedSocket> socket_;
};

std::unique_ptr<Connection> SimulatedSocket::connect_to(SimulatedNetwork& network,
                                                        SimulatedLoop& loop,
                                                        const std::string& address,
                                                        LaneIndex lane) {
  SimulatedProcess& process = loop.get_process();
  SimulatedHost& client_host = process.get_host();
  // The caller's own host refuses an unknown address.
  SimulatedHost* known_host = network.find_host(address);
  SimulatedHost& server_host = known_host != nullptr ? *known_host : client_host;

  auto client = std::make_shared<SimulatedSocket>(network, client_host);
  auto server = std::make_shared<SimulatedSocket>(network, server_host);
  client->loop_ = &loop;
  client->peer_ = server;
  client->peer_host_ = &server_host;
  client->peer_identity_ = {PeerRole::kNode, server_host.get_name()};
  client->peer_address_ = address;
  server->peer_ = client;
  server->peer_host_ = &client_host;
  server->peer_identity_ = process.get_identity();
  server->peer_address_ = client_host.get_name() + ":0";
  server->address_ = address;
  server->lane_ = lane;
  client->version_ = server->version_ =
      std::min(client_host.get_transport_version(), server_host.get_transport_version());
  if (process.is_alive()) {
    process.add_socket(client);
    client->send_packet({PacketKind::kOpen});
  } else {
    client->release_peer();
  }
  return std::make_unique<Handle>(std::move(client));
}

void SimulatedSocket::close_socket() {
  if (is_closed_ || is_abandoned_) return;
  send_packet({PacketKind::kClose});
  release_peer();
}

void SimulatedSocket::abandon_socket() {
  if (is_closed_) return;
  is_abandoned_ = true;
  receive_queue_.clear();
  peer_->held_packets_.clear();
}

void SimulatedSocket::release_peer() {
  is_closed_ = true;
  receive_queue_.clear();
  peer_.reset();
}

void SimulatedSocket::reset_connection() {
  if (is_closed_) return;
  for (SimulatedSocket* socket : {this, peer_.get()}) {
    if (socket->loop_ == nullptr || socket->is_closed_) continue;
    socket->receive_queue_ = {{PacketKind::kClose}};
    socket->schedule_delivery();
  }
}

void SimulatedSocket::send_frame(std::string frame) {
  if (is_closed_ || is_abandoned_) return;
  network_.get_scheduler().extend_digest(compute_crc32c(frame));
  const Duration now = network_.get_scheduler().get_time();
  const Packet packet{PacketKind::kFrame, Bytes(std::move(frame)),
                      std::exchange(last_send_time_, now) == now};
  const NetworkConditions& conditions = network_.get_conditions(host_, *peer_host_);
  Random& random = network_.get_scheduler().get_random();
  if (random.generate_bool(conditions.reset_probability)) reset_connection();
  if (random.generate_bool(conditions.loss_probability)) return;
  send_packet(packet, random.generate_bool(conditions.reorder_probability));
  if (random.generate_bool(conditions.duplication_probability)) send_packet(packet, true);
}

void SimulatedSocket::send_packet(Packet packet, bool is_reordered) {
  Scheduler& scheduler = network_.get_scheduler();
  Random& random = scheduler.get_random();
  const NetworkConditions& conditions = network_.get_conditions(host_, *peer_host_);
  const Duration transfer_time(packet.frame.size() * Duration(1s).count() /
                               conditions.bytes_per_second);
  const Duration delay =
      random.generate_duration(conditions.minimum_delay, conditions.maximum_delay);
  Duration send_time = charge_packet(packet);
  if (packet.kind == PacketKind::kFrame && loop_ != nullptr) {
    send_time =
        std::max(send_time, loop_->charge_cpu_time(host_.get_packet_queue().get_frame_cost()));
  }
  Duration arrival_time = std::max(send_time + delay, peer_->last_arrival_time_) + transfer_time;
  if (is_reordered) {
    arrival_time += random.generate_duration({}, conditions.maximum_reorder_delay);
  } else {
    peer_->last_arrival_time_ = arrival_time;
  }
  peer_->unread_byte_count_ += packet.frame.size();
  if (peer_host_ != &host_) host_.get_packet_queue().add_sent_bytes(packet.frame.size());
  scheduler.schedule_event(arrival_time - scheduler.get_time(),
                           [receiver = peer_, packet = std::move(packet)]() mutable {
                             receiver->queue_arrived_packet(std::move(packet));
                           });
}

Duration SimulatedSocket::charge_packet(const Packet& packet) {
  PacketQueue& queue = host_.get_packet_queue();
  const Duration now = network_.get_scheduler().get_time();
  if (packet.kind == PacketKind::kOpen) handshake_end_time_ = queue.add_handshake(now);
  return std::max(queue.add_packets(now, packet.is_batched ? 0 : 1), handshake_end_time_);
}

void SimulatedSocket::queue_arrived_packet(Packet packet) {
  Scheduler& scheduler = network_.get_scheduler();
  if (packet.kind == PacketKind::kOpen && peer_ && host_.get_process() != nullptr &&
      !is_blocked(packet) && !network_.is_link_blocked(host_, *peer_host_))
    peer_->is_accepted_ = true;
  if (!host_.get_packet_queue().has_costs()) {
    receive_packet(std::move(packet));
    return;
  }
  const Duration delay = charge_packet(packet) - scheduler.get_time();
  scheduler.schedule_event(delay,
                           [self = shared_from_this(), packet = std::move(packet)]() mutable {
                             self->receive_packet(std::move(packet));
                           });
}

bool SimulatedSocket::is_blocked(const Packet& packet) const {
  const bool is_filtered =
      packet.kind == PacketKind::kOpen && peer_host_ != &host_ && network_.is_firewalled(host_);
  return is_filtered || network_.is_link_blocked(*peer_host_, host_);
}

void SimulatedSocket::receive_packet(Packet packet) {
  if (held_packets_.empty() && !is_blocked(packet)) {
    process_packet(std::move(packet));
    return;
  }
  if (held_packets_.empty()) network_.add_blocked_socket(shared_from_this());
  held_packets_.push_back(std::move(packet));
}

void SimulatedSocket::retransmit_packets() {
  for (Packet& packet : std::exchange(held_packets_, {})) receive_packet(std::move(packet));
}

void SimulatedSocket::process_packet(Packet packet) {
  if (is_closed_ || !host_.is_powered()) return;
  if (packet.kind == PacketKind::kOpen) {
    accept_connection();
  } else if (loop_ == nullptr || is_abandoned_) {
    is_abandoned_ = false;
    close_socket();
  } else {
    receive_queue_.push_back(std::move(packet));
    schedule_delivery();
  }
}

void SimulatedSocket::accept_connection() {
  SimulatedProcess* process = host_.get_process();
  SimulatedProcess::Acceptor* acceptor =
      process != nullptr ? process->find_acceptor(address_, lane_) : nullptr;
  if (acceptor == nullptr) {
    close_socket();
    return;
  }
  loop_ = acceptor->loop;
  process->add_socket(shared_from_this());
  loop_->post([acceptor, handle = std::make_unique<Handle>(shared_from_this())]() mutable {
    acceptor->handler(std::move(handle));
  });
}

void SimulatedSocket::schedule_delivery() {
  if (is_delivery_scheduled_ || receive_queue_.empty()) return;
  is_delivery_scheduled_ = true;
  loop_->post([self = shared_from_this()] { self->deliver_packets(); });
}

void SimulatedSocket::deliver_packets() {
  is_delivery_scheduled_ = false;
  while (handlers_ && !is_paused_ && !receive_queue_.empty() && loop_->get_process().is_alive()) {
    Packet packet = std::move(receive_queue_.front());
    receive_queue_.pop_front();
    if (packet.kind == PacketKind::kClose) {
      close_socket();
      handlers_->on_close({ErrorCode::kUnavailable, "the connection was closed or refused"});
    } else {
      unread_byte_count_ -= packet.frame.size();
      received_byte_count_ += packet.frame.size();
      handlers_->on_frame(std::move(packet.frame));
    }
  }
}

}  // namespace reelfs
