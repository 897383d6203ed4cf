#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/maintenance.h"
#include "admin/row_scan.h"
#include "admin/snapshots.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class FullDiskTest : public ClusterTest {
 protected:
  static constexpr uint64_t kLargeCapacity = uint64_t{1} << 30;

  // Like another program, it also takes the space that the node releases.
  void fill_disks_for(const std::vector<uint32_t>& nodes, Duration duration) {
    for (; duration > Duration(); duration -= 100ms) {
      for (const uint32_t node : nodes)
        get_disk(node).set_capacity(get_disk(node).get_used_bytes());
      simulator_.run_for(100ms);
    }
  }
  // Leaves less than the level at which a node refuses new data.
  void leave_little_space(const std::vector<uint32_t>& nodes) {
    for (const uint32_t node : nodes) {
      SimulatedDisk& disk = get_disk(node);
      ASSERT_TRUE(
          is_ok(disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(10 << 20)));
      disk.set_capacity(disk.get_used_bytes() / 11 * 12);
    }
  }
  // Returns while the controller still reports a full cluster.
  void fill_and_free_disks(const std::vector<uint32_t>& nodes) {
    leave_little_space(nodes);
    simulator_.run_for(5s);
    EXPECT_TRUE(has_error(run_client(publish_file("/refused", 1)), ErrorCode::kNoSpace));
    for (const uint32_t node : nodes) get_disk(node).set_capacity(kLargeCapacity);
  }
  SimulatedDisk& get_disk(uint32_t node) {
    return cluster_->get_host(NodeId(node)).get_data_disk();
  }
  Task<Status> allocate_file(std::string name, AllocateRequest request) {
    CO_ASSIGN_OR_RETURN(const auto file, co_await session_->create_file({}, {kRootInode, name}));
    const Status status = co_await file->allocate_range(request);
    CO_RETURN_IF_ERROR(co_await file->close_file());
    co_return status;
  }
  static Task<Status> write_and_close_file(client::OpenFile& file) {
    CO_RETURN_IF_ERROR(co_await file.write_at(0, Bytes(std::string(kChunkedFileSize, 'x'))));
    co_return co_await file.close_file();
  }
  uint64_t get_available_bytes() {
    return run_client(session_->call(GetUsageRequest()))->available_bytes;
  }
};

TEST_F(FullDiskTest, OneFullDiskOfFiveIsBypassedAndRecovers) {
  start_cluster(make_options(5));
  start_load(10ms);
  simulator_.run_for(3s);
  fill_disks_for({0}, 20s);
  const admin::ClusterStatus status = collect_status();
  EXPECT_EQ(status.health, admin::Health::kDegraded);
  EXPECT_THAT(admin::format_status_text(status), testing::HasSubstr("(node0:7000) is full"));
  EXPECT_LT(longest_stall_, 1s);
  cluster_->get_host(NodeId(0)).cut_power();
  fill_disks_for({0}, 1s);
  cluster_->start_node(NodeId(0));
  fill_disks_for({0}, 5s);
  get_disk(0).set_capacity(kLargeCapacity);
  EXPECT_TRUE(wait_for_status([](const admin::ClusterStatus& current) {
    return current.health == admin::Health::kHealthy &&
           std::ranges::all_of(current.shards, [](const auto& shard) {
             return shard.current_replicas.size() == 5;
           });
  })) << admin::format_status_text(collect_status());
  expect_intact_files();
}

TEST_F(FullDiskTest, WritesContinueWhileAnyThreeNodesHaveSpace) {
  start_cluster(make_options(9));
  start_load(20ms);
  simulator_.run_for(3s);
  leave_little_space({0, 1, 2, 3, 4, 6});
  simulator_.run_for(20s);
  const size_t file_count = published_files_.size();
  simulator_.run_for(5s);
  EXPECT_GT(published_files_.size(), file_count + 50);
  expect_intact_files();
}

TEST_F(FullDiskTest, FullRackIsNamedAndOneNewNodeInItEndsTheErrors) {
  simulation::ClusterOptions options = make_options(6);
  options.rack_count = 3;
  start_cluster(options);
  ASSERT_TRUE(is_ok(run_client(publish_file("/old", kChunkedFileSize))));
  leave_little_space({0, 3});
  simulator_.run_for(5s);
  EXPECT_EQ(get_available_bytes(), 0);
  EXPECT_TRUE(has_error(run_client(publish_file("/new", 1)), ErrorCode::kNoSpace));
  const admin::ClusterStatus status = collect_status();
  ASSERT_EQ(status.capacity.limiting_domains.size(), 1);
  EXPECT_THAT(status.map->nodes[0].failure_domain,
              testing::StartsWith(status.capacity.limiting_domains[0]));
  EXPECT_THAT(admin::format_status_text(status),
              testing::HasSubstr("need disks: " + status.capacity.limiting_domains[0] + "\n"));

  ASSERT_TRUE(is_ok(cluster_->add_node()));
  simulator_.run_for(5s);
  EXPECT_GT(get_available_bytes(), 0);
  start_load(20ms);
  simulator_.run_for(10s);
  expect_intact_files();
}

TEST_F(FullDiskTest, FullClusterRefusesWithoutWaitingForTheNextReport) {
  start_cluster(make_options(3));
  const auto file = run_client(session_->create_file({}, {kRootInode, "frame"})).value();
  leave_little_space({0, 1, 2});
  simulator_.run_for(5s);
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(has_error(run_client(write_and_close_file(*file)), ErrorCode::kNoSpace));
  EXPECT_TRUE(has_error(run_client(publish_file("/refused", 1)), ErrorCode::kNoSpace));
  EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 100);
}

TEST_F(FullDiskTest, RefusedWriteMarksAFileThatAnotherClientHasRewritten) {
  start_cluster(make_options(3));
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 100))));
  const EntryName temporary{kRootInode, "temporary"};
  const auto file = run_client(session_->create_file({}, temporary)).value();
  const auto other_session = run_client(client::Session::create_session(client_->client)).value();
  const auto other_file =
      run_client(other_session->open_file({}, file->get_inode(),
                                          {.access_mask = kAccessWrite, .truncates = true}))
          .value();
  ASSERT_TRUE(is_ok(run_client(other_file->commit_write(0, Bytes("header")))));
  leave_little_space({0, 1, 2});
  simulator_.run_for(5s);
  EXPECT_TRUE(has_error(run_client(write_and_close_file(*file)), ErrorCode::kNoSpace));
  EXPECT_TRUE(
      has_error(run_client(other_session->rename_entry({}, temporary, {kRootInode, "frame"})),
                ErrorCode::kIoError));
}

// A full cluster whose snapshot "before" has the small file "/frame".
class FullClusterSnapshotTest : public FullDiskTest {
 protected:
  FullClusterSnapshotTest() {
    start_cluster(make_options(4));
    inode_ = run_client(publish_file("/frame", 1000)).value();
    EXPECT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(get_connection(), "before"))));
    leave_little_space({0, 1, 2});
    simulator_.run_for(5s);
  }

  admin::ClusterConnection& get_connection() { return cluster_->get_admin_connection(); }
  size_t count_rows(metadata::Key prefix) {
    size_t row_count = 0;
    EXPECT_TRUE(is_ok(simulator_.run_task(
        admin::visit_rows(get_connection(), kRootShard, prefix, 5s,
                          [&](const storage::Row& /*row*/) { return ++row_count > 0; }))));
    return row_count;
  }
  size_t count_value_bytes(metadata::Key prefix) {
    size_t byte_count = 0;
    const auto add_row = [&](const storage::Row& row) {
      byte_count += row.value.size();
      return true;
    };
    EXPECT_TRUE(is_ok(
        simulator_.run_task(admin::visit_rows(get_connection(), kRootShard, prefix, 5s, add_row))));
    return byte_count;
  }
  void delete_snapshot() {
    EXPECT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(get_connection(), "before"))));
    simulator_.run_for(1min);
  }
  void remove_margins_for(Duration duration) {
    for (const uint32_t node : {0, 1, 2})
      get_disk(node).set_capacity(get_disk(node).get_used_bytes() / 49 * 50);
    simulator_.run_for(duration);
  }
  Result<Attributes> punch_hole(uint64_t offset, uint64_t length) {
    return run_client(session_->call(AllocateRequest{.inode = inode_,
                                                     .offset = offset,
                                                     .length = length,
                                                     .keeps_size = true,
                                                     .zeroes_range = true}));
  }
  uint64_t count_chunk_bytes() {
    uint64_t byte_count = 0;
    for (const auto& group : cluster_->get_node(NodeId(0)).get_statistics().chunk_groups)
      byte_count += group.byte_count;
    return byte_count;
  }
  void fill_cluster_with_file(uint64_t block_count = 100) {
    for (const uint32_t node : {0, 1, 2}) get_disk(node).set_capacity(kLargeCapacity);
    {
      const auto file =
          run_client(session_->open_file({}, inode_, {.access_mask = kAccessWrite})).value();
      // By default, more blocks than one step erases.
      for (uint64_t index = 0; index < block_count; ++index) {
        const Bytes data(std::string(kChunkedFileSize, 'x'));
        ASSERT_TRUE(is_ok(run_client(file->write_at(1000 + (index << 22), data))));
      }
      ASSERT_TRUE(is_ok(run_client(file->close_file())));
    }
    leave_little_space({0, 1, 2});
    simulator_.run_for(5s);
    ASSERT_GT(count_chunk_bytes(), 0);
  }
  // The snapshot "after" has the tail.
  void append_tail_and_create_snapshot() {
    for (const uint32_t node : {0, 1, 2}) get_disk(node).set_capacity(kLargeCapacity);
    std::string& content = published_files_.at("/frame");
    content.resize(kChunkedFileSize);
    ASSERT_TRUE(
        is_ok(run_client(session_->set_attributes({.inode = inode_, .size = content.size()}))));
    const std::string tail(kTailSize, 'x');
    ASSERT_TRUE(
        is_ok(run_client(session_->call(WriteRequest{.inode = inode_, .data = Bytes(tail)}))));
    content += tail;
    ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(get_connection(), "after"))));
    leave_little_space({0, 1, 2});
    simulator_.run_for(5s);
    ASSERT_GT(count_value_bytes(inodes_), kTailSize);
  }
  void expect_truncation_frees_chunks() {
    ASSERT_NO_FATAL_FAILURE(fill_cluster_with_file());
    std::string& content = published_files_.at("/frame");
    published_files_["/.snapshot/before/frame"] = content;
    for (const uint64_t size : {300, 2000, 0, 500}) {
      ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = inode_, .size = size}))));
      content.resize(size);
      EXPECT_TRUE(is_ok(run_client(read_published_files())));
    }
    simulator_.run_for(1min);
    EXPECT_EQ(count_chunk_bytes(), 0);
  }
  void fill_cluster_and_remove_file() {
    ASSERT_NO_FATAL_FAILURE(fill_cluster_with_file());
    ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, "frame"}))));
    simulator_.run_for(1min);
  }

  static constexpr size_t kTailSize = 2000;
  const metadata::Key inodes_{metadata::Table::kInode};
  const metadata::Key contents_{metadata::Table::kInlineData};
  const metadata::Key copied_contents_{metadata::Table::kHistory, metadata::Table::kInlineData};
  InodeId inode_;
};

TEST_F(FullClusterSnapshotTest, RemovalKeepsOneCopyOfTheContentAndFreesItWithTheSnapshot) {
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, "frame"}))));
  simulator_.run_for(1min);
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(get_connection(), "after"))));
  EXPECT_EQ(count_rows(contents_) + count_rows(copied_contents_), 1);
  published_files_ = {{"/.snapshot/before/frame", published_files_.at("/frame")}};
  EXPECT_TRUE(is_ok(run_client(read_published_files())));

  ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(get_connection(), "before"))));
  simulator_.run_for(1min);
  EXPECT_EQ(count_rows(contents_), 0);
  EXPECT_EQ(count_rows(copied_contents_), 0);
}

TEST_F(FullClusterSnapshotTest, RemovalFreesTheChunksThatNoSnapshotHas) {
  ASSERT_NO_FATAL_FAILURE(fill_cluster_and_remove_file());
  EXPECT_EQ(count_chunk_bytes(), 0);
  // A delayed open must not find a truncated file.
  EXPECT_TRUE(
      has_error(run_client(session_->call(GetAttributesRequest{inode_})), ErrorCode::kStaleInode));
  published_files_ = {{"/.snapshot/before/frame", published_files_.at("/frame")}};
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(get_connection(), "before"))));
  simulator_.run_for(1min);
  EXPECT_EQ(count_rows(contents_), 0);
}

TEST_F(FullClusterSnapshotTest, RemovalKeepsOnlyTheSnapshotsCopyOfATail) {
  ASSERT_NO_FATAL_FAILURE(append_tail_and_create_snapshot());
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, "frame"}))));
  simulator_.run_for(1min);
  EXPECT_LT(count_value_bytes(inodes_), kTailSize);
  published_files_ = {{"/.snapshot/after/frame", published_files_.at("/frame")}};
  expect_intact_files();
}

TEST_F(FullClusterSnapshotTest, StatusAdvisesDeletingTheSnapshot) {
  EXPECT_THAT(admin::format_status_text(collect_status()),
              testing::HasSubstr("'reelfs snapshot delete --name before'"));
  delete_snapshot();
  EXPECT_THAT(admin::format_status_text(collect_status()),
              testing::AllOf(testing::HasSubstr("or delete files"),
                             testing::Not(testing::HasSubstr("snapshot delete"))));
}

TEST_F(FullClusterSnapshotTest, OnlyALastingLossOfTheMarginRefusesACopy) {
  remove_margins_for(10s);
  EXPECT_TRUE(is_ok(run_client(session_->set_attributes({.inode = kRootInode, .mode = 0700}))));
  simulator_.run_for(25s);
  const SetAttributesRequest change{.inode = inode_, .mode = 0400};
  EXPECT_TRUE(has_error(run_client(session_->set_attributes(change)), ErrorCode::kNoSpace));
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
  for (const uint32_t node : {0, 1, 2}) get_disk(node).set_capacity(kLargeCapacity);
  EXPECT_TRUE(is_ok(run_client(session_->set_attributes(change))));
}

TEST_F(FullClusterSnapshotTest, RemovalWithoutAMarginSucceedsRightAfterTheSnapshotsDeletion) {
  remove_margins_for(35s);
  const EntryName entry{kRootInode, "frame"};
  EXPECT_TRUE(has_error(run_client(session_->remove_entry({}, entry)), ErrorCode::kNoSpace));
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(get_connection(), "before"))));
  EXPECT_TRUE(is_ok(run_client(session_->remove_entry({}, entry))));
  simulator_.run_for(1min);
  EXPECT_EQ(count_rows(contents_), 0);
}

TEST_F(FullClusterSnapshotTest, NewerFilesOfOtherShardsAreRemovedWithoutAMargin) {
  for (const uint32_t node : {0, 1, 2}) get_disk(node).set_capacity(kLargeCapacity);
  std::vector<EntryName> entries;
  size_t remote_count = 0;
  for (int index = 0; index < 8; ++index) {
    const std::string name = std::to_string(index);
    const InodeId directory =
        run_client(session_->create_directory({}, {kRootInode, name})).value().inode;
    if (get_home_shard(directory) != kRootShard) ++remote_count;
    const InodeId inode = run_client(publish_file(fmt::format("/{}/new", index), 100)).value();
    const EntryName link{kRootInode, "link-" + name};
    ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, inode, link))));
    entries.insert(entries.end(), {link, {directory, "new"}, {kRootInode, name}});
    ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, inode_, {directory, "old"}))));
    if (index > 0) ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {directory, "old"}))));
  }
  ASSERT_GT(remote_count, 0);
  remove_margins_for(35s);
  EXPECT_TRUE(has_error(run_client(session_->remove_entry({}, {entries[1].directory, "old"})),
                        ErrorCode::kNoSpace));
  for (const EntryName& entry : std::span(entries).subspan(3)) {
    const bool is_directory = entry.name.size() == 1;
    EXPECT_TRUE(is_ok(run_client(session_->remove_entry(
        {}, entry, is_directory ? RemoveKind::kDirectory : RemoveKind::kFile))))
        << entry.name;
  }
}

TEST_F(FullClusterSnapshotTest, LossMarkNeedsNoMargin) {
  remove_margins_for(35s);
  EXPECT_TRUE(is_ok(run_client(session_->call(
      SetAttributesRequest{.inode = inode_, .loss_mark = LossMark{{0, 1}, UINT64_MAX}}))));
  for (const uint32_t node : {0, 1, 2}) get_disk(node).set_capacity(kLargeCapacity);
  ASSERT_TRUE(is_ok(run_client(publish_file("/finished", 1))));
  EXPECT_TRUE(has_error(
      run_client(session_->rename_entry({}, {kRootInode, "frame"}, {kRootInode, "finished"})),
      ErrorCode::kIoError));
}

TEST_F(FullClusterSnapshotTest, TruncationFreesChunksAtOnceAndContentWithTheSnapshot) {
  ASSERT_NO_FATAL_FAILURE(expect_truncation_frees_chunks());
  EXPECT_EQ(count_rows(contents_), 0);
  delete_snapshot();
  EXPECT_EQ(count_rows(copied_contents_), 0);
}

TEST_F(FullClusterSnapshotTest, TruncationWithoutASnapshotFreesInlineData) {
  delete_snapshot();
  for (const uint64_t size : {900, 300, 100, 0}) {
    ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = inode_, .size = size}))));
    published_files_.at("/frame").resize(size);
    EXPECT_EQ(count_value_bytes(contents_), size);
    EXPECT_TRUE(is_ok(run_client(read_published_files())));
  }
}

TEST_F(FullClusterSnapshotTest, HoleWithoutASnapshotFreesChunksAndInlineData) {
  ASSERT_NO_FATAL_FAILURE(fill_cluster_with_file(/*block_count=*/1));
  delete_snapshot();
  ASSERT_TRUE(is_ok(punch_hole(100, 100)));
  ASSERT_TRUE(is_ok(punch_hole(900, 100 + kChunkedFileSize)));
  std::string& content = published_files_.at("/frame");
  content.replace(100, 100, 100, '\0');
  content.resize(900);
  content.resize(1000 + kChunkedFileSize);
  simulator_.run_for(1min);
  EXPECT_EQ(count_value_bytes(contents_), 900);
  EXPECT_EQ(count_chunk_bytes(), 0);
  expect_intact_files();
}

TEST_F(FullClusterSnapshotTest, WriteAfterATruncationShowsNoTruncatedBytes) {
  std::string& content = published_files_.at("/frame");
  published_files_["/.snapshot/before/frame"] = content;
  ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = inode_, .size = 300}))));
  content.resize(300);
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(get_connection(), "after"))));
  published_files_["/.snapshot/after/frame"] = content;
  for (const uint32_t node : {0, 1, 2}) get_disk(node).set_capacity(kLargeCapacity);
  const WriteRequest write{.inode = inode_, .offset = 600, .data = Bytes(std::string("x"))};
  ASSERT_TRUE(is_ok(run_client(session_->call(write))));
  content += std::string(300, '\0') + "x";
  expect_intact_files();
}

TEST_F(FullDiskTest, HolesDoNotExceedTheExtentLimitOfABlock) {
  constexpr uint64_t kExtentLimit = 8;
  simulation::ClusterOptions options = make_options(3);
  options.node.metadata.files.compaction_extent_count = kExtentLimit / 2;
  options.node.metadata.files.maximum_extent_count = kExtentLimit;
  start_cluster(options);
  const InodeId inode = run_client(publish_file("/frame", kChunkedFileSize)).value();
  const auto punch_hole = [&](uint64_t offset, uint64_t length) {
    auto reply = run_client(session_->call(AllocateRequest{.inode = inode,
                                                           .offset = offset,
                                                           .length = length,
                                                           .keeps_size = true,
                                                           .zeroes_range = true}));
    if (reply) published_files_.at("/frame").replace(offset, length, length, '\0');
    return reply;
  };
  leave_little_space({0, 1, 2});
  simulator_.run_for(5s);
  for (uint64_t index = 1; index < kExtentLimit; ++index)
    ASSERT_TRUE(is_ok(punch_hole(index * 100, 1)));
  EXPECT_TRUE(has_error(punch_hole(2000, 1), ErrorCode::kNoSpace));
  // This hole splits no extent.
  EXPECT_TRUE(is_ok(punch_hole(90, 20)));
  for (const uint32_t node : {0, 1, 2}) get_disk(node).set_capacity(kLargeCapacity);
  EXPECT_TRUE(is_ok(punch_hole(2000, 1)));
  expect_intact_files();
}

TEST_F(FullDiskTest, ExtendedAttributesCanBeRemovedFromAFullCluster) {
  using enum ExtendedAttributeMode;
  start_cluster(make_options(3));
  const InodeId inode = run_client(publish_file("/frame", 1)).value();
  const auto change_attribute = [&](std::string name, ExtendedAttributeMode mode, size_t size = 0) {
    return run_client(session_->call(SetExtendedAttributeRequest{
        .inode = inode, .name = std::move(name), .value = std::string(size, 'x'), .mode = mode}));
  };
  ASSERT_TRUE(is_ok(change_attribute("user.small", kSet, 10)));
  ASSERT_TRUE(is_ok(change_attribute("user.large", kSet, 5000)));
  leave_little_space({0, 1, 2});
  simulator_.run_for(5s);
  EXPECT_TRUE(has_error(change_attribute("user.new", kSet), ErrorCode::kNoSpace));
  EXPECT_TRUE(is_ok(change_attribute("user.small", kRemove)));
  EXPECT_TRUE(is_ok(change_attribute("user.large", kRemove)));
}

TEST_F(FullDiskTest, OutdatedReportOfAFullClusterCausesNoError) {
  start_cluster(make_options(3));
  fill_and_free_disks({2});
  EXPECT_TRUE(is_ok(run_client(publish_file("/accepted", kChunkedFileSize))));
}

TEST_F(FullDiskTest, OutdatedMeasurementOfTheLeadersDiskCausesNoError) {
  start_cluster(make_options(3));
  fill_and_free_disks({0, 1, 2});
  EXPECT_TRUE(is_ok(run_client(publish_file("/accepted", kChunkedFileSize))));
}

TEST_F(FullDiskTest, OutdatedRefusalOfAChunkCausesNoError) {
  start_cluster(make_options(3));
  const auto refused_file = run_client(session_->create_file({}, {kRootInode, "first"})).value();
  const auto accepted_file = run_client(session_->create_file({}, {kRootInode, "second"})).value();
  leave_little_space({0, 1, 2});
  simulator_.run_for(5s);
  EXPECT_TRUE(has_error(run_client(write_and_close_file(*refused_file)), ErrorCode::kNoSpace));
  for (const uint32_t node : {0, 1, 2}) get_disk(node).set_capacity(kLargeCapacity);
  EXPECT_TRUE(is_ok(run_client(write_and_close_file(*accepted_file))));
}

// The parameter is the failing node. One of the nodes leads the controller.
class FullDiskFailoverTest : public FullDiskTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(FullDiskFailoverTest, FailureBeforeTheReportOfFreedSpaceCausesNoError) {
  start_cluster(make_options(3));
  fill_and_free_disks({GetParam()});
  cluster_->get_host(NodeId(GetParam())).cut_power();
  EXPECT_TRUE(is_ok(run_client(publish_file("/accepted", kChunkedFileSize))));
}

INSTANTIATE_TEST_SUITE_P(EachNode, FullDiskFailoverTest, testing::Range(0U, 3U));

TEST_F(FullDiskTest, TwoSilentNodesBesideAFullOneCauseNoError) {
  start_cluster(make_options(5));
  const uint32_t leader = collect_status().shards.back().leader.value().value;
  leave_little_space({(leader + 1) % 5});
  simulator_.run_for(5s);
  for (const uint32_t node : {leader, (leader + 2) % 5})
    cluster_->get_host(NodeId(node)).kill_process();
  simulator_.run_for(10s);
  EXPECT_TRUE(is_ok(run_client(publish_file("/frame", 1))));
}

TEST_F(FullDiskTest, FullDiskDoesNotStopWritesWhileTheOtherNodeOfItsRackIsDown) {
  simulation::ClusterOptions options = make_options(5);
  options.rack_count = 3;
  start_cluster(options);
  cluster_->get_host(NodeId(3)).kill_process();
  simulator_.run_for(10s);
  start_load();
  fill_disks_for({0}, 30s);
  get_disk(0).set_capacity(kLargeCapacity);
  cluster_->start_node(NodeId(3));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
  EXPECT_LT(longest_stall_, 3s);
}

// With a silent node, that confirmation takes over a second.
TEST_F(FullDiskTest, ChangesThatCannotBeRefusedAwaitNoConfirmationOfTheShortage) {
  start_cluster(make_options(3));
  const InodeId inode = run_client(publish_file("/frame", 1)).value();
  leave_little_space({0, 1, 2});
  for (const uint32_t node : {0, 1, 2})
    get_disk(node).set_capacity(get_disk(node).get_used_bytes() / 49 * 50);
  simulator_.run_for(5s);
  cluster_->get_host(NodeId(2)).kill_process();
  simulator_.run_for(35s);
  const Duration start_time = simulator_.get_time();
  const EntryName entry{kRootInode, "old"};
  EXPECT_TRUE(is_ok(run_client(session_->set_attributes({.inode = inode, .mode = 0600}))));
  EXPECT_TRUE(is_ok(run_client(session_->rename_entry({}, {kRootInode, "frame"}, entry))));
  EXPECT_TRUE(is_ok(run_client(session_->remove_entry({}, entry))));
  EXPECT_LT(simulator_.get_time() - start_time, 1s);
}

TEST_F(FullDiskTest, UnfinishedUpgradeLimitsTheRateOfAFullCluster) {
  constexpr size_t kInlineBytes = 64 << 10;
  simulation::ClusterOptions options = make_options(4);
  options.specification.feature_version = kFeatureVersion3;
  options.node.controller.dead_node_timeout = 10s;
  options.node.metadata.files.inline_limit = kInlineBytes;
  start_cluster(options);
  cluster_->get_host(NodeId(3)).kill_process();
  const InodeId inode = run_client(publish_file("/frame", kInlineBytes)).value();
  simulator_.run_for(30s);
  for (const uint32_t node : {0, 1, 2}) {
    SimulatedDisk& disk = get_disk(node);
    ASSERT_TRUE(disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(80 << 20));
    disk.set_capacity(disk.get_used_bytes() + (11 << 20));
  }
  simulator_.run_for(5s);
  ASSERT_EQ(collect_status().map->feature_version, kFeatureVersion3);
  const Duration start_time = simulator_.get_time();
  for (uint64_t offset = 1; offset <= 30; ++offset) {
    ASSERT_TRUE(is_ok(run_client(session_->call(AllocateRequest{.inode = inode,
                                                                .offset = offset,
                                                                .length = 1,
                                                                .keeps_size = true,
                                                                .zeroes_range = true}))));
  }
  EXPECT_GT(simulator_.get_time() - start_time, 25s);
}

TEST_F(FullDiskTest, ShardTransferThatDoesNotFitLeavesTheReserve) {
  simulation::ClusterOptions options = make_options(3);
  options.node.metadata.files.inline_limit = 64 << 10;
  start_cluster(options);
  cluster_->get_host(NodeId(2)).kill_process();
  for (int index = 0; index < 320; ++index)
    ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/frame-{}", index), 60 << 10))));
  SimulatedDisk& disk = get_disk(2);
  ASSERT_TRUE(disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(80 << 20));
  disk.set_capacity(disk.get_used_bytes() + (14 << 20));
  cluster_->start_node(NodeId(2));
  simulator_.run_for(15s);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("raft.log.reserve_released"), 0);
}

TEST_F(FullDiskTest, SilentNodeThatWasFullDoesNotDelayTheError) {
  start_cluster(make_options(5));
  const uint32_t leader = collect_status().shards.back().leader.value().value;
  leave_little_space({(leader + 1) % 5, (leader + 2) % 5, (leader + 3) % 5});
  simulator_.run_for(5s);
  cluster_->get_host(NodeId((leader + 1) % 5)).kill_process();
  simulator_.run_for(10s);
  EXPECT_TRUE(has_error(run_client(publish_file("/frame", 1)), ErrorCode::kNoSpace));
}

// With four copies in one rack, its loss would leave a single one.
TEST_F(FullDiskTest, FiveCopiesNeedTwoNodesWithSpaceInEachOfTwoRacks) {
  simulation::ClusterOptions options = make_options(7);
  options.specification.replica_count = 5;
  options.rack_count = 2;
  start_cluster(options);
  // The second rack has the nodes 1, 3 and 5.
  leave_little_space({3});
  simulator_.run_for(5s);
  ASSERT_TRUE(is_ok(run_client(publish_file("/first", kChunkedFileSize))));
  leave_little_space({5});
  simulator_.run_for(5s);
  EXPECT_TRUE(
      has_error(run_client(publish_file("/second", kChunkedFileSize)), ErrorCode::kNoSpace));
  const admin::ClusterStatus status = collect_status();
  ASSERT_EQ(status.capacity.limiting_domains.size(), 1);
  EXPECT_THAT(status.map->nodes[5].failure_domain,
              testing::StartsWith(status.capacity.limiting_domains[0]));
  get_disk(5).set_capacity(kLargeCapacity);
  EXPECT_TRUE(is_ok(run_client(publish_file("/third", kChunkedFileSize))));
}

TEST_F(FullDiskTest, KnownIssueTwoNodesMayFailAfterAFullVoterWasDropped) {
  start_cluster(make_options(5));
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 1))));
  fill_disks_for({0}, 20s);
  for (const uint32_t node : {1, 2}) cluster_->get_host(NodeId(node)).kill_process();
  get_disk(0).set_capacity(kLargeCapacity);
  const auto removal = start_on_loop(client_->process.get_main_loop(),
                                     session_->remove_entry({}, {kRootInode, "frame"}));
  simulator_.run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(removal.is_ready()), "is_ready");
  cluster_->start_node(NodeId(1));
  EXPECT_TRUE(is_ok(simulator_.run_task(removal.get_value())));
}

TEST_F(FullDiskTest, FsckNamesAFullDiskInsteadOfWaitingForIt) {
  simulation::ClusterOptions options = make_options(3);
  options.node.log.segment_bytes = 8 << 10;
  start_cluster(options);
  const InodeId file = run_client(publish_file("/frame", 1)).value();
  get_disk(2).set_capacity(0);
  for (uint64_t size = 0; size < 1000; ++size) {
    ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = file, .size = size}))));
  }
  const Duration start_time = simulator_.get_time();
  EXPECT_THAT(admin::format_fsck_text(cluster_->run_fsck()),
              testing::ContainsRegex("on node 2: .*the disk is full"));
  EXPECT_LT((simulator_.get_time() - start_time) / 1s, 60);
}

TEST_F(FullDiskTest, FsckNamesAStalledDiskInsteadOfWaitingForIt) {
  start_cluster(make_options(3));
  cluster_->get_host(NodeId(2)).set_disk_stalled(true);
  const Duration start_time = simulator_.get_time();
  EXPECT_THAT(admin::format_fsck_text(cluster_->run_fsck()),
              testing::ContainsRegex("on node 2: .*the disk is stalled"));
  EXPECT_LT((simulator_.get_time() - start_time) / 1s, 60);
}

TEST_F(FullDiskTest, AllocationBeyondTheAvailableSpaceFails) {
  start_cluster(make_options(3));
  get_disk(1).set_capacity(kLargeCapacity);
  simulator_.run_for(5s);
  const uint64_t available_bytes = get_available_bytes();
  EXPECT_THAT(available_bytes,
              testing::AllOf(testing::Gt(kLargeCapacity / 2), testing::Lt(kLargeCapacity)));
  const uint64_t excessive_length = 2 * available_bytes;
  EXPECT_TRUE(is_ok(run_client(allocate_file("fits", {.length = available_bytes / 2}))));
  EXPECT_TRUE(has_error(run_client(allocate_file("large", {.length = excessive_length})),
                        ErrorCode::kNoSpace));
  EXPECT_TRUE(has_error(
      run_client(allocate_file("same-size", {.length = excessive_length, .keeps_size = true})),
      ErrorCode::kNoSpace));
  EXPECT_TRUE(is_ok(run_client(allocate_file(
      "hole", {.length = excessive_length, .keeps_size = true, .zeroes_range = true}))));
}

TEST_F(FullDiskTest, NoOtherNodeIsSafeToStopWhileAVoterIsOutOfSpace) {
  start_cluster(make_options(3));
  fill_disks_for({0}, 3s);
  EXPECT_TRUE(is_ok(admin::check_safe_to_stop(collect_status(), NodeId(0))));
  EXPECT_FALSE(admin::check_safe_to_stop(collect_status(), NodeId(1)));
}

}  // namespace
}  // namespace reelfs::server
