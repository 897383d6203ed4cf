#include "runtime/real/network/pipe_transport.h"

#include <utility>

namespace reelfs {

std::unique_ptr<Connection> PipeTransport::connect_loops(EventLoop& server_loop,
                                                         const std::string& address,
                                                         const PeerIdentity& identity,
                                                         Network::AcceptHandler accept) {
  auto client = std::make_shared<PipeTransport>(get_loop(), address);
  auto server = std::make_shared<PipeTransport>(server_loop, address);
  client->link_to(server, identity);
  server->link_to(client, identity);
  server_loop.post_from_any_thread(
      [server = std::move(server), accept = std::move(accept)]() mutable {
        accept(create_connection(std::move(server)));
      });
  return create_connection(std::move(client));
}

void PipeTransport::link_to(const std::shared_ptr<PipeTransport>& peer,
                            const PeerIdentity& identity) {
  peer_ = peer;
  peer_loop_ = &peer->loop_;
  peer_identity_ = identity;
  peer_undelivered_byte_count_ = peer->undelivered_byte_count_;
}

void PipeTransport::receive_frames(std::vector<Bytes> frames) {
  if (is_closed()) return;
  for (Bytes& frame : frames) {
    received_byte_count_ += frame.size();
    incoming_frames_.push_back(std::move(frame));
  }
  deliver_frames();
}

void PipeTransport::flush_frames() {
  std::vector<Bytes> frames;
  frames.reserve(outgoing_frames_.size());
  for (SplicedString& frame : outgoing_frames_)
    frames.emplace_back(std::move(frame.flatten_text()));
  outgoing_frames_.clear();
  *undelivered_byte_count_ += std::exchange(outgoing_byte_count_, 0);
  peer_loop_->post_from_any_thread([weak_peer = peer_, frames = std::move(frames)]() mutable {
    if (const auto peer = weak_peer.lock()) peer->receive_frames(std::move(frames));
  });
}

void PipeTransport::request_frames() {
  if (!incoming_frames_.empty()) return;
  *peer_undelivered_byte_count_ -= received_byte_count_ - acknowledged_byte_count_;
  acknowledged_byte_count_ = received_byte_count_;
}

void PipeTransport::release_resources() {
  peer_loop_->post_from_any_thread([weak_peer = peer_] {
    if (const auto peer = weak_peer.lock()) {
      peer->close_with_error({.message = "the peer closed the connection"});
    }
  });
}

}  // namespace reelfs
