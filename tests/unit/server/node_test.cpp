#include <gmock/gmock.h>

#include "controller/requests.h"
#include "server/requests.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class NodeTest : public ClusterTest {
 protected:
  static bool has_preferred_leaders(const admin::ClusterStatus& status) {
    return std::ranges::all_of(status.shards, [&](const admin::ShardHealth& shard) {
      return shard.leader == status.map->find_shard(shard.shard)->replicas.front();
    });
  }
};

TEST_F(NodeTest, OneNodeServesAndSurvivesAPowerCut) {
  simulation::ClusterOptions options = make_options(1);
  options.specification.replica_count = 1;
  start_cluster(options);
  start_load();
  simulator_.run_for(2s);
  cluster_->get_host(NodeId(0)).cut_power();
  cluster_->start_node(NodeId(0));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

class ReleaseAuditTest : public ClusterTest {
 protected:
  void truncate_file(const std::string& path) {
    const auto file = run_client(client::resolve_path(*session_, {}, path));
    ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = file->inode, .size = 0}))));
    published_files_.erase(path);
  }

  // Truncates files and cuts the power, with four delays in between. Returns the number of
  // unreferenced chunks on each node, 90 s after each cut.
  std::vector<int64_t> count_garbage_after_power_cuts(Duration release_audit_period) {
    simulation::ClusterOptions options = make_options(3);
    options.node.chunks.maintenance.page_chunk_count = 8;
    // A restart checks the chunks of the last segment again, so most must be in sealed ones.
    options.node.chunks.store.segment_bytes = 200'000;
    options.node.metadata.files.release_audit_period = release_audit_period;
    start_cluster(options);
    std::vector<int64_t> surplus_counts;
    for (const Duration delay : {0s, 18s, 30s, 45s}) {
      // The files that stay keep the segments from becoming empty, which would flush the index.
      for (int index = 0; index < 200; ++index) {
        EXPECT_TRUE(is_ok(
            run_client(publish_file(fmt::format("/{}/{}", delay / 1s, index), kChunkedFileSize))));
      }
      simulator_.run_for(40s);
      // A deletion flushes the index. Otherwise a restart replays all chunks, and checks them
      // again.
      truncate_file(fmt::format("/{}/1", delay / 1s));
      simulator_.run_for(20s);
      for (int index = 0; index < 200; index += 4)
        truncate_file(fmt::format("/{}/{}", delay / 1s, index));
      simulator_.run_for(delay);
      for (const uint32_t node : {0, 1, 2}) cluster_->get_host(NodeId(node)).cut_power();
      for (const uint32_t node : {0, 1, 2}) cluster_->start_node(NodeId(node));
      simulator_.run_for(90s);
      for (const auto& node : collect_status().nodes) {
        surplus_counts.push_back(static_cast<int64_t>(node->disk_usage.chunk_count) -
                                 std::ssize(published_files_));
      }
    }
    expect_intact_files();
    return surplus_counts;
  }
};

TEST_F(ReleaseAuditTest, SpaceReturnsAfterPowerCutsLoseHintsAndDeletions) {
  EXPECT_THAT(count_garbage_after_power_cuts(metadata::file::Options().release_audit_period),
              testing::Each(0));
}

// Shows that nothing else frees the space in the test above.
TEST_F(ReleaseAuditTest, GarbageStaysWithoutTheAudit) {
  EXPECT_THAT(count_garbage_after_power_cuts(std::chrono::hours(1000)),
              testing::Contains(testing::Gt(0)));
}

TEST_F(NodeTest, LeadershipsReturnToARestartedNode) {
  start_cluster(make_options(3));
  EXPECT_TRUE(has_preferred_leaders(collect_status()));
  start_load();
  cluster_->get_host(NodeId(0)).kill_process();
  simulator_.run_for(3s);
  cluster_->start_node(NodeId(0));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  EXPECT_FALSE(has_preferred_leaders(collect_status()));
  EXPECT_TRUE(wait_for_status(has_preferred_leaders, 10s));
  EXPECT_LT(longest_stall_, 1s);
  expect_intact_files();
}

TEST_F(NodeTest, TheShardsOfADeadNodeAreSpreadOverTheOtherNodesOfEachLane) {
  simulation::ClusterOptions options = make_options(3);
  options.specification.metadata_lane_count = 2;
  options.specification.shards_per_node = 8;
  start_cluster(options);
  cluster_->get_host(NodeId(0)).kill_process();
  simulator_.run_for(3s);
  const admin::ClusterStatus status = collect_status();
  std::map<std::pair<NodeId, LaneIndex>, size_t> shard_counts;
  for (const admin::ShardHealth& shard : status.shards) {
    if (shard.shard == kControllerShard) continue;
    ++shard_counts[{shard.leader.value(), status.map->get_lane(shard.shard)}];
  }
  EXPECT_THAT(shard_counts, testing::Each(testing::Pair(testing::_, 6)));
}

TEST_F(NodeTest, AnEmptiedNodeFetchesTheMapAndRejoins) {
  start_cluster(make_options(3));
  start_load();
  simulator_.run_for(2s);
  const DiskId old_disk = collect_status().nodes[1]->disk;
  cluster_->get_host(NodeId(1)).kill_process();
  cluster_->get_host(NodeId(1)).get_data_disk().wipe_content();
  cluster_->start_node(NodeId(1));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  EXPECT_NE(collect_status().nodes[1]->disk, old_disk);
  expect_intact_files();
}

TEST_F(NodeTest, EmptyNodesNeverStartAClusterByThemselves) {
  start_cluster(make_options(3));
  for (const NodeId node : {NodeId(0), NodeId(1), NodeId(2)}) {
    cluster_->get_host(node).kill_process();
    cluster_->get_host(node).get_data_disk().wipe_content();
  }
  for (const NodeId node : {NodeId(0), NodeId(1), NodeId(2)}) cluster_->start_node(node);
  simulator_.run_for(5s);
  EXPECT_TRUE(std::ranges::none_of(collect_status().nodes,
                                   [](const auto& node) { return node.has_value(); }));
  EXPECT_THAT(cluster_->get_host(NodeId(0)).get_data_disk().list_file_paths(), testing::IsEmpty());
}

TEST_F(NodeTest, RefusesTheDataDirectoryOfAnotherNode) {
  start_cluster(make_options(3));
  SimulatedHost& host = cluster_->get_host(NodeId(1));
  host.kill_process();
  host.get_data_disk().restore_image(cluster_->get_host(NodeId(2)).get_data_disk().copy_image());
  cluster_->start_node(NodeId(1));
  EXPECT_THAT(host.get_latest_process().get_exit_message(),
              testing::HasSubstr("belongs to node 2"));
}

TEST_F(NodeTest, RestartsServesAndFailsOverWithoutTheController) {
  start_cluster(make_options(11));
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 100))));
  const ClusterMap map = *collect_status().map;
  // Only the controller's copyset loses its majority without the nodes 10, 0 and 3. Node 0 led the
  // root.
  ASSERT_THAT(map.controller.replicas,
              testing::ElementsAre(NodeId(10), NodeId(0), NodeId(1), NodeId(2), NodeId(3)));
  for (const NodeInfo& node : map.nodes) cluster_->get_host(node.id).kill_process();
  for (const uint32_t node : {1, 2, 4, 5, 6, 7, 8, 9}) cluster_->start_node(NodeId(node));
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
  EXPECT_GT(run_client(session_->call(GetUsageRequest{})).value().total_bytes, 0);
  EXPECT_FALSE(collect_status().shards.back().leader.has_value());
}

TEST_F(NodeTest, UsageCountsInodesWhateverTheirSize) {
  constexpr int kFileCount = 50;
  start_cluster(make_options(3));
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/frame{}", index), 2000))));
  simulator_.run_for(10s);
  const auto get_inode_count = [&] {
    return run_client(session_->call(GetUsageRequest{})).value().inode_count;
  };
  EXPECT_EQ(get_inode_count(), kFileCount + 1);

  // The new leader of the root's shard reads the total.
  for (const NodeId node : {NodeId(0), NodeId(1), NodeId(2)})
    cluster_->get_host(node).kill_process();
  for (const NodeId node : {NodeId(0), NodeId(1), NodeId(2)}) cluster_->start_node(node);
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  simulator_.run_for(10s);
  EXPECT_EQ(get_inode_count(), kFileCount + 1);
}

TEST_F(NodeTest, SurvivesDestructionAtEveryStageOfItsStart) {
  start_cluster(make_options(3));
  start_load();
  SimulatedHost& host = cluster_->get_host(NodeId(2));
  for (Duration lifetime = 1us; lifetime < 2s; lifetime = lifetime * 3 / 2) {
    host.kill_process();
    cluster_->start_node(NodeId(2));
    simulator_.run_for(lifetime);
  }
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

TEST_F(NodeTest, ClientsCannotReadTheMapOrTheRowsAndAdministratorsGetNoTokenKey) {
  // A client picks a lane at random, and only lane 0 serves the map.
  simulation::ClusterOptions options = make_options(3);
  options.specification.metadata_lane_count = 1;
  start_cluster(options);
  const auto map = run_client(client_->client.call_node(cluster_->get_address(NodeId(0)),
                                                        controller::GetClusterMapRequest{}, 1s));
  EXPECT_EQ(map.value().value().token_key, HashKey{});
  const simulation::SimulatedClient user = cluster_->start_client({}, PeerRole::kClient);
  const auto is_refused = [&](auto request) {
    return has_error(
        simulator_.run_task(user.process.get_main_loop(),
                            user.client.call_node(cluster_->get_address(NodeId(0)), request, 1s)),
        ErrorCode::kUnauthenticated);
  };
  EXPECT_TRUE(is_refused(controller::GetClusterMapRequest{}));
  EXPECT_TRUE(is_refused(ShardRequest<ScanRowsRequest>{}));
  EXPECT_TRUE(is_refused(ForceRecoveryRequest{}));
}

}  // namespace
}  // namespace reelfs::server
