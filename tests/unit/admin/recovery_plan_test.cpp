#include <gtest/gtest-spi.h>

#include "admin/maintenance.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

// Three of four nodes are lost.
class RecoveryPlanTest : public ClusterTest {
 protected:
  void SetUp() override { start_nodes(4); }
  void start_nodes(size_t node_count) {
    simulation::ClusterOptions options = make_options(node_count);
    options.specification.shards_per_node = 4;
    start_cluster(options);
    initial_shards_ = collect_status().shards;
    survivor_ = initial_shards_.back().voters.front();
  }
  void recover_from_survivor() {
    std::vector<NodeId> lost_nodes;
    for (NodeId node; node.value < cluster_->get_node_count(); node = node.get_next()) {
      if (node != survivor_) lost_nodes.push_back(node);
    }
    recover_without_nodes(lost_nodes);
  }
  void recover_without_nodes(const std::vector<NodeId>& lost_nodes) {
    for (const NodeId node : lost_nodes) cluster_->get_host(node).cut_power();
    simulator_.run_for(5s);
    const auto plans = plan_recovery(collect_status(), lost_nodes);
    ASSERT_TRUE(is_ok(plans));
    for (const RecoveryPlan& plan : *plans)
      ASSERT_TRUE(
          is_ok(simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan))));
  }

  void replace_session() {
    session_ = &client_->process.adopt_object(
        run_client(client::Session::create_session(client_->client)).value());
  }

  [[nodiscard]] bool has_survivor(const ShardHealth& shard) const {
    return std::ranges::count(shard.voters, survivor_) > 0;
  }

  std::vector<ShardHealth> initial_shards_;
  NodeId survivor_;
};

TEST_F(RecoveryPlanTest, ShardThatAlsoAwaitsAnUnnamedNodeIsReported) {
  std::vector<NodeId> lost_nodes{NodeId(1), NodeId(2), NodeId(3)};
  for (const NodeId node : lost_nodes) cluster_->get_host(node).cut_power();
  simulator_.run_for(5s);
  const ClusterStatus status = collect_status();
  EXPECT_TRUE(is_ok(check_awaited_nodes(status, lost_nodes)));
  lost_nodes.pop_back();
  ASSERT_TRUE(is_ok(plan_recovery(status, lost_nodes)));
  ASSERT_TRUE(is_ok(check_survivors(status, lost_nodes)));
  EXPECT_TRUE(has_error(check_awaited_nodes(status, lost_nodes), ErrorCode::kUnavailable));
}

TEST_F(RecoveryPlanTest, ShardWithoutASurvivorDoesNotPreventTheRecoveryOfOthers) {
  ASSERT_NO_FATAL_FAILURE(recover_from_survivor());
  const ClusterStatus status = collect_status();
  for (size_t index = 0; index < status.shards.size(); ++index)
    EXPECT_EQ(status.shards[index].leader.has_value(), has_survivor(initial_shards_[index]));
}

TEST_F(RecoveryPlanTest, SessionOfAHomeShardWithoutASurvivorExpiresAtItsNextWrite) {
  survivor_ = initial_shards_.front().voters.front();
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

// Five of eight nodes are lost, so some shards keep their majority and others have no survivor.
class PartialRecoveryTest : public RecoveryPlanTest {
 protected:
  static constexpr int kMaximumAttemptCount = 1000;

  void SetUp() override { start_nodes(8); }

  [[nodiscard]] ptrdiff_t count_survivors(ShardId shard) const {
    return std::ranges::count_if(initial_shards_.at(shard.value).voters, [this](NodeId node) {
      return std::ranges::count(lost_nodes_, node) == 0;
    });
  }

  // Returns false if no new session has a home shard with `survivor_count` surviving voters.
  bool select_session(ptrdiff_t survivor_count) {
    for (int attempt = 0; attempt < kMaximumAttemptCount; ++attempt) {
      replace_session();
      if (count_survivors(get_home_shard(session_->get_id())) == survivor_count) return true;
    }
    return false;
  }

  // Creates a file in a shard with `survivor_count` surviving voters.
  Task<Result<InodeId>> create_file(ptrdiff_t survivor_count) {
    for (int attempt = 0; attempt < kMaximumAttemptCount; ++attempt) {
      CO_ASSIGN_OR_RETURN(
          const InodeId inode,
          co_await publish_file(fmt::format("/shot-{}-{}/frame", survivor_count, attempt), 1));
      if (count_survivors(get_home_shard(inode)) == survivor_count) co_return inode;
    }
    co_return make_error(ErrorCode::kNotFound, "no shard has survivor_count {}", survivor_count);
  }

  std::vector<NodeId> lost_nodes_{NodeId(3), NodeId(4), NodeId(5), NodeId(6), NodeId(7)};
};

// The check is expected to fail, because the holder's session ends only in its client.
TEST_F(PartialRecoveryTest, KnownIssueLockTakenAfterTheRecoveryIsReleased) {
  constexpr FileLock kLock{.owner = LockOwnerId(1), .type = LockType::kExclusive};
  const InodeId intact_inode = run_client(create_file(3)).value();
  const InodeId recovered_inode = run_client(create_file(2)).value();
  const auto open_intact_file = [&]() -> client::OpenFile& {
    return client_->process.adopt_object(
        run_client(session_->open_file({}, intact_inode, {.access_mask = kAccessWrite})).value());
  };
  ASSERT_TRUE(select_session(0));
  simulator_.run_for(1s);
  ASSERT_NO_FATAL_FAILURE(recover_without_nodes(lost_nodes_));
  simulator_.run_for(10s);

  client::OpenFile& holder = open_intact_file();
  ASSERT_FALSE(run_client(holder.set_lock(kLock)).value().has_value());
  const WriteRequest request{
      .inode = recovered_inode, .offset = 0, .data = Bytes(std::string("new"))};
  ASSERT_TRUE(has_error(run_client(session_->call(request)), ErrorCode::kSessionExpired));
  std::ignore = run_client(holder.close_file());
  simulator_.run_for(10s);

  ASSERT_TRUE(select_session(3));
  const bool has_conflict = run_client(open_intact_file().set_lock(kLock)).value().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_conflict), "has_conflict");
}

}  // namespace
}  // namespace reelfs::admin
