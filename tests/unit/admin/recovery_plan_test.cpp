#include <gtest/gtest-spi.h>

#include "admin/maintenance.h"
#include "admin/recovery.h"
#include "admin/snapshots.h"
#include "client/session/directory_reader.h"
#include "simulation/usage_check.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

// Three of four nodes are lost.
class RecoveryPlanTest : public ClusterTest {
 protected:
  static constexpr int kMaximumAttemptCount = 1000;

  void SetUp() override { start_nodes(4); }
  void start_nodes(size_t node_count, FeatureVersion feature_version = kNewestFeatureVersion) {
    simulation::ClusterOptions options = make_options(node_count);
    options.specification.shards_per_node = 4;
    options.specification.feature_version = feature_version;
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

  void repair_tree() {
    const FsckReport report =
        simulator_.run_task(repair_recovered_tree(cluster_->get_admin_connection()));
    EXPECT_TRUE(report.is_clean()) << format_fsck_text(report);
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

TEST_F(RecoveryPlanTest, ControllerIsNotRecoveredWhileAnUnnamedNodeIsAbsent) {
  std::vector<NodeId> lost_nodes = collect_status().map->controller.replicas;
  NodeId other_node;
  while (std::ranges::count(lost_nodes, other_node) > 0) other_node = other_node.get_next();
  lost_nodes.erase(lost_nodes.begin());
  for (const NodeId node : {lost_nodes[0], lost_nodes[1], other_node})
    cluster_->get_host(node).cut_power();
  simulator_.run_for(5s);
  const ClusterStatus status = collect_status();
  const std::vector<RecoveryPlan> plans = plan_recovery(status, lost_nodes).value();
  EXPECT_TRUE(has_error(check_absent_nodes(status, plans, lost_nodes), ErrorCode::kUnavailable));
  lost_nodes.push_back(other_node);
  EXPECT_TRUE(is_ok(check_absent_nodes(status, plans, lost_nodes)));
}

TEST_F(RecoveryPlanTest, ControllerIsNotRecoveredUntilItsSurvivorHasTheNewestMap) {
  ClusterConnection& connection = cluster_->get_admin_connection();
  std::vector<NodeId> lost_nodes = collect_status().map->controller.replicas;
  NodeId other_node;
  while (std::ranges::count(lost_nodes, other_node) > 0) other_node = other_node.get_next();
  std::erase(lost_nodes, survivor_);
  cluster_->get_host(survivor_).kill_process();
  ASSERT_TRUE(is_ok(simulator_.run_task(revoke_credential(connection, {"stolen"}))));
  for (const NodeId node : lost_nodes) cluster_->get_host(node).cut_power();
  simulator_.get_network().partition_hosts({&cluster_->get_host(survivor_)},
                                           {&cluster_->get_host(other_node)});
  cluster_->start_node(survivor_);
  simulator_.run_for(5s);
  const RecoveryPlan plan = plan_recovery(collect_status(), lost_nodes).value().front();
  ASSERT_EQ(plan.shard, kControllerShard);
  EXPECT_TRUE(
      has_error(simulator_.run_task(recover_shard(connection, plan)), ErrorCode::kUnavailable));
  simulator_.run_for(10s);
  simulator_.get_network().heal_partitions();
  EXPECT_TRUE(is_ok(simulator_.run_task(recover_shard(connection, plan))));
  simulator_.run_for(30s);
  for (const NodeId node : {survivor_, other_node})
    EXPECT_EQ(cluster_->get_node(node).get_map()->revocations.size(), 1);
}

TEST_F(RecoveryPlanTest, KnownIssueFailedRecoveryHasNoEffect) {
  std::vector<NodeId> lost_nodes = collect_status().map->controller.replicas;
  std::erase(lost_nodes, survivor_);
  for (const NodeId node : lost_nodes) cluster_->get_host(node).cut_power();
  simulator_.run_for(5s);
  const RecoveryPlan plan = plan_recovery(collect_status(), lost_nodes).value().front();
  ASSERT_EQ(plan.shard, kControllerShard);
  const auto outcome = start_on_loop(simulator_.get_test_process().get_main_loop(),
                                     recover_shard(cluster_->get_admin_connection(), plan));
  ASSERT_TRUE(simulator_.run_until(
      [&] { return simulator_.get_hooks().get_coverage_count("raft.force_recovery") > 0; }, 10s));
  simulator_.get_network().isolate_host(cluster_->get_host(survivor_));
  ASSERT_FALSE(simulator_.run_task(outcome.get_value()).has_value());
  simulator_.get_network().heal_partitions();
  simulator_.run_for(30s);
  const bool has_leader = collect_status().shards.back().leader.has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_leader), "has_leader");
}

TEST_F(RecoveryPlanTest, ShardWithoutASurvivorDoesNotPreventTheRecoveryOfOthers) {
  ASSERT_NO_FATAL_FAILURE(recover_from_survivor());
  for (const ShardHealth& shard : collect_status().shards) EXPECT_TRUE(shard.leader.has_value());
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

TEST_F(RecoveryPlanTest, CallToAShardWithoutASurvivorReturns) {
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
  ASSERT_TRUE(reply.is_ready());
  EXPECT_TRUE(has_error(simulator_.run_task(reply.get_value()), ErrorCode::kStaleInode));
}

class SurplusNameTest : public RecoveryPlanTest {
 protected:
  // Removes the old name of a half-applied rename, and the file "removed", before the repair.
  void remove_names_after_recovery() {
    // Only the root's shard loses the rename, because the other has no replica on the stopped node.
    const std::vector<NodeId> voters = initial_shards_.front().voters;
    const auto has_stopped_voter = [&](InodeId inode) {
      return std::ranges::count(initial_shards_[get_home_shard(inode).value].voters, voters[0]) > 0;
    };
    InodeId directory = kRootInode;
    std::string path;
    for (int attempt = 0; has_stopped_voter(directory); ++attempt) {
      ASSERT_LT(attempt, kMaximumAttemptCount);
      path = fmt::format("/shot-{}/", attempt);
      directory = run_client(client::create_directories(*session_, {}, path)).value();
    }
    ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 100))));
    removed_inode_ = run_client(publish_file("/removed", 100)).value();
    simulator_.run_for(1s);
    cluster_->get_host(voters[0]).kill_process();
    if (absent_node_) cluster_->start_node(*absent_node_);
    ASSERT_TRUE(
        is_ok(run_client(session_->rename_entry({}, {kRootInode, "frame"}, {directory, "frame"}))));
    published_files_ = {{path + "frame", published_files_.at("/frame")}};
    simulator_.run_for(5s);
    for (const NodeId node : {voters[1], voters[2]}) cluster_->get_host(node).kill_process();
    cluster_->start_node(voters[0]);
    ASSERT_NO_FATAL_FAILURE(recover_without_nodes({voters[1], voters[2]}));
    simulator_.run_for(5s);
    replace_session();
    for (const char* name : {"frame", "removed"})
      ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, name}))));
    simulator_.run_for(2min);
    repair_tree();
    simulator_.run_for(2min);
  }

  std::optional<NodeId> absent_node_;
  InodeId removed_inode_;
};

TEST_F(SurplusNameTest, RemovalOfASurplusNameKeepsTheFile) {
  ASSERT_NO_FATAL_FAILURE(remove_names_after_recovery());
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
  EXPECT_TRUE(
      has_error(run_client(session_->get_attributes(removed_inode_)), ErrorCode::kStaleInode));
}

// Some node is down at all times, so the upgrade does not complete.
class SurplusNameUpgradeTest : public SurplusNameTest {
 protected:
  void SetUp() override {
    start_nodes(4, kFeatureVersion3);
    const std::vector<NodeId>& voters = initial_shards_.front().voters;
    for (absent_node_ = NodeId(); std::ranges::count(voters, *absent_node_) > 0;)
      absent_node_ = absent_node_->get_next();
    cluster_->get_host(*absent_node_).kill_process();
  }
};

TEST_F(SurplusNameUpgradeTest, KnownIssueRemovalOfASurplusNameKeepsTheFileDuringAnUpgrade) {
  ASSERT_NO_FATAL_FAILURE(remove_names_after_recovery());
  ASSERT_EQ(collect_status().map->feature_version, kFeatureVersion3);
  const Status read_status = run_client(read_published_files());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_ok(read_status)), "read_status");
}

// The root's shard loses the split of its directory, whose other partitions remain.
class DiscardedSplitTest : public RecoveryPlanTest {
 protected:
  static constexpr int kOldFileCount = 30;

  void SetUp() override {
    simulation::ClusterOptions options = make_options(4);
    options.specification.shards_per_node = 4;
    options.node.metadata.splits.entry_threshold = kOldFileCount + 5;
    start_cluster(options);
    const std::vector<NodeId> voters = collect_status().shards.front().voters;
    for (int index = 0; index < kOldFileCount; ++index)
      ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/old-{}", index), 1))));
    simulator_.run_for(1s);
    cluster_->get_host(voters[0]).kill_process();
    for (int index = 0; index < 20; ++index) {
      ASSERT_TRUE(is_ok(run_client(
          session_->create_entry({.entry = {kRootInode, fmt::format("new-{}", index)}}))));
      simulator_.run_for(500ms);
    }
    ASSERT_GT(simulator_.get_hooks().get_coverage_count("metadata.directory_split"), 0);
    for (const NodeId node : {voters[1], voters[2]}) cluster_->get_host(node).kill_process();
    cluster_->start_node(voters[0]);
    ASSERT_NO_FATAL_FAILURE(recover_without_nodes({voters[1], voters[2]}));
    simulator_.run_for(5s);
    replace_session();
  }

  Task<Status> publish_files() {
    for (int index = 0; !is_stopping_; ++index) {
      CO_RETURN_IF_ERROR(co_await publish_file(fmt::format("/late-{}", index % 20), 1));
      co_await sleep_for(200ms);
    }
    co_return Status();
  }

  bool is_stopping_ = false;
};

TEST_F(DiscardedSplitTest, RepairKeepsTheChangesSinceTheRecovery) {
  for (int index = 0; index < kOldFileCount; ++index) {
    const std::string name = fmt::format("old-{}", index);
    if (index % 2 == 0) {
      ASSERT_TRUE(is_ok(run_client(publish_file("/" + name, 2))));
    } else {
      ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, name}))));
      published_files_.erase("/" + name);
    }
  }
  repair_tree();
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
  const auto listing = run_client(session_->call(ReadDirectoryRequest{.directory = kRootInode}));
  ASSERT_TRUE(is_ok(listing));
  for (const DirectoryEntry& entry : listing->entries)
    EXPECT_TRUE(entry.name.starts_with("new-") || published_files_.contains("/" + entry.name))
        << entry.name;
  for (int index = 1; index < kOldFileCount; index += 2) {
    EXPECT_TRUE(
        has_error(run_client(client::resolve_path(*session_, {}, fmt::format("/old-{}", index))),
                  ErrorCode::kNotFound));
  }
}

TEST_F(DiscardedSplitTest, DirectorySplitsAgainOnlyAfterTheRepair) {
  const auto count_splits = [&] {
    return simulator_.get_hooks().get_coverage_count("metadata.directory_split");
  };
  const auto initial_split_count = count_splits();
  const auto load = start_on_loop(client_->process.get_main_loop(), publish_files());
  simulator_.run_for(1s);
  const auto check_progress = [&](const std::string& line) {
    if (line.starts_with("searching for surplus names")) {
      EXPECT_EQ(count_splits(), initial_split_count);
    }
  };
  const FsckReport report = simulator_.run_task(
      repair_recovered_tree(cluster_->get_admin_connection(), {.report_progress = check_progress}));
  EXPECT_TRUE(report.is_clean()) << format_fsck_text(report);
  simulator_.run_for(3s);
  is_stopping_ = true;
  ASSERT_TRUE(is_ok(simulator_.run_task(load.get_value())));
  EXPECT_GT(count_splits(), initial_split_count);
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
}

// A receiver loses the entries of a split, which the root's shard has erased.
class DiscardedAdoptionTest : public RecoveryPlanTest {
 protected:
  static constexpr int kFileCount = 40;

  void SetUp() override {}

  // Some node is down at all times, so an upgrade does not complete.
  void discard_adoption(FeatureVersion feature_version) {
    simulation::ClusterOptions options = make_options(4);
    options.specification.shards_per_node = 4;
    options.specification.feature_version = feature_version;
    options.node.metadata.splits.entry_threshold = kFileCount + 5;
    start_cluster(options);
    const ClusterMap map = *collect_status().map;
    while (std::ranges::count(map.shards.front().replicas, survivor_) > 0)
      survivor_ = survivor_.get_next();
    cluster_->get_host(survivor_).kill_process();
    for (int index = 0; index < kFileCount; ++index)
      ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/old-{}", index), 1))));
    for (int index = 0; index < 20; ++index) {
      ASSERT_TRUE(is_ok(run_client(
          session_->create_entry({.entry = {kRootInode, fmt::format("new-{}", index)}}))));
      simulator_.run_for(500ms);
    }
    std::vector<NodeId> lost_nodes = list_voters_of_receiver(map);
    ASSERT_EQ(std::erase(lost_nodes, survivor_), 1);
    for (const NodeId node : lost_nodes) cluster_->get_host(node).kill_process();
    cluster_->start_node(survivor_);
    ASSERT_NO_FATAL_FAILURE(recover_without_nodes(lost_nodes));
    simulator_.run_for(5s);
    replace_session();
    repair_tree();
    ASSERT_EQ(collect_status().map->feature_version, feature_version);
  }

  // Returns the voters of a shard that has an old entry, and a replica on survivor_.
  std::vector<NodeId> list_voters_of_receiver(const ClusterMap& map) {
    const auto layout = run_client(session_->call(GetDirectoryLayoutRequest{kRootInode})).value();
    const auto entries = run_client(client::list_directory(*session_, {}, kRootInode)).value();
    for (const DirectoryEntry& entry : entries) {
      const ShardInfo& owner = map.shards[find_owner(layout, get_hash_after(entry.cookie)).value];
      if (entry.name.starts_with("old-") && std::ranges::count(owner.replicas, survivor_) > 0)
        return owner.replicas;
    }
    return {};
  }
};

TEST_F(DiscardedAdoptionTest, OldNamesSurvive) {
  ASSERT_NO_FATAL_FAILURE(discard_adoption(kNewestFeatureVersion));
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
}

TEST_F(DiscardedAdoptionTest, KnownIssueOldNamesSurviveDuringAnUpgrade) {
  ASSERT_NO_FATAL_FAILURE(discard_adoption(kFeatureVersion4));
  const Status read_status = run_client(read_published_files());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_ok(read_status)), "read_status");
}

// Five of eight nodes are lost, so some shards keep their majority and others have no survivor.
class PartialRecoveryTest : public RecoveryPlanTest {
 protected:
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

TEST_F(PartialRecoveryTest, ControllerWithoutASurvivorIsRecovered) {
  ASSERT_TRUE(is_ok(simulator_.run_task(create_snapshot(cluster_->get_admin_connection(), "old"))));
  const ClusterMap old_map = *collect_status().map;
  lost_nodes_ = old_map.controller.replicas;
  ASSERT_NO_FATAL_FAILURE(recover_without_nodes(lost_nodes_));
  const ClusterMap new_map = *collect_status().map;
  EXPECT_EQ(new_map.snapshot_catalog.snapshots, old_map.snapshot_catalog.snapshots);
  ASSERT_TRUE(is_ok(simulator_.run_task(delete_snapshot(cluster_->get_admin_connection(), "old"))));
  simulator_.run_for(5s);
  repair_tree();
  replace_session();
  EXPECT_TRUE(is_ok(run_client(publish_file("/new/frame", 1))));
  // The old replicas of the controller have longer logs, and are discarded.
  for (const NodeId node : lost_nodes_) cluster_->start_node(node);
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  EXPECT_TRUE(collect_status().map->snapshot_catalog.snapshots.empty());
  expect_intact_files();
}

TEST_F(PartialRecoveryTest, NoShardRestartsEmptyWhileAnUnnamedNodeIsAbsent) {
  for (const NodeId node : lost_nodes_) cluster_->get_host(node).cut_power();
  cluster_->get_host(NodeId(2)).cut_power();
  simulator_.run_for(5s);
  const ClusterStatus status = collect_status();
  EXPECT_TRUE(std::ranges::none_of(plan_recovery(status, lost_nodes_).value(),
                                   &RecoveryPlan::restarts_empty));
  EXPECT_TRUE(has_error(check_survivors(status, lost_nodes_), ErrorCode::kUnavailable));
}

TEST_F(PartialRecoveryTest, EmptyShardIssuesNoInodeNumberAgainAndTheTreeIsRepaired) {
  const InodeId lost_inode = run_client(create_file(0)).value();
  simulator_.run_for(1s);
  ASSERT_NO_FATAL_FAILURE(recover_without_nodes(lost_nodes_));
  simulator_.run_for(5s);
  repair_tree();
  replace_session();
  InodeId new_inode = kRootInode;
  for (int attempt = 0; get_home_shard(new_inode) != get_home_shard(lost_inode); ++attempt) {
    ASSERT_LT(attempt, kMaximumAttemptCount);
    new_inode = run_client(publish_file(fmt::format("/new-{}/frame", attempt), 1)).value();
  }
  EXPECT_GT(new_inode.value, lost_inode.value + (uint64_t{1} << 31));
  // Their old logs are longer, and are discarded.
  for (const NodeId node : lost_nodes_) cluster_->start_node(node);
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  EXPECT_TRUE(has_error(run_client(session_->get_attributes(lost_inode)), ErrorCode::kStaleInode));
  const FsckReport report = cluster_->run_fsck();
  EXPECT_TRUE(report.is_clean()) << format_fsck_text(report);
  EXPECT_TRUE(is_ok(simulation::wait_for_correct_usage(*cluster_)));
}

TEST_F(PartialRecoveryTest, SessionOfAnEmptyHomeShardIsFencedAndLosesItsLock) {
  constexpr FileLock kLock{.owner = LockOwnerId(1), .type = LockType::kExclusive};
  const InodeId intact_inode = run_client(create_file(3)).value();
  const InodeId recovered_inode = run_client(create_file(2)).value();
  const auto open_intact_file = [&]() -> client::OpenFile& {
    return client_->process.adopt_object(
        run_client(session_->open_file({}, intact_inode, {.access_mask = kAccessWrite})).value());
  };
  ASSERT_TRUE(select_session(0));
  ASSERT_FALSE(run_client(open_intact_file().set_lock(kLock)).value().has_value());
  simulator_.run_for(1s);
  ASSERT_NO_FATAL_FAILURE(recover_without_nodes(lost_nodes_));
  simulator_.run_for(10s);
  for (const InodeId inode : {intact_inode, recovered_inode}) {
    const WriteRequest request{.inode = inode, .offset = 0, .data = Bytes(std::string("new"))};
    EXPECT_TRUE(has_error(run_client(session_->call(request)), ErrorCode::kSessionExpired));
  }
  ASSERT_TRUE(select_session(3));
  EXPECT_FALSE(run_client(open_intact_file().set_lock(kLock)).value().has_value());
}

}  // namespace
}  // namespace reelfs::admin
