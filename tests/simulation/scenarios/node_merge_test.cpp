// Machines with a node per disk become single nodes with data disks, under load.
#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "server/data_directory.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {
namespace {

constexpr uint64_t kLastMergeSeed = 6;

// The parameter is the seed. Node i is on machine i modulo machine_count_.
class NodeMergeTest : public testing::WithParamInterface<uint64_t>, public ClusterTest {
 protected:
  // The last seed has enough machines for erasure coding.
  const uint32_t machine_count_ = GetParam() == kLastMergeSeed ? 7 : 3;

  NodeMergeTest() : ClusterTest(GetParam()) {
    ClusterOptions options = make_options(size_t{3} * machine_count_);
    options.rack_count = machine_count_;
    options.specification.shards_per_node = 1;
    options.specification.metadata_lane_count = 1;
    options.node.chunks.cache_bytes = 0;
    options.node.chunks.client.minimum_bulk_bytes = 1;
    options.node.chunks.client.minimum_stripe_bytes = kChunkedFileSize;
    options.node.chunks.store.checkpoint_chunk_count = 1;
    start_cluster(options);
    start_load(200ms);
    simulator_.run_for(30s);
  }

  [[nodiscard]] std::vector<NodeId> list_other_nodes(NodeId node) const {
    return {NodeId(node.value + machine_count_), NodeId(node.value + (2 * machine_count_))};
  }
  void cut_machine_power(NodeId node) {
    cluster_->get_host(node).cut_power();
    for (const NodeId other_node : list_other_nodes(node)) {
      cluster_->get_host(other_node).cut_power();
      // The interrupted work item of `node` continues, and must have no effect.
      cluster_->get_host(other_node).get_data_disk().set_offline(true);
    }
  }
  // The service manager also starts the nodes that have been merged.
  void start_machine(NodeId node) {
    simulator_.run_for(100ms);
    for (const NodeId other_node : list_other_nodes(node)) {
      cluster_->get_host(other_node).get_data_disk().set_offline(false);
      cluster_->start_node(other_node);
    }
    cluster_->start_node(node);
  }
  void reconfigure_node(NodeId node) {
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
    cluster_->get_host(node).kill_process();
    cluster_->prepare_merge(node, list_other_nodes(node));
    cluster_->start_node(node);
  }
  // The node starts without its former data directory, and so with a new log.
  void reconfigure_node_with_late_disk(NodeId node) {
    ASSERT_NO_FATAL_FAILURE(reconfigure_node(node));
    SimulatedDisk& mount_point = cluster_->get_data_disk(node, 0);
    const DiskImage former_directory = mount_point.copy_image();
    mount_point.wipe_content();
    SimulatedDisk& disk = cluster_->get_host(node).get_data_disk();
    ASSERT_TRUE(simulator_.run_until(
        [&] { return disk.open_file("manifest", OpenMode::kExisting).has_value(); }, 10s));
    mount_point.restore_image(former_directory);
  }
  Status advance_merge(NodeId node) {
    return simulator_.run_task(admin::advance_merge(cluster_->get_admin_connection(), node));
  }
  void finish_merge(NodeId node, const std::function<void()>& inject_fault) {
    const Duration deadline = simulator_.get_time() + 10min;
    Status status;
    do {
      inject_fault();
      simulator_.run_for(simulator_.get_random().generate_duration({}, 2s));
      if (cluster_->get_host(node).get_process() == nullptr) start_machine(node);
      status = advance_merge(node);
    } while (has_error(status, ErrorCode::kNotEmpty) && simulator_.get_time() < deadline);
    ASSERT_TRUE(is_ok(status)) << admin::format_status_text(collect_status());
  }
  void expect_merged_cluster() {
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
    const admin::ClusterStatus status = collect_status();
    EXPECT_THAT(
        admin::format_status_text(status),
        testing::ContainsRegex(fmt::format("{0} of {0} answer\ndata disks: +{1} of {1} serve",
                                           machine_count_, 3 * machine_count_)));
    for (NodeId node; node.value < machine_count_; node = node.get_next()) {
      for (size_t position = 0; position < cluster_->get_data_disk_count(node); ++position) {
        EXPECT_THAT(cluster_->get_data_disk(node, position).list_directory("").value(),
                    testing::Each(testing::AllOf(testing::Ne("raft"), testing::Ne("manifest"))));
      }
    }
    expect_intact_files();
  }
  // May cut the power at each sync of `node` on `disk`, up to the first after the adoption.
  void interrupt_adoption(NodeId node, SimulatedDisk& disk) {
    disk.call_before_next_sync([this, node, &disk] {
      if (disk.open_file("manifest", OpenMode::kExisting)) interrupt_adoption(node, disk);
      if (&get_simulated_loop().get_process() != cluster_->get_host(node).get_process() ||
          !simulator_.get_random().generate_bool(0.3))
        return;
      ++interrupted_adoption_count_;
      cut_machine_power(node);
    });
  }

  int interrupted_adoption_count_ = 0;
};

using UninterruptedMergeTest = NodeMergeTest;

TEST_P(UninterruptedMergeTest, StoredChunksStayInPlace) {
  expect_intact_files();
  // Lets the garbage of the load be collected.
  simulator_.run_for(2min);
  const auto list_segments = [](const SimulatedDisk& disk) {
    std::vector<std::string> paths = disk.list_file_paths();
    std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".segment"); });
    return paths;
  };
  std::vector<std::vector<std::string>> expected;
  for (NodeId node; node.value < cluster_->get_node_count(); node = node.get_next())
    expected.push_back(list_segments(cluster_->get_host(node).get_data_disk()));
  // Rebalancing resumes after the last merge, so the disks are listed as soon as that is done.
  std::vector<std::vector<std::string>> actual;
  const auto list_after_last_merge = [&] {
    auto& hooks = simulator_.get_hooks();
    if (hooks.get_coverage_count("controller.node_merged") < expected.size() - machine_count_)
      return;
    ASSERT_TRUE(simulator_.run_until(
        [&] { return hooks.get_coverage_count("server.directory_adopted") == expected.size(); },
        10s));
    for (size_t index = actual.size(); index < expected.size(); ++index) {
      actual.push_back(list_segments(
          cluster_->get_data_disk(NodeId(index % machine_count_), index / machine_count_)));
    }
  };
  for (NodeId node; node.value < machine_count_; node = node.get_next()) {
    ASSERT_NO_FATAL_FAILURE(reconfigure_node(node));
    ASSERT_NO_FATAL_FAILURE(finish_merge(node, list_after_last_merge));
  }
  EXPECT_EQ(actual, expected);
  // A move that has started since then may have added a segment.
  for (size_t index = 0; index < expected.size(); ++index) {
    EXPECT_THAT(list_segments(cluster_->get_data_disk(NodeId(index % machine_count_),
                                                      index / machine_count_)),
                testing::IsSupersetOf(expected[index]));
  }
  expect_merged_cluster();
}

TEST_P(UninterruptedMergeTest, NodeOfAnotherMachineIsRefused) {
  EXPECT_TRUE(has_error(advance_merge(NodeId(0)), ErrorCode::kInvalidArgument));
  cluster_->get_host(NodeId(0)).kill_process();
  cluster_->prepare_merge(NodeId(0), {NodeId(4)});
  cluster_->start_node(NodeId(0));
  simulator_.run_for(10s);
  const Status status = advance_merge(NodeId(0));
  ASSERT_TRUE(has_error(status, ErrorCode::kInvalidArgument));
  EXPECT_THAT(status.error().message, testing::HasSubstr("different failure domains"));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

TEST_P(UninterruptedMergeTest, FinishesAfterALongOutageOfAMergedMachine) {
  expect_intact_files();
  ASSERT_NO_FATAL_FAILURE(reconfigure_node(NodeId(0)));
  ASSERT_NO_FATAL_FAILURE(finish_merge(NodeId(0), [] {}));
  // The rebuild puts two copies of each group on one machine.
  cluster_->get_host(NodeId(0)).cut_power();
  simulator_.run_for(cluster_->get_node_options().controller.dead_node_timeout + 3min);
  cluster_->start_node(NodeId(0));
  ASSERT_NO_FATAL_FAILURE(reconfigure_node(NodeId(1)));
  ASSERT_NO_FATAL_FAILURE(finish_merge(NodeId(1), [] {}));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

using ReplicaImportTest = NodeMergeTest;

TEST_P(ReplicaImportTest, NodeKeepsItsVotesThroughAPowerCutOfAllMachines) {
  constexpr NodeId kNode{0};
  ASSERT_NO_FATAL_FAILURE(reconfigure_node(kNode));
  SimulatedDisk& former_directory = cluster_->get_data_disk(kNode, 0);
  ASSERT_TRUE(simulator_.run_until(
      [&] { return !former_directory.open_file("manifest", OpenMode::kExisting); }, 10s));
  for (NodeId node; node.value < machine_count_; node = node.get_next()) cut_machine_power(node);
  for (NodeId node; node.value < machine_count_; node = node.get_next()) start_machine(node);
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  ASSERT_NO_FATAL_FAILURE(finish_merge(kNode, [] {}));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

TEST_P(ReplicaImportTest, ImportIsRepeatedAfterAPowerCutAtEachSync) {
  constexpr NodeId kNode{0};
  ASSERT_NO_FATAL_FAILURE(reconfigure_node(kNode));
  // After this reboot, a shard needs the voter of the first machine too.
  cut_machine_power(NodeId(1));
  SimulatedHost& host = cluster_->get_host(kNode);
  SimulatedDisk& disk = host.get_data_disk();
  int remaining_sync_count = 0;
  const std::function<void()> count_sync = [&] {
    if (remaining_sync_count-- > 0) {
      disk.call_before_next_sync(count_sync);
    } else {
      host.cut_power();
    }
  };
  for (int sync_index = 1; !disk.copy_image().entries.contains("manifest"); ++sync_index) {
    disk.call_before_next_sync(count_sync);
    ASSERT_TRUE(simulator_.run_until([&] { return host.get_process() == nullptr; }, 10s));
    remaining_sync_count = sync_index;
    cluster_->start_node(kNode);
    ASSERT_LT(sync_index, 200);
  }
  start_machine(NodeId(1));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

TEST_P(ReplicaImportTest, StalledOrUnreadableFormerDirectoryIsAwaited) {
  for (const bool is_stalled : {true, false}) {
    SCOPED_TRACE(is_stalled ? "stalled" : "unreadable");
    const NodeId node(is_stalled ? 0 : 1);
    ASSERT_NO_FATAL_FAILURE(reconfigure_node(node));
    SimulatedHost& host = cluster_->get_host(node);
    SimulatedDisk& former_directory = cluster_->get_data_disk(node, 0);
    const Bytes expected_identity =
        server::read_whole_file(former_directory, "raft/identity").value();
    host.set_disk_stalled(former_directory, is_stalled);
    if (!is_stalled) former_directory.set_read_error(ErrorCode::kIoError);
    simulator_.run_for(10s);
    host.set_disk_stalled(former_directory, false);
    former_directory.set_read_error(std::nullopt);
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
    EXPECT_EQ(server::read_whole_file(host.get_data_disk(), "raft/identity").value(),
              expected_identity);
  }
  expect_intact_files();
}

TEST_P(ReplicaImportTest, ReplicasThatWereNotImportedAreKept) {
  constexpr NodeId kNode{0};
  ASSERT_NO_FATAL_FAILURE(reconfigure_node_with_late_disk(kNode));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  EXPECT_THAT(cluster_->get_data_disk(kNode, 0).list_file_paths(),
              testing::IsSupersetOf({"label", "raft/identity"}));
  expect_intact_files();
}

TEST_P(NodeMergeTest, SurvivesPowerLossAtRandomPoints) {
  Random& random = simulator_.get_random();
  for (NodeId node; node.value < machine_count_; node = node.get_next()) {
    ASSERT_NO_FATAL_FAILURE(reconfigure_node(node));
    for (size_t position = 0; position < cluster_->get_data_disk_count(node); ++position)
      interrupt_adoption(node, cluster_->get_data_disk(node, position));
    int remaining_fault_count = 3;
    ASSERT_NO_FATAL_FAILURE(finish_merge(node, [&] {
      if (remaining_fault_count == 0 || !random.generate_bool(0.2)) return;
      --remaining_fault_count;
      simulator_.run_for(random.generate_duration({}, random.choose_value<Duration>({2ms, 2s})));
      cut_machine_power(node);
    }));
  }
  EXPECT_GT(interrupted_adoption_count_, 0);
  if (GetParam() == kLastMergeSeed) {
    EXPECT_GT(simulator_.get_hooks().get_coverage_count("chunk.stripe_written"), 0);
  }
  expect_merged_cluster();
}

using VoterReplacementTest = NodeMergeTest;

// For one commit, the former and the new disk of the node are both voters of a shard.
TEST_P(VoterReplacementTest, SurvivesPowerLossAtEachChangeOfMembers) {
  constexpr NodeId kNode{1};
  const auto count_changes = [&] {
    return simulator_.get_hooks().get_coverage_count("raft.change_members");
  };
  ASSERT_NO_FATAL_FAILURE(reconfigure_node_with_late_disk(kNode));
  for (int cut_count = 0; cut_count < 8; ++cut_count) {
    const uint64_t initial_count = count_changes();
    if (!simulator_.run_until([&] { return count_changes() > initial_count; }, 10s)) {
      ASSERT_GE(cut_count, 2);
      break;
    }
    cut_machine_power(kNode);
    start_machine(kNode);
  }
  ASSERT_NO_FATAL_FAILURE(finish_merge(kNode, [] {}));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplicaImportTest, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, VoterReplacementTest, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, UninterruptedMergeTest, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, NodeMergeTest, testing::Range<uint64_t>(1, kLastMergeSeed + 1));

}  // namespace
}  // namespace reelfs::simulation
