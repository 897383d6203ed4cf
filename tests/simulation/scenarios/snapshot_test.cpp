#include <gtest/gtest-spi.h>

#include <random>

#include "admin/gateway_caller.h"
#include "admin/row_scan.h"
#include "admin/snapshot_diff.h"
#include "admin/snapshots.h"
#include "client/file/open_file.h"
#include "client/path.h"
#include "metadata/messages.h"
#include "metadata/snapshot/messages.h"
#include "simulation/scenarios/file_system_test.h"
#include "simulation/scenarios/run_workload.h"

namespace reelfs::simulation {
namespace {

class SnapshotTest : public FileSystemTest {
 protected:
  // The content of each file, by path.
  using Tree = std::map<std::string, std::string>;

  static constexpr size_t kLargestFileSize = 400'000;

  SnapshotTest() : FileSystemTest(3) { EXPECT_TRUE(is_ok(cluster_.wait_until_healthy())); }

  Status create_snapshot(const std::string& name) {
    return simulator_.run_task(admin::create_snapshot(cluster_.get_admin_connection(), name));
  }
  Status delete_snapshot(const std::string& name) {
    return simulator_.run_task(admin::delete_snapshot(cluster_.get_admin_connection(), name));
  }
  void set_disk_latency(Duration latency) {
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next())
      cluster_.get_host(node).get_data_disk().set_latency(latency);
  }
  Result<Attributes> resolve_path(const std::string& path) {
    return client_.run_task(client::resolve_path(session_, {}, path));
  }
  EntryName make_entry(const std::string& path) {
    return {resolve_path(path.substr(0, path.rfind('/') + 1)).value().inode,
            path.substr(path.rfind('/') + 1)};
  }

  Task<Status> write_and_truncate(std::string path, size_t offset, std::string data) {
    CO_ASSIGN_OR_RETURN(const auto file, co_await client::open_path(session_, {}, path,
                                                                    {.access_mask = kAccessWrite}));
    CO_RETURN_IF_ERROR(co_await file->truncate_file(offset + data.size()));
    CO_RETURN_IF_ERROR(co_await file->write_at(offset, Bytes(std::move(data))));
    co_return co_await file->close_file();
  }
  Task<Result<Tree>> read_tree(std::string root, std::string path = "/") {
    CO_ASSIGN_OR_RETURN(const Attributes directory,
                        co_await client::resolve_path(session_, {}, root + path));
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await client::list_directory(session_, {}, directory.inode));
    Tree tree;
    for (const DirectoryEntry& entry : entries) {
      if (entry.type == FileType::kDirectory) {
        CO_ASSIGN_OR_RETURN(Tree subtree, co_await read_tree(root, path + entry.name + "/"));
        tree.merge(subtree);
        continue;
      }
      CO_ASSIGN_OR_RETURN(const auto file,
                          co_await client::open_path(session_, {}, root + path + entry.name,
                                                     {.access_mask = kAccessRead}));
      CO_ASSIGN_OR_RETURN(const Bytes content, co_await file->read_at(0, kLargestFileSize));
      CO_RETURN_IF_ERROR(co_await file->close_file());
      tree[path + entry.name] = content.get_view();
    }
    co_return tree;
  }

  void change_random_file(Tree& tree) {
    const auto choose_path = [&] { return fmt::format("/d{}/f{}", random_() % 2, random_() % 30); };
    const std::string path = choose_path();
    const uint64_t choice = random_() % 6;
    if (tree.try_emplace(path).second) {
      client_.create_file(make_entry(path).directory, make_entry(path).name);
    } else if (choice == 0) {
      EXPECT_TRUE(is_ok(client_.run_task(session_.call(RemoveRequest{.entry = make_entry(path)}))));
      tree.erase(path);
      return;
    } else if (choice == 1) {
      const std::string destination = choose_path();
      EXPECT_TRUE(is_ok(
          client_.run_task(session_.rename_entry({}, make_entry(path), make_entry(destination)))));
      tree[destination] = tree.extract(path).mapped();
      return;
    }
    const size_t size_limit = random_() % 3 == 0 ? kLargestFileSize / 2 : 3000;
    const size_t offset = random_() % size_limit;
    const std::string data(1 + (random_() % size_limit), static_cast<char>(random_()));
    EXPECT_TRUE(is_ok(client_.run_task(write_and_truncate(path, offset, data))));
    tree[path].resize(offset);
    tree[path] += data;
  }

  // Changes files, creates and deletes snapshots and restarts nodes. Returns false as soon as a
  // snapshot differs from the tree of its time.
  bool compare_snapshots_with_model() {
    for (const char* name : {"d0", "d1"}) client_.create_directory(kRootInode, name);
    Tree tree;
    for (int round = 0; round < 14; ++round) {
      for (int change_count = 0; change_count < 15; ++change_count) change_random_file(tree);
      const std::string name = fmt::format("s{:02}", round);
      EXPECT_TRUE(is_ok(create_snapshot(name)));
      expected_trees_[name] = tree;
      for (int change_count = 0; change_count < 15; ++change_count) change_random_file(tree);
      if (round % 2 == 1) {
        const size_t count = expected_trees_.size();
        const auto index = static_cast<int>(round % 4 == 1 ? count - 1 : random_() % count);
        EXPECT_TRUE(is_ok(delete_snapshot(
            expected_trees_.extract(std::next(expected_trees_.begin(), index)).key())));
      }
      if (round % 4 == 2) cluster_.get_host(NodeId(round % 3)).kill_process();
      restart_dead_nodes();
      simulator_.run_for(15s);
      for (const auto& [snapshot, expected] : expected_trees_) {
        if (client_.run_task(read_tree("/.snapshot/" + snapshot)) != expected) return false;
      }
    }
    return client_.run_task(read_tree("")) == tree;
  }

  // Publishes a frame and then, on another shard, its marker, and moves the directory of the
  // frames.
  Task<Status> publish_and_move(std::array<InodeId, 2> parents, InodeId shot, InodeId markers) {
    for (size_t index = 0; !should_stop_; ++index) {
      for (const InodeId directory : {shot, markers}) {
        CO_RETURN_IF_ERROR(co_await session_.rename_entry({}, {directory, std::to_string(index)},
                                                          {directory, std::to_string(index + 1)}));
      }
      CO_RETURN_IF_ERROR(co_await session_.rename_entry({}, {parents[index % 2], "shot"},
                                                        {parents[1 - (index % 2)], "shot"}));
    }
    co_return Status();
  }

  // Returns the number of snapshots that do not have the shot once, or have a marker without its
  // frame.
  size_t count_inconsistent_snapshots() {
    std::array parents{client_.create_directory(kRootInode, "a"),
                       client_.create_directory(kRootInode, "b")};
    while (get_home_shard(parents[0]) == get_home_shard(parents[1])) {
      EXPECT_TRUE(is_ok(
          client_.run_task(session_.remove_entry({}, {kRootInode, "b"}, RemoveKind::kDirectory))));
      parents[1] = client_.create_directory(kRootInode, "b");
    }
    const InodeId shot = client_.create_directory(parents[0], "shot");
    const InodeId markers = client_.create_directory(kRootInode, "markers");
    for (const InodeId directory : {shot, markers}) client_.create_file(directory, "0");
    const auto worker = client_.start_task(publish_and_move(parents, shot, markers));
    const auto get_number = [](const auto& file) {
      return std::stoul(file.first.substr(file.first.rfind('/') + 1));
    };
    size_t inconsistent_count = 0;
    for (int index = 0; index < 30; ++index) {
      EXPECT_TRUE(is_ok(create_snapshot(std::to_string(index))));
      const Tree tree =
          client_.run_task(read_tree(fmt::format("/.snapshot/{}", index))).value_or(Tree());
      inconsistent_count +=
          tree.size() != 2 || get_number(*tree.begin()) - get_number(*tree.rbegin()) > 1;
    }
    should_stop_ = true;
    EXPECT_TRUE(is_ok(wait_for_value(worker)));
    return inconsistent_count;
  }

  std::mt19937_64 random_{1};
  std::map<std::string, Tree> expected_trees_;
  bool should_stop_ = false;
};

TEST_F(SnapshotTest, EachKeepsItsTreeAndDeletingAllReturnsTheSpace) {
  ASSERT_TRUE(compare_snapshots_with_model());
  EXPECT_GT(get_coverage("metadata.directory_split"), 0);
  const auto& [first_name, first_tree] = *expected_trees_.begin();
  for (const auto& [name, expected] : expected_trees_) {
    const auto diff =
        simulator_
            .run_task(admin::compare_snapshots(cluster_.get_admin_connection(), first_name, name))
            .value();
    Tree backup = first_tree;
    for (const std::string& path : diff.removed_paths) backup.erase("/" + path);
    for (const std::string& path : diff.changed_paths) {
      if (expected.contains("/" + path)) backup["/" + path] = expected.at("/" + path);
    }
    EXPECT_TRUE(backup == expected) << name;
  }
  const Tree tree = client_.run_task(read_tree("")).value();
  for (const auto& [path, content] : tree)
    ASSERT_TRUE(is_ok(client_.run_task(session_.call(RemoveRequest{.entry = make_entry(path)}))));
  simulator_.run_for(1min);
  for (const auto& [name, expected] : expected_trees_) {
    EXPECT_TRUE(client_.run_task(read_tree("/.snapshot/" + name)) == expected) << name;
    ASSERT_TRUE(is_ok(delete_snapshot(name)));
  }
  simulator_.run_for(1min);
  const admin::ClusterStatus status = cluster_.collect_status().value();
  for (const auto& node : status.nodes) EXPECT_EQ(node.value().disk_usage.chunk_count, 0);
  size_t history_row_count = 0;
  for (const ShardInfo& shard : status.map->shards) {
    EXPECT_TRUE(is_ok(simulator_.run_task(admin::visit_rows(
        cluster_.get_admin_connection(), shard.id, metadata::Key(metadata::Table::kHistory), 5s,
        [&](const storage::Row& /*row*/) { return ++history_row_count > 0; }))));
  }
  EXPECT_EQ(history_row_count, 0);
}

// The page of an empty directory ends only after all later entries have been scanned.
TEST_F(SnapshotTest, DiffWaitsForTheListingOfADirectoryThatWasFilledLater) {
  const InodeId directory = client_.create_directory(kRootInode, "frames");
  ASSERT_TRUE(is_ok(create_snapshot("empty")));
  for (int index = 0; index < 600; ++index) client_.create_file(directory, std::to_string(index));
  const ReadDirectoryRequest request{
      .directory = resolve_path("/.snapshot/empty/frames").value().inode, .entry_limit = 1};
  // The gateway on the leader's node would need no round trips.
  const NodeId leader =
      cluster_.collect_status().value().shards[get_home_shard(directory).value].leader.value();
  simulator_.get_network().partition_hosts({&simulator_.get_test_process().get_host()},
                                           {&cluster_.get_host(leader)});
  simulator_.get_network().set_conditions({.minimum_delay = 60ms, .maximum_delay = 60ms});
  const Duration start_time = simulator_.get_time();
  admin::GatewayCaller caller(cluster_.get_admin_connection());
  EXPECT_TRUE(is_ok(simulator_.run_task(caller.call_gateway(request))));
  EXPECT_GT(simulator_.get_time() - start_time, admin::kNodeCallTimeout);
  simulator_.get_network().heal_partitions();
}

// The check is expected to fail: a snapshot keeps the rows of a file that awaits its reclamation.
TEST_F(SnapshotTest, PageOfAnEmptiedDirectoryScansLittleOfItsHistory) {
  // The directory splits, and its first partition keeps about 20 of them.
  constexpr size_t kFileCount = 640;
  constexpr uint32_t kEntryLimit = 1;
  const InodeId directory = client_.create_directory(kRootInode, "d");
  for (size_t index = 0; index < kFileCount; ++index)
    client_.create_file(directory, std::to_string(index));
  ASSERT_TRUE(is_ok(create_snapshot("full")));
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_TRUE(is_ok(client_.run_task(
        session_.call(RemoveRequest{.entry = {directory, std::to_string(index)}}))));
  }
  ASSERT_TRUE(is_ok(create_snapshot("empty")));
  const metadata::ListPartitionRequest request{
      {.directory = resolve_path("/.snapshot/empty/d").value().inode, .entry_limit = kEntryLimit}};
  const uint64_t initial_count = get_coverage("snapshot.history_row_scanned");
  EXPECT_TRUE(is_ok(simulator_.run_task(cluster_.get_admin_connection().get_router().call_leader(
      get_home_shard(directory), request))));
  EXPECT_LT(get_coverage("snapshot.history_row_scanned") - initial_count, 5 * kEntryLimit);
  EXPECT_EQ(client_.run_task(read_tree("/.snapshot/empty")).value().size(), 0);
  EXPECT_EQ(client_.run_task(read_tree("/.snapshot/full")).value().size(), kFileCount);
}

TEST_F(SnapshotTest, KnownIssueHoldsNoFileThatWasRemovedJustBeforeIt) {
  client_.create_file(kRootInode, "cache");
  ASSERT_TRUE(
      is_ok(client_.run_task(write_and_truncate("/cache", 0, std::string(kLargestFileSize, 'x')))));
  ASSERT_TRUE(is_ok(create_snapshot("first")));
  ASSERT_TRUE(is_ok(client_.run_task(session_.remove_entry({}, {kRootInode, "cache"}))));
  ASSERT_TRUE(is_ok(create_snapshot("second")));
  simulator_.run_for(1min);
  ASSERT_TRUE(is_ok(delete_snapshot("first")));
  simulator_.run_for(2min);
  const uint64_t chunk_count =
      cluster_.collect_status().value().nodes.front().value().disk_usage.chunk_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chunk_count, 0), "chunk_count");
}

TEST_F(SnapshotTest, ModelFindsHistoryInTheWrongEpoch) {
  simulator_.get_hooks().plant_bug("snapshot.reuse_earlier_epoch");
  EXPECT_FALSE(compare_snapshots_with_model());
}

TEST_F(SnapshotTest, ModelFindsACollectedChunk) {
  simulator_.get_hooks().plant_bug("snapshot.collect_retained_chunk");
  EXPECT_FALSE(compare_snapshots_with_model());
  EXPECT_FALSE(cluster_.run_fsck().is_clean());
  // Only the snapshots may be damaged.
  for (const auto& [name, tree] : expected_trees_) ASSERT_TRUE(is_ok(delete_snapshot(name)));
}

TEST_F(SnapshotTest, IsConsistentAcrossShards) {
  EXPECT_EQ(count_inconsistent_snapshots(), 0);
  EXPECT_GT(get_coverage("snapshot.intent_awaited"), 0);
}

TEST_F(SnapshotTest, IsConsistentWhileCommittedIntentsAreUnresolved) {
  simulator_.get_hooks().set_path_probability("metadata.delay_resolution", 1);
  EXPECT_EQ(count_inconsistent_snapshots(), 0);
  EXPECT_GT(get_coverage("snapshot.intent_awaited"), 0);
}

TEST_F(SnapshotTest, IsInconsistentIfIntentsAreIgnored) {
  simulator_.get_hooks().set_path_probability("metadata.delay_resolution", 1);
  simulator_.get_hooks().plant_bug("snapshot.ignore_intents");
  EXPECT_GT(count_inconsistent_snapshots(), 0);
}

TEST_F(SnapshotTest, IsCreatedPromptlyBesideMovesOnSlowDisks) {
  run_workload(cluster_, {.workload = "move", .session_count = 64, .duration = 30s, .rate = 100},
               /*sessions_per_client=*/64, [&] {
                 set_disk_latency(200ms);
                 for (int index = 0; index < 3; ++index) {
                   simulator_.run_for(3s);
                   const Duration start_time = simulator_.get_time();
                   EXPECT_TRUE(is_ok(create_snapshot(std::to_string(index))));
                   EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 5000);
                 }
                 set_disk_latency(300us);
               });
}

TEST_F(SnapshotTest, IsConsistentIfCommitsOutlastTheSuspension) {
  set_disk_latency(500ms);
  EXPECT_EQ(count_inconsistent_snapshots(), 0);
}

TEST_F(SnapshotTest, ShardEndsAnAbandonedSuspensionOfIntentsAndServesOtherChangesMeanwhile) {
  namespace barrier = metadata::snapshot;
  InodeId directory = kRootInode;
  for (int index = 0; get_home_shard(directory) == kRootShard; ++index)
    directory = client_.create_directory(kRootInode, std::to_string(index));
  const Duration start_time = simulator_.get_time();
  ASSERT_TRUE(is_ok(simulator_.run_task(cluster_.get_admin_connection().get_router().call_leader(
      kRootShard, barrier::EnterBarrierRequest{SnapshotEpoch(1), SnapshotTag(1), 400ms}))));
  client_.create_file(kRootInode, "frame");
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  EXPECT_TRUE(is_ok(
      client_.run_task(session_.rename_entry({}, {kRootInode, "frame"}, {directory, "frame"}))));
  EXPECT_GE(simulator_.get_time() - start_time, 400ms + barrier::kMaximumSuspension);
  EXPECT_LT(simulator_.get_time() - start_time, 1s);
}

TEST_F(SnapshotTest, ShardEndsAnAbandonedBarrierAndReportsThat) {
  namespace barrier = metadata::snapshot;
  ShardRouter& router = cluster_.get_admin_connection().get_router();
  const Duration start_time = simulator_.get_time();
  ASSERT_TRUE(is_ok(simulator_.run_task(router.call_leader(
      kRootShard, barrier::EnterBarrierRequest{SnapshotEpoch(1), SnapshotTag(1)}))));
  client_.create_file(kRootInode, "frame");
  EXPECT_GE(simulator_.get_time() - start_time, barrier::kMaximumSuspension);
  EXPECT_LT(simulator_.get_time() - start_time, 250ms);
  EXPECT_TRUE(has_error(simulator_.run_task(router.call_leader(
                            kRootShard, barrier::LeaveBarrierRequest{SnapshotEpoch(1)})),
                        ErrorCode::kConflict));
}

TEST_F(SnapshotTest, IsCreatedByTheSuccessorOfAnIsolatedController) {
  const auto get_host = [&](uint32_t index) { return &cluster_.get_host(NodeId(index % 3)); };
  for (uint32_t index = 0; index < 3; ++index) {
    simulator_.get_network().partition_hosts({get_host(index)},
                                             {get_host(index + 1), get_host(index + 2)});
    EXPECT_TRUE(is_ok(create_snapshot(std::to_string(index))));
    simulator_.get_network().heal_partitions();
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
  }
}

TEST_F(SnapshotTest, IsHiddenReadOnlyAndObeysPermissions) {
  const InodeId shot = client_.create_directory(kRootInode, "shot");
  client_.create_file(shot, "frame");
  const InodeId real_entry =
      client_.create_file(client_.create_directory(kRootInode, "old"), ".snapshot");
  ASSERT_TRUE(
      is_ok(client_.run_task(session_.call(SetAttributesRequest{.inode = shot, .mode = 0700}))));
  EXPECT_EQ(client_.find_inode(shot, ".snapshot"), InodeId());
  ASSERT_TRUE(is_ok(create_snapshot("night")));
  EXPECT_TRUE(has_error(create_snapshot("night"), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_error(create_snapshot("a/b"), ErrorCode::kInvalidArgument));
  ASSERT_TRUE(
      is_ok(client_.run_task(session_.call(SetAttributesRequest{.inode = shot, .mode = 0777}))));

  using Names = std::multiset<std::string>;
  EXPECT_EQ(client_.list_names(shot), Names{"frame"});
  EXPECT_EQ(client_.list_names(client_.find_inode(shot, ".snapshot")), Names{"night"});
  EXPECT_EQ(
      client_.list_names(client_.find_inode(client_.create_directory(shot, "new"), ".snapshot")),
      Names());
  EXPECT_EQ(resolve_path("/old/.snapshot").value().inode, real_entry);
  const EntryName frame = make_entry("/shot/.snapshot/night/frame");
  EXPECT_TRUE(
      has_error(client_.run_task(session_.lookup_entry({UserId(1000), GroupId(1000)}, frame)),
                ErrorCode::kAccessDenied));
  EXPECT_TRUE(has_error(client_.run_task(write_and_truncate("/shot/.snapshot/night/frame", 0, "x")),
                        ErrorCode::kReadOnly));
  EXPECT_TRUE(has_error(client_.run_task(session_.rename_entry({}, frame, {shot, "restored"})),
                        ErrorCode::kReadOnly));
  EXPECT_TRUE(has_error(client_.run_task(session_.call(RemoveRequest{.entry = frame})),
                        ErrorCode::kReadOnly));
}

TEST_F(SnapshotTest, DiffListsOnlyTheAncestorsOfAChange) {
  for (int index = 0; index < 20; ++index)
    client_.create_file(client_.create_directory(kRootInode, std::to_string(index)), "scene");
  ASSERT_TRUE(is_ok(create_snapshot("before")));
  ASSERT_TRUE(is_ok(client_.run_task(write_and_truncate("/7/scene", 0, "edit"))));
  ASSERT_TRUE(is_ok(create_snapshot("after")));
  const auto diff =
      simulator_
          .run_task(admin::compare_snapshots(cluster_.get_admin_connection(), "before", "after"))
          .value();
  EXPECT_EQ(diff.changed_paths, std::vector<std::string>{"7/scene"});
  EXPECT_EQ(diff.listed_directory_count, 2);
}

TEST_F(SnapshotTest, ScheduleKeepsItsNewestSnapshotsAndNoOtherIsDeleted) {
  admin::ClusterConnection& connection = cluster_.get_admin_connection();
  ASSERT_TRUE(is_ok(create_snapshot("manual")));
  ASSERT_TRUE(
      is_ok(simulator_.run_task(admin::set_snapshot_schedule(connection, {"often", 1min, 2}))));
  simulator_.run_for(4min);
  const auto snapshots = cluster_.collect_status().value().map->snapshot_catalog.snapshots;
  ASSERT_EQ(snapshots.size(), 3);
  EXPECT_EQ(snapshots[0].name, "manual");
  EXPECT_GE(snapshots[1].epoch.value, 4);
  EXPECT_EQ(snapshots[2].epoch, snapshots[1].epoch.get_next());
}

}  // namespace
}  // namespace reelfs::simulation
