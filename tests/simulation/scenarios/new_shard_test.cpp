#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

// The parameter is the time from the creation of the shards to the loss, in microseconds.
class NewShardTest : public FileSystemTest, public testing::WithParamInterface<int> {};

TEST_P(NewShardTest, GetsLeaderAlthoughFoundingVoterLosesItsDisk) {
  ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
  simulator_.run_for(5s);
  const Result<NodeId> node = cluster_.add_node();
  ASSERT_TRUE(is_ok(node));
  ASSERT_TRUE(simulator_.run_until([&] { return get_coverage("controller.add_shard") > 0; }, 1min));
  simulator_.run_for(GetParam() * 1us);
  cluster_.get_host(*node).cut_power();
  cluster_.get_host(*node).get_data_disk().wipe_content();
  simulator_.run_for(10s);
  const Result<admin::ClusterStatus> status = cluster_.collect_status();
  ASSERT_TRUE(is_ok(status));
  EXPECT_EQ(status->health, admin::Health::kDegraded) << admin::format_status_text(*status);
}

INSTANTIATE_TEST_SUITE_P(DuringFirstElection, NewShardTest, testing::Range(0, 4000, 400));

class IsolatedFoundingVoterTest : public FileSystemTest {
 protected:
  IsolatedFoundingVoterTest() : FileSystemTest(/*node_count=*/3) {}

  // Adds a node, and isolates another one `isolation_delay` after the creation of the new shards.
  // Replaces the added node's disk before the partition ends.
  void replace_disk_during_partition(Duration isolation_delay) {
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
    simulator_.run_for(5s);
    const Result<NodeId> node = cluster_.add_node();
    ASSERT_TRUE(is_ok(node));
    ASSERT_TRUE(
        simulator_.run_until([&] { return get_coverage("controller.add_shard") > 0; }, 1min));
    simulator_.run_for(isolation_delay);
    simulator_.get_network().isolate_host(cluster_.get_host(NodeId(1)));
    simulator_.run_for(5s);
    cluster_.get_host(*node).cut_power();
    cluster_.get_host(*node).get_data_disk().wipe_content();
    simulator_.run_for(5s);
    simulator_.get_network().heal_partitions();
    cluster_.start_node(*node);
  }
};

TEST_F(IsolatedFoundingVoterTest, ElectsLeaderIfIsolatedAfterShardCreation) {
  ASSERT_NO_FATAL_FAILURE(replace_disk_during_partition(2s));
  EXPECT_TRUE(is_ok(cluster_.wait_until_healthy()));
}

TEST_F(IsolatedFoundingVoterTest, ElectsLeaderIfIsolatedDuringShardCreation) {
  ASSERT_NO_FATAL_FAILURE(replace_disk_during_partition(0s));
  EXPECT_TRUE(is_ok(cluster_.wait_until_healthy()));
}

}  // namespace
}  // namespace reelfs::simulation
