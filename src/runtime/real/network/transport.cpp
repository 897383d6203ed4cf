#include "runtime/real/network/transport.h"

#include <utility>

namespace reelfs {
namespace {

// Bounds the length of a loop iteration, during which no timer fires and no output is sent. It
// is not below a batch of the RPC server, so that a backlog waits there, where it is reordered.
constexpr size_t kFramesPerIteration = 192;

}  // namespace

class Transport::Handle final : public Connection {
 public:
  explicit Handle(std::shared_ptr<Transport> transport) : transport_(std::move(transport)) {}
  ~Handle() override { transport_->detach_handle(); }

  void start_receiving(Handlers handlers) override {
    transport_->handlers_ = std::move(handlers);
    transport_->schedule_delivery();
  }
  void send_frame(SplicedString frame) override { transport_->queue_frame(std::move(frame)); }
  [[nodiscard]] size_t get_unsent_byte_count() const override {
    return transport_->get_unsent_byte_count();
  }
  [[nodiscard]] uint64_t get_received_byte_count() const override {
    return transport_->received_byte_count_;
  }
  [[nodiscard]] bool poll_send_progress() override { return transport_->poll_send_progress(); }
  [[nodiscard]] bool is_accepted() const override { return transport_->is_accepted(); }
  [[nodiscard]] bool is_connect_queued() const override { return transport_->is_connect_queued(); }
  void set_receiving_paused(bool is_paused) override {
    const bool was_paused = std::exchange(transport_->is_paused_, is_paused);
    if (was_paused && !is_paused) transport_->schedule_delivery();
  }
  [[nodiscard]] TransportVersion get_transport_version() const override {
    return transport_->version_;
  }
  [[nodiscard]] const PeerIdentity& get_peer_identity() const override {
    return transport_->peer_identity_;
  }
  [[nodiscard]] const std::string& get_peer_address() const override {
    return transport_->peer_address_;
  }

 private:
  std::shared_ptr<Transport> transport_;
};

std::unique_ptr<Connection> Transport::create_connection(std::shared_ptr<Transport> transport) {
  return std::make_unique<Handle>(std::move(transport));
}

void Transport::close_with_error(Error cause) {
  if (is_closed_) return;
  cause.message = describe_error(cause);
  if (cause.code != ErrorCode::kUnauthenticated) cause.code = ErrorCode::kUnavailable;
  close_cause_ = std::move(cause);
  close_transport();
  schedule_delivery();
}

void Transport::deliver_frames() {
  if (is_delivery_deferred_) return;
  is_delivering_ = true;
  for (size_t count = 0; !is_detached_ && is_receiving() && !incoming_frames_.empty(); ++count) {
    if (count == kFramesPerIteration) {
      is_delivering_ = false;
      defer_delivery();
      return;
    }
    Bytes frame = std::move(incoming_frames_.front());
    incoming_frames_.pop_front();
    handlers_.on_frame(std::move(frame));
  }
  // Also while paused: a receiver that waits for its output to drain would never resume.
  if (!is_detached_ && close_cause_ && handlers_.on_close) {
    incoming_frames_.clear();
    Error cause = std::move(*close_cause_);
    close_cause_.reset();
    handlers_.on_close(std::move(cause));
  }
  is_delivering_ = false;
  if (is_detached_) handlers_ = {};
  if (!is_closed_) request_frames();
}

void Transport::queue_frame(SplicedString frame) {
  if (is_closed_) return;
  if (frame.size() > kMaximumFrameSize) {
    close_with_error({.message = fmt::format("cannot send a frame of {} bytes; the limit is {}",
                                             frame.size(), kMaximumFrameSize)});
    return;
  }
  outgoing_byte_count_ += frame.size();
  outgoing_frames_.push_back(std::move(frame));
  if (std::exchange(is_flush_scheduled_, true)) return;
  loop_.defer([self = shared_from_this()] {
    self->is_flush_scheduled_ = false;
    if (!self->is_closed_) self->flush_frames();
  });
}

void Transport::schedule_delivery() {
  loop_.post([self = shared_from_this()] { self->deliver_frames(); });
}

// A callback that a deferred callback posts runs in the next iteration.
void Transport::defer_delivery() {
  is_delivery_deferred_ = true;
  loop_.defer([self = shared_from_this()] {
    self->is_delivery_deferred_ = false;
    self->schedule_delivery();
  });
}

void Transport::close_transport() {
  if (std::exchange(is_closed_, true)) return;
  outgoing_frames_.clear();
  outgoing_byte_count_ = 0;
  release_resources();
}

void Transport::detach_handle() {
  is_detached_ = true;
  close_transport();
  if (!is_delivering_) handlers_ = {};
}

}  // namespace reelfs
