// Random changes, rewrites and faults, followed by forced recoveries from replicas of any age.
#include <gtest/gtest-spi.h>

#include <functional>
#include <set>

#include "admin/maintenance.h"
#include "admin/recovery.h"
#include "admin/snapshots.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

class ChunkRecoveryTest : public ClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 9;
  static constexpr size_t kFileCount = 4;
  // Each file is a hole up to here, so that its data crosses a boundary of blocks and windows.
  static constexpr uint64_t kDataOffset = (8U << 20) - 20'000;
  static constexpr size_t kInitialDataSize = 60'000;
  static constexpr size_t kWriteSize = 6'000;

  struct File {
    InodeId inode;
    // The data from kDataOffset on. The first version is the oldest that the survivor can have.
    std::vector<std::string> versions = {""};
    // What has been written or truncated since the first version.
    std::set<size_t> changed_offsets;
  };

  ChunkRecoveryTest() : ClusterTest(GetParam()) {}

  void SetUp() override {
    simulation::ClusterOptions options = make_options(kNodeCount);
    options.specification.shards_per_node = 1;
    options.specification.erasure_code = {3, 2};
    options.data_disk_count = 1;
    options.node.chunks.client.minimum_stripe_bytes = 10'000;
    options.node.chunks.client.minimum_bulk_bytes = 10'000;
    options.node.chunks.store.segment_bytes = 64 << 10;
    options.node.chunks.maintenance.compaction_period = 2s;
    options.node.chunks.maintenance.abandoned_write_delay = 3s;
    options.node.metadata.files.encoding_delay = 2s;
    options.node.metadata.files.compaction_extent_count = 3 + draw_number(8);
    if (draw_number(2) == 0) options.node.controller.dead_node_timeout = 5s;
    simulator_.get_hooks().set_path_probability("file.shorten_recovery_page", 0.7);
    start_cluster(options);
    for (size_t index = 0; index < kFileCount; ++index) {
      const EntryName entry{kRootInode, fmt::format("file-{}", index)};
      File& file = files_.emplace_back(
          File{run_client(session_->create_entry({.entry = entry})).value().inode});
      write_initial_data(file);
    }
  }

  uint64_t draw_number(uint64_t limit) { return simulator_.get_random().generate_bits() % limit; }
  uint64_t get_coverage_count(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }

  static void record_change(File& file, size_t begin, size_t end) {
    for (size_t offset = begin; offset < end; ++offset) file.changed_offsets.insert(offset);
  }
  static void forget_old_versions(File& file) { file = {file.inode, {file.versions.back()}}; }

  void write_initial_data(File& file) {
    ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = file.inode, .size = 0}))));
    file.versions = {""};
    while (file.versions.back().size() < kInitialDataSize && !HasFailure())
      write_data(file, file.versions.back().size(), kWriteSize);
  }

  void write_data(File& file, size_t offset, size_t length) {
    std::string data(length, '\0');
    for (char& byte : data) byte = static_cast<char>(draw_number(256));
    ASSERT_TRUE(is_ok(run_client(session_->call(
        WriteRequest{.inode = file.inode, .offset = kDataOffset + offset, .data = Bytes(data)}))));
    record_change(file, offset, offset + length);
    std::string content = file.versions.back();
    content.resize(std::max(content.size(), offset + length));
    file.versions.push_back(content.replace(offset, length, data));
  }

  void change_file(File& file) {
    const size_t size = file.versions.back().size();
    const uint64_t kind = draw_number(10);
    if (kind == 0) {
      const size_t new_size = size - draw_number(size / 4);
      ASSERT_TRUE(is_ok(run_client(
          session_->set_attributes({.inode = file.inode, .size = kDataOffset + new_size}))));
      record_change(file, new_size, size);
      file.versions.push_back(file.versions.back().substr(0, new_size));
    } else if (kind == 1) {
      write_data(file, size + draw_number(kWriteSize), 1 + draw_number(kWriteSize));
    } else {
      write_data(file, kind < 6 ? size : draw_number(size), 1 + draw_number(2'000));
    }
  }

  // The first file stays unchanged.
  void change_files() {
    for (uint64_t count = draw_number(40); count > 0; --count) {
      change_file(files_[1 + draw_number(kFileCount - 1)]);
      if (draw_number(10) == 0) simulator_.run_for(3s);
    }
  }

  // Stops a follower, or the leader with a rewrite that it has stored and not replicated.
  NodeId stop_replica() {
    simulator_.run_for(200ms);
    const ShardHealth shard = collect_status().shards.front();
    for (File& file : files_) forget_old_versions(file);
    const NodeId node =
        draw_number(2) == 0 ? shard.leader.value() : shard.voters[draw_number(shard.voters.size())];
    if (node == shard.leader) {
      const std::string_view event =
          draw_number(2) == 0 ? "file.rewrite_result_logged" : "file.tail_moved";
      for (bool has_rewritten = false; !has_rewritten;) {
        change_file(files_.back());
        const uint64_t count = get_coverage_count(event);
        has_rewritten =
            simulator_.run_until([&] { return get_coverage_count(event) > count; }, 100ms);
      }
      forget_old_versions(files_.back());
      std::vector<const SimulatedHost*> other_hosts;
      for (NodeId other; other.value < kNodeCount; other = other.get_next()) {
        if (other != node) other_hosts.push_back(&cluster_->get_host(other));
      }
      simulator_.get_network().partition_hosts({&cluster_->get_host(node)}, other_hosts);
      simulator_.run_for(100ms);
    }
    cluster_->get_host(node).cut_power();
    simulator_.run_for(5s);
    simulator_.get_network().heal_partitions();
    return node;
  }

  // Only metadata is lost, because the lost nodes return with their chunks.
  void recover_from_replica(
      NodeId survivor, const std::function<void()>& run_before_restart = [] {}) {
    std::vector<NodeId> lost_nodes = collect_status().shards.front().voters;
    std::erase(lost_nodes, survivor);
    for (const NodeId node : lost_nodes) cluster_->get_host(node).kill_process();
    cluster_->start_node(survivor);
    simulator_.run_for(kLostNodeExpiryTime);
    const auto plans = plan_recovery(collect_status(), lost_nodes);
    ASSERT_TRUE(is_ok(plans));
    for (const RecoveryPlan& plan : *plans) {
      Status status = simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan));
      // Unlike the command's, this connection can be from before the node's power cut.
      if (has_error(status, ErrorCode::kUnavailable))
        status = simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan));
      ASSERT_TRUE(is_ok(status));
    }
    if (draw_number(2) == 0) {
      simulator_.run_for(draw_number(2'000) * 1ms);
      cluster_->get_host(survivor).kill_process();
      cluster_->start_node(survivor);
    }
    simulator_.run_for(draw_number(30) * 1s);
    run_before_restart();
    for (const NodeId node : lost_nodes) cluster_->start_node(node);
    simulator_.run_for(30s);

    const FsckReport report =
        simulator_.run_task(repair_recovered_tree(cluster_->get_admin_connection()));
    ASSERT_TRUE(report.is_clean()) << format_fsck_text(report);
    session_ = &client_->process.adopt_object(
        run_client(client::Session::create_session(client_->client)).value());
  }

  // Returns false if a changed range is unreadable. Each other byte must be from some version, so
  // an unchanged one is intact. It must be from the first version unless `is_mixed`.
  bool check_content(const File& file, bool is_mixed) {
    auto& opened = client_->process.adopt_object(
        run_client(session_->open_file({}, file.inode, {.access_mask = kAccessRead})).value());
    const std::span versions(file.versions.data(), is_mixed ? file.versions.size() : 1);
    bool is_readable = true;
    for (size_t begin = 0, end = 0; begin < versions.front().size(); begin = end) {
      const bool is_changed = file.changed_offsets.contains(begin);
      while (end < versions.front().size() && file.changed_offsets.contains(end) == is_changed)
        ++end;
      const Result<Bytes> data =
          run_client(opened.read_at(kDataOffset + begin, end - begin, /*is_direct=*/true));
      EXPECT_TRUE(data ? data->size() == end - begin : is_changed)
          << "offset " << begin << ".." << end << ": "
          << (data ? "wrong size" : describe_error(data.error()));
      is_readable &= data.has_value();
      for (size_t index = 0; data && index < data->size() && !HasFailure(); ++index) {
        const auto has_byte = [&](const std::string& version) {
          return begin + index < version.size() &&
                 version[begin + index] == data->get_view()[index];
        };
        EXPECT_TRUE(std::ranges::any_of(versions, has_byte)) << "offset " << begin + index;
      }
    }
    return is_readable;
  }

  void expect_recovered_files() {
    std::map<DamageKind, std::set<InodeId>> reported_files;
    for (const Finding& finding : cluster_->run_fsck().findings) {
      ASSERT_TRUE(finding.kind == DamageKind::kMixedContent ||
                  finding.kind == DamageKind::kUnreadableChunk)
          << finding.description;
      reported_files[finding.kind].insert(finding.file);
    }
    for (File& file : files_) {
      SCOPED_TRACE(file.inode.value);
      const bool is_mixed = reported_files[DamageKind::kMixedContent].contains(file.inode);
      EXPECT_FALSE(is_mixed && file.versions.size() == 1);
      const bool is_readable = check_content(file, is_mixed);
      EXPECT_NE(is_readable, reported_files[DamageKind::kUnreadableChunk].contains(file.inode));
      file.versions.resize(1);
      if (is_mixed || !is_readable) write_initial_data(file);
    }
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
    const FsckReport report =
        simulator_.run_task(run_fsck(cluster_->get_admin_connection(), {.repairs_damage = true}));
    EXPECT_EQ(report.repairs.size(), reported_files[DamageKind::kMixedContent].size());
    EXPECT_TRUE(cluster_->run_fsck().is_clean());
  }

  // The rebuild must copy the labels.
  void replace_data_disk(NodeId node) {
    const DiskIndex disk(collect_status().map->nodes[node.value].data_disks.size());
    cluster_->replace_data_disk(node, 0);
    simulator_.run_for(5s);
    ASSERT_TRUE(is_ok(
        simulator_.run_task(set_disk_state(cluster_->get_admin_connection(), {node, disk},
                                           NodeState::kRemoved, /*accepts_data_loss=*/true))));
  }

  std::vector<File> files_;
};

TEST_P(ChunkRecoveryTest, UnchangedBytesSurviveAndNoByteIsInvented) {
  for (int round = 0; round < 2 && !HasFailure(); ++round) {
    change_files();
    const NodeId survivor = stop_replica();
    change_files();
    simulator_.run_for(20s);
    replace_data_disk(NodeId((survivor.value + 1 + draw_number(kNodeCount - 1)) % kNodeCount));
    change_files();
    simulator_.run_for(40s);
    const ClusterStatus status = collect_status();
    // The controller would lose every voter too, which recover does not support.
    if (std::ranges::is_permutation(status.shards.front().voters, status.map->controller.replicas))
      return;
    ASSERT_NO_FATAL_FAILURE(recover_from_replica(survivor));
    expect_recovered_files();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChunkRecoveryTest, testing::Range<uint64_t>(0, 8));

// Every file is changed and encoded after `survivor_` has failed.
class MissedEncodingTest : public ChunkRecoveryTest {
 protected:
  void SetUp() override {
    ChunkRecoveryTest::SetUp();
    simulator_.run_for(200ms);
    survivor_ = collect_status().shards.front().voters.back();
    cluster_->get_host(survivor_).cut_power();
    for (File& file : files_) write_data(file, 1, 1);
    simulator_.run_for(60s);
  }

  size_t count_reported_files(DamageKind kind) {
    const FsckReport report = cluster_->run_fsck();
    return static_cast<size_t>(std::ranges::count_if(files_, [&](const File& file) {
      return std::ranges::any_of(report.findings, [&](const Finding& finding) {
        return finding.kind == kind && finding.file == file.inode;
      });
    }));
  }

  NodeId survivor_;
};

TEST_P(MissedEncodingTest, NoSnapshotKeepsExtentsThatAwaitAnAbsentDisk) {
  // No label covers this file, so the search awaits the absent disks with any placement.
  ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = files_[0].inode, .size = 0}))));
  simulator_.run_for(30s);
  const auto run_snapshot_creation = [&](const std::string& name) {
    return simulator_.run_task(create_snapshot(cluster_->get_admin_connection(), name));
  };
  Status early_status;
  ASSERT_NO_FATAL_FAILURE(recover_from_replica(survivor_, [&] {
    simulator_.run_for(30s);
    early_status = run_snapshot_creation("early");
  }));
  ASSERT_FALSE(early_status);
  EXPECT_NE(early_status.error().message.find("absent disks"), std::string::npos)
      << describe_error(early_status.error());
  EXPECT_TRUE(is_ok(run_snapshot_creation("late")));
  EXPECT_EQ(count_reported_files(DamageKind::kUnreadableChunk), 1);
}

TEST_P(MissedEncodingTest, FsckOmitsARemovedFileWithMixedContent) {
  ASSERT_NO_FATAL_FAILURE(recover_from_replica(survivor_));
  ASSERT_EQ(count_reported_files(DamageKind::kMixedContent), kFileCount);
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, "file-0"}))));
  EXPECT_EQ(count_reported_files(DamageKind::kMixedContent), kFileCount - 1);
}

TEST_P(MissedEncodingTest, KnownIssueFileIsReadableAfterADiscardedTruncation) {
  ASSERT_TRUE(is_ok(run_client(
      session_->set_attributes({.inode = files_[0].inode, .size = kDataOffset + kWriteSize}))));
  simulator_.run_for(60s);
  ASSERT_NO_FATAL_FAILURE(recover_from_replica(survivor_));
  const size_t unreadable_count = count_reported_files(DamageKind::kUnreadableChunk);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unreadable_count, 0), "unreadable_count");
}

INSTANTIATE_TEST_SUITE_P(Seeds, MissedEncodingTest, testing::Values(uint64_t{0}));

}  // namespace
}  // namespace reelfs::admin
