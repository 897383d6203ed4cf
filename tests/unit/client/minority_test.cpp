// Nodes that answer a client, but refuse its requests because they are in a minority.
#include "unit/client/fake_cluster.h"

namespace reelfs::client {
namespace {

class MinorityTest : public FakeClusterTest {
 protected:
  static constexpr size_t kLargeNodeCount = 48;

  // Replaces the session with one whose first 23 choices of 48 nodes have no quorum.
  MinorityTest() {
    for (size_t index = kNodeCount; index < kLargeNodeCount; ++index) {
      const std::string name = fmt::format("node{}", index);
      state.directory.addresses.push_back(name + ":1");
      hosts_[name + ":1"] = &simulator_.create_host(name);
      start_node(name + ":1");
    }
    session_ = *simulator_.run_task(Session::create_session(large_cluster_client_));
    NodePool& nodes = large_cluster_client_.get_nodes();
    NodeDirectory remaining_nodes = state.directory;
    while (state.addresses_without_quorum.size() < kLargeNodeCount / 2 - 1) {
      const std::string address = session_->get_current_address();
      state.addresses_without_quorum.insert(address);
      std::erase(remaining_nodes.addresses, address);
      nodes.set_directory(remaining_nodes);
    }
    nodes.set_directory(state.directory);
    state.keep_alives.clear();
  }
  ~MinorityTest() override { session_.reset(); }

  Client large_cluster_client_{simulator_.get_test_process().get_network(),
                               {.addresses = {"node0:1"}}};
};

CO_TEST_F(MinorityTest, KeepAliveOfAnIdleSessionReachesTheMajority) {
  for (int keep_alive = 0; keep_alive < 20; ++keep_alive) {
    CO_ASSERT_TRUE(co_await wait_until([&] { return !state.keep_alives.empty(); }, 40s));
    state.keep_alives.clear();
  }
}

CO_TEST_F(MinorityTest, MutationReachesTheMajority) {
  const Future<Status> outcome =
      start_on_loop(simulator_.get_test_process().get_main_loop(), remove_file());
  EXPECT_TRUE(co_await outcome.wait_for(40s));
  state.addresses_without_quorum.clear();
  CO_ASSERT_OK(co_await outcome.get_value());
}

}  // namespace
}  // namespace reelfs::client
