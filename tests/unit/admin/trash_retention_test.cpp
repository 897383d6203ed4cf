// A leader that has missed a change of the trash's retention.
#include "admin/trash.h"
#include "simulation/trash_check.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

class MissedRetentionTest : public ClusterTest {
 protected:
  static constexpr Duration kRetention = 60min;

  // outdated_node_ has no replica of the controller, and asks its peers for the map only
  // after a report has timed out.
  void SetUp() override {
    simulation::ClusterOptions options = make_options(4);
    options.node.controller.report_interval = 30s;
    start_cluster(options);
    const ClusterMap map = *collect_status().map;
    while (std::ranges::count(map.controller.replicas, outdated_node_) > 0)
      outdated_node_ = outdated_node_.get_next();
    for (int index = 0;; ++index) {
      path_ = fmt::format("/shot{}/frame", index);
      const InodeId file = run_client(publish_file(path_, 10)).value();
      const std::string directory = fmt::format("/shot{}", index);
      entry_ = {run_client(client::resolve_path(*session_, {}, directory)).value().inode, "frame"};
      shard_ = get_home_shard(file);
      if (shard_ == get_home_shard(entry_.directory) &&
          std::ranges::count(map.find_shard(shard_)->replicas, outdated_node_) > 0)
        break;
    }
    const std::vector<NodeId>& replicas = map.find_shard(shard_)->replicas;
    current_node_ = *std::ranges::find_first_of(replicas, map.controller.replicas);
    failed_nodes_ = map.controller.replicas;
    std::erase(failed_nodes_, current_node_);
    // Each lane confirms its map once after its start.
    simulator_.run_for(5s);
  }

  void enable_trash_during_isolation() {
    // Each change of the map starts a new report.
    ASSERT_TRUE(is_ok(simulation::set_trash_retention(*cluster_, 1s)));
    ASSERT_TRUE(is_ok(simulation::set_trash_retention(*cluster_, 0s)));
    simulator_.get_network().isolate_host(cluster_->get_host(outdated_node_));
    ASSERT_TRUE(is_ok(
        simulator_.run_task(change_trash_retention(cluster_->get_admin_connection(), kRetention))));
  }
  void elect_outdated_node() {
    for (const NodeId node : failed_nodes_) cluster_->get_host(node).kill_process();
    simulator_.get_network().heal_partitions();
    simulator_.run_for(5s);
    cluster_->shut_down_node(current_node_);
    cluster_->start_node(current_node_);
    simulator_.run_for(3s);
  }
  void expect_restored_file() {
    for (const NodeId node : failed_nodes_) cluster_->start_node(node);
    simulator_.run_for(1min);
    const UndeleteReport report =
        simulator_.run_task(undelete_tree(cluster_->get_admin_connection(), {path_, kRetention}))
            .value();
    EXPECT_EQ(report.file_count, 1);
    EXPECT_TRUE(is_ok(run_client(read_published_files())));
  }

  NodeId outdated_node_;
  NodeId current_node_;
  std::vector<NodeId> failed_nodes_;
  ShardId shard_;
  std::string path_;
  EntryName entry_;
};

TEST_F(MissedRetentionTest, LeaderExpiresNothingByThePreviousRetention) {
  ASSERT_NO_FATAL_FAILURE(enable_trash_during_isolation());
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, entry_))));
  elect_outdated_node();
  expect_restored_file();
}

TEST_F(MissedRetentionTest, RemovalDoesNotBypassTheTrash) {
  ASSERT_NO_FATAL_FAILURE(enable_trash_during_isolation());
  elect_outdated_node();
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, entry_))));
  expect_restored_file();
}

}  // namespace
}  // namespace reelfs::admin
