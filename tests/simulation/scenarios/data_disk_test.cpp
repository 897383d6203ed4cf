// Nodes with several data disks, of which one fails, changes or is not what it should be.
#include "server/data_disk.h"

#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "chunk/peers.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {
namespace {

class DataDiskTest : public ClusterTest {
 protected:
  static constexpr NodeId kNode{1};

  DataDiskTest() {
    ClusterOptions options = make_options(3);
    options.data_disk_count = 2;
    options.node.chunks.cache_bytes = 0;
    options.node.chunks.client.minimum_bulk_bytes = 1;
    options.node.chunks.data_disk_store.segment_bytes = 8 * kChunkedFileSize;
    options.node.chunks.data_disk_store.checkpoint_chunk_count = 1;
    options.node.controller.dead_node_timeout = 1min;
    start_cluster(options);
    start_load();
    simulator_.run_for(20s);
  }

  SimulatedHost& get_host() { return cluster_->get_host(kNode); }
  SimulatedDisk& get_disk(size_t position) { return cluster_->get_data_disk(kNode, position); }
  controller::DataDiskStatus get_disk_status(size_t position) {
    const std::vector disks = collect_status().nodes[kNode.value].value().data_disks;
    const auto disk = std::ranges::find(disks, fmt::format("/disk{}", position),
                                        &controller::DataDiskStatus::path);
    return disks.at(disk - disks.begin());
  }
  uint64_t count_restored_copies() {
    return simulator_.get_hooks().get_coverage_count("chunk.copy_restored");
  }
  std::vector<Term> list_terms() {
    std::vector<Term> terms;
    const admin::ClusterStatus status = collect_status();
    for (const auto& replica : status.nodes[kNode.value].value().replicas)
      terms.push_back(replica.group.term);
    return terms;
  }
  Status set_disk_state(DiskIndex disk, NodeState state) {
    return simulator_.run_task(
        admin::set_disk_state(cluster_->get_admin_connection(), {kNode, disk}, state));
  }
  void restart_node(const std::function<void()>& change_disks) {
    get_host().cut_power();
    change_disks();
    cluster_->start_node(kNode);
    simulator_.run_for(3s);
  }
  void expect_status_text(const std::string& pattern) {
    EXPECT_THAT(admin::format_status_text(collect_status()), testing::ContainsRegex(pattern));
  }
  void expect_recovery() {
    EXPECT_TRUE(is_ok(cluster_->wait_until_healthy(3min)));
    expect_intact_files();
  }
  // Only the chunks that were written during the restart may be copied.
  void expect_recovery_without_copying() {
    expect_recovery();
    EXPECT_GT(get_disk_status(0).usage.chunk_count, 20);
    EXPECT_LT(count_restored_copies(), 5);
  }
};

TEST_F(DataDiskTest, HungDiskDelaysNoClientCostsNoLeadershipAndIsRebuilt) {
  const std::vector<Term> terms = list_terms();
  const controller::DataDiskStatus disk = get_disk_status(0);
  get_host().set_disk_stalled(get_disk(0), true);
  simulator_.run_for(5s);
  longest_stall_ = {};
  simulator_.run_for(30s);
  EXPECT_LT(longest_stall_ / 1ms, 30);
  expect_status_text("disk0. of node 1 .* is stalled");
  EXPECT_TRUE(is_ok(admin::check_safe_to_stop(collect_status(), StorageTarget{kNode, disk.index})));
  EXPECT_FALSE(admin::check_safe_to_stop(collect_status(), NodeId(0)));
  simulator_.run_for(2min);
  ASSERT_TRUE(is_ok(set_disk_state(disk.index, NodeState::kRemoved)));
  expect_recovery();
  EXPECT_EQ(list_terms(), terms);
}

TEST_F(DataDiskTest, StatusReportsAnUnmountedDiskAtOnce) {
  const StorageTarget other_disk{NodeId(0), DiskIndex(1)};
  ASSERT_TRUE(is_ok(admin::check_safe_to_stop(collect_status(), other_disk)));
  // After a lazy unmount, the path has no label, but the open directory has all segment files.
  ASSERT_TRUE(is_ok(get_disk(0).remove_file("label")));
  const admin::ClusterStatus status = collect_status();
  EXPECT_EQ(status.health, admin::Health::kDegraded);
  EXPECT_FALSE(admin::check_safe_to_stop(status, other_disk));
}

TEST_F(DataDiskTest, StatusReadsTheLabelFromTheDevice) {
  get_disk(0).set_bad_sector({.path = "label", .is_cached = true});
  EXPECT_EQ(collect_status().health, admin::Health::kDegraded);
}

TEST_F(DataDiskTest, CorruptIndexIsReportedAsAFailingDataDirectory) {
  get_host().get_data_disk().set_read_error(ErrorCode::kCorruptData, "rows.index");
  EXPECT_FALSE(cluster_->run_fsck().is_clean());
  expect_status_text("the disk of node 1 .* is failing: the chunk index");
}

TEST_F(DataDiskTest, FailedSyncReopensOnlyTheDiskAndRepeatedFailuresCloseIt) {
  const std::vector<Term> terms = list_terms();
  while (simulator_.get_hooks().get_coverage_count("server.data_disk_closed") < 3) {
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
    ASSERT_LT(simulator_.get_time(), 10min);
    get_disk(0).set_next_sync_failing(true);
    simulator_.run_for(10s);
  }
  expect_status_text("has failed 3 times.*fdatasync");
  expect_recovery();
  EXPECT_EQ(list_terms(), terms);
}

TEST_F(DataDiskTest, DiskThatDiedOfReadErrorsStaysDeadUntilItIsAccepted) {
  const DiskIndex index = get_disk_status(0).index;
  const auto is_dead = [&](const admin::ClusterStatus& status) {
    return status.map->nodes[kNode.value].data_disks[index.value - 1].state == NodeState::kDead;
  };
  get_disk(0).set_read_error(ErrorCode::kIoError, "chunks/");
  cluster_->run_fsck();
  ASSERT_TRUE(wait_for_status(is_dead));
  simulator_.run_for(3min);
  EXPECT_TRUE(is_dead(collect_status()));
  // An emptied disk has no failing read.
  restart_node([&] { get_disk(0).set_read_error(std::nullopt); });
  simulator_.run_for(1min);
  ASSERT_TRUE(is_dead(collect_status()));

  ASSERT_TRUE(is_ok(get_disk(0).remove_file("failed")));
  EXPECT_TRUE(wait_for_status(std::not_fn(is_dead)));
  expect_recovery();
}

TEST_F(DataDiskTest, WriteErrorOfTheIndexEndsTheProcess) {
  expect_intact_files();
  simulator_.run_for(2min);
  // The next sync of the idle metadata disk is the checkpoint of the index.
  const ClusterMap map = *collect_status().map;
  const StorageTarget target{kNode, get_disk_status(0).index};
  const ChunkGroupInfo& group =
      map.chunk_groups[chunk::list_groups_of_target(map, target).front().value];
  const chunk::WriteChunkRequest request{
      {{kRootInode}, group.id, 1}, group.members, Bytes("x"), target.disk, group.member_disks};
  rpc::Endpoint& endpoint = cluster_->get_admin_connection().get_router().get_endpoint();
  ASSERT_TRUE(is_ok(
      simulator_.run_task(chunk::get_maintenance_channel(endpoint, map, kNode).call(request, 1s))));
  get_host().get_data_disk().set_next_sync_failing(true);
  ASSERT_TRUE(simulator_.run_until([&] { return get_host().get_process() == nullptr; }, 20s));
  EXPECT_THAT(get_host().get_latest_process().get_exit_message(),
              testing::HasSubstr("chunk index"));
  cluster_->start_node(kNode);
  expect_recovery();
}

TEST_F(DataDiskTest, NodeStartsWithAHungAndAnUnreadableDisk) {
  restart_node([&] {
    get_host().set_disk_stalled(get_disk(0), true);
    get_disk(1).set_read_error(ErrorCode::kIoError);
  });
  EXPECT_TRUE(wait_for_status(
      [](const admin::ClusterStatus& status) {
        return std::ranges::count(status.shards, kNode, &admin::ShardHealth::leader) > 0;
      },
      30s));
  expect_status_text("data disks: +4 of 6 serve");
  get_host().set_disk_stalled(get_disk(0), false);
  get_disk(1).set_read_error(std::nullopt);
  expect_recovery();
}

TEST_F(DataDiskTest, NothingIsWrittenToAnUnmountedMountPoint) {
  DiskImage image;
  restart_node([&] {
    image = get_disk(0).copy_image();
    get_disk(0).wipe_content();
  });
  expect_status_text("not mounted or not formatted");
  EXPECT_TRUE(get_disk(0).copy_image().entries.empty());
  get_disk(0).restore_image(image);
  expect_recovery();
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("controller.disk_dead"), 0);
}

TEST_F(DataDiskTest, ForeignAndDuplicateDisksAreRefusedAndUnchanged) {
  const ClusterId cluster = cluster_->get_node_options().cluster_id;
  const DiskId open_disk = get_disk_status(1).id;
  // An open store keeps writing to its own file system, which a simulated disk cannot show.
  get_disk(0).set_offline(true);
  simulator_.run_for(2s);
  get_disk(0).set_offline(false);
  for (const auto& [label, expected] :
       {std::pair(server::DiskLabel{cluster, NodeId(2), DiskId(1)}, "belongs to node 2"),
        std::pair(server::DiskLabel{cluster.get_next(), kNode, DiskId(1)}, "belongs to cluster"),
        std::pair(server::DiskLabel{cluster, kNode, open_disk}, "same label is open at /disk1")}) {
    get_disk(0).wipe_content();
    ASSERT_TRUE(is_ok(server::format_data_disk(get_disk(0), label)));
    simulator_.run_for(4s);
    expect_status_text(expected);
    EXPECT_EQ(get_disk(0).copy_image().entries.size(), 1);
  }
  expect_recovery();
}

TEST_F(DataDiskTest, MountPointsMayBeExchanged) {
  const DiskIndex index = get_disk_status(0).index;
  restart_node([&] {
    const DiskImage image = get_disk(0).copy_image();
    get_disk(0).restore_image(get_disk(1).copy_image());
    get_disk(1).restore_image(image);
  });
  EXPECT_EQ(get_disk_status(1).index, index);
  expect_recovery_without_copying();
}

TEST_F(DataDiskTest, IndexesAreRebuiltAfterTheLossOfTheMetadataDisk) {
  std::vector<std::string> header_files = get_disk(0).list_file_paths();
  std::erase_if(header_files, [](const std::string& path) { return !path.ends_with(".headers"); });
  ASSERT_GT(header_files.size(), 2);
  // The kernel writes them back by itself.
  for (const std::string& path : header_files)
    ASSERT_TRUE(is_ok(get_disk(0).open_file(path, OpenMode::kExisting).value()->sync_data()));
  ASSERT_TRUE(is_ok(get_disk(0).sync_directory("chunks")));
  ASSERT_TRUE(get_disk(0).corrupt_byte(header_files.back(), 40));
  restart_node([&] { get_host().get_data_disk().wipe_content(); });
  EXPECT_GE(simulator_.get_hooks().get_coverage_count("chunk.header_file_replayed"),
            header_files.size() - 1);
  expect_recovery_without_copying();
}

TEST_F(DataDiskTest, IndexesCatchUpAfterTheMetadataDiskIsRestored) {
  const DiskImage image = get_host().get_data_disk().copy_image();
  simulator_.run_for(1min);
  restart_node([&] { get_host().get_data_disk().restore_image(image); });
  expect_recovery_without_copying();
}

TEST_F(DataDiskTest, OlderCopyOfADiskCatchesUp) {
  const DiskImage image = get_disk(0).copy_image();
  simulator_.run_for(1min);
  restart_node([&] { get_disk(0).restore_image(image); });
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  // The reads of fsck must find nothing left to repair.
  const uint64_t restored_count = count_restored_copies();
  EXPECT_GT(restored_count, 20);
  expect_intact_files();
  EXPECT_EQ(count_restored_copies(), restored_count);
}

TEST_F(DataDiskTest, ReplacedDiskIsRebuiltWithoutTheTimeout) {
  cluster_->replace_data_disk(kNode, 0);
  simulator_.run_for(3s);
  EXPECT_TRUE(is_ok(cluster_->wait_until_healthy(45s)));
  EXPECT_GT(get_disk_status(0).usage.chunk_count, 0);
  expect_intact_files();
}

TEST_F(DataDiskTest, StatusNamesTheCommandThatCancelsADrain) {
  ASSERT_TRUE(is_ok(set_disk_state(DiskIndex(1), NodeState::kDraining)));
  expect_status_text("reelfs disk resume --node 1 --disk 1");
}

TEST_F(DataDiskTest, DrainedDiskIsRemovedWithItsIndex) {
  cluster_->add_data_disk(kNode);
  const controller::DataDiskStatus disk = get_disk_status(0);
  EXPECT_TRUE(
      has_error(set_disk_state(disk.index, NodeState::kRemoved), ErrorCode::kInvalidArgument));
  ASSERT_TRUE(is_ok(set_disk_state(disk.index, NodeState::kDraining)));
  EXPECT_TRUE(has_error(set_disk_state(disk.index, NodeState::kRemoved), ErrorCode::kNotEmpty));
  simulator_.run_for(2min);
  ASSERT_TRUE(is_ok(set_disk_state(disk.index, NodeState::kRemoved)));
  simulator_.run_for(10s);
  expect_status_text("has been removed from the cluster");
  EXPECT_GT(get_disk_status(2).usage.chunk_count, 0);
  storage::PrefixedStore index(cluster_->get_index_store(kNode),
                               server::make_index_prefix(disk.id));
  EXPECT_TRUE(index.scan_rows({.end = "\xff"}, storage::ReadMode::kBlocking).value().rows.empty());
  expect_recovery();
}

TEST_F(DataDiskTest, AdministratorReconnectsAfterAPowerCutOfAllNodes) {
  for (NodeId node; node.value < cluster_->get_node_count(); node = node.get_next()) {
    cluster_->get_host(node).cut_power();
    cluster_->start_node(node);
  }
  simulator_.run_for(1s);
  EXPECT_TRUE(is_ok(simulator_.run_task(cluster_->get_admin_connection().refresh_map())));
  expect_recovery();
}

TEST_F(DataDiskTest, FullDiskFailsNoWrite) {
  get_disk(0).set_capacity(get_disk(0).get_used_bytes());
  simulator_.run_for(3s);
  expect_status_text("disk0. of node 1 .* is full");
  simulator_.run_for(30s);
  expect_recovery();
}

}  // namespace
}  // namespace reelfs::simulation
