// Holders that release their leases through another node, after their gateway has failed.
#include "simulation/scenarios/lease_fixture.h"

namespace reelfs::simulation {
namespace {

enum class GatewayFault : uint8_t { kKill, kPause, kIsolate };

// The nodes in turn are the gateway of the holders, which make no call after the fault.
class EarlyReleaseTest : public PathLeaseTest,
                         public testing::WithParamInterface<std::tuple<GatewayFault, int>> {
 protected:
  void SetUp() override {
    simulator_.run_for(2s);
    for (int round = 0; round < 2; ++round) {
      for (TestClient* holder : {&first_holder_, &second_holder_})
        ASSERT_TRUE(is_ok(look_up_shot(*holder)));
    }
  }
  Result<Attributes> look_up_shot(TestClient& holder) {
    return holder.run_task(holder.get_session().lookup_entry(
        {}, {directory_, "shot"}, client::LookupDetail::kDirectoryIdentity));
  }
  // Returns the duration of the move.
  Duration fail_gateway_and_move_shot() {
    SimulatedHost& host = cluster_.get_host(gateway_);
    if (fault_ == GatewayFault::kKill) host.kill_process();
    if (fault_ == GatewayFault::kPause) host.get_process()->set_paused(true);
    if (fault_ == GatewayFault::kIsolate) simulator_.get_network().isolate_host(host);
    const Duration start = simulator_.get_time();
    EXPECT_TRUE(is_ok(
        client_.run_task(session_.rename_entry({}, {directory_, "shot"}, {directory_, "moved"}))));
    const Duration duration = simulator_.get_time() - start;
    if (fault_ == GatewayFault::kPause) host.get_process()->set_paused(false);
    simulator_.get_network().heal_partitions();
    for (TestClient* holder : {&first_holder_, &second_holder_})
      EXPECT_TRUE(has_error(look_up_shot(*holder), ErrorCode::kNotFound));
    return duration;
  }

  GatewayFault fault_ = std::get<0>(GetParam());
  NodeId gateway_ = NodeId(std::get<1>(GetParam()));
  client::ClientOptions options_{.preferred_address = cluster_.get_address(gateway_)};
  TestClient first_holder_{cluster_, options_};
  TestClient second_holder_{cluster_, options_};
};

TEST_P(EarlyReleaseTest, MoveDoesNotWaitForTheExpiry) {
  EXPECT_LT(fail_gateway_and_move_shot(), fault_ == GatewayFault::kKill ? 150ms : 750ms);
}

TEST_P(EarlyReleaseTest, MoveWaitsForAnIsolatedHolder) {
  simulator_.get_network().isolate_host(second_holder_.get_process().get_host());
  EXPECT_GT(fail_gateway_and_move_shot(), kLeaseDuration);
}

// Like a kernel that cannot be reached, it uses its copies until the lease has expired.
TEST_P(EarlyReleaseTest, MoveWaitsForADependentCache) {
  class SlowCache final : public client::DependentCache {
    void start_invalidations(std::span<const LeaseKey> /*keys*/) override {}
    Task<> wait_for_invalidations() override { co_await sleep_for(kLeaseDuration); }
  };
  static SlowCache cache;
  second_holder_.get_session().get_cache().get_lease().set_dependent_cache(cache);
  EXPECT_GT(fail_gateway_and_move_shot(), kLeaseDuration);
}

class LeaseGatewayTest : public PathLeaseTest {
 protected:
  Result<Attributes> look_up_shot(TestClient& holder) {
    return holder.run_task(holder.get_session().lookup_entry(
        {}, {directory_, "shot"}, client::LookupDetail::kDirectoryIdentity));
  }
  void cache_shot(TestClient& holder) {
    for (int round = 0; round < 2; ++round) ASSERT_TRUE(is_ok(look_up_shot(holder)));
  }
  std::vector<NodeId> list_directory_replicas() {
    return cluster_.collect_status().value().map->find_shard(get_home_shard(directory_))->replicas;
  }
};

// The parameter is the index of the only replica that reaches the gateway.
class RelayedRecallTest : public LeaseGatewayTest, public testing::WithParamInterface<size_t> {};

TEST_P(RelayedRecallTest, PartlyConnectedBrokerIsNotFenced) {
  const std::vector<NodeId> replicas = list_directory_replicas();
  const NodeId gateway = replicas.back();
  TestClient holder(cluster_, {.preferred_address = cluster_.get_address(gateway)});
  cache_shot(holder);
  for (const NodeId node : replicas) {
    if (node == gateway || node == replicas.at(GetParam())) continue;
    simulator_.get_network().partition_hosts({&cluster_.get_host(gateway)},
                                             {&cluster_.get_host(node)});
  }
  const Duration start = simulator_.get_time();
  ASSERT_TRUE(is_ok(
      client_.run_task(session_.rename_entry({}, {directory_, "shot"}, {directory_, "moved"}))));
  EXPECT_LT((simulator_.get_time() - start) / 1ms, 900);
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("topology.link_relay_found"), 0);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("lease.broker_fenced"), 0);
  simulator_.get_network().heal_partitions();
  EXPECT_TRUE(has_error(look_up_shot(holder), ErrorCode::kNotFound));
}

INSTANTIATE_TEST_SUITE_P(, RelayedRecallTest, testing::Range<size_t>(1, 4));

TEST_F(LeaseGatewayTest, IdleHolderLeavesAStoppingGatewayBeforeItExits) {
  const NodeId gateway(0);
  TestClient holder(cluster_, {.preferred_address = cluster_.get_address(gateway)});
  cache_shot(holder);
  const client::SessionLease& lease = holder.get_session().get_cache().get_lease();
  const std::optional<LeaseRegistration> registration = lease.get_registration();
  cluster_.get_node(gateway).hand_over_leaderships([] {});
  simulator_.run_for(200ms);
  EXPECT_NE(lease.get_registration(), registration);
}

class RegistryChangeTest : public PathLeaseTest {
 protected:
  static constexpr NodeId kGateway{0};

  Future<Result<Attributes>> look_up_entry(TestClient& client, const EntryName& entry) {
    return client.start_task(
        client.get_session().lookup_entry({}, entry, client::LookupDetail::kDirectoryIdentity));
  }
  LeaseRegistration find_registration(TestClient& client) {
    wait_for_value(look_up_entry(client, {directory_, "shot"}));
    return client.get_session().get_cache().get_lease().get_registration().value();
  }

  // Returns true if a holder that only the registry's earlier leader knew sees a moved directory.
  bool probe_isolated_holder() {
    const client::ClientOptions options{.preferred_address = cluster_.get_address(kGateway)};
    const EntryName take{shot_, "take"};
    client_.create_directory(take.directory, take.name);
    TestClient holder(cluster_, options);
    const LeaseRegistration registration = find_registration(holder);
    // Each lane has its own broker.
    std::optional<TestClient> later_holder;
    while (find_registration(later_holder.emplace(cluster_, options)) != registration) continue;
    const admin::ClusterStatus status = cluster_.collect_status().value();
    const NodeId registry_leader =
        status.map->find_shard(registration.registry_shard)->replicas.front();
    simulator_.run_for(2s);
    for (int round = 0; round < 2; ++round) wait_for_value(look_up_entry(holder, take));
    simulator_.get_network().isolate_host(holder.get_process().get_host());
    cluster_.get_node(registry_leader).hand_over_leaderships([] {});
    simulator_.run_for(200ms);
    wait_for_value(look_up_entry(*later_holder, {directory_, "shot"}));
    cluster_.get_host(kGateway).kill_process();
    EXPECT_TRUE(is_ok(client_.run_task(session_.rename_entry({}, take, {shot_, "moved"}))));
    const auto lookup = look_up_entry(holder, take);
    simulator_.run_for(1ms);
    simulator_.get_network().heal_partitions();
    const bool was_stale = wait_for_value(lookup).has_value();
    cluster_.get_host(registry_leader).kill_process();
    return was_stale;
  }
};

TEST_F(RegistryChangeTest, NewLeaderWaitsForTheHoldersThatItDoesNotKnow) {
  EXPECT_FALSE(probe_isolated_holder());
}

TEST_F(RegistryChangeTest, NewLeaderThatForgetsThemCausesAStaleLookup) {
  simulator_.get_hooks().plant_bug("lease.registry_forgets_earlier_holders");
  EXPECT_TRUE(probe_isolated_holder());
}

INSTANTIATE_TEST_SUITE_P(, EarlyReleaseTest,
                         testing::Combine(testing::Values(GatewayFault::kKill, GatewayFault::kPause,
                                                          GatewayFault::kIsolate),
                                          testing::Range(0, 5)));

}  // namespace
}  // namespace reelfs::simulation
