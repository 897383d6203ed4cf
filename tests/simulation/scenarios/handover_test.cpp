// Handovers, drains and the reported health under failures that overlap.
#include <gmock/gmock.h>

#include "admin/fsck/context.h"
#include "admin/maintenance.h"
#include "admin/map_change.h"
#include "admin/snapshots.h"
#include "chunk/peers.h"
#include "controller/commands/snapshot_requests.h"
#include "simulation/scenarios/handover_fixture.h"

namespace reelfs::simulation {
namespace {

class HandoverTest : public HandoverFixture {
 protected:
  // Node 2 misses the writes. It is down when this returns.
  void write_two_copies() {
    get_host(2).cut_power();
    publish_files(kFileCount);
  }
  // Requires that the disk of node 0 has the only copies.
  void detach_draining_disk() {
    get_disk(0).set_offline(true);
    simulator_.run_for(5s);
    cluster_->start_node(NodeId(2));
    simulator_.run_for(10s);
    ASSERT_TRUE(is_ok(set_disk_state(get_first_disk(0), NodeState::kDraining)));
    simulator_.run_for(40s);
    ASSERT_TRUE(
        has_error(set_disk_state(get_first_disk(0), NodeState::kRemoved), ErrorCode::kNotEmpty));
    const admin::ClusterStatus status = collect_status();
    EXPECT_NE(status.health, admin::Health::kHealthy);
    EXPECT_FALSE(admin::check_safe_to_stop(status, get_first_disk(0)));
  }
  size_t count_findings(admin::DamageKind kind) {
    return std::ranges::count(cluster_->run_fsck().findings, kind, &admin::Finding::kind);
  }
  void expect_removal_after_return() {
    get_disk(0).set_offline(false);
    expect_recovery();
    simulator_.run_for(35s);
    EXPECT_TRUE(is_ok(set_disk_state(get_first_disk(0), NodeState::kRemoved)));
  }
};

TEST_F(HandoverTest, AbsentDiskWithTheLastCopiesIsKeptAfterAnotherWasReplaced) {
  start_with_files(make_disk_options(3, 1, 5min), 0);
  write_two_copies();
  replace_disk(1);
  ASSERT_NO_FATAL_FAILURE(detach_draining_disk());
  expect_removal_after_return();
}

TEST_F(HandoverTest, AbsentDiskWithTheLastCopiesIsKeptAfterAnotherWasRestored) {
  start_with_files(make_disk_options(3, 1, 5min), 0);
  const DiskImage image = get_disk(1).copy_image();
  write_two_copies();
  get_host(1).kill_process();
  get_disk(1).restore_image(image);
  cluster_->start_node(NodeId(1));
  ASSERT_NO_FATAL_FAILURE(detach_draining_disk());
  expect_removal_after_return();
}

TEST_F(HandoverTest, AbsentDiskWithTheLastCopiesOfASnapshotIsKept) {
  start_with_files(make_disk_options(3, 1, 5min), 0);
  write_two_copies();
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::change_cluster_map(
      cluster_->get_admin_connection(), controller::CreateSnapshotRequest{"daily"}))));
  remove_files(kFileCount);
  replace_disk(1);
  ASSERT_NO_FATAL_FAILURE(detach_draining_disk());
  expect_removal_after_return();
}

TEST_F(HandoverTest, DiskWithTheLastCopyInAnUnreadRangeIsKept) {
  start_with_files(make_disk_options(3, 1, 60min), 0);
  const DiskImage image = get_disk(1).copy_image();
  write_two_copies();
  // The sector gets the header of the next batch.
  SimulatedDisk::BadSector sector;
  for (const std::string& path : get_disk(0).list_file_paths()) {
    if (path.ends_with(".segment"))
      sector = {path, get_disk(0).open_file(path, OpenMode::kExisting).value()->get_size().value()};
  }
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", kChunkedFileSize))));
  for (const uint32_t node : {0, 1}) get_host(node).cut_power();
  get_disk(0).set_bad_sector(sector);
  get_disk(1).restore_image(image);
  for (const uint32_t node : {0, 1, 2}) cluster_->start_node(NodeId(node));
  simulator_.run_for(10s);
  ASSERT_TRUE(is_ok(set_disk_state(get_first_disk(0), NodeState::kDraining)));
  // The disk is not failing between the later retries of the range.
  simulator_.run_for(5min);
  ASSERT_FALSE(cluster_->run_fsck().is_clean());
  EXPECT_FALSE(admin::check_safe_to_stop(collect_status(), get_first_disk(0)));
  EXPECT_THAT(admin::format_status_text(collect_status()), testing::HasSubstr("unreadable range"));
  EXPECT_TRUE(
      has_error(set_disk_state(get_first_disk(0), NodeState::kRemoved), ErrorCode::kNotEmpty));

  get_disk(0).set_bad_sector({});
  simulator_.run_for(6min);
  expect_removal_after_return();
}

TEST_F(HandoverTest, AbsentDiskIsRemovedOnceItsFilesAreDeleted) {
  start_with_files(make_disk_options(3, 1, 5min), 0);
  write_two_copies();
  replace_disk(1);
  ASSERT_NO_FATAL_FAILURE(detach_draining_disk());
  remove_files(kFileCount);
  expect_recovery();
  EXPECT_TRUE(is_ok(set_disk_state(get_first_disk(0), NodeState::kRemoved)));
}

TEST_F(HandoverTest, StaggeredDiskFailuresWithinTheRedundancyAreRebuilt) {
  start_with_stripes(make_disk_options(7, 1, 60min));
  get_disk(1).set_offline(true);
  replace_disk(0);
  simulator_.run_for(20s);
  get_disk(2).set_offline(true);
  simulator_.run_for(3s);
  replace_disk(1);
  replace_disk(2);
  simulator_.run_for(3s);
  expect_recovery();
}

TEST_F(HandoverTest, AcceptedLossFailsReadsAndEndsWhenTheFilesAreDeleted) {
  start_with_stripes(make_disk_options(7, 1, 60min));
  for (const uint32_t node : {0, 1, 2}) replace_disk(node);
  simulator_.run_for(20s);
  EXPECT_EQ(collect_status().health, admin::Health::kUnavailable);
  for (const uint32_t node : {0, 1, 2}) {
    ASSERT_TRUE(
        has_error(set_disk_state(get_first_disk(node), NodeState::kRemoved), ErrorCode::kNotEmpty));
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::set_disk_state(cluster_->get_admin_connection(), get_first_disk(node),
                              NodeState::kRemoved, /*accepts_data_loss=*/true))));
  }
  const Status read_status = run_client(read_published_files());
  ASSERT_FALSE(read_status);
  EXPECT_EQ(convert_to_errno(read_status.error().code), EIO) << describe_error(read_status.error());
  EXPECT_THAT(read_status.error().message, testing::Not(testing::HasSubstr("wrong content")));
  EXPECT_EQ(collect_status().health, admin::Health::kUnavailable);
  remove_files(kFileCount);
  expect_recovery();
  EXPECT_TRUE(is_ok(admin::check_safe_to_stop(collect_status(), NodeId(3))));
}

TEST_F(HandoverTest, ReadsOfLostStripesFailDuringAHandover) {
  start_with_stripes(make_disk_options(8, 1, 60min));
  for (const uint32_t node : {0, 1, 2}) {
    get_host(node).kill_process();
    for (const std::string& path : get_disk(node).list_file_paths()) {
      if (!path.ends_with(".segment")) continue;
      ASSERT_TRUE(is_ok(get_disk(node).remove_file(path)));
    }
    cluster_->start_node(NodeId(node));
  }
  simulator_.run_for(10s);
  ASSERT_TRUE(is_ok(set_disk_state(get_first_disk(0), NodeState::kDraining)));
  simulator_.run_for(1min);
  ASSERT_GT(count_held_groups(get_first_disk(0)), 0);
  const Future<Status> read =
      start_on_loop(client_->process.get_main_loop(), read_published_files());
  ASSERT_TRUE(simulator_.run_task(read.wait_for(1min)));
  const Status status = simulator_.run_task(read.get_value());
  ASSERT_FALSE(status);
  EXPECT_EQ(convert_to_errno(status.error().code), EIO);
  EXPECT_THAT(status.error().message, testing::Not(testing::HasSubstr("wrong content")));
}

TEST_F(HandoverTest, HungDiskThatDiffersInManyGroupsIsRebuilt) {
  ClusterOptions options = make_disk_options(7, 1, 90s);
  options.specification.chunk_groups_per_node = 4;
  start_with_stripes(options, 120);
  get_host(3).set_disk_stalled(get_disk(3), true);
  // The blocked reads also block the listings.
  ASSERT_TRUE(is_ok(run_client(read_published_files())));
  remove_files(60);
  simulator_.run_for(150s);
  ASSERT_EQ(count_held_groups(get_first_disk(3)), 0);
  expect_intact_files();
}

TEST_F(HandoverTest, NodeWithAHungMetadataDiskIsRebuiltAndReturns) {
  start_with_files(make_disk_options(4, 0, 10s));
  get_host(3).set_disk_stalled(true);
  simulator_.run_for(1min);
  ASSERT_EQ(count_held_groups({NodeId(3)}), 0);
  get_host(3).set_disk_stalled(false);
  EXPECT_TRUE(wait_for_status([](const admin::ClusterStatus& status) {
    return status.map->nodes[3].state == NodeState::kActive;
  }));
  expect_recovery();
}

TEST_F(HandoverTest, NodeWithAHungMetadataDiskIsRemovedAfterItsRebuild) {
  constexpr NodeId kStalledNode{3};
  start_with_files(make_disk_options(4, 0, 10s));
  const auto request_state = [&](NodeState state) {
    return simulator_.run_task(
        admin::set_node_state(cluster_->get_admin_connection(), kStalledNode, state));
  };
  get_host(3).set_disk_stalled(true);
  simulator_.run_for(1min);
  ASSERT_EQ(count_held_groups({kStalledNode}), 0);
  ASSERT_GT(collect_status().nodes[3].value().sum_disk_usage().chunk_count, 0);
  EXPECT_TRUE(is_ok(request_state(NodeState::kRemoved)));
  expect_intact_files();
}

TEST_F(HandoverTest, RebuildLeavesAHungSuccessorThatIsDrained) {
  ClusterOptions options = make_disk_options(3, 1, 5min);
  options.node.chunks.maintenance.repair_bytes_per_second = 2 * kChunkedFileSize;
  start_with_files(options);
  const StorageTarget successor{NodeId(0), DiskIndex(2)};
  replace_disk(0);
  for (int step = 0; step < 100 && count_held_groups(successor) == 0; ++step)
    simulator_.run_for(100ms);
  get_host(0).set_disk_stalled(get_disk(0), true);
  cluster_->add_data_disk(NodeId(0));
  simulator_.run_for(5s);
  ASSERT_GT(count_held_groups(get_first_disk(0)), 0);
  ASSERT_TRUE(is_ok(set_disk_state(successor, NodeState::kDraining)));
  simulator_.run_for(2min);
  ASSERT_EQ(count_held_groups(get_first_disk(0)), 0);
  EXPECT_TRUE(is_ok(set_disk_state(successor, NodeState::kRemoved)));
  expect_intact_files();
}

TEST_F(HandoverTest, DrainingDiskIsNotSafeToStopBeforeItsChunksAreCopied) {
  ClusterOptions options = make_disk_options(3, 2, 5min);
  options.node.chunks.maintenance.repair_bytes_per_second = 10;
  start_with_files(options);
  ASSERT_TRUE(is_ok(set_disk_state(get_first_disk(0), NodeState::kDraining)));
  simulator_.run_for(5s);
  get_host(2).cut_power();
  simulator_.run_for(5s);
  const admin::ClusterStatus status = collect_status();
  ASSERT_TRUE(chunk::list_groups_of_target(*status.map, get_first_disk(0)).empty());
  EXPECT_FALSE(admin::check_safe_to_stop(status, get_first_disk(0)));
}

TEST_F(HandoverTest, FsckAcceptsTheCopiesOfADrainingDisk) {
  ClusterOptions options = make_disk_options(3, 2, 5min);
  options.node.chunks.maintenance.repair_bytes_per_second = 10;
  start_with_files(options);
  ASSERT_TRUE(is_ok(set_disk_state(get_first_disk(0), NodeState::kDraining)));
  simulator_.run_for(5s);
  const admin::FsckReport report = cluster_->run_fsck();
  EXPECT_TRUE(report.is_clean()) << admin::format_fsck_text(report);
  EXPECT_GT(count_held_groups(get_first_disk(0)), 0);
}

TEST_F(HandoverTest, FsckDoesNotReportAnUnfinishedRebuildAsUnreadable) {
  ClusterOptions options = make_disk_options(3, 1, 5min);
  options.node.chunks.maintenance.repair_bytes_per_second = 10;
  start_with_files(options);
  replace_disk(0);
  simulator_.run_for(10s);
  EXPECT_GT(count_findings(admin::DamageKind::kDegradedChunk), 0);
  EXPECT_EQ(count_findings(admin::DamageKind::kUnreadableChunk), 0);
}

TEST_F(HandoverTest, FsckDoesNotReportDamageInDifferentBlocksAsUnreadable) {
  start_with_files(make_disk_options(3, 1, 60min), 0);
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 300'000))));
  for (const uint32_t node : {0, 1, 2}) {
    for (const std::string& path : get_disk(node).list_file_paths()) {
      if (path.ends_with(".segment")) get_disk(node).corrupt_byte(path, 1000 + 100'000 * node);
    }
    // A full disk cannot repair its copy.
    get_disk(node).set_capacity(get_disk(node).get_used_bytes());
  }
  EXPECT_EQ(count_findings(admin::DamageKind::kDegradedChunk), 1);
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
}

// A chunk can be readable for the live file and unreadable for a snapshot.
TEST_F(HandoverTest, FsckKeepsFindingsThatDifferOnlyInTheirKind) {
  start_with_files(make_disk_options(3, 1, 60min), 0);
  const auto add_findings = [](admin::ClusterConnection& connection) -> Task<size_t> {
    admin::fsck::Context context(connection, {});
    context.add_finding(admin::DamageKind::kDegradedChunk, "description");
    context.add_finding(admin::DamageKind::kUnreadableChunk, "description");
    context.add_finding(admin::DamageKind::kUnreadableChunk, "description");
    co_return context.get_report().findings.size();
  };
  EXPECT_EQ(simulator_.run_task(add_findings(cluster_->get_admin_connection())), 2);
}

class UncommittedChunkTest : public HandoverTest {
 protected:
  void SetUp() override { start_nodes(make_disk_options(3, 1, 5min)); }
  void start_nodes(ClusterOptions options) {
    // The upload stays committable throughout the rebuilds.
    options.node.chunks.maintenance.abandoned_write_delay = 10min;
    start_with_files(options, 0);
  }

  // Returns the commit.
  WriteRequest upload_chunk() {
    const InodeId inode = run_client(publish_file("/frame", 0)).value();
    const OpenToken token =
        run_client(session_->call(OpenRequest{session_->get_id(), {}, inode, kAccessWrite}))
            .value()
            .token;
    const std::string& content = published_files_["/frame"] = std::string(kChunkedFileSize, 'x');
    const UploadRequest upload{inode, token, {{0, kChunkedFileSize}}, Bytes(content)};
    return {.inode = inode,
            .token = token,
            .upload_receipts = {run_client(session_->call(upload)).value().receipt}};
  }
  void replace_and_rebuild_disk(uint32_t node) {
    replace_disk(node);
    ASSERT_TRUE(wait_for_status([&](const admin::ClusterStatus& /*status*/) {
      return set_disk_state(get_first_disk(node), NodeState::kDraining) &&
             set_disk_state(get_first_disk(node), NodeState::kRemoved);
    }));
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  }
};

TEST_F(UncommittedChunkTest, SurvivesTheReplacementOfEveryDisk) {
  // As during an upgrade, no fence refuses the commit, so the rebuilds must copy the chunk.
  simulator_.get_hooks().plant_bug("chunk.audit_omits_fence");
  const WriteRequest commit = upload_chunk();
  for (const uint32_t node : {0, 1, 2}) ASSERT_NO_FATAL_FAILURE(replace_and_rebuild_disk(node));
  ASSERT_TRUE(is_ok(run_client(session_->call(commit))));
  expect_intact_files();
}

TEST_F(UncommittedChunkTest, CommitFailsAfterItsLastHolderWasSafeToStop) {
  get_host(2).cut_power();
  const WriteRequest commit = upload_chunk();
  get_disk(0).set_offline(true);
  replace_disk(1);
  cluster_->start_node(NodeId(2));
  ASSERT_TRUE(wait_for_status([&](const admin::ClusterStatus& /*status*/) {
    return simulator_
        .run_task(admin::audit_safe_to_stop(cluster_->get_admin_connection(), get_first_disk(0)))
        .has_value();
  }));
  EXPECT_TRUE(has_error(run_client(session_->call(commit)), ErrorCode::kOutOfRange));
}

class UncommittedChunkRebuildTest : public UncommittedChunkTest {
 protected:
  void SetUp() override { start_nodes(make_disk_options(3, 2, 10s)); }

  // Returns the data disks that have a segment with the upload.
  std::vector<SimulatedDisk*> list_holders() {
    std::vector<SimulatedDisk*> holders;
    for (uint32_t index = 0; index < 6; ++index) {
      SimulatedDisk& disk = cluster_->get_data_disk(NodeId(index / 2), index % 2);
      const auto has_upload = [&](const std::string& path) {
        return path.ends_with(".segment") &&
               disk.open_file(path, OpenMode::kExisting).value()->get_size().value() >=
                   kChunkedFileSize;
      };
      if (std::ranges::any_of(disk.list_file_paths(), has_upload)) holders.push_back(&disk);
    }
    return holders;
  }
};

TEST_F(UncommittedChunkRebuildTest, CommitFailsAfterAHandoverHasForgottenItsHolders) {
  get_host(2).kill_process();
  const WriteRequest commit = upload_chunk();
  const std::vector<SimulatedDisk*> holders = list_holders();
  ASSERT_EQ(holders.size(), 2);
  for (SimulatedDisk* disk : holders) disk->set_offline(true);
  cluster_->start_node(NodeId(2));
  simulator_.run_for(45s);
  ASSERT_TRUE(std::ranges::all_of(collect_status().map->chunk_groups,
                                  [](const auto& group) { return group.leaving_members.empty(); }));
  EXPECT_TRUE(has_error(run_client(session_->call(commit)), ErrorCode::kOutOfRange));
  EXPECT_EQ(get_coverage("chunk.uploads_fenced"), 1);
}

class CorruptBlockTest : public HandoverTest {
 protected:
  void corrupt_segments(uint32_t node, uint64_t offset) {
    for (const std::string& path : get_disk(node).list_file_paths()) {
      if (path.ends_with(".segment")) get_disk(node).corrupt_byte(path, offset);
    }
    // A full disk cannot repair its copy.
    get_disk(node).set_capacity(get_disk(node).get_used_bytes());
  }
  void start_with_large_stripe() {
    start_with_files(make_disk_options(7, 1, 60min), 0);
    ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 1'000'000))));
    simulator_.run_for(50s);
    ASSERT_EQ(get_coverage("chunk.stripe_written"), 1);
  }
  void truncate_file(uint64_t size) {
    const InodeId inode = run_client(client::resolve_path(*session_, {}, "/frame")).value().inode;
    EXPECT_TRUE(is_ok(run_client(session_->set_attributes({.inode = inode, .size = size}))));
    published_files_.at("/frame").resize(size);
  }
  void expect_finding(bool is_readable) {
    // One check, because a rebuild on other disks can finish before a second one.
    const admin::FsckReport report = cluster_->run_fsck();
    ASSERT_EQ(report.findings.size(), 1) << admin::format_fsck_text(report);
    EXPECT_EQ(report.findings[0].kind, is_readable ? admin::DamageKind::kDegradedChunk
                                                   : admin::DamageKind::kUnreadableChunk);
    EXPECT_EQ(run_client(read_published_files()).has_value(), is_readable);
  }
};

TEST_F(CorruptBlockTest, FsckReportsCopiesWithTheSameCorruptBlockAsUnreadable) {
  start_with_files(make_disk_options(3, 1, 60min), 0);
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 300'000))));
  for (const uint32_t node : {0, 1, 2}) corrupt_segments(node, 290'000);
  expect_finding(/*is_readable=*/false);
}

TEST_F(CorruptBlockTest, FsckReportsACorruptBlockBeyondTheFileSizeAsPartlyCorrupt) {
  start_with_files(make_disk_options(3, 1, 60min), 0);
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 300'000))));
  truncate_file(256 << 10);
  for (const uint32_t node : {0, 1, 2}) corrupt_segments(node, 290'000);
  EXPECT_EQ(count_findings(admin::DamageKind::kUnreadableChunk), 0);
  EXPECT_EQ(count_findings(admin::DamageKind::kPartlyCorruptChunk), 1);
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
}

TEST_F(CorruptBlockTest, FsckIgnoresAnUnreferencedCorruptBlockOfTheLastCopy) {
  ClusterOptions options = make_disk_options(1, 1, 60min);
  options.specification.replica_count = 1;
  start_with_files(options, 0);
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 300'000))));
  truncate_file(256 << 10);
  corrupt_segments(0, 290'000);
  ASSERT_TRUE(is_ok(run_client(read_published_files())));
  EXPECT_EQ(count_findings(admin::DamageKind::kUnreadableChunk), 0);
  corrupt_segments(0, 100'000);
  EXPECT_EQ(count_findings(admin::DamageKind::kUnreadableChunk), 1);
}

TEST_F(CorruptBlockTest, FsckRepairsAPartlyCorruptChunkExceptInSnapshots) {
  start_with_files(make_disk_options(3, 1, 60min), 0);
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 300'000))));
  truncate_file(256 << 10);
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(
      admin::change_cluster_map(connection, controller::CreateSnapshotRequest{"daily"}))));
  for (const uint32_t node : {0, 1, 2}) {
    corrupt_segments(node, 290'000);
    get_disk(node).set_capacity(uint64_t{1} << 40);
  }
  const admin::FsckReport report =
      simulator_.run_task(admin::run_fsck(connection, {.repairs_damage = true}));
  EXPECT_EQ(report.repairs.size(), 1);
  ASSERT_EQ(report.findings.size(), 1);
  EXPECT_EQ(report.findings[0].kind, admin::DamageKind::kPartlyCorruptChunk);
  EXPECT_NE(report.findings[0].description.find("daily"), std::string::npos);
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(connection, "daily"))));
  simulator_.run_for(1min);
  expect_intact_files();
  EXPECT_TRUE(is_ok(cluster_->wait_until_healthy()));
}

TEST_F(CorruptBlockTest, FsckReportsACorruptBlockOfAnOlderSnapshotAsUnreadable) {
  start_with_files(make_disk_options(3, 1, 60min), 0);
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 300'000))));
  published_files_["/.snapshot/older/frame"] = published_files_.at("/frame");
  for (const auto& [name, size] : {std::pair("older", 256 << 10), std::pair("newer", 0)}) {
    ASSERT_TRUE(is_ok(simulator_.run_task(admin::change_cluster_map(
        cluster_->get_admin_connection(), controller::CreateSnapshotRequest{name}))));
    truncate_file(size);
  }
  for (const uint32_t node : {0, 1, 2}) corrupt_segments(node, 290'000);
  expect_finding(/*is_readable=*/false);
}

TEST_F(CorruptBlockTest, FsckComparesBlocksDuringAnUpgrade) {
  ClusterOptions options = make_disk_options(3, 1, 60min);
  options.specification.feature_version = kFeatureVersion3;
  start_cluster(options);
  // A node that never starts keeps the feature version from rising.
  ASSERT_TRUE(is_ok(
      simulator_.run_task(admin::add_node(cluster_->get_admin_connection(), "absent:7000", ""))));
  simulator_.run_for(5s);
  ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 300'000))));
  for (const uint32_t node : {0, 1, 2}) corrupt_segments(node, 290'000);
  ASSERT_FALSE(run_client(read_published_files()));
  EXPECT_EQ(count_findings(admin::DamageKind::kUnreadableChunk), 1);
}

TEST_F(CorruptBlockTest, FsckReportsFragmentsWithTheSameCorruptBlockAsUnreadable) {
  ASSERT_NO_FATAL_FAILURE(start_with_large_stripe());
  for (const uint32_t node : {0, 1, 2, 3}) corrupt_segments(node, 100'000);
  expect_finding(/*is_readable=*/false);
}

TEST_F(CorruptBlockTest, FsckReportsFragmentsWithDifferentCorruptBlocksAsDegraded) {
  ASSERT_NO_FATAL_FAILURE(start_with_large_stripe());
  for (const uint32_t node : {0, 1, 2, 3}) corrupt_segments(node, 10'000 + 90'000 * (node % 2));
  expect_finding(/*is_readable=*/true);
}

TEST_F(HandoverTest, FsckReportsUnreadableChunksOnlyOnceTheirDisksAreRemoved) {
  start_with_stripes(make_disk_options(7, 1, 60min));
  for (const uint32_t node : {0, 1, 2}) replace_disk(node);
  simulator_.run_for(20s);
  EXPECT_EQ(count_findings(admin::DamageKind::kUnreadableChunk), 0);
  for (const uint32_t node : {0, 1, 2}) {
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::set_disk_state(cluster_->get_admin_connection(), get_first_disk(node),
                              NodeState::kRemoved, /*accepts_data_loss=*/true))));
  }
  size_t unreadable_count = 0;
  for (const auto& file : std::exchange(published_files_, {})) {
    published_files_ = {file};
    if (!run_client(read_published_files())) ++unreadable_count;
  }
  EXPECT_GT(unreadable_count, 0);
  EXPECT_EQ(count_findings(admin::DamageKind::kUnreadableChunk), unreadable_count);
}

TEST_F(HandoverTest, FormerMemberDoesNotSendTheChunksThatASuccessorFetches) {
  ClusterOptions options = make_disk_options(5, 1, 1min);
  options.node.chunks.maintenance.compaction_period = 60min;
  options.node.chunks.maintenance.poll_period = 100ms;
  start_with_files(options, 100);
  // The drained disk keeps the chunks of the groups that it shares with the absent node.
  get_host(1).kill_process();
  simulator_.run_for(5s);
  ASSERT_TRUE(is_ok(set_disk_state(get_first_disk(0), NodeState::kDraining)));
  simulator_.run_for(30s);
  ASSERT_EQ(count_held_groups(get_first_disk(0)), 0);
  const auto count_garbage_bytes = [&] {
    uint64_t byte_count = 0;
    for (const uint32_t node : {2, 3, 4}) {
      const chunk::ChunkUsage usage = collect_status().nodes[node].value().sum_disk_usage();
      byte_count += usage.segment_bytes - usage.live_bytes;
    }
    return byte_count;
  };
  const uint64_t initial_garbage_bytes = count_garbage_bytes();
  // The slow writes make the two transfers of a chunk overlap.
  for (const uint32_t node : {2, 3, 4}) get_disk(node).set_latency(100ms);
  simulator_.run_for(2min);
  ASSERT_EQ(count_held_groups(get_first_disk(1)), 0);
  EXPECT_LT(count_garbage_bytes(), initial_garbage_bytes + kChunkedFileSize);
  EXPECT_TRUE(is_ok(set_disk_state(get_first_disk(0), NodeState::kRemoved)));
  expect_intact_files();
}

TEST_F(HandoverTest, DeadNodeIsRebuiltAcrossBrokenLinks) {
  start_with_stripes(make_disk_options(7, 1, 10s));
  const uint32_t leader = collect_status().shards.back().leader.value().value;
  const auto get_node = [&](uint32_t offset) { return (leader + offset) % 7; };
  // The controller's leader then reaches only three other fragments of a stripe directly.
  simulator_.get_network().partition_hosts({&get_host(leader)},
                                           {&get_host(get_node(1)), &get_host(get_node(2))});
  get_host(get_node(3)).cut_power();
  simulator_.run_for(90s);
  ASSERT_EQ(count_held_groups(get_first_disk(get_node(3))), 0);
  simulator_.get_network().heal_partitions();
  expect_recovery();
}

TEST_F(HandoverTest, HealthyClusterSurvivesARackAfterAnotherHasReturned) {
  start_with_stripes(make_rack_options(9));
  for (const uint32_t node : {2, 5, 8}) get_host(node).kill_process();
  simulator_.run_for(28s);
  ASSERT_EQ(count_held_groups(get_first_disk(2)), 0);
  EXPECT_EQ(collect_status().health, admin::Health::kDegraded);
  const uint64_t restored_count = get_coverage("chunk.copy_restored");
  for (const uint32_t node : {2, 5, 8}) cluster_->start_node(NodeId(node));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  // The returned disks rejoin their groups with the fragments that they have.
  EXPECT_EQ(get_coverage("chunk.copy_restored"), restored_count);
  for (const uint32_t node : {1, 4, 7}) get_host(node).kill_process();
  simulator_.run_for(5s);
  ASSERT_EQ(collect_status().health, admin::Health::kDegraded);
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
}

TEST_F(HandoverTest, StripesAreNotRewrittenAsCopiesDuringAnOutage) {
  start_with_stripes(make_rack_options(7));
  get_host(5).cut_power();
  simulator_.run_for(90s);
  ASSERT_EQ(count_held_groups(get_first_disk(5)), 0);
  cluster_->start_node(NodeId(5));
  expect_recovery();
  EXPECT_EQ(get_coverage("file.window_moved"), 0);
}

TEST_F(HandoverTest, DrainDoesNotCountADeadMachine) {
  start_with_stripes(make_disk_options(7, 0, 10s));
  get_host(6).cut_power();
  simulator_.run_for(30s);
  EXPECT_TRUE(has_error(simulator_.run_task(admin::set_node_state(cluster_->get_admin_connection(),
                                                                  NodeId(5), NodeState::kDraining)),
                        ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace reelfs::simulation
