// What the trash keeps, and what undelete restores.
#include "admin/trash.h"

#include <gmock/gmock.h>

#include "admin/row_scan.h"
#include "metadata/messages.h"
#include "metadata/trash/messages.h"
#include "simulation/trash_check.h"
#include "simulation/usage_check.h"
#include "unit/admin/fsck_fixture.h"

namespace reelfs::admin {
namespace {

using std::chrono_literals::operator""h;
using metadata::trash::TrashRow;

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kSmallDiskBytes = 64 * kMebibyte;

class TrashTest : public FsckTest {
 protected:
  explicit TrashTest(size_t node_count = 3) : FsckTest(node_count) {
    EXPECT_TRUE(is_ok(simulation::set_trash_retention(*cluster_, 1h)));
  }

  Result<Attributes> find_path(const std::string& path) {
    return run_client(client::resolve_path(*session_, {}, path));
  }
  void remove_path(const std::string& path, RemoveKind kind = RemoveKind::kFile) {
    const size_t separator = path.rfind('/');
    const EntryName entry{find_path(path.substr(0, separator + 1)).value().inode,
                          path.substr(separator + 1)};
    ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, entry, kind))));
  }
  void remove_outer_tree() {
    remove_path("/outer/inner/frame");
    remove_path("/outer/inner", RemoveKind::kDirectory);
    remove_path("/outer", RemoveKind::kDirectory);
  }
  UndeleteReport undelete_path(const std::string& path, Duration maximum_age = 1h) {
    return simulator_.run_task(undelete_tree(cluster_->get_admin_connection(), {path, maximum_age}))
        .value();
  }
  bool is_reclaimed(InodeId inode) {
    return has_error(run_client(session_->get_attributes(inode)), ErrorCode::kStaleInode);
  }
  void set_disk_capacities(uint64_t byte_count) {
    for (const uint32_t node : {0, 1, 2})
      cluster_->get_host(NodeId(node)).get_data_disk().set_capacity(byte_count);
  }
  // Removes files of 1 MiB that use two thirds of the available space, and returns their number.
  uint64_t fill_trash() {
    simulator_.run_for(5s);
    const uint64_t file_count = collect_status().capacity.available_bytes * 2 / 3 / kMebibyte;
    for (uint64_t index = 0; index < file_count; ++index) {
      const std::string path = fmt::format("/old{}", index);
      EXPECT_TRUE(is_ok(run_client(publish_file(path, kMebibyte))));
      remove_path(path);
      published_files_.erase(path);
    }
    simulator_.run_for(10s);
    return file_count;
  }
  std::vector<TrashRow> list_trash_rows() {
    std::vector<TrashRow> rows;
    const auto add_row = [&](const storage::Row& row) {
      rows.push_back(storage::decode_row<TrashRow>(row.value));
      return true;
    };
    ClusterConnection& connection = cluster_->get_admin_connection();
    const std::shared_ptr<const ClusterMap> map = connection.share_map();
    for (const ShardInfo& shard : map->shards) {
      EXPECT_TRUE(is_ok(simulator_.run_task(
          visit_rows(connection, shard.id, metadata::Key(metadata::Table::kTrash), 10s, add_row))));
    }
    return rows;
  }
};

TEST_F(TrashTest, RestoresATreeAfterTheLossOfPowerAndOfANode) {
  ASSERT_TRUE(is_ok(run_client(
      session_->set_attributes({.inode = inner_, .mode = 02750, .user = UserId(1234)}))));
  remove_outer_tree();
  EXPECT_TRUE(find_damage().empty());
  EXPECT_TRUE(is_ok(simulation::wait_for_correct_usage(*cluster_)));
  for (const uint32_t node : {0, 1, 2}) cluster_->get_host(NodeId(node)).cut_power();
  simulator_.run_for(1s);
  for (const uint32_t node : {0, 1, 2}) cluster_->start_node(NodeId(node));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  // The leader of the controller is lost in one of the rounds.
  for (const uint32_t node : {0, 1, 2}) {
    cluster_->get_host(NodeId(node)).kill_process();
    simulator_.run_for(40s);
    cluster_->start_node(NodeId(node));
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  }
  EXPECT_THAT(format_status_text(collect_status()),
              testing::HasSubstr("4.9 KiB in 1 files, kept for 60m\n"));

  const UndeleteReport report = undelete_path("outer");
  EXPECT_EQ(report.file_count, 1);
  EXPECT_EQ(report.directory_count, 2);
  EXPECT_EQ(find_path("/outer/inner/frame").value().inode, file_);
  EXPECT_EQ(find_path("/outer/inner").value().mode, 02750);
  EXPECT_EQ(find_path("/outer/inner").value().user, UserId(1234));
  EXPECT_EQ(collect_status().trash.stored_bytes, 0);
  EXPECT_TRUE(is_ok(simulation::wait_for_correct_usage(*cluster_)));
  ASSERT_TRUE(is_ok(simulation::set_trash_retention(*cluster_, 0s)));
  simulator_.run_for(1min);
  expect_intact_files();
}

TEST_F(TrashTest, SelectsByPathAndAgeAndFollowsAMovedDirectory) {
  for (const char* path : {"/outer/inner/old", "/outer/inner2/frame", "/outer/inner/other"})
    ASSERT_TRUE(is_ok(run_client(publish_file(path, 10))));
  remove_path("/outer/inner/old");
  simulator_.run_for(1min);
  for (const char* path : {"/outer/inner/frame", "/outer/inner2/frame", "/outer/inner/other"})
    remove_path(path);
  remove_path("/outer/inner", RemoveKind::kDirectory);
  ASSERT_TRUE(
      is_ok(run_client(session_->rename_entry({}, {kRootInode, "outer"}, {kRootInode, "moved"}))));

  EXPECT_EQ(undelete_path("/outer").file_count, 0);
  EXPECT_EQ(undelete_path("/moved/inner/frame").file_count, 1);
  EXPECT_FALSE(find_path("/moved/inner/other").has_value());
  EXPECT_EQ(undelete_path("/moved/inner", 30s).file_count, 1);
  EXPECT_TRUE(find_path("/moved/inner/other").has_value());
  EXPECT_FALSE(find_path("/moved/inner/old").has_value());
  EXPECT_FALSE(find_path("/moved/inner2/frame").has_value());
  EXPECT_EQ(undelete_path("/").file_count, 2);
  EXPECT_TRUE(find_damage().empty());
}

TEST_F(TrashTest, RestoresTheLastReplacedFileBesideItsReplacement) {
  const InodeId second = run_client(publish_file("/outer/inner/frame", 10)).value();
  ASSERT_TRUE(is_ok(run_client(publish_file("/outer/inner/frame", 20))));
  EXPECT_EQ(undelete_path("/outer").older_version_count, 1);
  EXPECT_EQ(find_path(fmt::format("/outer/inner/frame.undeleted-{}", second.value)).value().inode,
            second);
  expect_intact_files();
}

TEST_F(TrashTest, FileThatAnNfsClientRenamedBeforeItsRemovalKeepsItsName) {
  const std::string temporary_name = ".nfs000000000012abcd00000001";
  const InodeId directory = find_path("/outer/inner").value().inode;
  const InodeId file = find_path("/outer/inner/frame").value().inode;
  ASSERT_TRUE(is_ok(
      run_client(session_->rename_entry({}, {directory, "frame"}, {directory, temporary_name}))));
  remove_path("/outer/inner/" + temporary_name);
  EXPECT_EQ(undelete_path("/outer/inner/frame").file_count, 1);
  EXPECT_EQ(find_path("/outer/inner/frame").value().inode, file);
}

TEST_F(TrashTest, LastFileOfAPathPrecedesAnEarlierDirectory) {
  remove_path("/outer/inner/frame");
  remove_path("/outer/inner", RemoveKind::kDirectory);
  simulator_.run_for(1s);
  const InodeId file = run_client(publish_file("/outer/inner", 10)).value();
  remove_path("/outer/inner");
  undelete_path("/outer");
  EXPECT_EQ(find_path("/outer/inner").value().inode, file);
  EXPECT_EQ(find_path(fmt::format("/outer/inner.undeleted-{}/frame", inner_.value)).value().inode,
            file_);
}

TEST_F(TrashTest, LiveDirectoryGetsTheFilesAlthoughARemovedFileHadItsName) {
  remove_path("/outer/inner/frame");
  remove_path("/outer/inner", RemoveKind::kDirectory);
  simulator_.run_for(1s);
  ASSERT_TRUE(is_ok(run_client(publish_file("/outer/inner", 10))));
  remove_path("/outer/inner");
  ASSERT_TRUE(is_ok(run_client(publish_file("/outer/inner/new", 10))));
  undelete_path("/outer");
  EXPECT_EQ(find_path("/outer/inner/frame").value_or(Attributes()).inode, file_);
}

TEST_F(TrashTest, DirectoryOfAnotherOwnerGetsNoFile) {
  remove_outer_tree();
  const InodeId outer = run_client(client::create_directories(*session_, {}, "/outer")).value();
  ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = outer, .user = UserId(7)}))));
  EXPECT_EQ(undelete_path("/outer").failure_count, 0);
  EXPECT_FALSE(find_path("/outer/inner").has_value());
  EXPECT_TRUE(find_path(fmt::format("/outer.undeleted-{}/inner/frame", outer_.value)).has_value());
}

TEST_F(TrashTest, FileExpiresByMonotonicTime) {
  ASSERT_TRUE(is_ok(simulation::set_trash_retention(*cluster_, 2min)));
  remove_path("/outer/inner/frame");
  for (const uint32_t node : {0, 1, 2}) cluster_->get_host(NodeId(node)).shift_wall_clock(48h);
  simulator_.run_for(119s);
  EXPECT_EQ(collect_status().trash.file_count, 1);
  simulator_.run_for(1min);
  EXPECT_TRUE(is_reclaimed(file_));
  EXPECT_EQ(undelete_path("/", 100h).file_count, 0);
  EXPECT_TRUE(find_damage().empty());
}

TEST_F(TrashTest, AnonymousFileStaysInTheTrashAlthoughACycleHasListedIt) {
  const CreateRequest create{.entry = {inner_, "anonymous"}, .is_anonymous = true};
  const InodeId inode = run_client(session_->create_entry(create)).value().inode;
  ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, inode, {inner_, "linked"}))));
  remove_path("/outer/inner/linked");
  simulator_.run_for(2min);
  EXPECT_EQ(undelete_path("/outer").file_count, 1);
  EXPECT_TRUE(find_damage().empty());
}

TEST_F(TrashTest, BurstOfWritesWaitsForTheSpaceOfTheTrash) {
  set_disk_capacities(kSmallDiskBytes);
  const uint64_t file_count = fill_trash();
  for (uint64_t index = 0; index < file_count; ++index)
    ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/new{}", index), kMebibyte)))) << index;
  expect_intact_files();
}

TEST_F(TrashTest, AllocationCountsTheSpaceOfTheTrash) {
  set_disk_capacities(kSmallDiskBytes);
  const uint64_t trash_bytes = fill_trash() * kMebibyte;
  const auto file = run_client(session_->create_file({}, {kRootInode, "allocated"})).value();
  EXPECT_TRUE(is_ok(run_client(file->allocate_range({.length = trash_bytes}))));
  EXPECT_TRUE(has_error(run_client(file->allocate_range({.length = 4 * trash_bytes})),
                        ErrorCode::kNoSpace));
  EXPECT_TRUE(is_ok(run_client(file->close_file())));
}

TEST_F(TrashTest, FullClusterReportsEnospcOnceTheTrashIsEmpty) {
  set_disk_capacities(kSmallDiskBytes);
  fill_trash();
  Result<InodeId> file = file_;
  for (int index = 0; file; ++index)
    file = run_client(publish_file(fmt::format("/new{}", index), kMebibyte));
  EXPECT_TRUE(has_error(file, ErrorCode::kNoSpace)) << describe_error(file.error());
  EXPECT_TRUE(list_trash_rows().empty());
}

TEST_F(TrashTest, TrashThatCannotEndTheShortageDoesNotDelayEnospc) {
  set_disk_capacities(kSmallDiskBytes);
  remove_outer_tree();
  // A new controller does not know the size of the trash yet.
  simulator_.run_for(40s);
  Result<InodeId> file = file_;
  Duration start_time{};
  for (int index = 0; file; ++index) {
    start_time = simulator_.get_time();
    file = run_client(publish_file(fmt::format("/new{}", index), kMebibyte));
  }
  EXPECT_TRUE(has_error(file, ErrorCode::kNoSpace)) << describe_error(file.error());
  EXPECT_LT(simulator_.get_time() - start_time, 10s);
}

TEST_F(TrashTest, FullClusterReportsEnospcOnceItsTrashIsReclaimed) {
  constexpr uint64_t kLargeDiskBytes = 4 * kSmallDiskBytes;
  set_disk_capacities(kLargeDiskBytes);
  ASSERT_TRUE(is_ok(run_client(publish_file("/old", 8 * kMebibyte))));
  remove_path("/old");
  simulator_.run_for(40s);
  // Another program takes more space than the trash can release.
  for (const uint32_t node : {0, 1, 2}) {
    SimulatedDisk& disk = cluster_->get_host(NodeId(node)).get_data_disk();
    const uint64_t filler_bytes = kLargeDiskBytes - disk.get_used_bytes() - 20 * kMebibyte;
    ASSERT_TRUE(
        disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(filler_bytes));
  }
  simulator_.run_for(2s);
  const Duration start_time = simulator_.get_time();
  const auto write =
      start_on_loop(client_->process.get_main_loop(), publish_file("/new", kMebibyte));
  // That program may still remove its file.
  simulator_.run_for(20s);
  EXPECT_EQ(list_trash_rows().size(), 1);
  EXPECT_TRUE(has_error(simulator_.run_task(write.get_value()), ErrorCode::kNoSpace));
  EXPECT_LT((simulator_.get_time() - start_time) / 1s, 140);
  EXPECT_TRUE(list_trash_rows().empty());
}

TEST_F(TrashTest, TransientShortageExpiresNothing) {
  set_disk_capacities(kSmallDiskBytes);
  const uint64_t file_count = fill_trash();
  for (int round = 0; round < 3; ++round) {
    set_disk_capacities(file_count * kMebibyte + 8 * kMebibyte);
    simulator_.run_for(15s);
    EXPECT_EQ(collect_status().capacity.available_bytes, 0);
    set_disk_capacities(kSmallDiskBytes);
    simulator_.run_for(15s);
  }
  EXPECT_EQ(undelete_path("/").file_count, file_count);
}

TEST_F(TrashTest, TransientShortageExpiresNothingWhileAWriteWaits) {
  set_disk_capacities(kSmallDiskBytes);
  const uint64_t file_count = fill_trash();
  set_disk_capacities(file_count * kMebibyte + 8 * kMebibyte);
  simulator_.run_for(3s);
  const auto write =
      start_on_loop(client_->process.get_main_loop(), publish_file("/new", kMebibyte));
  simulator_.run_for(20s);
  EXPECT_FALSE(write.is_ready());
  set_disk_capacities(kSmallDiskBytes);
  EXPECT_TRUE(is_ok(simulator_.run_task(write.get_value())));
  simulator_.run_for(15s);
  EXPECT_EQ(undelete_path("/").file_count, file_count);
}

TEST_F(TrashTest, ShortageExpiresFilesGraduallyAndBeforeTheirDirectories) {
  set_disk_capacities(kSmallDiskBytes);
  for (int index = 0; index < 20; ++index) {
    const std::string directory = fmt::format("/shot{}", index);
    ASSERT_TRUE(is_ok(run_client(publish_file(directory + "/file", 10))));
    remove_path(directory + "/file");
    remove_path(directory, RemoveKind::kDirectory);
  }
  const uint64_t file_count = fill_trash();
  set_disk_capacities(file_count * kMebibyte + 10 * kMebibyte);
  for (int round = 0; round < 150; ++round) {
    simulator_.run_for(1s);
    std::set<InodeId> directories = {kRootInode};
    const std::vector<TrashRow> rows = list_trash_rows();
    for (const TrashRow& row : rows) directories.insert(row.inode);
    for (const TrashRow& row : rows) ASSERT_TRUE(directories.contains(row.removal.directory));
  }
  const TrashStatus trash = collect_status().trash;
  EXPECT_EQ(trash.directory_count, 20);
  EXPECT_LT(trash.stored_bytes, file_count * kMebibyte);
  EXPECT_GT(trash.stored_bytes, file_count * kMebibyte / 4);
}

TEST_F(TrashTest, ShortageIsConfirmedAcrossElectionsOfTheController) {
  set_disk_capacities(kSmallDiskBytes);
  const uint64_t file_count = fill_trash();
  set_disk_capacities(file_count * kMebibyte + 10 * kMebibyte);
  for (int round = 0; round < 4; ++round) {
    const NodeId controller = collect_status().shards.back().leader.value();
    cluster_->get_host(controller).kill_process();
    simulator_.run_for(5s);
    cluster_->start_node(controller);
    simulator_.run_for(15s);
  }
  EXPECT_LT(list_trash_rows().size(), file_count);
}

class FourNodeTrashTest : public TrashTest {
 protected:
  FourNodeTrashTest() : TrashTest(4) {}
};

// The next controller has no report of the absent node, and the other three include a full one.
TEST_F(FourNodeTrashTest, AbsentControllerBesideAFullDiskExpiresNothing) {
  constexpr uint64_t kFileCount = 40;
  const NodeId controller = collect_status().shards.back().leader.value();
  const NodeId full_node((controller.value + 1) % 4);
  for (uint64_t index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/old{}", index);
    ASSERT_TRUE(is_ok(run_client(publish_file(path, kMebibyte))));
    remove_path(path);
    published_files_.erase(path);
  }
  auto& disk = cluster_->get_host(full_node).get_data_disk();
  ASSERT_TRUE(
      disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(400 * kMebibyte));
  disk.set_capacity(disk.get_used_bytes() + 32 * kMebibyte);
  simulator_.run_for(60s);
  ASSERT_EQ(list_trash_rows().size(), kFileCount);
  ASSERT_EQ(collect_status().shards.back().leader, controller);

  cluster_->get_host(controller).kill_process();
  simulator_.run_for(2min);
  cluster_->start_node(controller);
  simulator_.run_for(10s);
  EXPECT_EQ(undelete_path("/").file_count, kFileCount);
}

TEST_F(TrashTest, DirectoryWithWiderAccessGetsNoFile) {
  const auto set_mode = [this](InodeId inode, uint16_t mode) {
    ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = inode, .mode = mode}))));
  };
  set_mode(inner_, 0750);
  remove_path("/outer/inner/frame");
  set_mode(inner_, 0755);
  EXPECT_EQ(undelete_path("/outer").failure_count, 1);
  set_mode(inner_, 0700);
  EXPECT_EQ(undelete_path("/outer").file_count, 1);

  set_mode(outer_, 0700);
  remove_outer_tree();
  const InodeId outer = run_client(client::create_directories(*session_, {}, "/outer")).value();
  set_mode(outer, 0755);
  // A later removal of the same path must not block the earlier one.
  remove_path("/outer", RemoveKind::kDirectory);
  EXPECT_EQ(undelete_path("/outer").file_count, 1);
  EXPECT_FALSE(find_path("/outer/inner").has_value());
  EXPECT_EQ(find_path(fmt::format("/outer.undeleted-{}", outer_.value)).value().mode, 0700);
  EXPECT_TRUE(find_damage().empty());
}

TEST_F(TrashTest, FsckCountsADamagedFileSeparatelyWhileItIsInTheTrash) {
  corrupt_all_copies();
  remove_path("/outer/inner/frame");
  const FsckReport report = cluster_->run_fsck();
  EXPECT_TRUE(report.is_clean()) << format_fsck_text(report);
  EXPECT_EQ(report.trash_finding_count, 1);
  ASSERT_EQ(undelete_path("/outer/inner/frame").file_count, 1);
  EXPECT_EQ(cluster_->run_fsck().findings.at(0).kind, DamageKind::kUnreadableChunk);
}

TEST_F(TrashTest, FsckReconnectsAFileWhoseTrashRowIsWrong) {
  remove_path("/outer/inner/frame");
  simulator_.run_for(5s);
  const TrashRow other_row{.inode = file_.get_next()};
  std::string key;
  const auto find_key = [&](const storage::Row& row) {
    if (storage::decode_row<TrashRow>(row.value).inode == file_) key = row.key;
    return true;
  };
  ASSERT_TRUE(is_ok(
      simulator_.run_task(visit_rows(cluster_->get_admin_connection(), get_home_shard(file_),
                                     metadata::Key(metadata::Table::kTrash), 10s, find_key))));
  for (const uint32_t node : {0, 1, 2}) {
    store_row(NodeId(node), get_home_shard(file_), key, encode_value(other_row));
  }
  EXPECT_THAT(find_damage(), testing::Contains(DamageKind::kOrphanInode));
  EXPECT_TRUE(simulator_.run_task(start_fsck(/*repairs_damage=*/true)).is_clean());
  EXPECT_EQ(run_client(session_->get_attributes(file_)).value().link_count, 1);
}

}  // namespace
}  // namespace reelfs::admin
