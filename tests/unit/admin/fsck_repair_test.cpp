// Each kind of damage that a truncated or stale scan of release 0.2.0 can have left.
#include <gmock/gmock.h>

#include "admin/fsck/moved_entries.h"
#include "admin/map_change.h"
#include "admin/snapshot_diff.h"
#include "admin/snapshots.h"
#include "client/session/directory_reader.h"
#include "controller/requests.h"
#include "metadata/content/content_rows.h"
#include "metadata/damage.h"
#include "metadata/lock/lock_list.h"
#include "metadata/repair/messages.h"
#include "unit/admin/fsck_fixture.h"

namespace reelfs::admin {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// /shot is a split directory.
class FsckRepairTest : public FsckTest {
 protected:
  static constexpr size_t kFrameCount = 16;

  FsckRepairTest() {
    for (size_t index = 0; index < kFrameCount; ++index) {
      EXPECT_TRUE(is_ok(run_client(publish_file(fmt::format("/shot/{}", index), 100))));
    }
    shot_ = find_inode("/shot");
    for (const std::string& name : list_names("/shot")) {
      if (find_name_owner(name) != get_home_shard(shot_)) moved_names_.push_back(name);
    }
    EXPECT_GE(moved_names_.size(), 6);
  }

  InodeId find_inode(const std::string& path) {
    return run_client(client::resolve_path(*session_, {}, path)).value_or(Attributes()).inode;
  }
  std::set<std::string> list_names(const std::string& path) {
    const auto entries =
        run_client(client::list_directory(*session_, {}, find_inode(path))).value();
    std::set<std::string> names;
    for (const DirectoryEntry& entry : entries) names.insert(entry.name);
    return names;
  }
  ShardId find_name_owner(const std::string& name) {
    return find_owner(call_shard(get_home_shard(shot_), GetDirectoryLayoutRequest{shot_}),
                      hash_name(shot_, name).hash);
  }

  // Returns the entries of /shot that existed when a split moved their range.
  std::vector<std::string> list_names_of_split() {
    fsck::Context context(cluster_->get_admin_connection(), {});
    const auto buckets = simulator_.run_task(fsck::read_moved_buckets(context, shot_)).value();
    std::vector<std::string> names;
    for (const auto& [hash, bucket] : buckets) names.push_back(bucket.front().name);
    return names;
  }

  // The split has erased the entry without moving it.
  metadata::EntryTarget erase_entry(const std::string& name) {
    const metadata::HashedName entry = hash_name(shot_, name);
    const auto state = call_shard(find_name_owner(name), metadata::PeekEntryRequest{entry});
    apply_effect(find_name_owner(name), metadata::SetEntry{entry});
    return state.target.value_or(metadata::EntryTarget());
  }
  // The split has neither moved nor erased the entry.
  void misplace_entry(const std::string& name) { set_entry(shot_, name, erase_entry(name)); }
  void expect_file_at(const std::string& old_path, const std::string& new_path) {
    published_files_[new_path] = published_files_.extract(old_path).mapped();
  }
  // Returns a name that a split has moved, or would have.
  std::string choose_moved_name(const std::string& prefix) {
    for (char letter = 'a';; ++letter) {
      if (find_name_owner(prefix + letter) != get_home_shard(shot_)) return prefix + letter;
    }
  }

  void repair_damage() { report_ = simulator_.run_task(start_fsck(/*repairs_damage=*/true)); }
  void expect_complete_repair() {
    EXPECT_THAT(find_damage(), testing::Not(IsEmpty()));
    EXPECT_THAT(format_fsck_text(report_), HasSubstr("\nremedy: run 'reelfs fsck --repair'\n"));
    repair_damage();
    EXPECT_TRUE(report_.is_clean()) << format_fsck_text(report_);
    EXPECT_EQ(report_.remedy, "");
    expect_intact_files();
  }
  void expect_refused_repair(std::string_view remedy) {
    repair_damage();
    EXPECT_THAT(report_.repairs, IsEmpty());
    EXPECT_THAT(report_.remedy, HasSubstr(remedy));
  }

  Task<Status> rename_until_stopped(EntryName source, EntryName destination) {
    while (!should_stop_) {
      CO_RETURN_IF_ERROR(co_await session_->rename_entry({}, source, destination));
      std::swap(source, destination);
    }
    co_return Status();
  }
  Task<Status> publish_until_stopped() {
    for (size_t index = 0; !should_stop_; ++index)
      CO_RETURN_IF_ERROR(co_await publish_file(fmt::format("/shot/new-{}", index), 1));
    co_return Status();
  }

  bool should_stop_ = false;
  InodeId shot_;
  std::vector<std::string> moved_names_;
};

// These three are what a forced recovery leaves if it discards a split on one of its shards.
TEST_F(FsckRepairTest, MissingPartitionGivesAnErrorUntilItIsCreatedAgain) {
  for (const std::string& name : list_names("/shot")) {
    if (name == moved_names_[0]) continue;
    ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {shot_, name}))));
    published_files_.erase("/shot/" + name);
  }
  apply_effect(find_name_owner(moved_names_[0]), metadata::RemovePartition{shot_});
  const auto is_reported_as_damage = [&](auto task) {
    const auto reply = start_on_loop(client_->process.get_main_loop(), std::move(task));
    simulator_.run_for(2s);
    return reply.is_ready() &&
           has_error(simulator_.run_task(reply.get_value()), ErrorCode::kCorruptData);
  };
  EXPECT_TRUE(is_reported_as_damage(session_->call(GetAttributesRequest{shot_})));
  EXPECT_TRUE(is_reported_as_damage(client::list_directory(*session_, {}, shot_)));
  EXPECT_TRUE(is_reported_as_damage(session_->remove_entry({}, {shot_, moved_names_[0]})));
  ASSERT_TRUE(is_reported_as_damage(
      session_->remove_entry({}, {kRootInode, "shot"}, RemoveKind::kDirectory)));
  expect_complete_repair();
}

TEST_F(FsckRepairTest, RestoresTheNamesOfADiscardedSplitExceptThoseOfMovedAndRemovedFiles) {
  const std::vector<std::string> names = list_names_of_split();
  ASSERT_GE(names.size(), 1);
  const ShardId shard = find_name_owner(names[0]);
  for (const std::string& name : moved_names_) {
    if (name == names[0] || find_name_owner(name) != shard) continue;
    ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, {shot_, name}, {outer_, name}))));
    expect_file_at("/shot/" + name, "/outer/" + name);
  }
  const std::set<std::string> expected_names = list_names("/shot");
  erase_entry(names[0]);
  apply_effect(shard, metadata::RemovePartition{shot_});
  expect_complete_repair();
  EXPECT_EQ(list_names("/shot"), expected_names);
  EXPECT_EQ(find_inode("/lost+found"), InodeId());
}

TEST_F(FsckRepairTest, NoSplitMovesEntriesOntoMisplacedOnes) {
  const std::string name = list_names_of_split().at(0);
  const ShardId shard = find_name_owner(name);
  const metadata::HashedName entry = hash_name(shot_, name);
  apply_effect(shard, metadata::RemovePartition{shot_});
  const metadata::AdoptPartition adoption{
      shot_, {.previous_owners = {get_home_shard(shot_)}}, {{entry.hash, {{.name = name}}}}};
  const metadata::PrepareRequest request{
      {.attempt = {{ShardId(999)}}, .steps = {.shard = shard, .effects = {adoption}}}};
  const auto intent = simulator_.run_task(node_process_.get_main_loop(),
                                          connection_->get_router().call_leader(shard, request));
  EXPECT_TRUE(has_error(intent, ErrorCode::kCorruptData));
}

TEST_F(FsckRepairTest, RepairsMoreRowsThanOneScanKeeps) {
  const std::set<std::string> expected_names = list_names("/shot");
  const std::string lost_name = list_names_of_split().at(0);
  const ShardId shard = find_name_owner(lost_name);
  erase_entry(lost_name);
  apply_effect(shard, metadata::RemovePartition{shot_});
  for (const std::string& name : moved_names_) {
    if (find_name_owner(name) != shard) misplace_entry(name);
  }
  FsckOptions options{.recheck_delay = 100ms, .maximum_suspect_count = 1};
  report_ = simulator_.run_task(run_fsck(cluster_->get_admin_connection(), options));
  EXPECT_THAT(format_fsck_text(report_), HasSubstr("unchecked: the check of the tree"));
  options.repairs_damage = true;
  report_ = simulator_.run_task(run_fsck(cluster_->get_admin_connection(), options));
  EXPECT_TRUE(report_.is_clean()) << format_fsck_text(report_);
  EXPECT_EQ(list_names("/shot"), expected_names);
  EXPECT_EQ(find_inode("/lost+found"), InodeId());
  expect_intact_files();
}

TEST_F(FsckRepairTest, RemovesMoreEntriesOfNewInodesThanOneScanRechecks) {
  for (uint64_t index = 0; index < 40; ++index) {
    const auto inode = make_shard_scoped_id<InodeId>(kRootShard, 1'000'000'000 + index);
    set_entry(outer_, fmt::format("dangling{}", index), metadata::EntryTarget{.inode = inode});
  }
  report_ = simulator_.run_task(
      run_fsck(cluster_->get_admin_connection(),
               {.recheck_delay = 100ms, .maximum_new_target_count = 1, .repairs_damage = true}));
  EXPECT_TRUE(report_.is_clean()) << format_fsck_text(report_);
}

// The home shard and the receiver have lost the split of a third shard.
TEST_F(FsckRepairTest, RestoresTheNamesOfARangeThatAPartitionRegains) {
  const std::string name = list_names_of_split().at(0);
  const metadata::HashedName entry = hash_name(shot_, name);
  const ShardId shard = find_name_owner(name);
  for (const std::string& other : moved_names_) {
    if (find_name_owner(other) != shard || hash_name(shot_, other).hash <= entry.hash) continue;
    ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {shot_, other}))));
    published_files_.erase("/shot/" + other);
  }
  apply_effect(shard, metadata::ShrinkPartition{shot_, entry.hash, 1});
  expect_complete_repair();
}

// Replaces /shot with a directory that has split incrementally.
class FsckSliceRepairTest : public FsckRepairTest {
 protected:
  void SetUp() override {
    simulator_.get_hooks().set_path_probability("metadata.split_incrementally", 1);
    remove_shot();
    for (int index = 0; index < 6; ++index)
      ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/shot/{}", index), 100))));
    simulator_.run_for(3s);
    shot_ = find_inode("/shot");
    ASSERT_GE(list_names_of_split().size(), 2);
  }
  void remove_shot() {
    for (const std::string& name : list_names("/shot")) {
      ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {shot_, name}))));
      published_files_.erase("/shot/" + name);
    }
    ASSERT_TRUE(is_ok(
        run_client(session_->remove_entry({}, {kRootInode, "shot"}, RemoveKind::kDirectory))));
  }
};

TEST_F(FsckSliceRepairTest, RestoresTheNamesOfDiscardedSlicesInPages) {
  simulator_.get_hooks().set_path_probability("fsck.restore_names_singly", 1);
  const std::set<std::string> expected_names = list_names("/shot");
  std::map<ShardId, std::vector<std::string>> names_by_shard;
  for (const std::string& name : list_names_of_split()) {
    if (expected_names.contains(name)) names_by_shard[find_name_owner(name)].push_back(name);
  }
  for (const auto& [shard, names] : names_by_shard) {
    for (const std::string& name : names) erase_entry(name);
    apply_effect(shard, metadata::RemovePartition{shot_});
  }
  expect_complete_repair();
  EXPECT_EQ(list_names("/shot"), expected_names);
  EXPECT_EQ(find_inode("/lost+found"), InodeId());
}

TEST_F(FsckSliceRepairTest, RemovalOfADirectoryErasesItsMovedSlices) {
  remove_shot();
  simulator_.run_for(1s);
  EXPECT_THAT(list_names_of_split(), IsEmpty());
}

TEST_F(FsckRepairTest, RemovalOfADirectoryErasesItsMovedEntries) {
  ASSERT_THAT(list_names_of_split(), testing::Not(IsEmpty()));
  for (const std::string& name : list_names("/shot"))
    ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {shot_, name}))));
  ASSERT_TRUE(
      is_ok(run_client(session_->remove_entry({}, {kRootInode, "shot"}, RemoveKind::kDirectory))));
  EXPECT_THAT(list_names_of_split(), IsEmpty());
}

TEST_F(FsckRepairTest, ReclamationStaysSuspendedWhileAFileWithASurplusNameIsRenamed) {
  ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(
      simulator_.run_task(change_cluster_map(connection, controller::AnnounceRecoveryRequest()))));
  const auto state =
      call_shard(get_home_shard(inner_), metadata::PeekEntryRequest{hash_name(inner_, "frame")});
  set_entry(outer_, "surplus", state.target);
  const auto renames =
      start_on_loop(client_->process.get_main_loop(),
                    rename_until_stopped({inner_, "frame"}, {shot_, choose_moved_name("frame")}));
  for (int attempt = 0; attempt < 20 && !HasFailure(); ++attempt) {
    // The two directories are then read at different times.
    simulator_.run_task(run_fsck(
        connection, {.recheck_delay = 100ms, .parallel_shard_count = 1, .repairs_damage = true}));
    EXPECT_TRUE(connection.get_map().awaits_link_repair ||
                run_client(session_->get_attributes(file_))->link_count == 2)
        << "attempt " << attempt;
  }
  should_stop_ = true;
  ASSERT_TRUE(is_ok(simulator_.run_task(renames.get_value())));
  repair_damage();
  EXPECT_TRUE(report_.is_clean()) << format_fsck_text(report_);
}

TEST_F(FsckRepairTest, ChangesOfNewerFilesDoNotDelayTheEndOfARecovery) {
  ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(
      simulator_.run_task(change_cluster_map(connection, controller::AnnounceRecoveryRequest()))));
  const auto changes = start_on_loop(client_->process.get_main_loop(), publish_until_stopped());
  repair_damage();
  EXPECT_FALSE(connection.get_map().awaits_link_repair) << format_fsck_text(report_);
  should_stop_ = true;
  EXPECT_TRUE(is_ok(simulator_.run_task(changes.get_value())));
}

TEST_F(FsckRepairTest, RemovesAPartitionThatTheLayoutLacks) {
  const metadata::HashedName name = hash_name(inner_, "frame");
  const ShardId shard((get_home_shard(inner_).value + 1) % connection_->get_map().shards.size());
  apply_effect(inner_, metadata::ShrinkPartition{inner_, name.hash, 1});
  apply_effect(shard, metadata::AdoptPartition{
                          inner_, {.start = name.hash}, {{name.hash, {{"frame", {file_}}}}}});
  repair_damage();
  ASSERT_TRUE(report_.is_clean()) << format_fsck_text(report_);
  expect_intact_files();
}

TEST_F(FsckRepairTest, ShrinksAPartitionThatOverlapsTheNextOne) {
  const NameHash hash = hash_name(inner_, "frame").hash;
  const ShardId shard((get_home_shard(inner_).value + 1) % connection_->get_map().shards.size());
  apply_effect(shard, metadata::AdoptPartition{inner_, {.start = hash}});
  apply_effect(inner_, metadata::ExtendLayout{inner_, {{hash, shard}}});
  expect_complete_repair();
}

TEST_F(FsckRepairTest, ReconnectsMisplacedFilesAndDirectoriesUnderTheirNames) {
  const std::string subdirectory = choose_moved_name("layer-");
  ASSERT_TRUE(is_ok(run_client(publish_file("/shot/" + subdirectory + "/frame", 100))));
  const std::set<std::string> names = list_names("/shot");
  misplace_entry(subdirectory);
  for (const std::string& name : moved_names_) misplace_entry(name);
  EXPECT_TRUE(has_error(run_client(read_published_files()), ErrorCode::kNotFound));
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kMisplacedEntry));
  expect_complete_repair();
  EXPECT_EQ(list_names("/shot"), names);
  EXPECT_EQ(report_.repairs.size(), moved_names_.size() + 1);
  EXPECT_THAT(report_.repairs, Contains(HasSubstr("added '/shot/" + subdirectory + "'")));
  repair_damage();
  EXPECT_THAT(report_.repairs, IsEmpty());
}

TEST_F(FsckRepairTest, KeepsBothFilesIfTheNameHasBeenUsedAgain) {
  const std::string path = "/shot/" + choose_moved_name(std::string(kMaximumNameLength - 1, 'x'));
  const std::string stem = path.substr(0, path.size() - std::string(".recovered-1").size());
  ASSERT_TRUE(is_ok(run_client(publish_file(path, 100))));
  misplace_entry(path.substr(std::string("/shot/").size()));
  expect_file_at(path, stem + ".recovered-2");
  ASSERT_TRUE(is_ok(run_client(publish_file(path, 100))));
  ASSERT_TRUE(is_ok(run_client(publish_file(stem + ".recovered-1", 100))));
  expect_complete_repair();
}

TEST_F(FsckRepairTest, DropsTheOldCopyOfAnEntryThatWasMoved) {
  for (const std::string& name : std::span(moved_names_).first(3)) {
    const InodeId inode = find_inode("/shot/" + name);
    set_entry(shot_, name, {{inode}});
  }
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {shot_, moved_names_[0]}))));
  published_files_.erase("/shot/" + moved_names_[0]);
  ASSERT_TRUE(
      is_ok(run_client(session_->rename_entry({}, {shot_, moved_names_[1]}, {outer_, "moved"}))));
  expect_file_at("/shot/" + moved_names_[1], "/outer/moved");
  simulator_.run_for(1min);
  const std::set<std::string> names = list_names("/shot");
  expect_complete_repair();
  EXPECT_EQ(list_names("/shot"), names);
}

TEST_F(FsckRepairTest, PutsInodesWithoutANameIntoLostAndFound) {
  const InodeId linked = find_inode("/shot/" + moved_names_[1]);
  ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, linked, {kRootInode, "link"}))));
  for (const std::string& name : std::span(moved_names_).first(2)) {
    expect_file_at("/shot/" + name,
                   fmt::format("/lost+found/{}-{}", shot_, erase_entry(name).inode));
  }
  set_entry(outer_, "inner", std::nullopt);
  expect_file_at("/outer/inner/frame", fmt::format("/lost+found/{}-{}/frame", outer_, inner_));
  expect_complete_repair();
  EXPECT_THAT(report_.repairs, Contains(HasSubstr("from '/shot/'")));
  EXPECT_EQ(run_client(session_->get_attributes(linked))->link_count, 2);
  EXPECT_EQ(run_client(session_->get_attributes(find_inode("/lost+found")))->mode, 0700);
}

TEST_F(FsckRepairTest, AvoidsALostAndFoundThatOtherUsersCanEnter) {
  ASSERT_TRUE(is_ok(run_client(session_->create_directory({}, {kRootInode, "lost+found"}))));
  const InodeId inode = erase_entry(moved_names_[0]).inode;
  expect_file_at("/shot/" + moved_names_[0], fmt::format("/lost+found.1/{}-{}", shot_, inode));
  expect_complete_repair();
}

TEST_F(FsckRepairTest, RecoversTheEntriesOfRemovedDirectories) {
  // One has lost its partition, and the other has kept it.
  apply_effect(outer_, metadata::RemovePartition{outer_});
  set_entry(kRootInode, "outer", std::nullopt);
  for (const InodeId directory : {outer_, inner_}) {
    apply_effect(directory, metadata::AddToLinkCount{directory, -1});
  }
  expect_file_at("/outer/inner/frame", fmt::format("/lost+found/{}-{}-frame", inner_, file_));
  expect_complete_repair();
}

TEST_F(FsckRepairTest, RevivedNameOfAFileBecomesAHardLink) {
  set_entry(inner_, "frame.tmp", {{file_}});
  expect_complete_repair();
  EXPECT_THAT(list_names("/outer/inner"), ElementsAre("frame", "frame.tmp"));
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {inner_, "frame.tmp"}))));
  simulator_.run_for(1min);
  expect_intact_files();
}

TEST_F(FsckRepairTest, RemovesRevivedNamesOfDirectoriesAndOfDeletedFiles) {
  set_entry(inner_, "old name", {{outer_, FileType::kDirectory}});
  set_entry(inner_, "deleted", {{make_shard_scoped_id<InodeId>(ShardId(1), 999'999)}});
  expect_complete_repair();
  EXPECT_THAT(list_names("/outer/inner"), ElementsAre("frame"));
}

TEST_F(FsckRepairTest, CorrectsAParentPointer) {
  apply_effect(inner_, metadata::SetParent{inner_, shot_});
  expect_complete_repair();
}

TEST_F(FsckRepairTest, DiffOfASnapshotFromBeforeTheRepairFindsFilesBelowAWrongParentPointer) {
  ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(create_snapshot(connection, "monday"))));
  apply_effect(inner_, metadata::SetParent{inner_, shot_});
  ASSERT_TRUE(is_ok(run_client(session_->create_entry({.entry = {inner_, "new"}}))));
  ASSERT_TRUE(is_ok(simulator_.run_task(create_snapshot(connection, "tuesday"))));
  expect_complete_repair();
  const auto diff = simulator_.run_task(compare_snapshots(connection, "monday", "tuesday"));
  ASSERT_TRUE(is_ok(diff));
  EXPECT_THAT(diff->changed_paths, ElementsAre("outer/inner", "outer/inner/new"));
}

TEST_F(FsckRepairTest, DiffOfASnapshotFromBeforeTheRepairFindsChangesBelowASurplusName) {
  ClusterConnection& connection = cluster_->get_admin_connection();
  const InodeId former_parent =
      run_client(client::create_directories(*session_, {}, "/former")).value();
  const auto diff_after_create = [&](const std::string& earlier_name, const std::string& name) {
    EXPECT_TRUE(is_ok(run_client(session_->create_entry({.entry = {inner_, name}}))));
    EXPECT_TRUE(is_ok(simulator_.run_task(create_snapshot(connection, name))));
    return simulator_.run_task(compare_snapshots(connection, earlier_name, name));
  };
  set_entry(former_parent, "inner", {{inner_, FileType::kDirectory}});
  ASSERT_TRUE(is_ok(simulator_.run_task(create_snapshot(connection, "monday"))));
  ASSERT_TRUE(is_ok(
      simulator_.run_task(change_cluster_map(connection, controller::AnnounceRecoveryRequest()))));
  const SnapshotDiff diff = diff_after_create("monday", "tuesday").value();
  EXPECT_THAT(diff.changed_paths, ElementsAre("former/inner", "former/inner/tuesday", "outer/inner",
                                              "outer/inner/tuesday"));
  set_entry(inner_, "loop", {{outer_, FileType::kDirectory}});
  EXPECT_TRUE(has_error(diff_after_create("tuesday", "wednesday"), ErrorCode::kCorruptData));
  expect_complete_repair();
  ASSERT_TRUE(is_ok(simulator_.run_task(create_snapshot(connection, "thursday"))));
  // The root, /outer and /outer/inner.
  EXPECT_EQ(diff_after_create("thursday", "friday").value().listed_directory_count, 3);
}

TEST_F(FsckRepairTest, DiffFindsAHardLinkWithoutListingUnrelatedDirectories) {
  constexpr size_t kUnrelatedCount = 20;
  ClusterConnection& connection = cluster_->get_admin_connection();
  InodeId directory;
  for (size_t index = 0; index <= kUnrelatedCount; ++index)
    directory = run_client(session_->create_directory({}, {outer_, std::to_string(index)}))->inode;
  ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, file_, {directory, "old"}))));
  ASSERT_TRUE(is_ok(simulator_.run_task(create_snapshot(connection, "monday"))));
  ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, file_, {inner_, "new"}))));
  ASSERT_TRUE(is_ok(simulator_.run_task(create_snapshot(connection, "tuesday"))));
  const auto diff = simulator_.run_task(compare_snapshots(connection, "monday", "tuesday"));
  ASSERT_TRUE(is_ok(diff));
  EXPECT_THAT(diff->changed_paths,
              ElementsAre("outer/20/old", "outer/inner", "outer/inner/frame", "outer/inner/new"));
  EXPECT_LT(diff->listed_directory_count, kUnrelatedCount);
}

TEST_F(FsckRepairTest, DoesNotMakeADirectoryItsOwnAncestor) {
  set_entry(kRootInode, "outer", std::nullopt);
  set_entry(inner_, "outer", {{outer_, FileType::kDirectory}});
  expect_file_at("/outer/inner/frame",
                 fmt::format("/lost+found/{}-{}-outer/inner/frame", kRootInode, outer_));
  expect_complete_repair();
}

TEST_F(FsckRepairTest, BreaksALoopAtItsLowestInode) {
  set_entry(kRootInode, "outer", std::nullopt);
  set_entry(inner_, "outer", {{outer_, FileType::kDirectory}});
  apply_effect(outer_, metadata::SetParent{outer_, inner_});
  expect_file_at("/outer/inner/frame",
                 outer_ < inner_
                     ? fmt::format("/lost+found/{}-{}-outer/inner/frame", inner_, outer_)
                     : fmt::format("/lost+found/{}-{}-inner/frame", outer_, inner_));
  expect_complete_repair();
}

TEST_F(FsckRepairTest, CorrectsCountsAndPermissionsAfterWhichTheDirectorySplits) {
  apply_effect(inner_, metadata::SetEntryCounts{inner_, 3, 1});
  apply_effect(outer_, metadata::SetPartitionPermissions{outer_, {}});
  const auto publish_frames = [&](size_t first_index) {
    for (size_t index = first_index; index < first_index + 6; ++index) {
      ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/outer/inner/{}", index), 100))));
    }
    simulator_.run_for(15s);
  };
  publish_frames(0);
  EXPECT_EQ(call_shard(get_home_shard(inner_), GetDirectoryLayoutRequest{inner_}).size(), 1);
  expect_complete_repair();
  publish_frames(6);
  EXPECT_GT(call_shard(get_home_shard(inner_), GetDirectoryLayoutRequest{inner_}).size(), 1);
  expect_intact_files();
}

TEST_F(FsckRepairTest, ErasesBlocksBeyondTheSizeAndBlocksOfADeletedFile) {
  using metadata::file::kBlockSize;
  const ShardId shard = get_home_shard(file_);
  for (const InodeId inode : {file_, make_shard_scoped_id<InodeId>(shard, 999'999)}) {
    const metadata::file::ExtentList extents{
        {3 * kBlockSize, 10, 0, {.id = {.inode = inode}, .size = 10}}};
    store_row_on_all_replicas(shard, metadata::file::make_block_key(inode, 3),
                              encode_value(extents));
  }
  EXPECT_THAT(find_damage(), Contains(DamageKind::kWrongBlocks));
  expect_complete_repair();
  EXPECT_EQ(report_.repairs.size(), 2);
  EXPECT_EQ(report_.chunk_count, 1);
  const auto attributes =
      run_client(session_->set_attributes({.inode = file_, .size = 4 * kBlockSize}));
  EXPECT_EQ(attributes.value().allocated_bytes, kChunkedFileSize);
}

TEST_F(FsckRepairTest, ReleasesTheLockOfAnEndedSession) {
  client::Session& ended_session = client_->process.adopt_object(
      run_client(client::Session::create_session(client_->client)).value());
  const SessionId session = ended_session.get_id();
  call_shard(get_home_shard(session), CloseSessionRequest{session});
  simulator_.run_for(30s);
  const ShardId shard = get_home_shard(file_);
  const metadata::Key locks_key(metadata::Table::kFileLocks, file_.value);
  store_row_on_all_replicas(shard, locks_key,
                            encode_value(metadata::file::LockList{{.session = session}}));
  store_row_on_all_replicas(
      shard, metadata::Key(metadata::Table::kLockedInode, session.value, file_.value),
      encode_value(rpc::Empty()));
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kUnpurgedSession));
  expect_complete_repair();
  EXPECT_THAT(call_shard(shard, server::HashRowsRequest{{std::string(locks_key)}}),
              ElementsAre(std::nullopt));
}

TEST_F(FsckRepairTest, DamagedClusterKeepsServingAndLosesNothingMore) {
  const ShardId other_shard(get_home_shard(inner_) == ShardId(0) ? 1 : 0);
  for (const char* name : {"removed", "renamed"}) {
    set_entry(inner_, name, {{make_shard_scoped_id<InodeId>(other_shard, 999'999)}});
  }
  apply_effect(inner_, metadata::SetEntryCounts{inner_});
  EXPECT_TRUE(has_error(run_client(session_->lookup_entry({}, {inner_, "removed"})),
                        ErrorCode::kCorruptData));
  EXPECT_TRUE(is_ok(run_client(session_->remove_entry({}, {inner_, "removed"}))));
  EXPECT_TRUE(is_ok(run_client(session_->rename_entry({}, {inner_, "renamed"}, {inner_, "new"}))));
  EXPECT_TRUE(
      has_error(run_client(session_->remove_entry({}, {outer_, "inner"}, RemoveKind::kDirectory)),
                ErrorCode::kCorruptData));
  EXPECT_GE(simulator_.get_hooks().get_coverage_count(metadata::kDamageCoverageName), 4);
  expect_complete_repair();
}

TEST_F(FsckRepairTest, ChangesNothingWhileAReplicaIsUncheckedOrDivergent) {
  misplace_entry(moved_names_[0]);
  cluster_->get_host(NodeId(1)).kill_process();
  expect_refused_repair("'unchecked'");
  cluster_->start_node(NodeId(1));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  store_row(NodeId(2), kRootShard, metadata::Key(metadata::Table::kInlineData, 777'777), "other");
  expect_refused_repair("divergent replica");
}

using ParticipantDeathTest = FsckTest;

TEST_F(ParticipantDeathTest, AbortsOnAnIntentThatItsRecoveryHasMissed) {
  const metadata::IntentId intent{{kRootShard, Term(1), 777'777}};
  store_row_on_all_replicas(kRootShard, metadata::make_intent_key(intent),
                            encode_value(metadata::IntentRow()));
  EXPECT_DEATH(call_shard(kRootShard, metadata::ResolveRequest{intent}), "holds no locks");
}

TEST_F(FsckRepairTest, RequestFailsOnceItsInodeHasChanged) {
  const InodeId inode = erase_entry(moved_names_[0]).inode;
  const ShardId shard = get_home_shard(inode);
  const metadata::repair::RepairLinksRequest request{
      inode, call_shard(shard, server::HashRowsRequest{
                                   {std::string(metadata::make_inode_key(inode))}})[0]};
  repair_damage();
  EXPECT_TRUE(has_error(simulator_.run_task(node_process_.get_main_loop(),
                                            connection_->get_router().call_leader(shard, request)),
                        ErrorCode::kStaleInode));
  EXPECT_EQ(list_names("/lost+found").size(), 1);
}

TEST_F(FsckRepairTest, InterruptedAndConcurrentRepairsUnderLoadRepairEachInodeOnce) {
  for (const std::string& name : std::span(moved_names_).first(3)) {
    expect_file_at("/shot/" + name,
                   fmt::format("/lost+found/{}-{}", shot_, erase_entry(name).inode));
  }
  for (const std::string& name : std::span(moved_names_).subspan(3)) misplace_entry(name);
  for (int index = 0; index < 2; ++index)
    client_->process.get_main_loop().spawn_task(shuffle_entries());
  // Two repairs run at once, and both are cancelled when either has made its first change.
  for (int round = 0; round < 2; ++round) {
    bool has_repaired = false;
    const FsckOptions options{.recheck_delay = 100ms,
                              .repairs_damage = true,
                              .report_repair = [&](const auto& /*line*/) { has_repaired = true; }};
    TaskScope repairs;
    for (int index = 0; index < 2; ++index) {
      repairs.spawn_task(run_fsck(cluster_->get_admin_connection(), options));
    }
    ASSERT_TRUE(simulator_.run_until([&] { return has_repaired; }, 1min));
  }
  expect_complete_repair();
  EXPECT_EQ(list_names("/lost+found").size(), 3);
  EXPECT_EQ(list_names("/shot").size(), kFrameCount - 3);
}

}  // namespace
}  // namespace reelfs::admin
