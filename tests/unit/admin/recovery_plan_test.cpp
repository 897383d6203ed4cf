#include <gtest/gtest-spi.h>

#include "admin/maintenance.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

// Three of four nodes are lost.
class RecoveryPlanTest : public ClusterTest {
 protected:
  void SetUp() override {
    simulation::ClusterOptions options = make_options(4);
    options.specification.shards_per_node = 4;
    start_cluster(options);
    initial_shards_ = collect_status().shards;
    survivor_ = initial_shards_.back().voters.front();
  }
  void recover_from_survivor() {
    std::vector<NodeId> lost_nodes;
    for (NodeId node; node.value < cluster_->get_node_count(); node = node.get_next()) {
      if (node == survivor_) continue;
      cluster_->get_host(node).cut_power();
      lost_nodes.push_back(node);
    }
    simulator_.run_for(5s);
    const auto plans = plan_recovery(collect_status(), lost_nodes);
    ASSERT_TRUE(is_ok(plans));
    for (const RecoveryPlan& plan : *plans)
      ASSERT_TRUE(
          is_ok(simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan))));
  }

  [[nodiscard]] bool has_survivor(const ShardHealth& shard) const {
    return std::ranges::count(shard.voters, survivor_) > 0;
  }

  std::vector<ShardHealth> initial_shards_;
  NodeId survivor_;
};

TEST_F(RecoveryPlanTest, ShardWithoutASurvivorDoesNotPreventTheRecoveryOfOthers) {
  ASSERT_NO_FATAL_FAILURE(recover_from_survivor());
  const ClusterStatus status = collect_status();
  for (size_t index = 0; index < status.shards.size(); ++index)
    EXPECT_EQ(status.shards[index].leader.has_value(), has_survivor(initial_shards_[index]));
}

TEST_F(RecoveryPlanTest, SessionOfAHomeShardWithoutASurvivorExpiresAtItsNextWrite) {
  survivor_ = initial_shards_.front().voters.front();
  const auto replace_session = [this] {
    session_ = &client_->process.adopt_object(
        run_client(client::Session::create_session(client_->client)).value());
  };
  while (has_survivor(initial_shards_.at(get_home_shard(session_->get_id()).value)))
    replace_session();
  const WriteRequest request{
      .inode = run_client(session_->create_entry({.entry = {kRootInode, "frame"}})).value().inode,
      .offset = 0,
      .data = Bytes(std::string("new"))};
  simulator_.run_for(1s);
  ASSERT_NO_FATAL_FAILURE(recover_from_survivor());
  const auto reply = start_on_loop(client_->process.get_main_loop(), session_->call(request));
  simulator_.run_for(10s);
  ASSERT_TRUE(reply.is_ready());
  EXPECT_TRUE(has_error(simulator_.run_task(reply.get_value()), ErrorCode::kSessionExpired));
  replace_session();
  EXPECT_TRUE(is_ok(run_client(session_->call(request))));
}

// The check is expected to fail, because nothing marks such a shard as lost.
TEST_F(RecoveryPlanTest, KnownIssueCallToAShardWithoutASurvivorReturns) {
  ASSERT_NO_FATAL_FAILURE(recover_from_survivor());
  const auto lost = std::ranges::find_if_not(
      initial_shards_, [this](const ShardHealth& shard) { return has_survivor(shard); });
  ASSERT_NE(lost, initial_shards_.end());
  const GetAttributesRequest request{make_shard_scoped_id<InodeId>(lost->shard, 2)};
  // The recovery has ended the session.
  auto& route = client_->process.create_object<client::Route>();
  const auto reply =
      start_on_loop(client_->process.get_main_loop(), client_->client.call(route, request));
  simulator_.run_for(45s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reply.is_ready()), "is_ready");
}

}  // namespace
}  // namespace reelfs::admin
