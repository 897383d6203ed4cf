// What quotas refuse, and when.
#include <gmock/gmock.h>

#include "admin/usage.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

class QuotaTest : public ClusterTest {
 protected:
  static constexpr int64_t kByteLimit = 10000;

  QuotaTest() {
    start_cluster(make_options(3));
    scene_ = run_client(publish_file("/show/a/b/c/d/e/f/scene", 5000)).value();
    EXPECT_TRUE(is_ok(run_client(publish_file("/other/note", 1))));
    shot_ = find_inode("/show/a/b/c/d/e/f");
    EXPECT_TRUE(is_ok(set_limits("show", kByteLimit, {})));
  }

  InodeId find_inode(const std::string& path) {
    return run_client(client::resolve_path(*session_, {}, path)).value().inode;
  }
  Status set_limits(const std::string& path, std::optional<int64_t> byte_limit,
                    std::optional<int64_t> entry_limit) {
    return simulator_.run_task(
        set_quota(cluster_->get_admin_connection(), path, byte_limit, entry_limit));
  }
  Status write_bytes(InodeId file, uint64_t offset, size_t size) {
    const WriteRequest request{
        .inode = file, .offset = offset, .data = Bytes(std::string(size, 'x'))};
    RETURN_IF_ERROR(run_client(session_->call(request)));
    return {};
  }
  Status truncate_file(InodeId file, uint64_t size) {
    RETURN_IF_ERROR(run_client(session_->set_attributes({.inode = file, .size = size})));
    return {};
  }
  // Leaves no file behind.
  bool is_create_refused(InodeId directory) {
    const auto file = run_client(session_->create_entry({.entry = {directory, "probe"}}));
    if (has_error(file, ErrorCode::kQuotaExceeded)) return true;
    EXPECT_TRUE(is_ok(run_client(session_->remove_entry({}, {directory, "probe"}))));
    return false;
  }
  bool wait_for_level(QuotaLevel level, Duration timeout = 30s) {
    const auto has_level = [level](const ClusterStatus& status) {
      return status.map->quotas.at(0).level == level;
    };
    if (!wait_for_status(has_level, timeout)) return false;
    simulator_.run_for(1s);
    return true;
  }
  void exceed_grace() {
    ASSERT_TRUE(is_ok(run_client(publish_file("/show/a/cache", 2 * kByteLimit))));
    ASSERT_TRUE(wait_for_level(QuotaLevel::kRefusesGrowth));
  }

  InodeId scene_;
  InodeId shot_;
};

TEST_F(QuotaTest, LimitRefusesCreatesAndGraceRefusesGrowth) {
  ASSERT_TRUE(is_ok(write_bytes(scene_, 5000, 5000)));
  ASSERT_TRUE(wait_for_level(QuotaLevel::kRefusesCreates));
  EXPECT_TRUE(is_create_refused(shot_));
  EXPECT_FALSE(is_create_refused(find_inode("/other")));
  EXPECT_THAT(format_status_text(collect_status()), testing::HasSubstr("\"/show\" refuses new"));

  ASSERT_TRUE(is_ok(write_bytes(scene_, 10000, 1000)));
  ASSERT_TRUE(wait_for_level(QuotaLevel::kRefusesGrowth));
  EXPECT_TRUE(has_error(write_bytes(scene_, 11000, 1), ErrorCode::kQuotaExceeded));
  EXPECT_TRUE(has_error(write_bytes(scene_, 11000, 5000), ErrorCode::kQuotaExceeded));
  EXPECT_TRUE(has_error(truncate_file(scene_, 0), ErrorCode::kQuotaExceeded));
  EXPECT_EQ(run_client(session_->get_attributes(scene_))->size, 11000);
  EXPECT_TRUE(is_ok(write_bytes(scene_, 0, 11000)));
  EXPECT_TRUE(is_ok(write_bytes(find_inode("/other/note"), 1, 5000)));
  EXPECT_TRUE(is_ok(run_client(session_->rename_entry({}, {shot_, "scene"}, {shot_, "older"}))));

  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {shot_, "older"}))));
  ASSERT_TRUE(wait_for_level(QuotaLevel::kWithinLimits, 12s));
  EXPECT_FALSE(is_create_refused(shot_));
}

TEST_F(QuotaTest, SaveThatBeganBeforeTheRefusalsFinishes) {
  ASSERT_TRUE(is_ok(truncate_file(scene_, 0)));
  exceed_grace();
  EXPECT_TRUE(is_ok(write_bytes(scene_, 0, 20000)));
  simulator_.run_for(10min);
  EXPECT_TRUE(has_error(write_bytes(scene_, 20000, 1), ErrorCode::kQuotaExceeded));
}

TEST_F(QuotaTest, OverwriteAfterAHoleSucceeds) {
  const InodeId file =
      run_client(session_->create_entry({.entry = {shot_, "sparse"}})).value().inode;
  ASSERT_TRUE(is_ok(write_bytes(file, 10, 100000)));
  ASSERT_TRUE(wait_for_level(QuotaLevel::kRefusesGrowth));
  EXPECT_TRUE(is_ok(write_bytes(file, 10, 50)));
}

TEST_F(QuotaTest, MoveFromADeepDirectoryCausesNoRefusal) {
  InodeId parent = find_inode("/show");
  for (int depth = 0; depth < 80; ++depth)
    parent = run_client(session_->create_directory({}, {parent, "level"})).value().inode;
  const EntryName deep{parent, "shot"};
  const InodeId directory = run_client(session_->create_directory({}, deep)).value().inode;
  const InodeId file =
      run_client(session_->create_entry({.entry = {directory, "frame"}})).value().inode;
  ASSERT_TRUE(is_ok(write_bytes(file, 0, 4000)));
  simulator_.run_for(2min);
  ASSERT_FALSE(is_create_refused(shot_));
  ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, deep, {find_inode("/show"), "shot"}))));
  EXPECT_FALSE(wait_for_level(QuotaLevel::kRefusesGrowth));
}

TEST_F(QuotaTest, RefusalsContinueAfterAMoveWithinTheTree) {
  InodeId parent = find_inode("/show");
  const EntryName top{parent, "shot"};
  for (int depth = 0; depth < 80; ++depth)
    parent = run_client(session_->create_directory({}, {parent, "level"})).value().inode;
  ASSERT_TRUE(is_ok(run_client(publish_file("/show/shot/cache", 2 * kByteLimit))));
  ASSERT_TRUE(wait_for_level(QuotaLevel::kRefusesGrowth));
  ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, top, {parent, "shot"}))));
  EXPECT_FALSE(wait_for_level(QuotaLevel::kWithinLimits));
}

TEST_F(QuotaTest, EntryLimitRefusesOnlyCreates) {
  ASSERT_TRUE(is_ok(set_limits("show", 0, 7)));
  ASSERT_TRUE(wait_for_level(QuotaLevel::kRefusesCreates));
  EXPECT_TRUE(has_error(run_client(session_->create_directory({}, {shot_, "new"})),
                        ErrorCode::kQuotaExceeded));
  EXPECT_TRUE(is_ok(truncate_file(scene_, 0)));
  EXPECT_TRUE(is_ok(write_bytes(scene_, 0, 3 * kByteLimit)));
  ASSERT_TRUE(is_ok(set_limits("show", {}, 100)));
  EXPECT_FALSE(is_create_refused(shot_));
}

TEST_F(QuotaTest, RefusalsFollowMovesAndSurviveARestartOfEveryNode) {
  exceed_grace();
  EXPECT_TRUE(is_create_refused(shot_));
  const EntryName inside{find_inode("/show/a"), "b"};
  const EntryName outside{find_inode("/other"), "b"};
  ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, inside, outside))));
  EXPECT_FALSE(is_create_refused(shot_));
  ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, outside, inside))));
  simulator_.run_for(10100ms);
  EXPECT_TRUE(is_create_refused(shot_));
  for (NodeId node; node.value < 3; node = node.get_next()) {
    cluster_->get_host(node).kill_process();
    cluster_->start_node(node);
  }
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  EXPECT_TRUE(is_create_refused(shot_));
}

TEST_F(QuotaTest, MovesWithinATreeNeverExceedItsQuota) {
  ASSERT_TRUE(is_ok(write_bytes(scene_, 5000, 4000)));
  EntryName source{find_inode("/show/a/b/c/d/e"), "f"};
  EntryName destination{find_inode("/show"), "f"};
  for (int index = 0; index < 12; ++index) {
    ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, source, destination))));
    std::swap(source, destination);
    EXPECT_FALSE(wait_for_level(QuotaLevel::kRefusesCreates, index * 1s));
  }
}

TEST_F(QuotaTest, QuotaFollowsItsDirectoryAndOutlastsItsRemoval) {
  ClusterConnection& connection = cluster_->get_admin_connection();
  const auto list_quotas = [&] {
    PathResolver paths(connection);
    return format_quota_table(simulator_.run_task(collect_usage(connection, paths, 0, 5s)).quotas);
  };
  ASSERT_TRUE(is_ok(run_client(session_->create_directory({}, {kRootInode, "old"}))));
  ASSERT_TRUE(is_ok(set_limits("old", {}, 5)));
  ASSERT_TRUE(
      is_ok(run_client(session_->rename_entry({}, {kRootInode, "old"}, {kRootInode, "new"}))));
  EXPECT_THAT(list_quotas(), testing::ContainsRegex("ok +/new"));
  ASSERT_TRUE(
      is_ok(run_client(session_->remove_entry({}, {kRootInode, "new"}, RemoveKind::kDirectory))));
  EXPECT_THAT(list_quotas(), testing::ContainsRegex("removed +/old"));
  EXPECT_TRUE(is_ok(simulator_.run_task(remove_quota(connection, "old"))));
  EXPECT_TRUE(
      has_error(simulator_.run_task(remove_quota(connection, "other")), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(set_limits("show", 0, {}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(set_limits("show", -1, {}), ErrorCode::kInvalidArgument));
  EXPECT_THAT(connection.get_map().quotas,
              testing::ElementsAre(testing::Field(&Quota::byte_limit, kByteLimit)));
}

}  // namespace
}  // namespace reelfs::admin
