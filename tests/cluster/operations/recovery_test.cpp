// The command `recover` on real processes.
#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

using RecoveryTest = ClusterFixture;

TEST_F(RecoveryTest, LostNodesThatReturnAtOnceWaitForTheSurvivor) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(wait_until_healthy());
  ASSERT_TRUE(kill_nodes({1, 2}));
  // A shard is in the plan only after its leader has noticed the failure.
  ASSERT_TRUE(run_script(R"sh(
    config=(--config cluster/client.toml)
    has_leaders() { jq --exit-status "all(.shards[]; (.leader != null) == $1)" <<<"$(reelfs status "${config[@]}" --json)" | grep true; }
    until has_leaders false; do sleep 0.2; done
    until reelfs recover "${config[@]}" --lost-node 1 --lost-node 2 --accept-data-loss || has_leaders true; do sleep 0.2; done
  )sh"));
  ASSERT_TRUE(kill_nodes({0}));
  for (const size_t node : {1, 2}) ASSERT_TRUE(start_node(node));
  EXPECT_TRUE(run_script(R"sh(
    until grep -P 'shards have no leader, waiting for node 0(?! and)' <(reelfs status --config cluster/client.toml); do sleep 0.2; done
  )sh"));
  ASSERT_TRUE(start_node(0));
  EXPECT_TRUE(wait_until_healthy());
}

}  // namespace
}  // namespace reelfs::cluster_test
