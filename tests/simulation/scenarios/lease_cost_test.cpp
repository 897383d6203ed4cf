// What leases cost in requests, and how long a fault lets them delay a change.
#include "client/path.h"
#include "simulation/scenarios/lease_fixture.h"

namespace reelfs::simulation {
namespace {

class LeaseCostTest : public LeaseTest {
 protected:
  static constexpr int kDirectoryCount = 60;

  void SetUp() override {
    for (int index = 0; index < kDirectoryCount; ++index) {
      const std::string path = fmt::format("/assets/{}/{}/maps", index % 8, index);
      client_.create_file(client_.run_task(client::create_directories(session_, {}, path)).value(),
                          "texture");
    }
    simulator_.run_for(2s);
    stat_all_textures(reader_);
  }
  static void stat_texture(TestClient& client, int index) {
    const std::string path = fmt::format("/assets/{}/{}/maps/texture", index % 8, index);
    EXPECT_TRUE(is_ok(client.run_task(client::resolve_path(client.get_session(), {}, path))));
  }
  static void stat_all_textures(TestClient& client) {
    for (int index = 0; index < kDirectoryCount; ++index) stat_texture(client, index);
  }
  uint64_t get_hit_count() { return get_coverage("lease.lookup_from_cache"); }

  static constexpr int kComponentCount = 5;
};

TEST_F(LeaseCostTest, WarmReaderSendsTwoRenewalsPerSecondAndNoReads) {
  const uint64_t renewal_count = get_coverage("lease.renewed");
  const uint64_t hit_count = get_hit_count();
  for (int call = 0; call < 210; ++call) {
    stat_texture(reader_, call % kDirectoryCount);
    simulator_.run_for(Duration(1s) / 21);
  }
  EXPECT_EQ(get_hit_count() - hit_count, 210 * kComponentCount);
  EXPECT_LE(get_coverage("lease.renewed") - renewal_count, 20);
}

TEST_F(LeaseCostTest, IdleReaderSendsNothingAndResumesWithOneRenewal) {
  simulator_.run_for(100ms);
  const uint64_t renewal_count = get_coverage("lease.renewed");
  const uint64_t hit_count = get_hit_count();
  simulator_.run_for(3min);
  stat_all_textures(reader_);
  EXPECT_EQ(get_hit_count() - hit_count, kDirectoryCount * kComponentCount);
  EXPECT_EQ(get_coverage("lease.renewed") - renewal_count, 1);
}

TEST_F(LeaseCostTest, SlowRenewalsCauseNoUncachedReads) {
  simulator_.run_for(2s);
  simulator_.get_network().set_conditions({.minimum_delay = 40ms, .maximum_delay = 40ms});
  simulator_.run_for(2s);
  stat_texture(reader_, 0);
  simulator_.get_network().set_conditions({.minimum_delay = 70ms, .maximum_delay = 70ms});
  const uint64_t hit_count = get_hit_count();
  for (int index = 0; index < 4; ++index) {
    simulator_.run_for(2s);
    stat_texture(reader_, index);
  }
  EXPECT_EQ(get_hit_count() - hit_count, 4 * kComponentCount);
  simulator_.get_network().set_conditions({});
}

TEST_F(PathLeaseTest, MoveOfASiblingNeitherRecallsNorWaitsForThePath) {
  client_.create_directory(directory_, "sibling");
  simulator_.get_network().isolate_host(reader_.get_process().get_host());
  const Duration start = simulator_.get_time();
  ASSERT_TRUE(is_ok(client_.run_task(
      session_.rename_entry({}, {directory_, "sibling"}, {kRootInode, "sibling"}))));
  EXPECT_EQ(reader_.run_task(walk_into_shot()).value().inode, shot_);
  EXPECT_LT(simulator_.get_time() - start, kLeaseDuration / 10);
}

TEST_F(PathLeaseTest, IdleHolderIsToldOfAMoveAndDoesNotDelayIt) {
  const auto keys = std::make_shared<std::vector<LeaseKey>>();
  reader_.get_session().get_cache().add_recall_handler(
      [keys](auto recalled) { keys->insert(keys->end(), recalled.begin(), recalled.end()); });
  simulator_.run_for(30s);
  const Duration start = simulator_.get_time();
  ASSERT_TRUE(is_ok(
      client_.run_task(session_.rename_entry({}, {directory_, "shot"}, {kRootInode, "shot"}))));
  EXPECT_LT(simulator_.get_time() - start, kLeaseDuration / 10);
  simulator_.run_for(10ms);
  EXPECT_EQ(*keys, (std::vector<LeaseKey>{{directory_, LeaseScope::kPath, "shot"}}));
}

TEST_F(PathLeaseTest, MoveWaitsForTheDependentCacheAlsoDuringRenewals) {
  static constexpr Duration kInvalidationDuration = 800ms;
  class SlowCache final : public client::DependentCache {
    void start_invalidations(std::span<const LeaseKey> /*keys*/) override {}
    Task<> wait_for_invalidations() override { co_await sleep_for(kInvalidationDuration); }
  };
  static SlowCache cache;
  client::SessionLease& lease = reader_.get_session().get_cache().get_lease();
  lease.set_dependent_cache(cache);
  simulator_.run_for(2s);
  ASSERT_EQ(reader_.run_task(walk_into_shot()).value().inode, shot_);
  reader_.run_task([](client::SessionLease& renewed_lease) -> Task<> {
    get_loop().start_timer(600ms, [&renewed_lease] { renewed_lease.use_lease(); });
    co_return;
  }(lease));
  const TimePoint first_expiry = lease.get_expiry();
  const Duration start = simulator_.get_time();
  ASSERT_TRUE(is_ok(
      client_.run_task(session_.rename_entry({}, {directory_, "shot"}, {kRootInode, "shot"}))));
  EXPECT_GT(lease.get_expiry(), first_expiry);
  EXPECT_GE(simulator_.get_time() - start, kInvalidationDuration);
  EXPECT_LT(simulator_.get_time() - start, kLeaseDuration);
}

TEST_F(PathLeaseTest, ChangeOfTheParentsTimesRecallsNoName) {
  const LeaseKey key{directory_, LeaseScope::kPath, "shot"};
  const LeasedValues& values = reader_.get_session().get_cache().get_values();
  ASSERT_TRUE(is_ok(client_.run_task(
      session_.set_attributes({.inode = directory_, .modification_time = TimeUpdate()}))));
  EXPECT_TRUE(values.contains_key(key));
  ASSERT_TRUE(is_ok(client_.run_task(session_.set_attributes(
      {.inode = directory_, .mode = 0700, .modification_time = TimeUpdate()}))));
  EXPECT_FALSE(values.contains_key(key));
}

TEST_F(PathLeaseTest, RenewalDeliversTheRecallOfAClosedConnection) {
  simulator_.run_for(2s);
  reader_.get_process().reset_connections();
  simulator_.run_for(10ms);
  ASSERT_TRUE(is_ok(
      client_.run_task(session_.rename_entry({}, {directory_, "shot"}, {kRootInode, "shot"}))));
  EXPECT_TRUE(has_error(reader_.run_task(walk_into_shot()), ErrorCode::kNotFound));
}

enum class NodeFault : uint8_t { kKill, kPause, kIsolate, kPartitionWithStoppedClock };

class LeaseFaultTest : public PathLeaseTest,
                       public testing::WithParamInterface<std::tuple<NodeFault, int>> {
 protected:
  void inject_fault(NodeFault fault, SimulatedHost& host) {
    if (fault == NodeFault::kKill) host.kill_process();
    if (fault == NodeFault::kPause) host.get_process()->set_paused(true);
    if (fault == NodeFault::kIsolate) simulator_.get_network().isolate_host(host);
    if (fault != NodeFault::kPartitionWithStoppedClock) return;
    SimulatedNetwork::Hosts others;
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
      if (&cluster_.get_host(node) != &host) others.push_back(&cluster_.get_host(node));
    }
    simulator_.get_network().partition_hosts({&host}, others);
    host.set_clock_rate(0);
  }
};

// The nodes in turn are the gateway, the leader of the registry and the leader of the directory.
TEST_P(LeaseFaultTest, MoveWaitsLessThanTwoSecondsAndIsSeen) {
  const auto [fault, node_index] = GetParam();
  SimulatedHost& host = cluster_.get_host(NodeId(node_index));
  inject_fault(fault, host);
  const Duration start = simulator_.get_time();
  const auto move =
      client_.start_task(session_.rename_entry({}, {directory_, "shot"}, {directory_, "moved"}));
  while (!move.is_ready() && simulator_.get_time() - start < 10s) {
    reader_.start_task(walk_into_shot());
    simulator_.run_for(20ms);
  }
  RecordProperty("stall_ms", static_cast<int>((simulator_.get_time() - start) / 1ms));
  EXPECT_LT(simulator_.get_time() - start, 2s);
  EXPECT_TRUE(has_error(reader_.run_task(walk_into_shot()), ErrorCode::kNotFound));
  simulator_.get_network().heal_partitions();
  host.set_clock_rate(1);
  if (fault == NodeFault::kPause) host.get_process()->set_paused(false);
}

INSTANTIATE_TEST_SUITE_P(, LeaseFaultTest,
                         testing::Combine(testing::Values(NodeFault::kKill, NodeFault::kPause,
                                                          NodeFault::kIsolate,
                                                          NodeFault::kPartitionWithStoppedClock),
                                          testing::Range(0, 5)));

}  // namespace
}  // namespace reelfs::simulation
