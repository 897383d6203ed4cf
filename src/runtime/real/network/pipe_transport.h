#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "runtime/real/network/transport.h"

namespace reelfs {

// One end of a connection between two loops of the same process. Frames are moved, not copied.
class PipeTransport final : public Transport {
 public:
  using Transport::Transport;

  // Returns the end for the calling loop, and passes the other end to `accept` on `server_loop`.
  static std::unique_ptr<Connection> connect_loops(EventLoop& server_loop,
                                                   const std::string& address,
                                                   const PeerIdentity& identity,
                                                   Network::AcceptHandler accept);

 private:
  using SharedByteCount = std::shared_ptr<std::atomic<size_t>>;

  void link_to(const std::shared_ptr<PipeTransport>& peer, const PeerIdentity& identity);
  void receive_frames(std::vector<Bytes> frames);

  void flush_frames() override;
  void request_frames() override;
  void release_resources() override;
  [[nodiscard]] size_t get_unsent_byte_count() const override {
    return outgoing_byte_count_ + *undelivered_byte_count_;
  }

  // Locked only on `peer_loop_`.
  std::weak_ptr<PipeTransport> peer_;
  EventLoop* peer_loop_ = nullptr;
  // Bytes that this end has flushed and that the peer's handler has not received.
  SharedByteCount undelivered_byte_count_ = std::make_shared<std::atomic<size_t>>(0);
  SharedByteCount peer_undelivered_byte_count_;
  // The part of `received_byte_count_` that is subtracted from the peer's count.
  uint64_t acknowledged_byte_count_ = 0;
};

}  // namespace reelfs
