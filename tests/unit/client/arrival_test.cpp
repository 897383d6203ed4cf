// The connections of clients that no node has answered yet.
#include "runtime/wait_for_all.h"
#include "unit/client/fake_cluster.h"

namespace reelfs::client {
namespace {

class ArrivalTest : public FakeClusterTest {
 protected:
  Task<> start_client() {
    Client client(
        simulator_.get_test_process().get_network(),
        {.addresses = state.directory.addresses, .preferred_address = preferred_address_});
    EXPECT_TRUE(is_ok(co_await Session::create_session(client)));
  }

  Task<Duration> measure_start() {
    const Duration start_time = simulator_.get_time();
    co_await start_client();
    co_return simulator_.get_time() - start_time;
  }

  std::string preferred_address_;
};

CO_TEST_F(ArrivalTest, QueuedHandshakesCauseFewFurtherConnections) {
  constexpr int kClientCount = 500;
  // The last client of a node waits for 3 s.
  for (const auto& [address, host] : hosts_)
    host->get_packet_queue().set_costs({.handshake = 30ms});
  std::vector<Task<>> clients;
  clients.reserve(kClientCount);
  for (int index = 0; index < kClientCount; ++index) clients.push_back(start_client());
  co_await wait_for_all(std::move(clients));
  int64_t handshake_count = 0;
  for (const auto& [address, host] : hosts_)
    handshake_count += host->get_packet_queue().get_handshake_count();
  EXPECT_LT(handshake_count, kClientCount * 3 / 2);
}

CO_TEST_F(ArrivalTest, HostWithoutPowerIsLeftAfterTheSilenceTimeout) {
  preferred_address_ = "node1:1";
  hosts_.at(preferred_address_)->cut_power();
  EXPECT_LT(co_await measure_start(), 350ms);
}

CO_TEST_F(ArrivalTest, PausedNodeDelaysTheStartByTheFirstHedgeDelay) {
  preferred_address_ = "node1:1";
  hosts_.at(preferred_address_)->get_process()->set_paused(true);
  EXPECT_LT(co_await measure_start(), 2500ms);
}

}  // namespace
}  // namespace reelfs::client
