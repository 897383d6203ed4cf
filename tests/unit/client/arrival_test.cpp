// The connections of clients that start or fail over together.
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

  // Returns the duration of a call that starts at `call_time`, after a session has been opened.
  Task<Duration> measure_later_call(Duration call_time) {
    Client client(
        simulator_.get_test_process().get_network(),
        {.addresses = state.directory.addresses, .preferred_address = preferred_address_});
    const auto session = (co_await Session::create_session(client)).value();
    co_await sleep_for(call_time - simulator_.get_time());
    EXPECT_TRUE(is_ok(co_await session->remove_entry({}, {kRootInode, "a"}, RemoveKind::kFile)));
    co_return simulator_.get_time() - call_time;
  }

  Task<> crash_preferred_node(Duration delay, Duration handshake_cost) {
    co_await sleep_for(delay);
    for (const auto& [address, host] : hosts_)
      host->get_packet_queue().set_costs({.handshake = handshake_cost});
    hosts_.at(preferred_address_)->kill_process();
  }

  int64_t count_handshakes() {
    int64_t handshake_count = 0;
    for (const auto& [address, host] : hosts_)
      handshake_count += host->get_packet_queue().get_handshake_count();
    return handshake_count;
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
  EXPECT_LT(count_handshakes(), kClientCount * 3 / 2);
}

CO_TEST_F(ArrivalTest, FailoverToNodesWithQueuedHandshakesEnds) {
  constexpr int kClientCount = 500;
  preferred_address_ = "node1:1";
  TaskScope fault;
  // One handshake for each client takes the other nodes 2.5 s.
  fault.spawn_task(crash_preferred_node(5s, /*handshake_cost=*/20ms));
  std::vector<Task<Duration>> calls;
  while (calls.size() < kClientCount)
    calls.push_back(measure_later_call(simulator_.get_time() + 5s));
  EXPECT_LT(std::ranges::max(co_await wait_for_all(std::move(calls))) / 1ms, 6000);
  EXPECT_LT(count_handshakes(), kClientCount * 5);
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
