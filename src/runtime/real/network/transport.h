#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace reelfs {

// The state behind a Connection: delivery to the handlers, pausing, and the batching of sends.
// Callbacks share its ownership, so the Connection can be destroyed inside a handler.
class Transport : public std::enable_shared_from_this<Transport> {
 public:
  Transport(EventLoop& loop, std::string peer_address)
      : loop_(loop), peer_address_(std::move(peer_address)) {}
  virtual ~Transport() = default;

  // Returns the only Connection of `transport`.
  static std::unique_ptr<Connection> create_connection(std::shared_ptr<Transport> transport);

  // Closes the transport, and reports `cause` after the frames that were received before it.
  void close_with_error(Error cause);

 protected:
  // Sends some or all of `outgoing_frames_`.
  virtual void flush_frames() = 0;
  virtual bool poll_send_progress() { return false; }
  [[nodiscard]] virtual bool is_accepted() const { return true; }
  [[nodiscard]] virtual bool is_connect_queued() const { return false; }
  // Called when the handlers can take more frames.
  virtual void request_frames() = 0;
  virtual void release_resources() = 0;
  [[nodiscard]] virtual size_t get_unsent_byte_count() const { return outgoing_byte_count_; }

  // Passes `incoming_frames_` to the handlers. The caller holds a reference to the transport.
  void deliver_frames();
  Status check_peer() { return handlers_.check_peer ? handlers_.check_peer() : Status(); }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool is_receiving() const { return handlers_.on_frame && !is_paused_; }

  EventLoop& loop_;
  PeerIdentity peer_identity_;
  TransportVersion version_ = kNewestTransportVersion;
  std::deque<SplicedString> outgoing_frames_;
  size_t outgoing_byte_count_ = 0;
  std::deque<Bytes> incoming_frames_;
  uint64_t received_byte_count_ = 0;

 private:
  class Handle;

  void queue_frame(SplicedString frame);
  void schedule_delivery();
  void defer_delivery();
  void close_transport();
  void detach_handle();

  std::string peer_address_;
  Connection::Handlers handlers_;
  // Set from a failure until it is reported.
  std::optional<Error> close_cause_;
  bool is_closed_ = false;
  bool is_paused_ = false;
  bool is_flush_scheduled_ = false;
  bool is_delivering_ = false;
  bool is_delivery_deferred_ = false;
  bool is_detached_ = false;
};

}  // namespace reelfs
