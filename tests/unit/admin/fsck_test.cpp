#include <gmock/gmock.h>

#include "metadata/transaction/rows.h"
#include "storage/shard_layout.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

using testing::Contains;
using testing::ElementsAre;

// Damages the tree with transaction steps that no operation would plan, sent as a node sends them.
class FsckTest : public ClusterTest {
 protected:
  FsckTest() {
    simulation::ClusterOptions options = make_options(3);
    options.node.metadata.splits.entry_threshold = 6;
    start_cluster(options);
    file_ = run_client(publish_file("/outer/inner/frame", kChunkedFileSize)).value();
    outer_ = run_client(client::resolve_path(*session_, {}, "/outer"))->inode;
    inner_ = run_client(client::resolve_path(*session_, {}, "/outer/inner"))->inode;
    simulator_.run_for(5s);
    connection_ = simulator_.run_task(node_process_.get_main_loop(), connect_as_node()).value();
  }

  Task<Result<ClusterConnection*>> connect_as_node() {
    CO_ASSIGN_OR_RETURN(auto connection,
                        co_await ClusterConnection::connect_to_cluster(
                            node_process_.get_network(), {cluster_->get_address(NodeId(0))}));
    co_return &node_process_.adopt_object(std::move(connection));
  }

  template <typename Request>
  typename Request::Response call_shard(ShardId shard, Request request) {
    return simulator_
        .run_task(node_process_.get_main_loop(),
                  connection_->get_router().call_leader(shard, std::move(request)))
        .value();
  }
  // No coordinator ever resolves the intent.
  metadata::IntentId prepare_effect(InodeId subject, metadata::Effect effect) {
    const ShardId shard = get_home_shard(subject);
    return call_shard(shard, metadata::PrepareRequest{
                                 {.attempt = {{ShardId(999)}},
                                  .steps = {.shard = shard, .effects = {std::move(effect)}}}});
  }
  void apply_effect(InodeId subject, metadata::Effect effect) {
    call_shard(get_home_shard(subject),
               metadata::ResolveRequest{prepare_effect(subject, std::move(effect)), WallTime()});
  }
  [[nodiscard]] metadata::HashedName hash_name(InodeId directory, const std::string& name) const {
    return {directory, compute_name_hash(connection_->get_map().name_hash_key, name), name};
  }
  void set_entry(InodeId directory, const std::string& name,
                 std::optional<metadata::EntryTarget> target) {
    apply_effect(directory, metadata::SetEntry{hash_name(directory, name), target});
  }
  // Bypasses Raft.
  void store_row(NodeId node, ShardId shard, std::string_view key, std::string_view value) {
    const auto batch = cluster_->get_store(node).create_batch();
    batch->put_value(storage::get_slot_prefix(shard, 0) + std::string(key), value);
    ASSERT_TRUE(is_ok(batch->commit_writes()));
  }
  void store_row_on_all_replicas(ShardId shard, std::string_view key, std::string_view value) {
    for (const NodeInfo& node : connection_->get_map().nodes) store_row(node.id, shard, key, value);
  }

  std::set<DamageKind> find_damage() {
    report_ = simulator_.run_task(
        run_fsck(cluster_->get_admin_connection(), {.recheck_delay = 100ms, .settle_timeout = 3s}));
    std::set<DamageKind> kinds;
    for (const Finding& finding : report_.findings) kinds.insert(finding.kind);
    return kinds;
  }

  SimulatedProcess& node_process_ =
      simulator_.create_host("test-node").start_process(PeerRole::kNode);
  ClusterConnection* connection_ = nullptr;
  InodeId outer_;
  InodeId inner_;
  InodeId file_;
  FsckReport report_;
};

TEST_F(FsckTest, CountsACleanTreeAndAcceptsAnUnlinkedOpenFile) {
  ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, file_, {kRootInode, "link"}))));
  ASSERT_TRUE(is_ok(run_client(publish_file("/open", 10))));
  client_->process.adopt_object(run_client(client::open_path(*session_, {}, "/open")).value());
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, "open"}))));
  EXPECT_THAT(find_damage(), ElementsAre());
  EXPECT_EQ(format_fsck_text(report_),
            "clean\nchecked 5 inodes (3 directories), 4 entries, 21 shard replicas and 1 chunks\n");
}

TEST_F(FsckTest, DetectsAnOrphan) {
  set_entry(inner_, "frame", std::nullopt);
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kOrphanInode));
  EXPECT_THAT(format_fsck_json(report_),
              testing::HasSubstr(fmt::format("inode {} has link count 1 and 0 entries", file_)));
}

TEST_F(FsckTest, DetectsAWrongLinkCount) {
  apply_effect(file_, metadata::AddToLinkCount{file_, 1});
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kWrongLinkCount));
}

TEST_F(FsckTest, DetectsADirectoryWithTwoNames) {
  set_entry(outer_, "alias", {{inner_, FileType::kDirectory}});
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kWrongLinkCount));
}

TEST_F(FsckTest, DetectsDanglingEntries) {
  set_entry(outer_, "missing inode", {{make_shard_scoped_id<InodeId>(ShardId(1), 999'999)}});
  set_entry(outer_, "missing shard \xff", {{make_shard_scoped_id<InodeId>(ShardId(500), 1)}});
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kDanglingEntry));
  EXPECT_EQ(report_.findings.size(), 2);
}

TEST_F(FsckTest, DetectsAWrongEntryType) {
  set_entry(inner_, "frame", {{file_, FileType::kSymlink}});
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kWrongEntryType));
}

TEST_F(FsckTest, DetectsAWrongParent) {
  apply_effect(inner_, metadata::SetParent{inner_, kRootInode});
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kWrongParent));
}

TEST_F(FsckTest, DetectsALoopWhoseCountsAreAllConsistent) {
  set_entry(kRootInode, "outer", std::nullopt);
  set_entry(inner_, "outer", {{outer_, FileType::kDirectory}});
  apply_effect(outer_, metadata::SetParent{outer_, inner_});
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kDirectoryLoop));
}

TEST_F(FsckTest, DetectsAnEntryUnderTheWrongHash) {
  set_entry(inner_, "frame", std::nullopt);
  apply_effect(inner_, metadata::SetEntry{{inner_, NameHash(5), "frame"}, {{file_}}});
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kMisplacedEntry));
}

TEST_F(FsckTest, DetectsAGapBetweenPartitionsAndAnEntryInIt) {
  apply_effect(inner_, metadata::ShrinkPartition{inner_, NameHash(2)});
  set_entry(inner_, "frame", {{file_}});
  EXPECT_THAT(find_damage(),
              ElementsAre(DamageKind::kWrongPartitionRanges, DamageKind::kMisplacedEntry));
}

TEST_F(FsckTest, DetectsAMissingPartition) {
  apply_effect(inner_, metadata::RemovePartition{inner_});
  EXPECT_THAT(find_damage(), Contains(DamageKind::kWrongPartitionRanges));
}

TEST_F(FsckTest, DetectsStalePartitionPermissions) {
  apply_effect(inner_, metadata::SetPartitionPermissions{inner_, {}});
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kWrongPartitionPermissions));
}

TEST_F(FsckTest, DetectsWrongCounters) {
  store_row_on_all_replicas(get_home_shard(inner_), metadata::make_counters_key(inner_),
                            encode_value(metadata::PartitionCounters{.entry_count = 7}));
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kWrongPartitionCounters));
}

TEST_F(FsckTest, DetectsAMalformedRow) {
  store_row_on_all_replicas(kRootShard, metadata::make_inode_key(InodeId(777'777)), "\xff");
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kMalformedRow));
}

TEST_F(FsckTest, DetectsAnUnresolvedIntent) {
  prepare_effect(file_, metadata::AddToLinkCount{file_, 1});
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kUnresolvedIntent));
}

TEST_F(FsckTest, DetectsADivergentFollower) {
  store_row(NodeId(2), kRootShard, metadata::make_inode_key(kRootInode), "other");
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kDivergentReplica));
}

TEST_F(FsckTest, TheScrubberFindsADivergentFollowerAndStatusNamesItUntilItIsRebuilt) {
  store_row(NodeId(2), kRootShard, metadata::make_inode_key(InodeId(777'777)), "other");
  simulator_.run_for(10min);
  const ClusterStatus status = collect_status();
  EXPECT_EQ(status.health, Health::kDegraded);
  ASSERT_EQ(status.problems.size(), 1);
  EXPECT_THAT(status.problems.front().cause, testing::HasSubstr("metadata on node 2 differs"));
  EXPECT_THAT(status.problems.front().shards, ElementsAre(kRootShard));

  cluster_->get_host(NodeId(2)).cut_power();
  cluster_->get_host(NodeId(2)).get_data_disk().wipe_content();
  cluster_->start_node(NodeId(2));
  EXPECT_TRUE(is_ok(cluster_->wait_until_healthy()));
}

TEST_F(FsckTest, DetectsAChunkWithoutAnIntactCopy) {
  for (const NodeInfo& node : connection_->get_map().nodes) {
    SimulatedDisk& disk = cluster_->get_host(node.id).get_data_disk();
    for (const std::string& path : disk.list_file_paths()) {
      if (path.starts_with("chunks/")) disk.corrupt_byte(path, kChunkedFileSize - 100);
    }
  }
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kUnreadableChunk));
}

TEST_F(FsckTest, IsNotCleanWhileACopyCannotBeChecked) {
  cluster_->get_host(NodeId(1)).kill_process();
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kUnchecked));
}

class FsckUnderLoadTest : public FsckTest {
 protected:
  // Creates, moves, links and removes among a few names, so that every scan overlaps changes.
  Task<> shuffle_entries() {
    Random& random = simulator_.get_random();
    std::vector<InodeId> directories = {kRootInode, outer_};
    const auto choose_entry = [&](std::string_view prefix) {
      return EntryName{directories[random.generate_between(0, directories.size() - 1)],
                       fmt::format("{}{}", prefix, random.generate_between(0, 5))};
    };
    while (true) {
      const auto directory = co_await session_->create_directory({}, choose_entry("directory"));
      if (directory) directories.insert(directories.begin() + 2, directory->inode);
      directories.resize(std::min<size_t>(directories.size(), 4));
      const auto file =
          co_await session_->create_entry({.entry = choose_entry("file"), .type = FileType::kFifo});
      if (file)
        static_cast<void>(co_await session_->link_inode({}, file->inode, choose_entry("file")));
      static_cast<void>(
          co_await session_->rename_entry({}, choose_entry("file"), choose_entry("file")));
      static_cast<void>(co_await session_->rename_entry({}, choose_entry("directory"),
                                                        choose_entry("directory")));
      static_cast<void>(co_await session_->remove_entry({}, choose_entry("file")));
      static_cast<void>(
          co_await session_->remove_entry({}, choose_entry("directory"), RemoveKind::kDirectory));
    }
  }
};

TEST_F(FsckUnderLoadTest, ReportsOnlyTheRealDamage) {
  apply_effect(file_, metadata::AddToLinkCount{file_, 1});
  for (int index = 0; index < 4; ++index)
    client_->process.get_main_loop().spawn_task(shuffle_entries());
  for (int round = 0; round < 3; ++round) {
    find_damage();
    ASSERT_EQ(report_.findings.size(), 1) << format_fsck_text(report_);
    EXPECT_EQ(report_.findings[0].description,
              fmt::format("inode {} has link count 2 and 1 entries", file_));
  }
}

}  // namespace
}  // namespace reelfs::admin
