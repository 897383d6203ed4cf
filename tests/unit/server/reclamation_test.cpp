// Garbage must stay bounded while faults follow each other without a pause.
#include "admin/snapshots.h"
#include "chunk/peers.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class ReclamationTest : public ClusterTest {
 protected:
  static constexpr uint32_t kNodeCount = 5;
  static constexpr size_t kFrameCount = 240;
  static constexpr size_t kShotCount = 20;
  static constexpr Duration kPublishInterval = 250ms;

  void SetUp() override {
    simulation::ClusterOptions options = make_options(kNodeCount);
    options.node.chunks.store.segment_bytes = 200'000;
    options.node.chunks.maintenance.page_chunk_count = 8;
    start_cluster(options);
  }

  // Replaces frames for `duration`, and calls `inject_fault` every `interval`. Returns the largest
  // amount of garbage, in seconds of the load's writes.
  int64_t measure_peak_garbage(Duration duration, Duration interval,
                               const std::function<void()>& inject_fault) {
    const Duration end_time = simulator_.get_time() + duration;
    const auto load = start_on_loop(client_->process.get_main_loop(), replace_frames(end_time));
    int64_t peak_seconds = 0;
    while (simulator_.get_time() < end_time) {
      const Duration next_fault_time = simulator_.get_time() + interval;
      inject_fault();
      simulator_.run_for(next_fault_time - simulator_.get_time());
      const auto frame_count = static_cast<int64_t>(
          simulator_.run_task(sum_segment_bytes()) / (3 * kChunkedFileSize) - kFrameCount);
      peak_seconds = std::max(peak_seconds, frame_count * kPublishInterval / 1s);
    }
    EXPECT_TRUE(is_ok(simulator_.run_task(load.get_value())));
    EXPECT_TRUE(is_ok(cluster_->wait_until_healthy()));
    expect_intact_files();
    return peak_seconds;
  }

  void cut_power_of_all_nodes() {
    for (uint32_t node = 0; node < kNodeCount; ++node) cluster_->get_host(NodeId(node)).cut_power();
    simulator_.run_for(2s);
    for (uint32_t node = 0; node < kNodeCount; ++node) cluster_->start_node(NodeId(node));
  }
  void isolate_node(uint32_t node) {
    simulator_.get_network().isolate_host(cluster_->get_host(NodeId(node)));
    simulator_.run_for(3s);
    simulator_.get_network().heal_partitions();
  }
  // Leaves a session that has reported, and now waits for its expiry.
  void replace_client() {
    if (second_client_host_ != nullptr) second_client_host_->cut_power();
    const simulation::SimulatedClient client = cluster_->start_client();
    client.process.adopt_object(simulator_
                                    .run_task(client.process.get_main_loop(),
                                              client::Session::create_session(client.client))
                                    .value());
    second_client_host_ = &client.process.get_host();
  }
  uint32_t select_next_node() { return fault_count_++ % kNodeCount; }

 private:
  Task<Status> replace_frames(Duration end_time) {
    Duration due_time = simulator_.get_time();
    for (size_t index = 0; due_time < end_time; ++index) {
      CO_RETURN_IF_ERROR(co_await publish_file(
          fmt::format("/shot-{}/frame-{}", index % kShotCount, index % kFrameCount),
          kChunkedFileSize));
      due_time += kPublishInterval;
      co_await sleep_for(std::max(due_time - simulator_.get_time(), Duration::zero()));
    }
    co_return Status();
  }

  Task<uint64_t> sum_segment_bytes() {
    ShardRouter& router = cluster_->get_admin_connection().get_router();
    uint64_t byte_count = 0;
    for (NodeId node; node.value < kNodeCount; node = node.get_next()) {
      rpc::Channel& channel =
          chunk::get_maintenance_channel(router.get_endpoint(), router.get_map(), node);
      Result<chunk::ChunkUsage> usage;
      while (!(usage = co_await channel.call(chunk::GetChunkUsageRequest(), 1s))) {
        co_await sleep_for(20ms);
      }
      byte_count += usage->segment_bytes;
    }
    co_return byte_count;
  }

  uint32_t fault_count_ = 0;
  SimulatedHost* second_client_host_ = nullptr;
};

TEST_F(ReclamationTest, GarbageIsBoundedWhileAllNodesLosePowerRepeatedly) {
  EXPECT_LT(measure_peak_garbage(4min, 8s, [&] { cut_power_of_all_nodes(); }), 70);
}

TEST_F(ReclamationTest, GarbageIsBoundedWhileClientsDieAndLeadersChange) {
  const auto inject_faults = [&] {
    replace_client();
    isolate_node(select_next_node());
  };
  EXPECT_LT(measure_peak_garbage(7min, 7s, inject_faults), 270);
}

class FragmentedOrphanTest : public ClusterTest {
 protected:
  // One step reclaims this many files, and this many blocks of each.
  static constexpr uint64_t kFileCount = 4;
  static constexpr uint64_t kBlockCount = 18;
  static constexpr uint64_t kChunksPerFile = 3 * kBlockCount;

  Task<Status> write_fragmented_file(std::string name) {
    constexpr uint64_t kRangeCount = UploadRequest::kMaximumRangeCount;
    // A large offset has a long encoding.
    constexpr uint64_t kFirstOffset = uint64_t{1} << 62;
    CO_ASSIGN_OR_RETURN(const InodeId inode, co_await publish_file("/" + name, 0));
    const OpenRequest request{session_->get_id(), {}, inode, kAccessWrite};
    CO_ASSIGN_OR_RETURN(const auto open, co_await session_->call(request));
    for (uint64_t index = 0; index < kChunksPerFile; ++index) {
      const uint64_t block_index = index % kBlockCount;
      const uint64_t offset =
          (block_index == 0 ? 0 : kFirstOffset + (block_index << 22)) + index * 2 * kRangeCount;
      UploadRequest upload{inode, open.token, {}, Bytes(std::string(kRangeCount, 'x'))};
      while (upload.ranges.size() < kRangeCount)
        upload.ranges.push_back({offset + 2 * upload.ranges.size(), 1});
      CO_ASSIGN_OR_RETURN(const auto reply, co_await session_->call(upload));
      const WriteRequest commit{
          .inode = inode, .token = open.token, .upload_receipts = {reply.receipt}};
      CO_RETURN_IF_ERROR(co_await session_->call(commit));
    }
    co_return Status();
  }
  bool wait_for_chunk_count(uint64_t expected) {
    return wait_for_status([&](const admin::ClusterStatus& status) {
      return status.nodes.front().value().disk_usage.chunk_count == expected;
    });
  }
};

TEST_F(FragmentedOrphanTest, HistoryThatExceedsAStepDoesNotStopTheReclamation) {
  simulation::ClusterOptions options = make_options(1);
  options.specification.replica_count = 1;
  // Writes then fragment a block as holes do while its compactions fail.
  options.node.metadata.files.compaction_extent_count = SIZE_MAX;
  options.node.metadata.files.maximum_extent_count = SIZE_MAX;
  start_cluster(options);
  for (uint64_t index = 0; index < kFileCount; ++index)
    ASSERT_TRUE(is_ok(run_client(write_fragmented_file(std::to_string(index)))));
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "daily"))));
  ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/{}", kFileCount), kChunkedFileSize))));
  for (uint64_t index = 0; index <= kFileCount; ++index)
    ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, std::to_string(index)}))));
  ASSERT_TRUE(is_ok(run_client(session_->close_session())));
  EXPECT_TRUE(wait_for_chunk_count(kFileCount * kChunksPerFile));
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("session.reclamation_exceeds_step"), 0);
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(connection, "daily"))));
  EXPECT_TRUE(wait_for_chunk_count(0));
}

}  // namespace
}  // namespace reelfs::server
