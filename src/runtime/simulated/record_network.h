#pragma once

#include "runtime/record_network.h"

namespace reelfs {

// Carries records on reserved lanes of a simulated process's network, so they suffer the same
// faults as frames. A process listens for records on the address at which it listens for frames.
class SimulatedRecordNetwork final : public RecordNetwork {
 public:
  explicit SimulatedRecordNetwork(Network& network) : network_(network) {}

  std::unique_ptr<Connection> connect_to(const std::string& address) override;
  void accept_connections(AcceptHandler handler) override;
  Status listen_on(const std::string& address) override {
    address_ = address;
    return {};
  }

 private:
  Network& network_;
  std::string address_;
  size_t acceptor_count_ = 0;
};

}  // namespace reelfs
