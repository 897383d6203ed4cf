// Changes of the exports, and of the directories in them, while a client holds handles.
#include "unit/nfs/export_change_test.h"

#include <gtest/gtest-spi.h>

#include "admin/snapshots.h"

namespace reelfs::nfs {
namespace {

class NfsExportChange : public NfsExportFixture, public testing::WithParamInterface<HandleVersion> {
 protected:
  NfsExportChange() { handle_version_ = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(, NfsExportChange,
                         testing::Values(HandleVersion::kPerExport, HandleVersion::kPerInode),
                         [](const auto& test) {
                           return test.param == HandleVersion::kPerExport ? "PerExport"
                                                                          : "PerInode";
                         });

TEST_P(NfsExportChange, SecondPathOfARenamedDirectoryRestrictsIt) {
  rename_natively({kRootInode, "show"}, {kRootInode, "archive"});
  set_export("/archive", /*is_read_only=*/true);
  EXPECT_EQ(create_file(look_up_handle("archive")), NfsStatus::kReadOnly);
  set_export("/archive", /*is_read_only=*/false);
  EXPECT_EQ(create_file(look_up_handle("archive")), NfsStatus::kOk);
  remove_export("/archive");
  set_export("/archive", /*is_read_only=*/true, "0.0.0.0/0");
  EXPECT_EQ(create_file(look_up_handle("archive")), NfsStatus::kReadOnly);
}

TEST_P(NfsExportChange, NewInnerExportAppliesToEarlierDirectoryHandles) {
  native_.create_file(shot_, "frame");
  const std::string final_handle = look_up_handle("show", "final");
  const std::string shot = look_up_handle("show", "final", "shot");
  set_export("/show/final", /*is_read_only=*/true);
  EXPECT_EQ(create_file(final_handle), NfsStatus::kReadOnly);
  EXPECT_EQ(create_file(shot), NfsStatus::kReadOnly);
  EXPECT_EQ(farm_.run_compound(PutHandleOperation{shot}, NfsClient::make_open("frame")).status,
            NfsStatus::kReadOnly);
  EXPECT_EQ(write_file(look_up_frame(shot)), NfsStatus::kReadOnly);
  const auto opened = farm_.run_compound(PutHandleOperation{shot}, OpenOperation{.name = "frame"},
                                         GetHandleOperation());
  EXPECT_EQ(write_file(opened.get_result()), NfsStatus::kReadOnly);
}

// Linux keeps the handle from a lookup without an open, and has a separate size for each handle.
TEST_P(NfsExportChange, FileHandleDependsOnlyOnTheDirectoryHandle) {
  native_.create_file(shot_, "frame");
  const InodeId other = native_.create_directory(kRootInode, "other");
  set_export("/other", /*is_read_only=*/false);
  const std::string shot = look_up_handle("show", "final", "shot");
  const std::string frame = look_up_frame(shot);
  for (const bool is_read_only : {true, false}) {
    set_export("/show/final", is_read_only);
    EXPECT_EQ(look_up_frame(shot), frame);
  }
  rename_natively({final_, "shot"}, {other, "shot"});
  EXPECT_EQ(look_up_frame(shot), frame);
  EXPECT_EQ(open_frame(shot).handle, frame);
}

// Linux has one inode, with its own cache and open count, for each handle.
TEST_P(NfsExportChange, FileKeepsItsHandleWhileItsRulesAreEqual) {
  const std::string outer_shot = look_up_handle("show", "final", "shot");
  const std::string outer_frame = open_frame(outer_shot).handle;
  set_export("/show/final", /*is_read_only=*/false);
  EXPECT_EQ(open_frame(outer_shot).handle, outer_frame);
  EXPECT_EQ(farm_
                .run_compound(PutHandleOperation{outer_frame}, SaveHandleOperation(),
                              PutHandleOperation{outer_shot}, LinkOperation{"link"})
                .status,
            NfsStatus::kOk);

  farm_.close_file(open_frame(outer_shot));
  const std::string inner_shot = look_up_handle("show", "final", "shot");
  const std::string inner_frame = open_frame(inner_shot).handle;
  remove_export("/show/final");
  EXPECT_EQ(open_frame(inner_shot).handle, inner_frame);
  set_export("/show/final", /*is_read_only=*/false);
  rename_natively({final_, "shot"}, {show_, "shot"});
  EXPECT_EQ(open_frame(inner_shot).handle, inner_frame);
}

TEST_P(NfsExportChange, LaterFileOfAnEarlierDirectoryHandleFollowsThePresentExport) {
  const std::string shot = look_up_handle("show", "final", "shot");
  set_export("/show/final", /*is_read_only=*/false);
  const std::string frame = open_frame(shot).handle;
  set_export("/show", /*is_read_only=*/true);
  EXPECT_EQ(write_file(frame), NfsStatus::kOk);
  set_export("/show", /*is_read_only=*/false);
  set_export("/show/final", /*is_read_only=*/true);
  for (const std::string& handle : {frame, look_up_frame(shot)})
    EXPECT_EQ(write_file(handle), NfsStatus::kReadOnly);
}

TEST_P(NfsExportChange, OpenFileKeepsItsHandleAfterASecondChangeOfItsExport) {
  const std::string shot = look_up_handle("show", "final", "shot");
  set_export("/show/final", /*is_read_only=*/false);
  const std::string frame = open_frame(shot).handle;
  const auto check_handle = [&] {
    EXPECT_EQ(open_frame(shot).handle, frame);
    const auto listing = farm_.run_compound(
        PutHandleOperation{shot},
        ReadDirectoryOperation{.maximum_size = 4096, .attributes = {Attribute::kFileHandle}});
    EXPECT_THAT(listing.get_result().entries.at(0).attributes.values,
                testing::AnyOf("", encode_xdr(frame)));
  };
  rename_natively({final_, "shot"}, {show_, "shot"});
  check_handle();
  remove_export("/show/final");
  check_handle();
  set_export("/show/shot", /*is_read_only=*/false);
  check_handle();
}

TEST_P(NfsExportChange, OpenFileKeepsItsHandleWhileBothExportsAreWritable) {
  const std::string shot = look_up_handle("show", "final", "shot");
  const std::string frame = open_frame(shot).handle;
  set_squashing_export("/show/final");
  EXPECT_EQ(look_up_frame(shot), frame);
  set_export("/show/final", /*is_read_only=*/true);
  EXPECT_EQ(write_file(look_up_frame(shot)), NfsStatus::kReadOnly);
}

TEST_P(NfsExportChange, FileCanBeLinkedInsideANewExportWithOtherRules) {
  const std::string shot = look_up_handle("show", "final", "shot");
  const std::string frame = open_frame(shot).handle;
  set_group_resolving_export("/show/final");
  const auto reply = farm_.run_compound(PutHandleOperation{frame}, SaveHandleOperation(),
                                        PutHandleOperation{shot}, LinkOperation{"link"});
  EXPECT_EQ(reply.status, NfsStatus::kOk);
}

TEST_P(NfsExportChange, OpenFileKeepsItsHandleAfterItReturnsToAnExportWithOtherRules) {
  const std::string shot = look_up_handle("show", "final", "shot");
  set_group_resolving_export("/show/final");
  const std::string frame = open_frame(shot).handle;
  rename_natively({final_, "shot"}, {show_, "shot"});
  EXPECT_EQ(open_frame(shot).handle, frame);
}

TEST_F(NfsUpgradeTest, OpenFileKeepsItsHandleInsideAnExportWithOtherRules) {
  native_.create_directory(kRootInode, "shot");
  const auto shot =
      nfs_.run_compound(PutRootHandleOperation(), LookupOperation{"shot"}, GetHandleOperation());
  const auto get_handle = [&](const auto& operation) {
    return std::string(
        nfs_.run_compound(PutHandleOperation{shot.get_result()}, operation, GetHandleOperation())
            .get_result());
  };
  const std::string frame = get_handle(NfsClient::make_open("frame"));
  ASSERT_FALSE(frame.empty());
  Export inner = make_loopback_export();
  inner.path = "/shot";
  inner.is_read_only = true;
  ASSERT_TRUE(
      is_ok(simulator_.run_task(admin::add_export(cluster_.get_admin_connection(), inner))));
  EXPECT_EQ(get_handle(LookupOperation{"frame"}), frame);
  finish_upgrade();
  EXPECT_EQ(get_handle(LookupOperation{"frame"}), frame);
  EXPECT_EQ(get_handle(NfsClient::make_open("frame", kNfsShareRead)), frame);
}

TEST_F(NfsUpgradeTest, EarlierFileFollowsItsPresentExportFromItsNextRename) {
  const InodeId ingest = native_.create_directory(kRootInode, "ingest");
  native_.create_file(ingest, "frame");
  rename_natively({ingest, "frame"}, {kRootInode, "frame"});
  finish_upgrade();
  Export inner = make_loopback_export();
  inner.path = "/ingest";
  inner.is_read_only = true;
  ASSERT_TRUE(
      is_ok(simulator_.run_task(admin::add_export(cluster_.get_admin_connection(), inner))));
  const std::string frame = nfs_.open_file("frame").handle;
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{frame}, WriteOperation()).status, NfsStatus::kOk);
  rename_natively({kRootInode, "frame"}, {ingest, "frame"});
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{frame}, WriteOperation()).status,
            NfsStatus::kReadOnly);
}

TEST_P(NfsExportChange, SnapshotCanBeExported) {
  native_.create_file(shot_, "frame");
  ASSERT_TRUE(
      is_ok(simulator_.run_task(admin::create_snapshot(cluster_.get_admin_connection(), "daily"))));
  set_export("/show/final/.snapshot/daily", /*is_read_only=*/true);
  remove_export("/show");
  const std::string root = look_up_handle("show", "final", ".snapshot", "daily");
  const auto frame = farm_.run_compound(PutHandleOperation{root}, LookupOperation{"shot"},
                                        LookupOperation{"frame"}, GetHandleOperation());
  ASSERT_EQ(frame.status, NfsStatus::kOk);
  const PutHandleOperation put_frame{frame.get_result()};
  EXPECT_EQ(farm_.run_compound(put_frame, ReadOperation()).status, NfsStatus::kOk);

  native_.create_directory(kRootInode, "other");
  set_export("/other", /*is_read_only=*/true);
  remove_export("/show/final/.snapshot/daily");
  EXPECT_EQ(farm_.run_compound(put_frame, ReadOperation()).status, NfsStatus::kStale);
  Export all_snapshots = make_loopback_export();
  all_snapshots.path = "/show/.snapshot";
  EXPECT_TRUE(has_error(
      simulator_.run_task(admin::add_export(cluster_.get_admin_connection(), all_snapshots)),
      ErrorCode::kInvalidArgument));
}

TEST_P(NfsExportChange, ExportOfADeletedSnapshotDoesNotServeALaterOneWithItsTag) {
  admin::ClusterConnection& connection = cluster_.get_admin_connection();
  const auto create_snapshot = [&] {
    EXPECT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "daily"))));
    return connection.get_map().snapshot_catalog.last_tag;
  };
  const SnapshotTag tag = create_snapshot();
  set_export("/.snapshot/daily", /*is_read_only=*/true);
  const std::string root = look_up_handle(".snapshot", "daily");
  do {
    ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(connection, "daily"))));
  } while (create_snapshot() != tag);
  EXPECT_EQ(farm_.run_compound(PutHandleOperation{root}, LookupOperation{"show"}).status,
            NfsStatus::kStale);
}

TEST_P(NfsExportChange, OpenDoesNotGetTheHandleOfAnOpenThroughAnotherExport) {
  const InodeId ingest = native_.create_directory(kRootInode, "ingest");
  set_export("/ingest", /*is_read_only=*/false);
  const auto reading = farm_.run_compound(PutHandleOperation{look_up_handle("ingest")},
                                          NfsClient::make_open("frame", kNfsShareRead));
  ASSERT_EQ(reading.status, NfsStatus::kOk);
  rename_natively({ingest, "frame"}, {show_, "frame"});
  const std::string frame = open_frame(look_up_handle("show")).handle;
  EXPECT_EQ(frame, look_up_handle("show", "frame"));
  remove_export("/ingest");
  EXPECT_EQ(write_file(frame), NfsStatus::kOk);
}

TEST_P(NfsExportChange, ExportOfAReplacedSnapshotMovesToTheNewOne) {
  admin::ClusterConnection& connection = cluster_.get_admin_connection();
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "daily"))));
    set_export("/.snapshot/daily", /*is_read_only=*/true);
    simulator_.run_for(5s);
    const std::string root = look_up_handle(".snapshot", "daily");
    EXPECT_EQ(farm_.run_compound(PutHandleOperation{root}, LookupOperation{"show"}).status,
              NfsStatus::kOk);
    ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(connection, "daily"))));
  }
}

TEST_P(NfsExportChange, NewInnerExportAppliesToEarlierFileHandles) {
  for (const char* name : {"frame", "draft"}) native_.create_file(shot_, name);
  const std::string frame = look_up_handle("show", "final", "shot", "frame");
  const std::string draft = look_up_handle("show", "final", "shot", "draft");
  rename_natively({shot_, "draft"}, {show_, "draft"});
  set_export("/show/final", /*is_read_only=*/true);
  EXPECT_EQ(write_file(frame), NfsStatus::kReadOnly);
  EXPECT_EQ(write_file(draft), NfsStatus::kOk);
}

TEST_P(NfsExportChange, KnownIssueRenamedInnerExportKeepsItsPath) {
  set_export("/show/final", /*is_read_only=*/true);
  rename_natively({show_, "final"}, {show_, "approved"});
  const NfsStatus status =
      farm_
          .run_compound(PutRootHandleOperation(), LookupOperation{"show"}, LookupOperation{"final"})
          .status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, NfsStatus::kOk), "status");
}

TEST_P(NfsExportChange, OuterExportCoversTheHandlesOfARemovedInnerExport) {
  native_.create_file(shot_, "frame");
  set_export("/show/final", /*is_read_only=*/false);
  const std::string shot = look_up_handle("show", "final", "shot");
  const std::string frame = look_up_handle("show", "final", "shot", "frame");
  remove_export("/show/final");
  EXPECT_EQ(create_file(shot), NfsStatus::kOk);
  EXPECT_EQ(write_file(frame), NfsStatus::kOk);
  set_export("/show", /*is_read_only=*/true);
  EXPECT_EQ(write_file(frame), NfsStatus::kReadOnly);
}

TEST_P(NfsExportChange, DirectoryIsStaleWhileItIsOutsideTheExport) {
  const std::string shot = look_up_handle("show", "final", "shot");
  ASSERT_EQ(create_file(shot), NfsStatus::kOk);
  rename_natively({show_, "final"}, {kRootInode, "internal"});
  native_.create_file(shot_, "cut");
  const PutHandleOperation put_shot{shot};
  EXPECT_EQ(farm_.run_compound(put_shot, LookupOperation{"cut"}).status, NfsStatus::kStale);
  EXPECT_EQ(farm_.run_compound(put_shot, RemoveOperation{"cut"}).status, NfsStatus::kStale);
  rename_natively({kRootInode, "internal"}, {show_, "final"});
  EXPECT_EQ(farm_.run_compound(put_shot, RemoveOperation{"cut"}).status, NfsStatus::kOk);
}

TEST_P(NfsExportChange, CachedExportOfADirectoryFollowsItsMoves) {
  const InodeId sequence = native_.create_directory(show_, "sequence");
  native_.create_directory(sequence, "take");
  set_export("/show/final", /*is_read_only=*/true);
  const std::string take = look_up_handle("show", "sequence", "take");
  const auto move_cached_directory = [&](InodeId source, InodeId destination) {
    auto& hooks = simulator_.get_hooks();
    const uint64_t hit_count = hooks.get_coverage_count("export_cache.hit");
    for (int attempt = 0; attempt < 20; ++attempt) {
      create_file(take);
      simulator_.run_for(200ms);
    }
    EXPECT_GT(hooks.get_coverage_count("export_cache.hit"), hit_count);
    rename_natively({source, "sequence"}, {destination, "sequence"});
    return create_file(take);
  };
  EXPECT_EQ(move_cached_directory(show_, shot_), NfsStatus::kReadOnly);
  EXPECT_EQ(move_cached_directory(shot_, show_), NfsStatus::kOk);
  EXPECT_EQ(move_cached_directory(show_, kRootInode), NfsStatus::kStale);
}

TEST_P(NfsExportChange, FileIsStaleWhileItIsOutsideTheExport) {
  native_.create_file(show_, "frame");
  const std::string frame = look_up_handle("show", "frame");
  rename_natively({show_, "frame"}, {kRootInode, "frame"});
  EXPECT_EQ(write_file(frame), NfsStatus::kStale);
  rename_natively({kRootInode, "frame"}, {shot_, "frame"});
  EXPECT_EQ(write_file(frame), NfsStatus::kOk);
}

TEST_P(NfsExportChange, OpenFileStaysWritableAfterAMoveAndAChangeOfItsFormerExport) {
  const InodeId other = native_.create_directory(kRootInode, "other");
  set_export("/other", /*is_read_only=*/false);
  const OpenedFile frame = open_frame(look_up_handle("show", "final", "shot"));
  rename_natively({final_, "shot"}, {other, "shot"});
  set_export("/show", /*is_read_only=*/true);
  farm_.write_file(frame, 0, "pix");
  remove_export("/show");
  farm_.write_file(frame, 3, "els");
  EXPECT_EQ(farm_.read_file(frame), "pixels");
  set_export("/other", /*is_read_only=*/true);
  EXPECT_EQ(
      farm_.run_compound(PutHandleOperation{frame.handle}, WriteOperation{frame.state}).status,
      NfsStatus::kReadOnly);
}

TEST_P(NfsExportChange, OpenFileStaysWritableAfterItLeavesItsWritableExport) {
  set_export("/show/final", /*is_read_only=*/true);
  const OpenedFile frame = open_frame(look_up_handle("show"));
  const PutHandleOperation put_frame{frame.handle};
  rename_natively({show_, "frame"}, {shot_, "frame"});
  farm_.write_file(frame, 0, "pix");
  const OpenOperation reopen{.share_access = kNfsShareWrite,
                             .claim = OpenOperation::Claim::kHandle};
  EXPECT_EQ(farm_.run_compound(put_frame, reopen).status, NfsStatus::kReadOnly);
  rename_natively({shot_, "frame"}, {kRootInode, "frame"});
  farm_.write_file(frame, 3, "els");
  EXPECT_EQ(farm_.run_compound(put_frame, AccessOperation()).status, NfsStatus::kOk);
  farm_.close_file(frame);
  EXPECT_EQ(farm_.run_compound(put_frame, reopen).status, NfsStatus::kStale);
}

TEST_P(NfsExportChange, PresentExportAppliesDuringRenamesInsideIt) {
  native_.create_file(shot_, "frame");
  const std::string frame = look_up_handle("show", "final", "shot", "frame");
  for (const bool is_read_only : {true, false}) {
    set_export("/show", !is_read_only);
    set_export("/show/final", is_read_only);
    const auto renames = native_.start_task(move_frame_repeatedly(200));
    std::set<NfsStatus> statuses;
    while (!renames.is_ready()) statuses.insert(write_file(frame));
    EXPECT_EQ(statuses, std::set{is_read_only ? NfsStatus::kReadOnly : NfsStatus::kOk});
  }
}

TEST_P(NfsExportChange, OnlyAnOpenForWritingAllowsChangesInANewReadOnlyExport) {
  farm_.minor_version = kExtendedMinorVersion;
  const OpenedFile frame = open_frame(look_up_handle("show", "final", "shot"));
  const PutHandleOperation put_frame{frame.handle};
  set_export("/show/final", /*is_read_only=*/true);
  const std::string size = encode_xdr(uint64_t{4});
  const std::string mode = encode_xdr(uint32_t{0600});
  const SetAttributesOperation set_size{frame.state, {{Attribute::kSize}, size}};
  const SetAttributesOperation set_mode{.attributes = {{Attribute::kMode}, mode}};
  const AllocateOperation range{frame.state, 0, 10};
  EXPECT_EQ(farm_.run_compound(put_frame, range).status, NfsStatus::kOk);
  EXPECT_EQ(farm_.run_compound(put_frame, DeallocateOperation{range}).status, NfsStatus::kOk);
  EXPECT_EQ(farm_.run_compound(put_frame, set_size).status, NfsStatus::kOk);
  EXPECT_EQ(farm_.run_compound(put_frame, set_mode).status, NfsStatus::kOk);
  farm_.close_file(frame);
  const OpenOperation reopen{.share_access = kNfsShareRead, .claim = OpenOperation::Claim::kHandle};
  ASSERT_EQ(farm_.run_compound(put_frame, reopen).status, NfsStatus::kOk);
  EXPECT_EQ(farm_.run_compound(put_frame, set_mode).status, NfsStatus::kReadOnly);
}

TEST_P(NfsExportChange, OpenFileOfARemovedExportNeedsALinkInAnotherOne) {
  const std::string frame = open_frame(look_up_handle("show", "final", "shot")).handle;
  set_export("/show/final", /*is_read_only=*/false);
  remove_export("/show");
  for (const EntryName& entry : {EntryName{shot_, "frame"}, EntryName{final_, "shot"}}) {
    EXPECT_EQ(write_file(frame), NfsStatus::kOk);
    ASSERT_TRUE(is_ok(native_.run_task(session_.remove_entry({}, entry, RemoveKind::kAny))));
  }
  // The first node has cached the export of the removed directory.
  farm_.connect_to(NodeId(2));
  EXPECT_EQ(write_file(frame), NfsStatus::kStale);
}

TEST_P(NfsExportChange, RemovedFileDoesNotUseAnUnrelatedExport) {
  const std::string frame = open_frame(look_up_handle("show", "final", "shot")).handle;
  native_.create_directory(kRootInode, "other");
  set_export("/other", /*is_read_only=*/false);
  for (const EntryName& entry : {EntryName{shot_, "frame"}, EntryName{final_, "shot"}})
    ASSERT_TRUE(is_ok(native_.run_task(session_.remove_entry({}, entry, RemoveKind::kAny))));
  EXPECT_EQ(write_file(frame), NfsStatus::kOk);
  remove_export("/show");
  EXPECT_EQ(write_file(frame), NfsStatus::kStale);
}

TEST_P(NfsExportChange, ReadOnlyExportReportsAnExistingName) {
  const std::string final = look_up_handle("show", "final");
  const std::string frame = open_frame(final).handle;
  ASSERT_EQ(link_file(frame, final), NfsStatus::kOk);
  set_export("/show", /*is_read_only=*/true);
  const auto create_directory = [&](std::string_view name) {
    const CreateOperation create{.type = ObjectType::kDirectory, .name = name};
    return farm_.run_compound(PutHandleOperation{final}, create).status;
  };
  EXPECT_EQ(create_directory("shot"), NfsStatus::kAlreadyExists);
  EXPECT_EQ(create_directory("new"), NfsStatus::kReadOnly);
  EXPECT_EQ(link_file(frame, final), NfsStatus::kAlreadyExists);
  rename_natively({show_, "final"}, {kRootInode, "final"});
  EXPECT_EQ(create_directory("shot"), NfsStatus::kStale);
}

TEST_P(NfsExportChange, FileCannotBeLinkedOutOfANewInnerExport) {
  const OpenedFile frame = open_frame(look_up_handle("show", "final", "shot"));
  set_export("/show/final", /*is_read_only=*/true);
  EXPECT_EQ(link_file(frame.handle, look_up_handle("show")), NfsStatus::kCrossDevice);
}

TEST_P(NfsExportChange, FileWithLinksInTwoDirectoriesCanBeLinkedInsideANewExport) {
  const std::string shot = look_up_handle("show", "final", "shot");
  const std::string frame = open_frame(shot).handle;
  ASSERT_EQ(link_file(frame, look_up_handle("show")), NfsStatus::kOk);
  set_group_resolving_export("/show/final");
  EXPECT_EQ(link_file(frame, shot), NfsStatus::kOk);
}

TEST_P(NfsExportChange, FileStaysAccessibleIfOnlyOneOfItsLinksLeavesTheExport) {
  native_.create_file(show_, "frame");
  const std::string frame = look_up_handle("show", "frame");
  ASSERT_EQ(link_file(frame, look_up_handle("show")), NfsStatus::kOk);
  rename_natively({show_, "link"}, {kRootInode, "link"});
  EXPECT_EQ(write_file(frame), NfsStatus::kOk);
  remove_natively("link");
  EXPECT_EQ(write_file(frame), NfsStatus::kOk);
}

TEST_P(NfsExportChange, NewInnerExportAppliesToAFileWithLinksInTwoDirectories) {
  const std::string frame = open_frame(look_up_handle("show", "final", "shot")).handle;
  ASSERT_EQ(link_file(frame, look_up_handle("show", "final")), NfsStatus::kOk);
  set_export("/show/final", /*is_read_only=*/true);
  EXPECT_EQ(write_file(frame), NfsStatus::kReadOnly);
}

TEST_P(NfsExportChange, DirectoryHasOnlyTheRulesOfItsPresentExport) {
  const std::string shot = look_up_handle("show", "final", "shot");
  set_export("/show/final", /*is_read_only=*/false);
  set_export("/show", /*is_read_only=*/true);
  EXPECT_EQ(create_file(shot), NfsStatus::kOk);
  remove_export("/show");
  EXPECT_EQ(create_file(shot), NfsStatus::kOk);
}

TEST_P(NfsExportChange, OneWritableLinkAmongManySuffices) {
  const InodeId inode = native_.create_file(shot_, "frame");
  const std::string frame = look_up_handle("show", "final", "shot", "frame");
  set_export("/show/final", /*is_read_only=*/true);
  for (int index = 0; index < 50; ++index) {
    const InodeId directory = native_.create_directory(kRootInode, std::to_string(index));
    ASSERT_TRUE(is_ok(native_.run_task(session_.link_inode({}, inode, {directory, "frame"}))));
  }
  for (const char* name : {"0", "10", "20", "30", "40"}) {
    EXPECT_EQ(write_file(frame), NfsStatus::kReadOnly);
    rename_natively({kRootInode, name}, {show_, name});
    EXPECT_EQ(write_file(frame), NfsStatus::kOk);
    rename_natively({show_, name}, {kRootInode, name});
  }
  ASSERT_TRUE(is_ok(native_.run_task(session_.remove_entry({}, {shot_, "frame"}))));
  EXPECT_EQ(write_file(frame), NfsStatus::kStale);
}

TEST_P(NfsExportChange, RightsOfTwoExportsAreNotCombined) {
  const InodeId inode = native_.create_file(show_, "frame");
  ASSERT_TRUE(is_ok(native_.run_task(session_.link_inode({}, inode, {shot_, "frame"}))));
  ASSERT_TRUE(
      is_ok(native_.run_task(session_.call(SetAttributesRequest{.inode = inode, .mode = 0600}))));
  const std::string frame = look_up_handle("show", "frame");
  set_export("/show", /*is_read_only=*/true);
  set_squashing_export("/show/final");
  EXPECT_EQ(farm_.run_compound(PutHandleOperation{frame}, ReadOperation()).status, NfsStatus::kOk);
  EXPECT_EQ(write_file(frame), GetParam() == HandleVersion::kPerExport ? NfsStatus::kReadOnly
                                                                       : NfsStatus::kAccessDenied);
  EXPECT_EQ(write_file(look_up_handle("show", "final", "shot", "frame")), NfsStatus::kAccessDenied);
}

TEST_P(NfsExportChange, SymbolicLinkIsStaleWhileItIsOutsideTheExport) {
  ASSERT_TRUE(is_ok(native_.run_task(session_.create_entry(
      {.entry = {show_, "latest"}, .type = FileType::kSymlink, .symlink_target = "final"}))));
  const std::string latest = look_up_handle("show", "latest");
  const auto read_link = [&] {
    return farm_.run_compound(PutHandleOperation{latest}, ReadLinkOperation()).status;
  };
  EXPECT_EQ(read_link(), NfsStatus::kOk);
  rename_natively({show_, "latest"}, {kRootInode, "latest"});
  EXPECT_EQ(read_link(), NfsStatus::kStale);
}

// Linux checks its last ACCESS result before it sends the change of an attribute.
TEST_P(NfsExportChange, OpenFileKeepsItsRightsInAMoreRestrictedExport) {
  const OpenedFile frame = open_frame(look_up_handle("show"));
  const PutHandleOperation put_frame{frame.handle};
  rename_natively({show_, "frame"}, {shot_, "frame"});
  const std::string mode = encode_xdr(uint32_t{0644});
  const SetAttributesOperation set_mode{.attributes = {{Attribute::kMode}, mode}};
  const auto may_modify = [&] {
    return farm_.run_compound(put_frame, AccessOperation{AccessOperation::kModify})
               .get_result()
               .granted_rights != 0;
  };
  set_export("/show/final", /*is_read_only=*/true);
  EXPECT_TRUE(may_modify());
  set_squashing_export("/show/final");
  EXPECT_TRUE(may_modify());
  EXPECT_EQ(farm_.run_compound(put_frame, set_mode).status, NfsStatus::kOk);
  farm_.close_file(frame);
  EXPECT_FALSE(may_modify());
  EXPECT_EQ(farm_.run_compound(put_frame, set_mode).status, NfsStatus::kNotPermitted);
}

TEST_P(NfsExportChange, OpenFileOutsideTheExportFollowsTheExportOfItsOpenOnEveryNode) {
  const std::string show = look_up_handle("show");
  const OpenedFile frame = open_frame(show);
  set_export("/show/final", /*is_read_only=*/false);
  rename_natively({show_, "frame"}, {kRootInode, "frame"});
  farm_.connect_to(NodeId(2));
  const auto write_frame = [&] {
    return farm_.run_compound(PutHandleOperation{frame.handle}, WriteOperation{frame.state}).status;
  };
  EXPECT_EQ(write_frame(), NfsStatus::kOk);
  EXPECT_EQ(link_file(frame.handle, show), NfsStatus::kStale);
  set_export("/show", /*is_read_only=*/true);
  EXPECT_EQ(write_frame(), NfsStatus::kReadOnly);
  remove_export("/show");
  EXPECT_EQ(write_frame(), NfsStatus::kStale);
  farm_.close_file(frame);
}

TEST_P(NfsExportChange, PseudoDirectoriesStillLeadToAnExportAfterTheirParentIsExported) {
  set_export("/show/final", /*is_read_only=*/false);
  remove_export("/show");
  const std::string root = look_up_handle();
  const std::string show = look_up_handle("show");
  set_export("/", /*is_read_only=*/true);
  const LookupOperation look_up_final{"final"};
  EXPECT_EQ(
      farm_.run_compound(PutHandleOperation{root}, LookupOperation{"show"}, look_up_final).status,
      NfsStatus::kOk);
  EXPECT_EQ(farm_.run_compound(PutHandleOperation{show}, look_up_final, NfsClient::make_open("new"))
                .status,
            NfsStatus::kOk);
}

// Linux keeps the result of ACCESS until the change attribute rises.
TEST_P(NfsExportChange, ChangeAttributeRisesWithAChangeOfTheExports) {
  const std::string show = look_up_handle("show");
  const auto read_change_attribute = [&] {
    return std::string(
        farm_.run_compound(PutHandleOperation{show}, GetAttributesOperation{{Attribute::kChange}})
            .get_result()
            .values);
  };
  const std::string before = read_change_attribute();
  set_export("/show", /*is_read_only=*/false);
  EXPECT_EQ(read_change_attribute(), before);
  set_export("/show", /*is_read_only=*/true);
  EXPECT_GT(read_change_attribute(), before);
}

TEST_P(NfsExportChange, RestartedNodeDoesNotServeAnExportThatWasRemovedMeanwhile) {
  native_.create_file(show_, "frame");
  const std::string show = look_up_handle("show");
  const auto removal = farm_.make_call(PutHandleOperation{show}, RemoveOperation{"frame"});
  cluster_.get_host(NodeId(1)).kill_process();
  remove_export("/show");
  // A node stores a map before it uses it.
  cluster_.get_host(NodeId(1)).set_disk_latency(200ms);
  cluster_.start_node(NodeId(1));
  while (!cluster_.get_node(NodeId(1)).is_listening()) simulator_.run_for(1ms);
  farm_.connect_to(NodeId(1));
  EXPECT_NE(farm_.send_call(removal).status, NfsStatus::kOk);
  cluster_.get_host(NodeId(1)).set_disk_latency(100us);
  EXPECT_TRUE(is_ok(native_.run_task(session_.lookup_entry({}, {show_, "frame"}))));
}

}  // namespace
}  // namespace reelfs::nfs
