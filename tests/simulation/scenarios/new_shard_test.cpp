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

}  // namespace
}  // namespace reelfs::simulation
