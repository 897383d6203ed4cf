#include "admin/maintenance.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

using RecoveryPlanTest = ClusterTest;

TEST_F(RecoveryPlanTest, ShardWithoutASurvivorDoesNotPreventTheRecoveryOfOthers) {
  simulation::ClusterOptions options = make_options(4);
  options.specification.shards_per_node = 4;
  start_cluster(options);
  const ClusterStatus initial_status = collect_status();
  const NodeId survivor = initial_status.shards.back().voters.front();
  std::vector<NodeId> lost_nodes;
  for (const NodeInfo& node : initial_status.map->nodes) {
    if (node.id == survivor) continue;
    cluster_->get_host(node.id).cut_power();
    lost_nodes.push_back(node.id);
  }
  simulator_.run_for(5s);
  const auto plans = plan_recovery(collect_status(), lost_nodes);
  ASSERT_TRUE(is_ok(plans));
  EXPECT_LT(plans->size(), initial_status.shards.size());
  for (const RecoveryPlan& plan : *plans)
    ASSERT_TRUE(is_ok(simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan))));
  const ClusterStatus status = collect_status();
  for (size_t index = 0; index < status.shards.size(); ++index) {
    EXPECT_EQ(status.shards[index].leader.has_value(),
              std::ranges::count(initial_status.shards[index].voters, survivor) > 0);
  }
}

}  // namespace
}  // namespace reelfs::admin
