#include <gmock/gmock.h>

#include "metadata/content/content_rows.h"
#include "metadata/messages.h"
#include "unit/admin/fsck_fixture.h"

namespace reelfs::admin {
namespace {

using testing::Contains;
using testing::ElementsAre;

TEST_F(FsckTest, SummariesOfACleanTreeGiveTheCountsOfItsRows) {
  simulator_.get_hooks().set_path_probability("fsck.read_whole_rows", 0);
  EXPECT_TRUE(find_damage().empty());
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("fsck.whole_entries_read"), 0);
  const std::string text = format_fsck_text(report_);
  simulator_.get_hooks().set_path_probability("fsck.read_whole_rows", 1);
  EXPECT_TRUE(find_damage().empty());
  EXPECT_EQ(format_fsck_text(report_), text);
}

TEST_F(FsckTest, SummariesOfManyPagesCountEveryRowAndFindEachDamagedOne) {
  constexpr int kFileCount = 200;
  std::vector<InodeId> files;
  for (int index = 0; index < kFileCount; ++index) {
    const auto file = run_client(
        session_->create_entry({.entry = {outer_, std::to_string(index)},
                                .type = index % 3 == 0 ? FileType::kFifo : FileType::kRegular}));
    ASSERT_TRUE(is_ok(file));
    files.push_back(file->inode);
  }
  simulator_.run_for(10s);
  simulator_.get_hooks().set_path_probability("fsck.read_whole_rows", 0);
  simulator_.get_hooks().set_path_probability("fsck.small_summary_page", 1);
  EXPECT_THAT(find_damage(), ElementsAre());
  EXPECT_EQ(report_.inode_count, kFileCount + 4);
  EXPECT_EQ(report_.entry_count, kFileCount + 3);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("fsck.whole_entries_read"), 0);

  apply_effect(files[50], metadata::AddToLinkCount{files[50], 1});
  apply_effect(files[100], metadata::RecordLink{files[100], LinkId(), inner_});
  store_row_on_all_replicas(get_home_shard(files[150]),
                            metadata::Key(metadata::Table::kBlock, files[150].value, 0),
                            encode_value(metadata::file::ExtentList()));
  EXPECT_THAT(find_damage(),
              ElementsAre(DamageKind::kWrongLinkCount, DamageKind::kWrongLinkDirectory,
                          DamageKind::kWrongBlocks));
  EXPECT_EQ(report_.findings.size(), 3) << format_fsck_text(report_);
}

TEST_F(FsckTest, ExcludesFilesThatAreDeletedDuringTheScanButReportsALostOne) {
  constexpr int kFileCount = 300;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_TRUE(
        is_ok(run_client(session_->create_entry({.entry = {outer_, std::to_string(index)}}))));
  }
  set_entry(inner_, "frame", std::nullopt);
  const auto remove_files = [](client::Session& session, InodeId directory) -> Task<Status> {
    for (int index = 0; index < kFileCount; ++index)
      CO_RETURN_IF_ERROR(co_await session.remove_entry({}, {directory, std::to_string(index)}));
    co_return Status();
  };
  client_->process.get_main_loop().spawn_task(remove_files(*session_, outer_));
  EXPECT_TRUE(find_damage().contains(DamageKind::kOrphanInode));
  EXPECT_EQ(report_.findings.size(), 1) << format_fsck_text(report_);
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("fsck.deleted_inode_excluded"), 0);
}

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

TEST_F(FsckTest, DetectsAndRepairsWrongLinkDirectories) {
  const auto expect_repair = [&](metadata::Effect damage) {
    apply_effect(file_, std::move(damage));
    EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kWrongLinkDirectory));
    EXPECT_TRUE(simulator_.run_task(start_fsck(/*repairs_damage=*/true)).is_clean());
  };
  expect_repair(metadata::RecordLink{file_, LinkId(), outer_});
  ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, file_, {outer_, "link"}))));
  const LinkId link =
      call_shard(get_home_shard(outer_), metadata::PeekEntryRequest{hash_name(outer_, "link")})
          .target.value_or(metadata::EntryTarget())
          .link;
  expect_repair(metadata::RecordLink{file_, link, kRootInode});
  expect_repair(metadata::RecordLink{file_, link, inner_});
  expect_repair(metadata::SetLinkCount{file_, 2});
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

TEST_F(FsckTest, DetectsAStaleDefaultAclOfAPartition) {
  Permissions permissions = run_client(session_->get_directory_permissions(inner_)).value();
  permissions.acls.default_acl = {{AclTag::kOwner}, {AclTag::kOwningGroup}, {AclTag::kOthers}};
  apply_effect(inner_, metadata::SetPartitionPermissions{inner_, permissions});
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
  corrupt_all_copies();
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kUnreadableChunk));
}

TEST_F(FsckTest, NamesThePathOfAnUnreadableFileThatHasLeftItsFirstDirectory) {
  ASSERT_TRUE(is_ok(run_client(session_->rename_entry({}, {inner_, "frame"}, {outer_, "moved"}))));
  corrupt_all_copies();
  find_damage();
  EXPECT_THAT(format_fsck_text(report_), testing::HasSubstr("; path \"/outer/moved\""));
}

TEST_F(FsckTest, LimitOfFindingsOmitsNoDamagedFile) {
  apply_effect(file_, metadata::AddToLinkCount{file_, 1});
  corrupt_all_copies();
  const FsckReport report = simulator_.run_task(
      run_fsck(cluster_->get_admin_connection(),
               {.recheck_delay = 100ms, .settle_timeout = 3s, .maximum_finding_count = 1}));
  EXPECT_THAT(format_fsck_text(report), testing::HasSubstr("; path \"/outer/inner/frame\""));
  EXPECT_EQ(report.omitted_finding_count, 0);
}

TEST_F(FsckTest, IsNotCleanWhileACopyCannotBeChecked) {
  cluster_->get_host(NodeId(1)).kill_process();
  EXPECT_THAT(find_damage(), ElementsAre(DamageKind::kUnchecked));
}

using FsckUnderLoadTest = FsckTest;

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
