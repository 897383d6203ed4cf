// Large files end up as stripes, however they were written.
#include <gtest/gtest-spi.h>

#include <cmath>

#include "admin/maintenance.h"
#include "admin/recovery.h"
#include "admin/snapshots.h"
#include "chunk/peers.h"
#include "metadata/file/messages.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class BackgroundEncoderTest : public ClusterTest {
 protected:
  static constexpr size_t kMinimumStripeSize = 100'000;
  // Each write is too small for a stripe.
  static constexpr size_t kWriteSize = 60'000;
  static constexpr size_t kFileSize = 10 * kWriteSize;
  // Of the code 3+2.
  static constexpr double kOverhead = 5.0 / 3;

  static simulation::ClusterOptions make_encoding_options(size_t node_count = 5) {
    simulation::ClusterOptions options = make_options(node_count);
    options.specification.erasure_code = {3, 2};
    options.node.chunks.client.minimum_stripe_bytes = kMinimumStripeSize;
    options.node.chunks.client.minimum_bulk_bytes = kMinimumStripeSize;
    options.node.chunks.maintenance.compaction_period = 2s;
    options.node.metadata.files.encoding_delay = 2s;
    return options;
  }

  void fill_most_of_the_disks(uint64_t used_bytes = uint64_t{8} << 30,
                              uint64_t capacity = uint64_t{10} << 30) {
    for (uint32_t node = 0; node < cluster_->get_node_count(); ++node) {
      SimulatedDisk& disk = cluster_->get_host(NodeId(node)).get_data_disk();
      ASSERT_TRUE(is_ok(
          disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(used_bytes)));
      disk.set_capacity(capacity);
    }
    simulator_.run_for(5s);
  }
  // Requires a dead node timeout of 5 s.
  void remove_last_node() {
    cluster_->get_host(NodeId(4)).cut_power();
    simulator_.run_for(40s);
    ASSERT_EQ(get_coverage_count("file.window_moved"), 0);
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::set_node_state(cluster_->get_admin_connection(), NodeId(4), NodeState::kRemoved))));
  }
  void create_file(const std::string& name) {
    path_ = "/" + name;
    const client::OpenOptions options{.access_mask = kAccessRead | kAccessWrite, .is_direct = true};
    file_ = &client_->process.adopt_object(
        run_client(session_->create_file({}, {kRootInode, name}, {.open = options})).value());
  }
  void write_range(size_t begin, size_t end, size_t write_size = kWriteSize) {
    std::string& content = published_files_[path_];
    content.resize(std::max(content.size(), end));
    for (size_t offset = begin; offset < end; offset += write_size) {
      std::string data(std::min(write_size, end - offset), '\0');
      for (char& byte : data) byte = static_cast<char>(simulator_.get_random().generate_bits());
      content.replace(offset, data.size(), data);
      ASSERT_TRUE(is_ok(run_client(file_->write_at(offset, Bytes(data)))));
    }
  }
  void truncate_file(size_t size) {
    published_files_[path_].resize(size);
    ASSERT_TRUE(
        is_ok(run_client(session_->set_attributes({.inode = file_->get_inode(), .size = size}))));
  }
  Attributes get_attributes() {
    return run_client(session_->get_attributes(file_->get_inode())).value();
  }
  uint64_t get_coverage_count(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }
  void run_until_next(std::string_view name) {
    const uint64_t count = get_coverage_count(name);
    ASSERT_TRUE(simulator_.run_until([&] { return get_coverage_count(name) > count; }, 5min));
  }
  double sum_segment_bytes(DiskIndex disk = kMetadataDisk) {
    ShardRouter& router = cluster_->get_admin_connection().get_router();
    uint64_t byte_count = 0;
    for (const NodeInfo& node : router.get_map().nodes) {
      rpc::Channel& channel =
          chunk::get_maintenance_channel(router.get_endpoint(), router.get_map(), node.id);
      byte_count +=
          simulator_
              .run_task(chunk::call_with_one_retry(channel, chunk::GetChunkUsageRequest{disk}, 1s))
              .value()
              .segment_bytes;
    }
    return static_cast<double>(byte_count);
  }
  void expect_raw_bytes(double expected) {
    const Duration deadline = simulator_.get_time() + 5min;
    while (sum_segment_bytes() > 1.01 * expected && simulator_.get_time() < deadline) {
      simulator_.run_for(2s);
    }
    EXPECT_NEAR(sum_segment_bytes(), expected, 0.01 * expected);
    expect_intact_files();
  }
  // Writes a file, stops one replica of its shard, and recovers from that one a minute later.
  Status read_file_after_recovery() {
    const NodeId survivor = collect_status().map->find_shard(kRootShard)->replicas.back();
    create_file("frame");
    write_range(0, kFileSize);
    simulator_.run_for(200ms);
    cluster_->get_host(survivor).kill_process();
    simulator_.run_for(1min);
    EXPECT_EQ(get_coverage_count("file.window_encoded"), 1);
    recover_from_replica(survivor);
    return run_client(read_published_files());
  }
  // Requires that `survivor` is stopped.
  void recover_from_replica(NodeId survivor) {
    std::vector<NodeId> lost_nodes = collect_status().map->find_shard(kRootShard)->replicas;
    std::erase(lost_nodes, survivor);
    for (const NodeId node : lost_nodes) cluster_->get_host(node).kill_process();
    cluster_->start_node(survivor);
    simulator_.run_for(admin::kLostNodeExpiryTime);
    const auto plans = admin::plan_recovery(collect_status(), lost_nodes).value();
    for (const admin::RecoveryPlan& plan : plans)
      EXPECT_TRUE(
          is_ok(simulator_.run_task(admin::recover_shard(cluster_->get_admin_connection(), plan))));
    // Only metadata is lost.
    for (const NodeId node : lost_nodes) cluster_->start_node(node);
    simulator_.run_for(1min);
    session_ = &client_->process.adopt_object(
        run_client(client::Session::create_session(client_->client)).value());
  }
  NodeId find_root_leader() { return collect_status().shards.front().leader.value(); }
  NodeId find_root_follower() {
    std::vector<NodeId> voters = collect_status().map->find_shard(kRootShard)->replicas;
    std::erase(voters, find_root_leader());
    return voters.back();
  }
  // Returns the follower. The file's next append causes a compaction.
  NodeId write_file_and_stop_follower(size_t node_count) {
    simulation::ClusterOptions options = make_options(node_count);
    options.node.metadata.files.compaction_extent_count = kFileSize / kWriteSize;
    options.node.metadata.files.inline_limit = 0;
    options.specification.feature_version = feature_version_;
    start_cluster(options);
    // A node that never starts keeps the feature version from rising.
    if (feature_version_ < kNewestFeatureVersion) {
      EXPECT_TRUE(is_ok(simulator_.run_task(
          admin::add_node(cluster_->get_admin_connection(), "absent:7000", ""))));
    }
    create_file("log");
    write_range(0, kFileSize);
    simulator_.run_for(200ms);
    const NodeId follower = find_root_follower();
    cluster_->get_host(follower).kill_process();
    return follower;
  }
  NodeId compact_file_without_follower(size_t node_count = 3) {
    const NodeId follower = write_file_and_stop_follower(node_count);
    write_range(kFileSize, kFileSize + kWriteSize);
    simulator_.run_for(1min);
    EXPECT_EQ(get_coverage_count("file.block_compacted"), 1);
    return follower;
  }
  // Compactions of the second block replace several times the size of the file.
  NodeId compact_file_repeatedly_without_follower() {
    constexpr size_t kSecondBlockOffset = 4 << 20;
    const NodeId follower = write_file_and_stop_follower(9);
    write_range(kSecondBlockOffset, kSecondBlockOffset + kFileSize);
    force_compactions(kSecondBlockOffset, 6);
    write_range(kFileSize, kFileSize + 1);
    simulator_.run_for(1min);
    return follower;
  }
  // Overwrites single bytes from `offset` on, until `count` more compactions have run.
  void force_compactions(size_t offset, uint64_t count) {
    const uint64_t final_count = get_coverage_count("file.block_compacted") + count;
    for (; get_coverage_count("file.block_compacted") < final_count; offset += 2) {
      ASSERT_LT(offset, published_files_[path_].size());
      ASSERT_NO_FATAL_FAILURE(write_range(offset, offset + 1));
    }
  }
  // No client has changed the file's first `size` bytes.
  void expect_intact_after_recovery(NodeId survivor, size_t size = kFileSize) {
    recover_from_replica(survivor);
    const auto file = run_client(client::open_path(*session_, {}, path_)).value();
    const Result<Bytes> data = run_client(file->read_at(0, size));
    ASSERT_TRUE(is_ok(data));
    EXPECT_TRUE(data->get_view() == published_files_[path_].substr(0, size));
  }
  double count_stored_file_versions() {
    const uint64_t byte_count =
        collect_status().nodes[find_root_leader().value].value().disk_usage.live_bytes;
    return std::round(static_cast<double>(byte_count) / kFileSize);
  }

  FeatureVersion feature_version_ = kNewestFeatureVersion;
  std::string path_;
  client::OpenFile* file_ = nullptr;
};

// During the upgrade from release 0.4.0.
class UnlabelledRewriteTest : public BackgroundEncoderTest {
 protected:
  UnlabelledRewriteTest() { feature_version_ = kFeatureVersion3; }
};

TEST_F(BackgroundEncoderTest, CopiesBecomeStripesWithoutAVisibleChange) {
  start_cluster(make_encoding_options());
  create_file("sparse");
  // The data straddles a block boundary and a window boundary.
  for (const size_t boundary : {4 << 20, 8 << 20}) {
    write_range(boundary - 200'001, boundary + 99'999);
  }
  const std::string attributes = encode_value(get_attributes());
  expect_raw_bytes(kOverhead * kFileSize);
  EXPECT_EQ(encode_value(get_attributes()), attributes);
  simulator_.run_for(20s);
  EXPECT_EQ(get_coverage_count("file.window_encoded"), 2);
}

TEST_F(BackgroundEncoderTest, SmallFileAndSmallOverwriteAreLeftAlone) {
  start_cluster(make_encoding_options());
  create_file("small");
  write_range(0, kWriteSize);
  create_file("large");
  write_range(0, kFileSize);
  run_until_next("file.window_encoded");
  write_range(5000, 7000);
  simulator_.run_for(20s);
  EXPECT_EQ(get_coverage_count("chunk.rewrite_started"), 1);
  expect_intact_files();
}

TEST_F(BackgroundEncoderTest, OverwrittenAndTruncatedPartsOfAStripeAreFreed) {
  start_cluster(make_encoding_options());
  create_file("frame");
  write_range(0, kFileSize);
  run_until_next("file.window_encoded");
  write_range(100'001, 400'000);
  expect_raw_bytes(kOverhead * kFileSize);
  truncate_file(kFileSize / 2);
  expect_raw_bytes(kOverhead * kFileSize / 2);
  truncate_file(20'000);
  expect_raw_bytes(3 * 20'000);
}

TEST_F(BackgroundEncoderTest, OverwrittenPartsOfCopiesAreFreedWithoutBulkStorage) {
  simulation::ClusterOptions options = make_options(3);
  options.node.chunks.store.segment_bytes = 1;
  start_cluster(options);
  create_file("archive");
  constexpr size_t kRecordSize = 2000;
  for (size_t offset = 0; offset < 30 * kRecordSize; offset += kRecordSize)
    write_range(offset, offset + kWriteSize);
  expect_raw_bytes(3.0 * (29 * kRecordSize + kWriteSize));
}

TEST_F(BackgroundEncoderTest, TruncatedPartsOfCopiesAreFreedWhileOneOfThreeNodesIsDown) {
  start_cluster(make_options(3));
  create_file("frame");
  write_range(0, kFileSize, /*write_size=*/kFileSize);
  cluster_->get_host(NodeId(2)).kill_process();
  truncate_file(kFileSize / 10);
  run_until_next("file.window_moved");
  simulator_.run_for(2min);
  const auto count_chunk_bytes = [&](uint32_t node) {
    uint64_t byte_count = 0;
    for (const auto& group : cluster_->get_node(NodeId(node)).get_statistics().chunk_groups)
      byte_count += group.byte_count;
    return byte_count;
  };
  for (const uint32_t node : {0, 1}) EXPECT_LT(count_chunk_bytes(node), kFileSize / 5);
  // The absent node gets its copy when it returns.
  cluster_->start_node(NodeId(2));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  simulator_.run_for(2min);
  EXPECT_EQ(count_chunk_bytes(2), count_chunk_bytes(0));
  expect_intact_files();
}

TEST_F(BackgroundEncoderTest, RewriteWaitsForAFullNodeThatHasAReadableCopy) {
  start_cluster(make_options(3));
  create_file("frame");
  write_range(0, kFileSize, /*write_size=*/kFileSize);
  SimulatedDisk& disk = cluster_->get_host(NodeId(2)).get_data_disk();
  ASSERT_TRUE(
      is_ok(disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(1 << 30)));
  disk.set_capacity(disk.get_used_bytes() / 11 * 12);
  simulator_.run_for(5s);
  truncate_file(kFileSize / 10);
  simulator_.run_for(2min);
  EXPECT_EQ(get_coverage_count("file.window_moved"), 0);
  disk.set_capacity(SimulatedDisk::kDefaultCapacity);
  run_until_next("file.window_moved");
}

TEST_F(BackgroundEncoderTest, StripesThatOverlapWithinOneCommitAreRewritten) {
  constexpr size_t kSize = size_t{2} << 20;
  simulation::ClusterOptions options = make_encoding_options();
  options.node.chunks.store.segment_bytes = 1;
  start_cluster(options);
  create_file("frame");
  const InodeId inode = file_->get_inode();
  const OpenToken token =
      run_client(session_->call(OpenRequest{session_->get_id(), {}, inode, kAccessWrite}))
          .value()
          .token;
  WriteRequest commit{.inode = inode, .token = token};
  for (const uint32_t size : {kSize, kSize / 4 * 3}) {
    const UploadRequest upload{inode, token, {{0, size}}, Bytes(std::string(size, 'x'))};
    commit.upload_receipts.push_back(run_client(session_->call(upload)).value().receipt);
  }
  ASSERT_TRUE(is_ok(run_client(session_->call(commit))));
  ASSERT_EQ(get_coverage_count("chunk.stripe_written"), 2);
  published_files_[path_] = std::string(kSize, 'x');
  expect_raw_bytes(kOverhead * kSize);
}

TEST_F(BackgroundEncoderTest, WriteAndTruncationDuringTheRewriteAreKept) {
  start_cluster(make_encoding_options());
  create_file("frame");
  write_range(0, kFileSize);
  simulator_.get_hooks().set_path_probability("chunk.delay_rewrite", 1);
  run_until_next("chunk.rewrite_started");
  write_range(70'000, 71'000);
  truncate_file(500'000);
  truncate_file(kFileSize);
  ASSERT_EQ(get_coverage_count("file.window_encoded"), 0);
  run_until_next("file.window_encoded");
  expect_intact_files();
}

TEST_F(BackgroundEncoderTest, PowerLossAtAnyPointLosesNeitherDataNorWork) {
  start_cluster(make_encoding_options());
  size_t file_count = 0;
  for (const char* point :
       {"chunk.rewrite_started", "chunk.stripe_written", "file.window_encoded"}) {
    for (const Duration delay : {0us, 700us}) {
      create_file(fmt::format("frame-{}", ++file_count));
      write_range(0, 3 * kWriteSize);
      run_until_next(point);
      simulator_.run_for(delay);
      for (uint32_t node = 0; node < 5; ++node) cluster_->get_host(NodeId(node)).cut_power();
      for (uint32_t node = 0; node < 5; ++node) cluster_->start_node(NodeId(node));
      ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
      simulator_.run_for(10s);
      // A power cut can separate a commit from its coverage point, so the extents decide.
      const metadata::file::ReadLayoutRequest request{file_->get_inode(), 0, 3 * kWriteSize};
      ShardRouter& router = cluster_->get_admin_connection().get_router();
      const auto layout =
          simulator_.run_task(router.call_leader(get_home_shard(request.inode), request)).value();
      ASSERT_FALSE(layout.range.extents.empty());
      for (const auto& extent : layout.range.extents)
        EXPECT_NE(extent.chunk.encoding, chunk::ChunkEncoding::kReplicated) << path_;
    }
  }
  expect_intact_files();
}

TEST_F(BackgroundEncoderTest, FileSurvivesARecoveryFromAReplicaThatWasStoppedAfterItsWrites) {
  start_cluster(make_encoding_options(9));
  EXPECT_TRUE(is_ok(read_file_after_recovery()));
}

TEST_F(BackgroundEncoderTest, FilesSurviveARecoveryFromAReplicaWithAHungDisk) {
  constexpr size_t kFileCount = 8;
  simulation::ClusterOptions options = make_encoding_options(9);
  options.node.metadata.files.encoding_delay = 10s;
  start_cluster(options);
  for (size_t index = 0; index < kFileCount; ++index) {
    create_file(fmt::format("frame-{}", index));
    write_range(0, 3 * kWriteSize);
  }
  simulator_.run_for(200ms);
  const NodeId survivor = find_root_follower();
  simulator_.get_hooks().set_path_probability("chunk.delay_rewrite", 1);
  run_until_next("chunk.rewrite_started");
  SimulatedHost& host = cluster_->get_host(survivor);
  host.set_disk_stalled(true);
  simulator_.run_for(1min);
  EXPECT_EQ(get_coverage_count("file.window_encoded"), kFileCount);
  host.cut_power();
  host.set_disk_stalled(false);
  recover_from_replica(survivor);
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
}

TEST_F(BackgroundEncoderTest, CompactedDataSurvivesALeaderChangeAndARecovery) {
  const NodeId survivor = compact_file_without_follower(9);
  const NodeId leader = find_root_leader();
  cluster_->get_host(leader).kill_process();
  cluster_->start_node(leader);
  simulator_.run_for(30s);
  recover_from_replica(survivor);
  // The recovery has discarded the append.
  published_files_[path_].resize(kFileSize);
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
}

TEST_F(BackgroundEncoderTest, CompactionFreesTheOldChunksWithoutAVoter) {
  compact_file_without_follower();
  EXPECT_EQ(count_stored_file_versions(), 1);
}

TEST_F(BackgroundEncoderTest, LabelsSurviveTheReplacementOfEveryDataDisk) {
  simulation::ClusterOptions options = make_encoding_options(9);
  options.data_disk_count = 1;
  options.node.controller.dead_node_timeout = 5s;
  start_cluster(options);
  create_file("frame");
  write_range(0, kFileSize);
  simulator_.run_for(200ms);
  const NodeId survivor = find_root_follower();
  cluster_->get_host(survivor).kill_process();
  run_until_next("file.window_encoded");
  for (NodeId node; node.value < options.node_count; node = node.get_next()) {
    if (node == survivor) continue;
    cluster_->replace_data_disk(node, 0);
    simulator_.run_for(5s);
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::set_disk_state(cluster_->get_admin_connection(), {node, DiskIndex(1)},
                              NodeState::kRemoved, /*accepts_data_loss=*/true))));
    simulator_.run_for(20s);
  }
  expect_intact_after_recovery(survivor);
}

TEST_F(UnlabelledRewriteTest, CompactedDataSurvivesARecovery) {
  const NodeId survivor = compact_file_without_follower(9);
  ASSERT_EQ(collect_status().map->feature_version, kFeatureVersion3);
  expect_intact_after_recovery(survivor);
}

TEST_F(UnlabelledRewriteTest, ReplacedChunksAreFreedWhenTheVoterReturns) {
  const NodeId follower = compact_file_without_follower();
  EXPECT_EQ(count_stored_file_versions(), 2);
  cluster_->start_node(follower);
  simulator_.run_for(40s);
  EXPECT_EQ(count_stored_file_versions(), 1);
}

TEST_F(UnlabelledRewriteTest, ReplacedChunksAreLimitedByTheFileSizeAcrossLeaderChanges) {
  const NodeId follower = compact_file_without_follower();
  for (int term = 0; term < 2; ++term) {
    force_compactions(0, 6);
    simulator_.run_for(40s);
    EXPECT_EQ(count_stored_file_versions(), 3);
    const NodeId leader = find_root_leader();
    cluster_->get_host(leader).kill_process();
    cluster_->start_node(leader);
    simulator_.run_for(10s);
  }
  // Released chunks no longer count toward the limit.
  cluster_->start_node(follower);
  simulator_.run_for(40s);
  cluster_->get_host(find_root_follower()).kill_process();
  force_compactions(0, 1);
  simulator_.run_for(40s);
  EXPECT_EQ(count_stored_file_versions(), 2);
}

TEST_F(BackgroundEncoderTest, RepeatedlyCompactedFileSurvivesARecovery) {
  expect_intact_after_recovery(compact_file_repeatedly_without_follower());
}

// The last check is expected to fail: without labels, a shard keeps only some replaced chunks.
TEST_F(UnlabelledRewriteTest, KnownIssueRepeatedlyCompactedFileSurvivesARecoveryDuringAnUpgrade) {
  recover_from_replica(compact_file_repeatedly_without_follower());
  ASSERT_EQ(collect_status().map->feature_version, kFeatureVersion3);
  const auto file = run_client(client::open_path(*session_, {}, path_)).value();
  const Result<Bytes> data = run_client(file->read_at(0, kFileSize));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_ok(data)), "is_ok(data)");
}

TEST_F(BackgroundEncoderTest, CompactedDataSurvivesARecoveryInAnAlmostFullCluster) {
  const NodeId survivor = compact_file_without_follower(7);
  fill_most_of_the_disks(uint64_t{97} << 30, uint64_t{100} << 30);
  simulator_.run_for(40s);
  expect_intact_after_recovery(survivor);
}

TEST_F(BackgroundEncoderTest, CompactedPartOfATruncatedStripeSurvivesARecovery) {
  constexpr size_t kCompactedSize = chunk::kMaximumChunkSize;
  simulation::ClusterOptions options = make_encoding_options();
  options.node.metadata.files.compaction_extent_count = 4;
  start_cluster(options);
  create_file("frame");
  write_range(0, kCompactedSize + kWriteSize);
  run_until_next("file.window_encoded");
  simulator_.run_for(200ms);
  const NodeId survivor = find_root_follower();
  cluster_->get_host(survivor).kill_process();
  force_compactions(kWriteSize, 1);
  truncate_file(kCompactedSize);
  simulator_.run_for(1min);
  expect_intact_after_recovery(survivor, kWriteSize);
}

TEST_F(BackgroundEncoderTest, OverwritesWithoutAVoterLeaveTheAvailableSpace) {
  simulation::ClusterOptions options = make_options(3);
  options.node.metadata.files.compaction_extent_count = kFileSize / kWriteSize;
  // Each deleted chunk returns its space.
  options.node.chunks.store.segment_bytes = 1;
  start_cluster(options);
  create_file("log");
  write_range(0, kFileSize);
  fill_most_of_the_disks(0, 20 * kFileSize);
  const uint64_t available_bytes = run_client(session_->call(GetUsageRequest()))->available_bytes;
  const AllocateRequest allocation{
      .offset = kFileSize, .length = available_bytes - kFileSize, .keeps_size = true};
  cluster_->get_host(find_root_follower()).kill_process();
  simulator_.run_for(10s);
  ASSERT_TRUE(is_ok(run_client(file_->allocate_range(allocation))));
  force_compactions(kWriteSize, 3);
  simulator_.run_for(1min);
  EXPECT_TRUE(is_ok(run_client(file_->allocate_range(allocation))));
}

TEST_F(UnlabelledRewriteTest, ReplacedChunksOfARemovedFileAreFreedWithoutTheVoter) {
  compact_file_without_follower();
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, "log"}))));
  ASSERT_TRUE(is_ok(run_client(session_->close_session())));
  simulator_.run_for(1min);
  EXPECT_EQ(count_stored_file_versions(), 0);
}

TEST_F(UnlabelledRewriteTest, ReplacedChunksAreFreedInAnAlmostFullClusterWithoutTheVoter) {
  compact_file_without_follower();
  fill_most_of_the_disks(uint64_t{97} << 30, uint64_t{100} << 30);
  simulator_.run_for(40s);
  EXPECT_EQ(count_stored_file_versions(), 1);
}

TEST_F(BackgroundEncoderTest, FileSurvivesARecoveryFromAReplacedReplica) {
  simulation::ClusterOptions options = make_encoding_options(9);
  options.node.controller.dead_node_timeout = 5s;
  start_cluster(options);
  EXPECT_TRUE(is_ok(read_file_after_recovery()));
}

TEST_F(BackgroundEncoderTest, OldFilesAreScannedOnceWhenTheClusterHasGrown) {
  start_cluster(make_encoding_options(4));
  create_file("old");
  write_range(0, kFileSize);
  simulator_.run_for(10s);
  ASSERT_EQ(get_coverage_count("file.window_encoded"), 0);
  ASSERT_TRUE(is_ok(cluster_->add_node()));
  run_until_next("file.window_encoded");
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_raw_bytes(kOverhead * kFileSize);
  for (uint32_t node = 0; node < 5; ++node) {
    cluster_->get_host(NodeId(node)).kill_process();
    cluster_->start_node(NodeId(node));
  }
  simulator_.run_for(20s);
  EXPECT_EQ(get_coverage_count("file.old_block_queued"), 1);
}

TEST_F(BackgroundEncoderTest, FileInASnapshotWaitsWhileTheClusterIsNearlyFull) {
  start_cluster(make_encoding_options());
  fill_most_of_the_disks();
  create_file("frame");
  write_range(0, kFileSize);
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "daily"))));
  simulator_.run_for(10s);
  EXPECT_EQ(get_coverage_count("chunk.rewrite_started"), 0);
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(connection, "daily"))));
  expect_raw_bytes(kOverhead * kFileSize);
}

TEST_F(BackgroundEncoderTest, StripesBecomeCopiesWhenTheClusterHasShrunk) {
  simulation::ClusterOptions options = make_encoding_options();
  options.data_disk_count = 2;
  options.node.controller.dead_node_timeout = 5s;
  start_cluster(options);
  create_file("frame");
  write_range(0, kFileSize);
  run_until_next("file.window_encoded");
  remove_last_node();
  run_until_next("file.window_moved");
  simulator_.run_for(20s);
  EXPECT_EQ(get_coverage_count("file.window_moved"), 1);
  expect_intact_files();
}

TEST_F(BackgroundEncoderTest, StripesDoNotBecomeCopiesWhileTheClusterIsNearlyFull) {
  simulation::ClusterOptions options = make_encoding_options();
  options.node.controller.dead_node_timeout = 5s;
  start_cluster(options);
  fill_most_of_the_disks();
  create_file("frame");
  write_range(0, kFileSize);
  run_until_next("file.window_encoded");
  remove_last_node();
  simulator_.run_for(30s);
  EXPECT_EQ(get_coverage_count("file.window_moved"), 0);
  EXPECT_EQ(collect_status().health, admin::Health::kDegraded);
}

TEST_F(BackgroundEncoderTest, BulkDataLeavesFlashInAClusterTooSmallToEncode) {
  simulation::ClusterOptions options = make_encoding_options(3);
  options.data_disk_count = 1;
  start_cluster(options);
  // The controller registers the disks.
  simulator_.run_for(10s);
  create_file("log");
  write_range(0, kFileSize);
  EXPECT_EQ(sum_segment_bytes(DiskIndex(1)), 0);
  expect_raw_bytes(0);
  EXPECT_GT(sum_segment_bytes(DiskIndex(1)), 3 * kFileSize);
}

TEST_F(BackgroundEncoderTest, BulkDataStaysOnFlashWhileTheDataDisksAreNearlyFull) {
  simulation::ClusterOptions options = make_encoding_options(3);
  options.data_disk_count = 1;
  start_cluster(options);
  const auto set_capacities = [&](uint64_t capacity) {
    for (NodeId node; node.value < 3; node = node.get_next()) {
      SimulatedDisk& disk = cluster_->get_data_disk(node, 0);
      ASSERT_TRUE(
          is_ok(disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(800 << 20)));
      disk.set_capacity(capacity);
    }
  };
  simulator_.run_for(10s);
  set_capacities(uint64_t{1} << 30);
  simulator_.run_for(10s);
  create_file("log");
  write_range(0, kFileSize);
  simulator_.run_for(30s);
  EXPECT_EQ(sum_segment_bytes(DiskIndex(1)), 0);
  set_capacities(uint64_t{2} << 30);
  expect_raw_bytes(0);
}

}  // namespace
}  // namespace reelfs::server
