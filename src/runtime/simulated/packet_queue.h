#pragma once

#include <algorithm>

#include "base/time.h"

namespace reelfs {

// The CPU time that a host spends on each packet and handshake, incoming or outgoing.
struct PacketCosts {
  // Frames that are sent on one connection at one instant share a packet.
  Duration packet{};
  Duration handshake{};
  // The time for which each frame that an event loop sends occupies that loop. It stands for the
  // work that produced the frame.
  Duration frame{};
};

// A host processes its packets one at a time, in order, and beside them its handshakes.
class PacketQueue {
 public:
  void set_costs(const PacketCosts& costs) { costs_ = costs; }
  [[nodiscard]] Duration get_frame_cost() const { return costs_.frame; }
  [[nodiscard]] bool has_costs() const { return costs_.packet + costs_.handshake > Duration(); }
  // Counted while the host has costs.
  [[nodiscard]] int64_t get_packet_count() const { return packet_count_; }
  [[nodiscard]] int64_t get_handshake_count() const { return handshake_count_; }

  [[nodiscard]] uint64_t get_sent_byte_count() const { return sent_byte_count_; }
  void add_sent_bytes(uint64_t byte_count) { sent_byte_count_ += byte_count; }

  // Both return the time at which the work is finished.
  Duration add_packets(Duration now, int packet_count) {
    packet_count_ += packet_count;
    return packet_end_time_ = std::max(packet_end_time_, now) + (packet_count * costs_.packet);
  }
  Duration add_handshake(Duration now) {
    constexpr int kPacketsPerHandshake = 6;
    ++handshake_count_;
    const Duration start_time = add_packets(now, kPacketsPerHandshake);
    return handshake_end_time_ = std::max(handshake_end_time_, start_time) + costs_.handshake;
  }

 private:
  PacketCosts costs_;
  int64_t packet_count_ = 0;
  int64_t handshake_count_ = 0;
  uint64_t sent_byte_count_ = 0;
  Duration packet_end_time_{};
  Duration handshake_end_time_{};
};

}  // namespace reelfs
