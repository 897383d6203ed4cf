// A drain of one of five nodes, which leaves each shard three voters.
#include "simulation/scenarios/handover_fixture.h"

namespace reelfs::simulation {
namespace {

class ShrinkingShardTest : public HandoverFixture {
 protected:
  void start_and_cut_power_of_one_node() {
    start_with_files(make_disk_options(5, 0, 60min));
    get_host(1).cut_power();
  }
  void replace_disk_and_restart_nodes() {
    simulator_.run_for(10s);
    get_host(3).cut_power();
    get_host(3).get_data_disk().wipe_content();
    for (const uint32_t node : {1, 3}) cluster_->start_node(NodeId(node));
  }
};

TEST_F(ShrinkingShardTest, SurvivesRebootAndDiskLossWithoutDrain) {
  start_and_cut_power_of_one_node();
  replace_disk_and_restart_nodes();
  expect_recovery();
}

// The drain starts before the controller has seen the failure.
TEST_F(ShrinkingShardTest, SurvivesRebootAndDiskLossDuringDrain) {
  start_and_cut_power_of_one_node();
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(
      simulator_.run_task(admin::set_node_state(connection, NodeId(0), NodeState::kDraining))));
  replace_disk_and_restart_nodes();
  expect_recovery();
}

}  // namespace
}  // namespace reelfs::simulation
