#include "runtime/simulated/record_network.h"

#include "runtime/event_loop.h"

namespace reelfs {
namespace {

constexpr uint16_t kFirstRecordLane = 0x8000;
constexpr uint16_t kRecordLaneCount = 4;

}  // namespace

std::unique_ptr<Connection> SimulatedRecordNetwork::connect_to(const std::string& address) {
  return network_.connect_to(
      address, LaneIndex(kFirstRecordLane + (get_loop().generate_random() % kRecordLaneCount)));
}

// Each loop takes over the lanes from its own index on, so every lane has a loop.
void SimulatedRecordNetwork::accept_connections(AcceptHandler handler) {
  auto shared_handler = std::make_shared<AcceptHandler>(std::move(handler));
  for (size_t index = acceptor_count_++; index < kRecordLaneCount; ++index) {
    network_.accept_connections(LaneIndex(kFirstRecordLane + index),
                                [this, shared_handler](std::unique_ptr<Connection> connection) {
                                  (*shared_handler)(std::move(connection), address_);
                                });
  }
}

}  // namespace reelfs
