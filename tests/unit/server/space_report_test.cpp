#include <gmock/gmock.h>

#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

using SpaceReportTest = ClusterTest;

TEST_F(SpaceReportTest, FullDisksCauseNoErrorBeforeTheFirstReport) {
  constexpr size_t kNodeCount = 12;
  start_cluster(make_options(kNodeCount));
  const std::shared_ptr<const ClusterMap> map = collect_status().map;
  const std::vector<NodeId>& full_nodes = map->find_shard(get_home_shard(kRootInode))->replicas;
  // A majority of the controller starts late, and the root's shard does not need it.
  std::vector<NodeId> late_nodes = map->find_shard(kControllerShard)->replicas;
  std::ranges::sort(late_nodes, {},
                    [&](NodeId node) { return std::ranges::count(full_nodes, node); });
  late_nodes.resize(3);
  for (const NodeId node : full_nodes) {
    SimulatedDisk& disk = cluster_->get_host(node).get_data_disk();
    ASSERT_TRUE(
        is_ok(disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(10 << 20)));
    disk.set_capacity(disk.get_used_bytes() / 11 * 12);
  }
  for (NodeId node; node.value < kNodeCount; node = node.get_next()) {
    cluster_->get_host(node).kill_process();
    if (std::ranges::count(late_nodes, node) == 0) cluster_->start_node(node);
  }
  const auto result = start_on_loop(client_->process.get_main_loop(),
                                    session_->create_entry({.entry = {kRootInode, "frame"}}));
  simulator_.run_for(5s);
  for (const NodeId node : late_nodes) cluster_->start_node(node);
  ASSERT_TRUE(simulator_.run_until([&] { return result.is_ready(); }, 1min));
  EXPECT_TRUE(is_ok(result.take_ready_value()));
}

}  // namespace
}  // namespace reelfs::server
