#include <gmock/gmock.h>

#include "runtime/wait_for_all.h"
#include "unit/client/fake_cluster.h"

namespace reelfs::client {
namespace {

using FailoverTest = FakeClusterTest;

Task<> kill_host_after(SimulatedHost& host, Duration delay) {
  co_await sleep_for(delay);
  host.kill_process();
}

CO_TEST_F(FailoverTest, ResendsWithSameIdentityAtOnceAfterNodeIsKilled) {
  state.mutation_delay = 20ms;
  TaskScope scope;
  scope.spawn_task(kill_host_after(get_current_host(), 10ms));
  const Duration start_time = simulator_.get_time();
  CO_ASSERT_OK(co_await remove_file());
  EXPECT_LT(simulator_.get_time() - start_time, 50ms);
  CO_ASSERT_TRUE(state.remove_ids.size() == 2);
  EXPECT_EQ(encode_value(state.remove_ids[0]), encode_value(state.remove_ids[1]));
}

CO_TEST_F(FailoverTest, LeavesSilentNodeAfterSilenceTimeout) {
  get_current_host().cut_power();
  const Duration start_time = simulator_.get_time();
  for (int index = 0; index < 10; ++index) CO_ASSERT_OK(co_await remove_file());
  EXPECT_LT(simulator_.get_time() - start_time, 350ms);
}

CO_TEST_F(FailoverTest, AvoidsNodeWithoutQuorumAndReturnsAfterItRecovers) {
  const std::string home_address = session_->get_current_address();
  state.addresses_without_quorum.insert(home_address);
  const Duration start_time = simulator_.get_time();
  for (int index = 0; index < 10; ++index) CO_ASSERT_OK(co_await remove_file());
  EXPECT_LT(simulator_.get_time() - start_time, 350ms);
  co_await sleep_for(10s);
  EXPECT_NE(session_->get_current_address(), home_address);

  state.addresses_without_quorum.clear();
  EXPECT_TRUE(
      co_await wait_until([&] { return session_->get_current_address() == home_address; }, 5s));
}

CO_TEST_F(FailoverTest, KeepAlivesLeaveANodeThatAnswersOnlyOtherRequests) {
  session_.reset();
  // The hedge delay that an overload causes.
  Client client(simulator_.get_test_process().get_network(),
                {.addresses = {"node0:1"}, .minimum_hedge_delay = 8s});
  CO_ASSERT_OK_AND_ASSIGN(const auto session, co_await Session::create_session(client));
  state.address_that_drops_keep_alives = session->get_current_address();
  state.keep_alives.clear();
  EXPECT_TRUE(co_await wait_until([&] { return !state.keep_alives.empty(); }, 20s));
}

CO_TEST_F(FailoverTest, WaitsThroughOutageOfAllNodes) {
  for (const auto& [address, host] : hosts_) host->kill_process();
  const Future<Status> outcome =
      start_on_loop(simulator_.get_test_process().get_main_loop(), remove_file());
  EXPECT_FALSE(co_await outcome.wait_for(30s));
  start_node("node3:1");
  CO_ASSERT_TRUE(co_await outcome.wait_for(3s));
  CO_ASSERT_OK(co_await outcome.get_value());
}

CO_TEST_F(FailoverTest, PrefersTheNodeThatAnswersWhileAllAreSuspected) {
  const std::string home_address = session_->get_current_address();
  for (const auto& [address, host] : hosts_) host->kill_process();
  const Future<Status> outcome =
      start_on_loop(simulator_.get_test_process().get_main_loop(), remove_file());
  EXPECT_FALSE(co_await outcome.wait_for(3s));
  for (size_t index = 0; index < kNodeCount; ++index)
    CO_ASSERT_TRUE(client_.get_nodes().get_selector().is_suspected(index));
  for (const auto& [address, host] : hosts_)
    address == home_address ? host->cut_power() : start_node(address);
  CO_ASSERT_OK(co_await outcome.get_value());
  const Duration start_time = simulator_.get_time();
  for (int index = 0; index < 10; ++index) CO_ASSERT_OK(co_await remove_file());
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
}

CO_TEST_F(FailoverTest, SessionCreationReportsCauseAfterTimeout) {
  for (const auto& [address, host] : hosts_) host->kill_process();
  const auto session = co_await Session::create_session(client_, 2s);
  CO_ASSERT_TRUE(has_error(session, ErrorCode::kUnavailable));
  EXPECT_THAT(session.error().message, testing::HasSubstr("connection to node"));
}

CO_TEST_F(FailoverTest, SingleAttemptReturnsRefusal) {
  state.addresses_without_quorum.insert("node2:1");
  EXPECT_TRUE(has_error(co_await session_->call_node("node2:1", RemoveRequest(), 10s),
                        ErrorCode::kUnavailable));
  EXPECT_TRUE(state.remove_ids.empty());
}

CO_TEST_F(FailoverTest, StopsHedgingWhenEveryRequestIsSlow) {
  state.mutation_delay = 1s;
  for (int index = 0; index < 20; ++index) CO_ASSERT_OK(co_await remove_file());
  state.remove_ids.clear();
  for (int index = 0; index < 20; ++index) CO_ASSERT_OK(co_await remove_file());
  EXPECT_EQ(state.remove_ids.size(), 20);
}

CO_TEST_F(FailoverTest, TimeoutsExceedALongRoundTripOnlyWhileItLasts) {
  simulator_.get_network().set_conditions({.minimum_delay = 600ms, .maximum_delay = 600ms});
  for (int index = 0; index < 20; ++index) {
    if (index == 10) state.remove_ids.clear();
    CO_ASSERT_OK(co_await remove_file());
    co_await sleep_for(3s);
  }
  EXPECT_EQ(state.remove_ids.size(), 10);

  simulator_.get_network().set_conditions({});
  for (int index = 0; index < 50; ++index) CO_ASSERT_OK(co_await remove_file());
  get_current_host().cut_power();
  const Duration start_time = simulator_.get_time();
  CO_ASSERT_OK(co_await remove_file());
  EXPECT_LT(simulator_.get_time() - start_time, 350ms);
}

CO_TEST_F(FailoverTest, HedgesFewOfTheCallsToASlowShard) {
  constexpr size_t kCallCount = 50;
  state.mutation_delay = 1s;
  std::vector<Task<Status>> calls;
  while (calls.size() < kCallCount) calls.push_back(remove_file());
  for (const Status& status : co_await wait_for_all(std::move(calls))) EXPECT_TRUE(is_ok(status));
  EXPECT_LT(state.remove_ids.size(), 3 * kCallCount / 2);
}

CO_TEST_F(FailoverTest, AllCallsToAShardLeaveANodeWithoutQuorum) {
  state.addresses_without_quorum.insert(session_->get_current_address());
  const Duration start_time = simulator_.get_time();
  std::vector<Task<Status>> calls;
  while (calls.size() < 50) calls.push_back(remove_file());
  for (const Status& status : co_await wait_for_all(std::move(calls))) EXPECT_TRUE(is_ok(status));
  EXPECT_LT(simulator_.get_time() - start_time, 350ms);
}

CO_TEST_F(FailoverTest, HedgesOnCongestedNetworkDoNotMultiplyTransfers) {
  constexpr int kReadCount = 400;
  constexpr uint32_t kReadSize = 256 << 10;
  state.content.resize(kReadSize);
  simulator_.get_network().set_conditions({.bytes_per_second = 4 << 20});
  std::vector<Task<Result<ReadResponse>>> reads;
  while (reads.size() < kReadCount)
    reads.push_back(session_->call(ReadRequest{.length = kReadSize}));
  for (const auto& reply : co_await wait_for_all(std::move(reads))) EXPECT_TRUE(is_ok(reply));
  EXPECT_LT(state.read_count, 2 * kReadCount);
}

CO_TEST_F(FailoverTest, DoesNotHedgeWritesBehindTheBacklogOfAConnectionThatAnswers) {
  constexpr size_t kWriteCount = 40;
  const Bytes data(std::string(64 << 10, 'x'));
  state.mutation_delay = 1500ms;
  std::vector<Task<Result<WriteResponse>>> writes;
  while (writes.size() < kWriteCount) {
    writes.push_back(session_->call(WriteRequest{.offset = 0, .data = data}));
  }
  for (const auto& reply : co_await wait_for_all(std::move(writes))) EXPECT_TRUE(is_ok(reply));
  co_await sleep_for(state.mutation_delay);
  EXPECT_EQ(state.writes.size(), kWriteCount);
}

CO_TEST_F(FailoverTest, SendsReadsToLeaderExceptHotOnes) {
  constexpr int kReadCount = 2000;
  state.directory.leader_indexes = {0};
  Client client(simulator_.get_test_process().get_network(),
                {.addresses = {"node0:1"}, .direct_routing_rate = 0});
  CO_ASSERT_OK(co_await client.discover_nodes());
  for (const bool is_hot : {false, true}) {
    state.request_counts.clear();
    for (uint64_t index = 0; index < kReadCount; ++index) {
      Route route{.seed = index};
      CO_ASSERT_OK(
          co_await client.call(route, GetAttributesRequest{InodeId(is_hot ? index % 10 : index)}));
    }
    EXPECT_EQ(state.request_counts["node0:1"] < kReadCount / 2, is_hot);
  }
}

CO_TEST_F(FailoverTest, ClientWithARoutePerLaneSendsItsFirstRequestsToLeaders) {
  state.directory.leader_indexes = {0};
  Client client(simulator_.get_test_process().get_network(), {.addresses = {"node0:1"}});
  CO_ASSERT_OK(co_await client.discover_nodes());
  std::vector<Route> routes(20);
  for (Route& route : routes) route = client.create_route();
  const int previous_count = state.request_counts["node0:1"];
  for (Route& route : routes) {
    CO_ASSERT_OK(co_await client.call(route, GetAttributesRequest{InodeId(1)}));
  }
  EXPECT_GE(state.request_counts["node0:1"] - previous_count, std::ssize(routes));
}

TEST(HotReadDetectorTest, GatewayCountFollowsTheShareOfAKey) {
  constexpr size_t kLaneCount = 100;
  HotReadDetector detector;
  size_t gateway_count = 0;
  // Key 0 has 5% of the reads, which is the even share of five lanes.
  for (uint32_t index = 0; index <= 6000; ++index) {
    const uint32_t key = index % 20 == 0 ? 0 : 1 + (index % 1000);
    gateway_count = detector.count_read(key, key % kLaneCount, kLaneCount);
    if (key != 0) EXPECT_EQ(gateway_count, 0);
  }
  EXPECT_EQ(gateway_count, 21);
}

CO_TEST_F(FailoverTest, DoesNotHedgeBehindTheBacklogOfAShardThatAnswers) {
  state.directory.leader_indexes = {0};
  state.mutation_delay = 600ms;
  Client client(simulator_.get_test_process().get_network(),
                {.addresses = {"node0:1"}, .direct_routing_rate = 0});
  CO_ASSERT_OK(co_await client.discover_nodes());
  Route route;
  const RemoveRequest request{.entry = {InodeId(1), "frame"}};
  const Future<Result<rpc::Empty>> reply =
      start_on_loop(simulator_.get_test_process().get_main_loop(), client.call(route, request));
  while (!co_await reply.wait_for(50ms)) {
    CO_ASSERT_OK(co_await client.call(route, GetAttributesRequest{InodeId(1)}));
  }
  EXPECT_EQ(state.remove_ids.size(), 1);
}

TEST(NodeSelectorTest, SpreadsSessionsOfSuspectedNodeAndMovesNoOthers) {
  const std::vector<std::string> addresses = {"a:1", "b:1", "c:1", "d:1"};
  NodeSelector selector(addresses, "");
  std::vector<Route> routes;
  std::vector<size_t> home_indexes;
  for (uint64_t seed = 0; seed < 12000; ++seed) {
    home_indexes.push_back(selector.select_first_node(routes.emplace_back(seed)));
  }
  selector.set_suspected(0, true);
  std::vector<int> moved_counts(addresses.size());
  for (size_t index = 0; index < routes.size(); ++index) {
    const size_t node_index = selector.select_first_node(routes[index]);
    if (node_index == home_indexes[index]) continue;
    EXPECT_EQ(home_indexes[index], 0);
    ++moved_counts[node_index];
  }
  const auto is_about_a_third = testing::AllOf(testing::Gt(850), testing::Lt(1150));
  EXPECT_THAT(moved_counts,
              testing::ElementsAre(0, is_about_a_third, is_about_a_third, is_about_a_third));
}

TEST(NodeSelectorTest, UsesPreferredNodeUnlessSuspected) {
  NodeSelector selector(std::vector<std::string>{"a:1", "b:1"}, "c:1");
  Route route{.seed = 5};
  const size_t preferred_index = selector.select_first_node(route);
  EXPECT_EQ(selector.get_address(preferred_index), "c:1");
  selector.set_suspected(preferred_index, true);
  EXPECT_NE(selector.select_first_node(route), preferred_index);
  selector.set_suspected(preferred_index, false);
  EXPECT_EQ(selector.select_first_node(route), preferred_index);
}

}  // namespace
}  // namespace reelfs::client
