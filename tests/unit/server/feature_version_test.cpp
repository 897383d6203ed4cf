#include <gmock/gmock.h>

#include "server/data_directory.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

using FeatureVersionTest = ClusterTest;

TEST_F(FeatureVersionTest, RisesOnlyWhenEveryNodeHasAnswered) {
  simulation::ClusterOptions options = make_options(4);
  options.specification.feature_version = kFeatureVersion1;
  options.node.controller.dead_node_timeout = 10s;
  start_cluster(options);
  cluster_->get_host(NodeId(1)).kill_process();
  start_load();
  simulator_.run_for(30s);
  EXPECT_EQ(collect_status().map->nodes[1].state, NodeState::kDead);
  EXPECT_EQ(collect_status().map->feature_version, kFeatureVersion1);
  EXPECT_THAT(admin::format_status_text(collect_status()), testing::HasSubstr("is unfinished"));

  cluster_->start_node(NodeId(1));
  simulator_.run_for(10s);
  const auto manifest = load_manifest(cluster_->get_host(NodeId(1)).get_data_disk(),
                                      collect_status().map->cluster_id, NodeId(1));
  EXPECT_EQ(manifest.value().value().map.feature_version, kNewestFeatureVersion);
  expect_intact_files();
}

}  // namespace
}  // namespace reelfs::server
