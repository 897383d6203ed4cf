// The snapshot catalog, access through `.snapshot`, and damaged snapshots.
#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "admin/recovery.h"
#include "admin/snapshot_diff.h"
#include "admin/snapshot_history.h"
#include "admin/snapshots.h"
#include "client/session/directory_reader.h"
#include "unit/admin/fsck_fixture.h"

namespace reelfs::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class SnapshotAdministrationTest : public FsckTest {
 protected:
  ClusterConnection& get_connection() { return cluster_->get_admin_connection(); }
  SnapshotInfo create_snapshot(const std::string& name) {
    EXPECT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(get_connection(), name))));
    return get_connection().get_map().snapshot_catalog.snapshots.back();
  }
  void delete_snapshot(const std::string& name) {
    EXPECT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(get_connection(), name))));
  }
  Result<Attributes> resolve_path(const std::string& path, const Credentials& credentials = {}) {
    return run_client(client::resolve_path(*session_, credentials, path));
  }
  void set_mode(InodeId inode, uint16_t mode) {
    EXPECT_TRUE(is_ok(run_client(session_->set_attributes({.inode = inode, .mode = mode}))));
  }
  void expect_damage_only_in_snapshot(const std::string& name) {
    EXPECT_THAT(find_damage(), IsEmpty());
    corrupt_all_copies();
    ASSERT_THAT(find_damage(), ElementsAre(DamageKind::kUnreadableChunk));
    EXPECT_THAT(report_.findings[0].description, HasSubstr(name));
    delete_snapshot(name);
    EXPECT_THAT(find_damage(), IsEmpty());
  }

  const Credentials artist_{UserId(1000), GroupId(1000)};
};

TEST_F(SnapshotAdministrationTest, FsckReadsTheChunksOfAReclaimedFile) {
  create_snapshot("delivery");
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {inner_, "frame"}))));
  simulator_.run_for(1min);
  expect_damage_only_in_snapshot("delivery");
}

TEST_F(SnapshotAdministrationTest, FsckReadsTheChunksOfAnUnlinkedOpenFile) {
  create_snapshot("delivery");
  client_->process.adopt_object(
      run_client(client::open_path(*session_, {}, "/outer/inner/frame")).value());
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {inner_, "frame"}))));
  expect_damage_only_in_snapshot("delivery");
}

TEST_F(SnapshotAdministrationTest, OnlyRootCanHideTheSnapshotsOfADirectory) {
  set_mode(inner_, 0777);
  create_snapshot("night");
  const EntryName source{inner_, "forged"};
  const EntryName reserved{inner_, ".snapshot"};
  ASSERT_TRUE(is_ok(run_client(session_->create_directory(artist_, source))));
  ASSERT_TRUE(has_error(run_client(session_->rename_entry(artist_, source, reserved)),
                        ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_error(run_client(session_->create_directory(artist_, reserved)),
                        ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_error(run_client(session_->link_inode(artist_, file_, reserved)),
                        ErrorCode::kAlreadyExists));
  EXPECT_TRUE(is_ok(resolve_path("/outer/inner/.snapshot/night/frame")));
  EXPECT_TRUE(is_ok(run_client(session_->rename_entry({}, source, reserved))));
}

TEST_F(SnapshotAdministrationTest, UserCannotImitateTheSnapshotsBeforeTheFirstOne) {
  set_mode(inner_, 0777);
  const EntryName source{inner_, "forged"};
  const EntryName reserved{inner_, ".snapshot"};
  ASSERT_TRUE(is_ok(run_client(session_->create_directory(artist_, source))));
  EXPECT_TRUE(has_error(run_client(session_->rename_entry(artist_, source, reserved)),
                        ErrorCode::kNotPermitted));
  EXPECT_TRUE(has_error(run_client(session_->create_directory(artist_, reserved)),
                        ErrorCode::kNotPermitted));
  create_snapshot("night");
  EXPECT_TRUE(is_ok(resolve_path("/outer/inner/.snapshot/night/frame")));
}

TEST_F(SnapshotAdministrationTest, MovedDirectoryRequiresSearchAccessToItsFormerAncestors) {
  const auto list_snapshot_names = [&](const Credentials& credentials) {
    const InodeId directory = resolve_path("/shared/.snapshot").value().inode;
    const auto entries =
        run_client(client::list_directory(*session_, credentials, directory)).value();
    std::set<std::string> names;
    for (const DirectoryEntry& entry : entries) names.insert(entry.name);
    return names;
  };
  create_snapshot("public");
  set_mode(outer_, 0700);
  create_snapshot("private");
  ASSERT_TRUE(
      is_ok(run_client(session_->rename_entry({}, {outer_, "inner"}, {kRootInode, "shared"}))));
  EXPECT_TRUE(has_error(resolve_path("/shared/.snapshot/private/frame", artist_),
                        ErrorCode::kAccessDenied));
  EXPECT_TRUE(is_ok(resolve_path("/shared/.snapshot/public/frame", artist_)));
  EXPECT_TRUE(is_ok(resolve_path("/shared/.snapshot/private/frame")));
  EXPECT_THAT(list_snapshot_names(artist_), ElementsAre("public"));
  EXPECT_THAT(list_snapshot_names({}), ElementsAre("private", "public"));
}

TEST_F(SnapshotAdministrationTest, SnapshotDirectoryHasNoExtendedAttributes) {
  create_snapshot("night");
  const InodeId inode = resolve_path("/outer/.snapshot").value().inode;
  EXPECT_EQ(run_client(session_->call(ListExtendedAttributesRequest{{}, inode})),
            std::vector<std::string>());
  EXPECT_TRUE(
      has_error(run_client(session_->call(GetExtendedAttributeRequest{{}, inode, "user.note"})),
                ErrorCode::kNoAttribute));
}

TEST_F(SnapshotAdministrationTest, StatusNamesAnOverdueSchedule) {
  ASSERT_TRUE(
      is_ok(simulator_.run_task(set_snapshot_schedule(get_connection(), {"often", 1min, 1}))));
  simulator_.run_for(10s);
  for (int count = 0; count < 30; ++count) {
    EXPECT_THAT(collect_status().problems, IsEmpty());
    simulator_.run_for(2s);
  }
  for (const NodeId node : {NodeId(1), NodeId(2)}) cluster_->get_host(node).kill_process();
  simulator_.run_for(2min);
  EXPECT_THAT(format_status_text(collect_status()), HasSubstr("scheduled snapshot \"often-"));
}

// An NFS client would cache the absence of `.snapshot` beyond the next snapshot.
TEST_F(SnapshotAdministrationTest, NewDirectoryHasASnapshotDirectoryForLaterSnapshots) {
  create_snapshot("daily");
  ASSERT_TRUE(is_ok(run_client(session_->create_directory({}, {kRootInode, "new"}))));
  EXPECT_TRUE(is_ok(resolve_path("/new/.snapshot")));
  EXPECT_TRUE(has_error(resolve_path("/new/.snapshot/later"), ErrorCode::kNotFound));
  create_snapshot("later");
  EXPECT_TRUE(is_ok(resolve_path("/new/.snapshot/later")));
}

TEST_F(SnapshotAdministrationTest, HeldBytesPassToTheEarlierSnapshot) {
  const SnapshotEpoch oldest = create_snapshot("oldest").epoch;
  const auto truncate_file = [&](uint64_t size) {
    EXPECT_TRUE(is_ok(run_client(session_->set_attributes({.inode = file_, .size = size}))));
  };
  truncate_file(kChunkedFileSize - 1);
  create_snapshot("middle");
  truncate_file(0);
  delete_snapshot("middle");
  // Before and after the purge of the history.
  for (const Duration delay : {0s, 10s}) {
    simulator_.run_for(delay);
    EXPECT_EQ(simulator_.run_task(measure_held_bytes(get_connection())).value().at(oldest),
              kChunkedFileSize);
  }
}

class IncompleteSnapshotTest : public ClusterTest {
 protected:
  IncompleteSnapshotTest() {
    simulation::ClusterOptions options = make_options(4);
    options.specification.shards_per_node = 4;
    start_cluster(options);
    create_snapshot("sunday");
    simulator_.run_for(1s);
  }

  void create_snapshot(const std::string& name) {
    EXPECT_TRUE(
        is_ok(simulator_.run_task(admin::create_snapshot(cluster_->get_admin_connection(), name))));
  }
  Result<SnapshotDiff> compute_diff(const std::string& earlier, const std::string& later) {
    return simulator_.run_task(compare_snapshots(cluster_->get_admin_connection(), earlier, later));
  }
};

TEST_F(IncompleteSnapshotTest, SnapshotThatARecoveredShardLacksFailsDiffAndFsck) {
  std::string path;
  int directory_count = 0;
  for (InodeId directory = kRootInode; get_home_shard(directory) != ShardId(1);) {
    path = fmt::format("/shot-{}/", directory_count++);
    directory = run_client(client::create_directories(*session_, {}, path)).value();
  }
  simulator_.run_for(1s);
  const std::vector<NodeId> voters = collect_status().shards[1].voters;
  cluster_->get_host(voters[0]).kill_process();
  create_snapshot("monday");
  for (const NodeId node : {voters[1], voters[2]}) {
    cluster_->get_host(node).cut_power();
    cluster_->get_host(node).get_data_disk().wipe_content();
  }
  for (const NodeId node : voters) cluster_->start_node(node);
  simulator_.run_for(5s);
  const auto plans = plan_recovery(collect_status(), {voters[1], voters[2]}).value();
  for (const RecoveryPlan& plan : plans)
    ASSERT_TRUE(is_ok(simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan))));
  ASSERT_TRUE(is_ok(cluster_->finish_recovery()));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  create_snapshot("tuesday");

  session_ = &client_->process.adopt_object(
      run_client(client::Session::create_session(client_->client)).value());
  const auto resolve_snapshot = [&](const std::string& name) {
    return run_client(client::resolve_path(*session_, {}, path + ".snapshot/" + name));
  };
  EXPECT_TRUE(has_error(resolve_snapshot("sunday"), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(resolve_snapshot("monday"), ErrorCode::kIoError));
  const auto listing = run_client(
      session_->call(ReadDirectoryRequest{.directory = resolve_snapshot("").value().inode}));
  ASSERT_TRUE(is_ok(listing));
  EXPECT_THAT(listing->entries, ElementsAre(testing::Field(&DirectoryEntry::name, "monday"),
                                            testing::Field(&DirectoryEntry::name, "tuesday")));
  EXPECT_TRUE(has_error(compute_diff("monday", "tuesday"), ErrorCode::kCorruptData));
  EXPECT_TRUE(has_error(compute_diff("sunday", "monday"), ErrorCode::kCorruptData));
  EXPECT_TRUE(is_ok(compute_diff("sunday", "tuesday")));
  EXPECT_THAT(format_fsck_text(cluster_->run_fsck()), HasSubstr("incomplete_snapshot"));
  ASSERT_TRUE(
      is_ok(simulator_.run_task(delete_snapshot(cluster_->get_admin_connection(), "monday"))));
  EXPECT_TRUE(cluster_->run_fsck().is_clean());
}

TEST_F(IncompleteSnapshotTest, LaterShardsNeedNotHaveASnapshot) {
  const size_t shard_count = collect_status().shards.size();
  ASSERT_TRUE(is_ok(cluster_->add_node()));
  ASSERT_TRUE(
      wait_for_status([&](const auto& status) { return status.shards.size() > shard_count; }));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  create_snapshot("monday");
  EXPECT_TRUE(is_ok(compute_diff("sunday", "monday")));
  EXPECT_TRUE(cluster_->run_fsck().is_clean());
}

}  // namespace
}  // namespace reelfs::admin
