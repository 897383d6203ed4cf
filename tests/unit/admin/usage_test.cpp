// The totals of directory trees: their values, their check by fsck, and their recount.
#include "admin/usage.h"

#include <gmock/gmock.h>

#include "admin/map_change.h"
#include "admin/snapshots.h"
#include "controller/requests.h"
#include "metadata/usage/messages.h"
#include "simulation/usage_check.h"
#include "unit/admin/fsck_fixture.h"

namespace reelfs::admin {
namespace {

using metadata::usage::ReportUsageRequest;

class UsageTest : public FsckTest {
 protected:
  InodeId find_inode(const std::string& path) {
    return run_client(client::resolve_path(*session_, {}, path)).value().inode;
  }
  Result<DirectoryUsage> read_usage(const std::string& path) {
    return simulator_.run_task(read_directory_usage(cluster_->get_admin_connection(), path));
  }
  TreeUsage read_settled_usage(const std::string& path) {
    EXPECT_TRUE(is_ok(simulation::wait_for_correct_usage(*cluster_, 20s)));
    return read_usage(path).value().usage.value();
  }
  // Sends a contribution to `directory` in the name of a shard that does not exist.
  Result<rpc::Empty> send_report(InodeId directory, uint64_t batch_counter, TreeUsage usage) {
    const ReportUsageRequest request{
        1, ShardId(999), {Term(1), batch_counter}, {{directory, file_, usage}}};
    return simulator_.run_task(
        node_process_.get_main_loop(),
        connection_->get_router().call_leader(get_home_shard(directory), request));
  }
};

TEST_F(UsageTest, CountsEachFileOnceWithoutHolesAndUnlinkedFiles) {
  const InodeId frame = run_client(publish_file("/show/a/frame", 5000)).value();
  ASSERT_TRUE(is_ok(run_client(publish_file("/show/b/note", 100))));
  EXPECT_EQ(read_settled_usage("show"), (TreeUsage{5100, 2, 2}));

  ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, frame, {find_inode("/show/b"), "link"}))));
  ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = frame, .size = 1 << 30}))));
  EXPECT_EQ(read_settled_usage("/show/"), (TreeUsage{5100, 2, 2}));
  EXPECT_EQ(read_settled_usage("show/a"), (TreeUsage{5000, 1, 0}));

  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {find_inode("/show/a"), "frame"}))));
  EXPECT_EQ(read_settled_usage("show/a"), TreeUsage());
  EXPECT_EQ(read_settled_usage("show/b"), (TreeUsage{5100, 2, 0}));

  ASSERT_TRUE(is_ok(simulator_.run_task(create_snapshot(cluster_->get_admin_connection(), "day"))));
  const auto open_file = run_client(client::open_path(*session_, {}, "/show/b/link"));
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {find_inode("/show/b"), "link"}))));
  EXPECT_EQ(read_settled_usage("show"), (TreeUsage{100, 1, 2}));
  EXPECT_TRUE(has_error(read_usage(".snapshot/day/show"), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(read_usage("show/b/note"), ErrorCode::kNotDirectory));
  EXPECT_TRUE(has_error(read_usage("show/c"), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(read_usage("show/../show"), ErrorCode::kInvalidArgument));
}

TEST_F(UsageTest, MovedTreeReachesItsNewParentWhileItKeepsChanging) {
  ASSERT_TRUE(is_ok(run_client(publish_file("/wip/shot/frame", 5000))));
  ASSERT_TRUE(is_ok(run_client(publish_file("/final/note", 0))));
  EXPECT_EQ(read_settled_usage("wip").bytes, 5000);
  ASSERT_TRUE(is_ok(run_client(
      session_->rename_entry({}, {find_inode("/wip"), "shot"}, {find_inode("/final"), "shot"}))));
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/final/shot/{}", index), 1))));
    simulator_.run_for(100ms);
  }
  EXPECT_EQ(read_usage("wip")->usage.value(), TreeUsage());
  EXPECT_GT(read_usage("final")->usage->bytes, 5000);
  EXPECT_EQ(read_settled_usage("final"), (TreeUsage{5050, 52, 1}));
}

TEST_F(UsageTest, RemovedTreeLeavesNoUsageRow) {
  ASSERT_TRUE(is_ok(run_client(publish_file("/show/shot/frame", 5000))));
  EXPECT_EQ(read_settled_usage("show").bytes, 5000);
  const InodeId show = find_inode("/show");
  const InodeId shot = find_inode("/show/shot");
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {shot, "frame"}))));
  for (const EntryName& entry : {EntryName{show, "shot"}, EntryName{kRootInode, "show"}})
    ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, entry, RemoveKind::kDirectory))));
  simulator_.run_for(10s);
  using enum metadata::Table;
  for (const ShardInfo& shard : connection_->get_map().shards) {
    const server::ScanRowsRequest request{std::string(metadata::Key(kUsageDelta)),
                                          std::string(metadata::Key(kUsageBatch))};
    for (const storage::Row& row : call_shard(shard.id, request).rows)
      EXPECT_THAT(metadata::usage::parse_key_inode(row.key),
                  testing::AllOf(testing::Ne(show), testing::Ne(shot)));
  }
}

TEST_F(UsageTest, LateBatchIsRefused) {
  const TreeUsage expected = read_settled_usage("outer");
  ASSERT_TRUE(is_ok(send_report(outer_, 2, {})));
  EXPECT_TRUE(has_error(send_report(outer_, 1, {.bytes = 7}), ErrorCode::kConflict));
  EXPECT_EQ(read_settled_usage("outer"), expected);
}

TEST_F(UsageTest, FsckFindsAWrongContributionAndARepairCountsAgain) {
  const TreeUsage expected = read_settled_usage("outer");
  ASSERT_TRUE(is_ok(send_report(inner_, 1, {.bytes = 7})));
  EXPECT_THAT(find_damage(), testing::ElementsAre(DamageKind::kWrongUsage));
  EXPECT_EQ(read_usage("outer")->usage->bytes, expected.bytes + 7);
  EXPECT_THAT(simulator_.run_task(start_fsck(/*repairs_damage=*/true)).repairs, testing::SizeIs(1));
  EXPECT_EQ(read_settled_usage("outer"), expected);
  EXPECT_THAT(find_damage(), testing::IsEmpty());
}

TEST_F(UsageTest, FirstTotalAfterACountIncludesADeepTreeThatKeepsChanging) {
  std::string directory = "/show";
  for (int depth = 0; depth < 20; ++depth) directory += "/d";
  ASSERT_TRUE(is_ok(run_client(publish_file(directory + "/frame", 5000))));
  ASSERT_TRUE(is_ok(simulation::wait_for_correct_usage(*cluster_)));
  ASSERT_TRUE(is_ok(simulator_.run_task(
      change_cluster_map(cluster_->get_admin_connection(), controller::RecountUsageRequest{1}))));
  ASSERT_TRUE(has_error(read_usage("show"), ErrorCode::kUnavailable));
  for (int index = 0; index < 400 && !read_usage("show"); ++index) {
    ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("{}/{}", directory, index), 0))));
    simulator_.run_for(200ms);
    ASSERT_TRUE(is_ok(simulator_.run_task(confirm_map(cluster_->get_admin_connection()))));
    if (index % 40 != 30 || index > 70) continue;
    const NodeId node(1 + index / 40);
    cluster_->get_host(node).kill_process();
    cluster_->start_node(node);
  }
  const TreeUsage usage = read_usage("show").value().usage.value();
  EXPECT_EQ(usage.bytes, 5000);
  EXPECT_EQ(usage.directory_count, 20);
}

TEST_F(UsageTest, FsckFindsLocalUsageWithoutInodes) {
  const InodeId directory(inner_.value + 1000000);
  const ShardId shard = get_home_shard(directory);
  const std::string value = encode_value(TreeUsage{.file_count = 1});
  store_row_on_all_replicas(shard, metadata::usage::make_local_usage_key(directory), value);
  EXPECT_THAT(find_damage(), testing::Contains(DamageKind::kWrongUsage));
  EXPECT_THAT(format_findings(report_), testing::HasSubstr("but its inodes there have 0 bytes"));
}

using UsageUpgradeTest = ClusterTest;

TEST_F(UsageUpgradeTest, CountsOlderFilesBesideChangesAndACrash) {
  simulation::ClusterOptions options = make_options(3);
  options.specification.feature_version = kFeatureVersion3;
  options.node.metadata.splits.entry_threshold = 24;
  start_cluster(options);
  cluster_->get_host(NodeId(2)).kill_process();
  for (int index = 0; index < 200; ++index)
    ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/old/{}/{}", index % 3, index), 10))));
  ClusterConnection& connection = cluster_->get_admin_connection();
  EXPECT_TRUE(has_error(simulator_.run_task(read_directory_usage(connection, "old")),
                        ErrorCode::kNotSupported));

  start_load(10ms);
  simulator_.get_hooks().set_random_paths_enabled(true);
  cluster_->start_node(NodeId(2));
  ASSERT_TRUE(simulator_.run_until(
      [&] { return cluster_->get_node(NodeId(0)).get_map()->usage_generation > 0; }, 1min));
  simulator_.run_for(500ms);
  cluster_->get_host(NodeId(0)).kill_process();
  cluster_->start_node(NodeId(0));
  ASSERT_TRUE(wait_for_status([](const auto& status) { return status.map->has_complete_usage(); }));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
  EXPECT_TRUE(is_ok(simulation::wait_for_correct_usage(*cluster_)));
  EXPECT_EQ(simulator_.run_task(read_directory_usage(connection, "old"))->usage.value(),
            (TreeUsage{2000, 200, 3}));
}

}  // namespace
}  // namespace reelfs::admin
