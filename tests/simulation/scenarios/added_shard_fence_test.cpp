// A shard that is added after an expiry accepts no change of the expired session.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class AddedShardFenceTest : public SimulatedTest {
 protected:
  explicit AddedShardFenceTest(FeatureVersion feature_version = kNewestFeatureVersion)
      : cluster_(simulator_, make_options(feature_version)) {}

  // The test ends before the first broadcast, so only the controller can fence an added shard.
  static ClusterOptions make_options(FeatureVersion feature_version) {
    ClusterOptions options{.node_count = 5};
    options.specification.feature_version = feature_version;
    options.node.metadata.sessions.tick_interval = 60min;
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
    added_shard_ = ShardId(cluster_.collect_status().value().map->shards.size());
    ASSERT_TRUE(is_ok(client_.run_task(
        client_.get_session().call(CloseSessionRequest{holder_.get_session().get_id()}))));
  }

  // Returns the reply to a write of the expired session to a file of added_shard_.
  Status write_to_added_shard() {
    InodeId directory;
    for (size_t index = 0; index < 1000 && get_home_shard(directory) != added_shard_; ++index) {
      simulator_.run_for(100ms);
      directory = client_.create_directory(kRootInode, fmt::format("directory{}", index));
    }
    WriteRequest request{.inode = client_.create_file(directory, "data"),
                         .offset = 0,
                         .data = Bytes(std::string("old"))};
    EXPECT_EQ(get_home_shard(request.inode), added_shard_);
    request.id = holder_.make_request_id(1);
    RETURN_IF_ERROR(holder_.send_copy(std::move(request)));
    return {};
  }

  SimulatedCluster cluster_;
  TestClient holder_{cluster_};
  TestClient client_{cluster_};
  ShardId added_shard_;
};

TEST_F(AddedShardFenceTest, RefusesASessionThatExpiredBeforeItsCreation) {
  ASSERT_TRUE(is_ok(cluster_.add_node()));
  EXPECT_TRUE(has_error(write_to_added_shard(), ErrorCode::kSessionExpired));
}

TEST_F(AddedShardFenceTest, RefusesItAlthoughAllNodesRestartBeforeItHasALeader) {
  ASSERT_TRUE(is_ok(cluster_.add_node()));
  const auto has_added_shard = [this] {
    return cluster_.get_node(NodeId(0)).get_map()->find_shard(added_shard_) != nullptr;
  };
  ASSERT_TRUE(simulator_.run_until(has_added_shard, 1min));
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
    cluster_.get_host(node).kill_process();
    cluster_.start_node(node);
  }
  EXPECT_TRUE(has_error(write_to_added_shard(), ErrorCode::kSessionExpired));
}

// A stopped node keeps the cluster at feature version 4.
class AddedShardUpgradeTest : public AddedShardFenceTest {
 protected:
  AddedShardUpgradeTest() : AddedShardFenceTest(kFeatureVersion4) {}
};

TEST_F(AddedShardUpgradeTest, KnownIssueAddedShardRefusesAnExpiredSessionDuringAnUpgrade) {
  cluster_.get_host(NodeId(4)).kill_process();
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(is_ok(cluster_.add_node()));
  const Status write_status = write_to_added_shard();
  ASSERT_EQ(cluster_.collect_status().value().map->feature_version, kFeatureVersion4);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_error(write_status, ErrorCode::kSessionExpired)),
                          "write_status");
}

}  // namespace
}  // namespace reelfs::simulation
