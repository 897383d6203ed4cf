// The waits of clients and the reports to administrators while disks are slow or failing.
#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {
namespace {

// The parameter is the number of nodes.
class FaultyDiskTest : public ClusterTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr NodeId kFaultyNode{0};

  FaultyDiskTest() {
    ClusterOptions options = make_options(GetParam());
    options.node.chunks.cache_bytes = 0;
    options.node.log.retained_segment_count = 1;
    options.node.log.segment_bytes = 8 << 10;
    start_cluster(options);
    start_load();
    simulator_.run_for(5s);
  }

  SimulatedHost& get_faulty_host() { return cluster_->get_host(kFaultyNode); }
  uint64_t get_coverage(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }
  void set_all_disk_latencies(Duration latency) {
    for (uint32_t node = 0; node < GetParam(); ++node)
      cluster_->get_host(NodeId(node)).set_disk_latency(latency);
  }
  uint64_t count_collected_chunks() {
    rpc::Channel& channel = cluster_->get_admin_connection().get_channel(kFaultyNode);
    return simulator_.run_task(channel.call(server::GetNodeActivityRequest(), 1s))
        .value()
        .maintenance.collected_chunk_count;
  }
  uint64_t sum_terms() {
    uint64_t sum = 0;
    const admin::ClusterStatus status = collect_status();
    for (const auto& node : status.nodes) {
      for (const auto& replica : node.value().replicas) sum += replica.group.term.value;
    }
    return sum;
  }

  // Covers twice the hold time, so the condition must persist without client requests.
  void expect_avoided_and_reported(const std::string& condition_pattern) {
    longest_stall_ = {};
    const size_t file_count = published_files_.size();
    for (Duration time{}; time < 2 * DiskMonitor::kHoldTime; time += 2s) {
      const admin::ClusterStatus status = collect_status();
      ASSERT_THAT(
          admin::format_status_text(status),
          testing::ContainsRegex("the disk of node 0 .node0:7000. is " + condition_pattern));
      ASSERT_EQ(status.health, admin::Health::kDegraded);
      for (const admin::ShardHealth& shard : status.shards) ASSERT_NE(shard.leader, kFaultyNode);
      for (const ChunkGroupInfo& group : status.map->chunk_groups) {
        if (std::ranges::count(group.members, kFaultyNode) == 0) continue;
        ASSERT_FALSE(admin::check_safe_to_stop(status, std::ranges::max(group.members)));
      }
      simulator_.run_for(2s);
    }
    EXPECT_LT(longest_stall_ / 1ms, 30);
    EXPECT_GT(published_files_.size(), file_count + 200);
    EXPECT_TRUE(is_ok(admin::check_safe_to_stop(collect_status(), kFaultyNode)));
  }
  // Returns directories on different shards. The first has the entry "shot".
  Task<Result<std::pair<InodeId, InodeId>>> create_directory_pair() {
    CO_RETURN_IF_ERROR(co_await publish_file("/source/shot", 1));
    CO_ASSIGN_OR_RETURN(const InodeId source,
                        co_await client::create_directories(*session_, {}, "/source"));
    for (int index = 0;; ++index) {
      CO_ASSIGN_OR_RETURN(const InodeId destination,
                          co_await client::create_directories(
                              *session_, {}, fmt::format("/destination-{}", index)));
      if (get_home_shard(source) != get_home_shard(destination))
        co_return std::pair(source, destination);
    }
  }
  void replace_faulty_disk() {
    get_faulty_host().cut_power();
    get_faulty_host().get_data_disk().set_read_error(std::nullopt);
    get_faulty_host().get_data_disk().wipe_content();
    cluster_->start_node(kFaultyNode);
  }
  void expect_recovery() {
    EXPECT_TRUE(wait_for_status(
        [](const admin::ClusterStatus& status) {
          return status.health == admin::Health::kHealthy &&
                 std::ranges::count(status.shards, kFaultyNode, &admin::ShardHealth::leader) > 0;
        },
        2 * DiskMonitor::kHoldTime));
    expect_intact_files();
  }
};

TEST_P(FaultyDiskTest, SlowDiskDelaysNoClient) {
  get_faulty_host().set_disk_latency(150ms);
  simulator_.run_for(8s);
  expect_avoided_and_reported("slow");
  get_faulty_host().set_disk_latency(300us);
  expect_recovery();
}

TEST_P(FaultyDiskTest, DiskThatTakesSecondsDelaysNoClient) {
  get_faulty_host().set_disk_latency(3s);
  simulator_.run_for(4s);
  expect_avoided_and_reported("(slow|stalled)");
  get_faulty_host().set_disk_latency(300us);
  expect_recovery();
}

TEST_P(FaultyDiskTest, NodeWithAStalledDiskUsesNewMaps) {
  get_faulty_host().set_disk_stalled(true);
  simulator_.run_for(3s);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(is_ok(cluster_->add_node()));
    const MapVersion version = cluster_->get_admin_connection().get_map().version;
    simulator_.run_for(3s);
    EXPECT_GE(collect_status().nodes[kFaultyNode.value].value().map_version, version);
  }
  get_faulty_host().set_disk_stalled(false);
  expect_recovery();
}

TEST_P(FaultyDiskTest, UnreadableChunksAreNotRepairedRepeatedly) {
  get_faulty_host().get_data_disk().set_read_error(ErrorCode::kIoError, "chunks/");
  const uint64_t initial_collected_count = count_collected_chunks();
  EXPECT_FALSE(cluster_->run_fsck().is_clean());
  // The load has meanwhile deleted chunks that were repaired.
  uint64_t chunk_count = collect_status().nodes[kFaultyNode.value]->disk_usage.chunk_count;
  chunk_count += count_collected_chunks() - initial_collected_count;
  simulator_.run_for(3s);
  const uint64_t repair_count = get_coverage("chunk.copy_restored");
  EXPECT_LE(repair_count, chunk_count);
  expect_avoided_and_reported("failing");
  EXPECT_EQ(get_coverage("chunk.copy_restored"), repair_count);
  get_faulty_host().get_data_disk().set_read_error(std::nullopt);
  expect_recovery();
}

TEST_P(FaultyDiskTest, CorruptMetadataDoesNotStopTheRebuildOfAnotherNode) {
  constexpr NodeId kRebuiltNode{1};
  cluster_->get_host(kRebuiltNode).cut_power();
  cluster_->get_host(kRebuiltNode).get_data_disk().wipe_content();
  simulator_.run_for(3s);
  get_faulty_host().get_data_disk().set_read_error(ErrorCode::kCorruptData, "rows");
  cluster_->start_node(kRebuiltNode);
  simulator_.run_for(30s);
  ASSERT_NE(get_faulty_host().get_process(), nullptr);
  expect_avoided_and_reported("failing: the metadata store failed");
  replace_faulty_disk();
  expect_recovery();
}

TEST_P(FaultyDiskTest, CorruptStoreThatRefusesWritesIsNotAFullDisk) {
  simulator_.get_hooks().set_path_probability("storage.compaction_finds_corruption", 1);
  get_faulty_host().get_data_disk().set_read_error(ErrorCode::kCorruptData, "rows");
  simulator_.run_for(20s);
  ASSERT_GT(get_coverage("storage.write_retried"), 0);
  ASSERT_EQ(get_coverage("raft.log.reserve_released"), 0);
  expect_avoided_and_reported("failing: the metadata store failed");
  EXPECT_THAT(admin::format_fsck_text(cluster_->run_fsck()),
              testing::HasSubstr("on node 0: the metadata store failed"));
  replace_faulty_disk();
  expect_recovery();
}

TEST_P(FaultyDiskTest, EquallySlowDisksKeepTheirLeadersAndCommitTransactions) {
  auto [source, destination] = run_client(create_directory_pair()).value();
  const uint64_t term_sum = sum_terms();
  set_all_disk_latencies(2s);
  const Duration start_time = simulator_.get_time();
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(
        is_ok(run_client(session_->rename_entry({}, {source, "shot"}, {destination, "shot"}))));
    std::swap(source, destination);
  }
  EXPECT_LT((simulator_.get_time() - start_time) / 1s, 60);
  simulator_.run_for(30s);
  EXPECT_EQ(sum_terms(), term_sum);
  EXPECT_THAT(admin::format_status_text(collect_status()),
              testing::HasSubstr("most disks take over"));
  set_all_disk_latencies(300us);
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, FaultyDiskTest, testing::Values(3, 5));

using LastCopyTest = ClusterTest;

TEST_F(LastCopyTest, StalledDiskWithTheLastCopyIsNotSafeToStop) {
  start_cluster(make_options(3));
  // Node 0 acknowledges the chunk, and is the only one to keep it. The shards stay complete.
  const auto remove_segments = [&](NodeId node) {
    SimulatedHost& host = cluster_->get_host(node);
    host.kill_process();
    for (const std::string& path : host.get_data_disk().list_file_paths()) {
      if (!path.ends_with(".segment")) continue;
      ASSERT_TRUE(is_ok(host.get_data_disk().remove_file(path)));
    }
    cluster_->start_node(node);
  };
  ASSERT_TRUE(is_ok(run_client(publish_file("/shot/frame", kChunkedFileSize))));
  simulator_.run_for(1s);
  cluster_->get_host(NodeId(0)).set_disk_stalled(true);
  remove_segments(NodeId(1));
  remove_segments(NodeId(2));
  simulator_.run_for(20s);
  EXPECT_FALSE(admin::check_safe_to_stop(collect_status(), NodeId(0)));
  simulator_.get_hooks().plant_bug("chunk.ignore_slow_peer");
  EXPECT_TRUE(is_ok(admin::check_safe_to_stop(collect_status(), NodeId(0))));
  simulator_.get_hooks().plant_bug("");

  cluster_->get_host(NodeId(0)).set_disk_latency(3s);
  cluster_->get_host(NodeId(0)).set_disk_stalled(false);
  ASSERT_TRUE(wait_for_status([](const admin::ClusterStatus& status) {
    return admin::check_safe_to_stop(status, NodeId(0)).has_value();
  }));
  cluster_->get_host(NodeId(0)).cut_power();
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
}

}  // namespace
}  // namespace reelfs::simulation
