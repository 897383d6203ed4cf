#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "controller/requests.h"
#include "server/data_directory.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

using FeatureVersionTest = ClusterTest;

TEST_F(FeatureVersionTest, RisesOnlyWhenEveryNodeHasAnswered) {
  simulation::ClusterOptions options = make_options(4);
  options.specification.feature_version = kFeatureVersion3;
  options.node.controller.dead_node_timeout = 10s;
  start_cluster(options);
  cluster_->get_host(NodeId(1)).kill_process();
  start_load();
  simulator_.run_for(30s);
  EXPECT_EQ(collect_status().map->nodes[1].state, NodeState::kDead);
  EXPECT_EQ(collect_status().map->feature_version, kFeatureVersion3);
  EXPECT_THAT(admin::format_status_text(collect_status()), testing::HasSubstr("is unfinished"));

  cluster_->start_node(NodeId(1));
  simulator_.run_for(10s);
  const auto manifest = load_manifest(cluster_->get_host(NodeId(1)).get_data_disk(),
                                      collect_status().map->cluster_id, NodeId(1));
  EXPECT_EQ(manifest.value().value().map.feature_version, kNewestFeatureVersion);
  expect_intact_files();
}

class RemovedOldNodeTest : public ClusterTest {
 protected:
  static constexpr NodeId kOldNode{3};

  RemovedOldNodeTest() {
    simulation::ClusterOptions options = make_options(4);
    options.specification.feature_version = kFeatureVersion3;
    options.node.controller.dead_node_timeout = 5s;
    start_cluster(options);
    cluster_->get_host(kOldNode).kill_process();
    simulator_.run_for(40s);
  }

  void start_old_node() {
    process_ = &cluster_->get_host(kOldNode).start_process();
    const std::string& address = cluster_->get_address(kOldNode);
    endpoint_ = &process_->create_object<rpc::Endpoint>(
        process_->get_network(),
        rpc::Endpoint::Options{.lane = LaneIndex(), .own_address = address});
    endpoint_->register_handler<controller::GetSupportedVersionRequest>(
        PeerRole::kNode,
        [](controller::GetSupportedVersionRequest,
           rpc::CallContext) -> Task<Result<FeatureVersion>> { co_return kFeatureVersion3; });
    ASSERT_TRUE(is_ok(process_->get_network().listen_on(address)));
  }
  void remove_old_node() {
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::set_node_state(cluster_->get_admin_connection(), kOldNode, NodeState::kRemoved))));
    simulator_.run_for(10s);
  }

  SimulatedProcess* process_ = nullptr;
  rpc::Endpoint* endpoint_ = nullptr;
};

TEST_F(RemovedOldNodeTest, VersionRisesOnlyAfterItsExit) {
  start_old_node();
  remove_old_node();
  EXPECT_EQ(collect_status().map->feature_version, kFeatureVersion3);
  cluster_->get_host(kOldNode).kill_process();
  simulator_.run_for(5s);
  EXPECT_EQ(collect_status().map->feature_version, kNewestFeatureVersion);
  EXPECT_TRUE(collect_status().map->revocations.empty());
}

TEST_F(RemovedOldNodeTest, IsRevokedIfItReturns) {
  remove_old_node();
  const admin::ClusterStatus status = collect_status();
  ASSERT_EQ(status.map->feature_version, kNewestFeatureVersion);
  start_old_node();
  auto& map_holder = process_->create_object<ClusterMapHolder>(status.map);
  auto& router = process_->create_object<ShardRouter>(*endpoint_, map_holder, kOldNode);
  const controller::ReportNodeRequest report{{status.map->cluster_id, {.node = kOldNode}}};
  ASSERT_TRUE(is_ok(simulator_.run_task(process_->get_main_loop(),
                                        router.call_leader(kControllerShard, report))));
  simulator_.run_for(5s);
  EXPECT_THAT(collect_status().map->revocations, testing::ElementsAre(Revocation{"node-3"}));
}

TEST(CheckMembershipTest, RefusesNewerFeatureVersion) {
  ClusterMap map;
  map.nodes.emplace_back();
  map.feature_version = kNewestFeatureVersion;
  ASSERT_TRUE(is_ok(check_membership(map, {.cluster_id = map.cluster_id})));
  map.feature_version = kNewestFeatureVersion.get_next();
  EXPECT_TRUE(has_error(check_membership(map, {.cluster_id = map.cluster_id}),
                        ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace reelfs::server
