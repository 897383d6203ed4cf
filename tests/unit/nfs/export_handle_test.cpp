// A file has a handle in each export, and each export has its own file system id.
#include "metadata/links/messages.h"
#include "metadata/messages.h"
#include "metadata/nfs/messages.h"
#include "unit/nfs/export_change_test.h"

namespace reelfs::nfs {
namespace {

class NfsExportHandle : public NfsExportFixture {
 protected:
  std::string read_file_system_id(std::string_view handle) {
    const GetAttributesOperation operation{{Attribute::kFileSystemId}};
    return std::string(
        farm_.run_compound(PutHandleOperation{handle}, operation).get_result().values);
  }
  NfsStatus change_mode(std::string_view handle) {
    const std::string mode = encode_xdr(uint32_t{0644});
    const SetAttributesOperation operation{.attributes = {{Attribute::kMode}, mode}};
    return farm_.run_compound(PutHandleOperation{handle}, operation).status;
  }
  uint64_t count_authorization_requests() {
    uint64_t request_count = 0;
    size_t answer_count = 0;
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
      cluster_.get_node(node).collect_activity([&](server::NodeActivity activity) {
        for (const MethodId method : {ShardRequest<metadata::ReadLinksRequest>::kMethod,
                                      ShardRequest<metadata::ReadInodesRequest>::kMethod,
                                      ShardRequest<metadata::nfs::HasOpenRequest>::kMethod}) {
          request_count += activity.method_call_counts[method];
        }
        ++answer_count;
      });
    }
    EXPECT_TRUE(
        simulator_.run_until([&] { return answer_count == cluster_.get_node_count(); }, 1s));
    return request_count;
  }
};

// Within one file system, Linux deletes an open destination before it sends the refused RENAME.
TEST_F(NfsExportHandle, InnerExportIsAnotherFileSystemAndRefusesRenames) {
  set_export("/show/final", /*is_read_only=*/false);
  native_.create_file(show_, "frame");
  const std::string show = look_up_handle("show");
  const std::string final = look_up_handle("show", "final");
  EXPECT_NE(read_file_system_id(final), read_file_system_id(show));
  const auto reply =
      farm_.run_compound(PutHandleOperation{show}, SaveHandleOperation(), PutHandleOperation{final},
                         RenameOperation{"frame", "frame"});
  EXPECT_EQ(reply.status, NfsStatus::kCrossDevice);
}

TEST_F(NfsExportHandle, OnlyOneHandleOfAClientIsOpenForWriting) {
  const std::string outer_shot = look_up_handle("show", "final", "shot");
  const OpenedFile frame = open_frame(outer_shot);
  farm_.write_file(frame, 0, "pixels");
  set_export("/show/final", /*is_read_only=*/false);
  const std::string inner_shot = look_up_handle("show", "final", "shot");
  const std::string zero_size = encode_xdr(uint64_t{0});
  OpenOperation truncation = NfsClient::make_open("frame");
  truncation.attributes = {{Attribute::kSize}, zero_size};
  EXPECT_EQ(farm_.run_compound(PutHandleOperation{inner_shot}, truncation).status,
            NfsStatus::kFileOpen);
  EXPECT_EQ(farm_.read_file(frame), "pixels");
  EXPECT_EQ(farm_
                .run_compound(PutHandleOperation{inner_shot},
                              NfsClient::make_open("frame", kNfsShareRead))
                .status,
            NfsStatus::kOk);
  farm_.close_file(open_frame(outer_shot));
  EXPECT_EQ(farm_.run_compound(PutHandleOperation{inner_shot}, truncation).status, NfsStatus::kOk);
}

// SQLite keeps its database open for writing, and locks it only during a transaction.
TEST_F(NfsExportHandle, ReleasedLockAllowsASecondWritableHandleUntilTheLastClose) {
  const std::string outer_shot = look_up_handle("show", "final", "shot");
  const OpenedFile first = open_frame(outer_shot);
  const PutHandleOperation put_first{first.handle};
  const NfsStateId locked =
      farm_.run_compound(put_first, NfsClient::make_first_lock(first, 0, 1)).get_result();
  const NfsStateId unlocked =
      farm_.run_compound(put_first, UnlockOperation{.state = locked}).get_result();
  ASSERT_EQ(farm_.run_compound(FreeStateIdOperation{unlocked}).status, NfsStatus::kOk);
  set_export("/show/final", /*is_read_only=*/false);
  const PutHandleOperation put_outer_shot{outer_shot};
  const std::string inner_shot = look_up_handle("show", "final", "shot");
  farm_.close_file(open_frame(inner_shot));
  farm_.close_file(first);
  open_frame(inner_shot);
  EXPECT_EQ(farm_.run_compound(put_outer_shot, NfsClient::make_open("frame")).status,
            NfsStatus::kFileOpen);
}

TEST_F(NfsExportHandle, EachLinkHasTheRulesOfItsOwnExport) {
  const InodeId inode = native_.create_file(show_, "frame");
  ASSERT_TRUE(is_ok(native_.run_task(session_.link_inode({}, inode, {final_, "frame"}))));
  set_export("/show/final", /*is_read_only=*/true);
  EXPECT_EQ(write_file(look_up_handle("show", "frame")), NfsStatus::kOk);
  EXPECT_EQ(write_file(look_up_handle("show", "final", "frame")), NfsStatus::kReadOnly);
}

TEST_F(NfsExportHandle, HandleOfALateLinkNeedsNoSearchOfTheOthers) {
  const InodeId inode = native_.create_file(show_, "frame");
  const InodeId store = native_.run_task(session_.create_directory({}, {show_, "store"}))->inode;
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(
        is_ok(native_.run_task(session_.link_inode({}, inode, {store, std::to_string(index)}))));
  }
  ASSERT_TRUE(is_ok(native_.run_task(session_.link_inode({}, inode, {final_, "frame"}))));
  set_export("/show/final", /*is_read_only=*/false);
  const std::string handle = look_up_handle("show", "final", "frame");
  EXPECT_EQ(change_mode(handle), NfsStatus::kOk);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("authorizer.link_page_searched"), 0);
  ASSERT_TRUE(is_ok(native_.run_task(session_.remove_entry({}, {final_, "frame"}))));
  EXPECT_EQ(change_mode(handle), NfsStatus::kOk);
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("authorizer.link_page_searched"), 0);
}

TEST_F(NfsExportHandle, OpenDoesNotTruncateAFileWhoseHandleIsReadOnly) {
  const OpenedFile frame = open_frame(look_up_handle("show", "final", "shot"));
  farm_.write_file(frame, 0, "pixels");
  farm_.close_file(frame);
  ASSERT_TRUE(
      is_ok(native_.run_task(session_.link_inode({}, frame.state.inode, {final_, "link"}))));
  set_export("/show/final", /*is_read_only=*/true);
  const std::string shot = look_up_handle("show", "final", "shot");
  rename_natively({final_, "shot"}, {show_, "shot"});
  const std::string zero_size = encode_xdr(uint64_t{0});
  OpenOperation truncation = NfsClient::make_open("frame");
  truncation.attributes = {{Attribute::kSize}, zero_size};
  const auto truncate_frame = [&] {
    return farm_.run_compound(PutHandleOperation{shot}, truncation, GetHandleOperation()).status;
  };
  EXPECT_EQ(truncate_frame(), NfsStatus::kReadOnly);
  const OpenedFile moved = open_frame(look_up_handle("show", "shot"));
  EXPECT_EQ(farm_.read_file(moved), "pixels");
  farm_.close_file(moved);
  rename_natively({final_, "link"}, {show_, "link"});
  EXPECT_EQ(truncate_frame(), NfsStatus::kOk);
}

TEST_F(NfsExportHandle, OpenFileStaysWritableAfterItReturnsToItsReadOnlyExport) {
  set_export("/show/final", /*is_read_only=*/true);
  const std::string shot = look_up_handle("show", "final", "shot");
  rename_natively({final_, "shot"}, {show_, "shot"});
  const OpenedFile frame = open_frame(shot);
  const PutHandleOperation put_frame{frame.handle};
  const WriteOperation write{.state = frame.state};
  ASSERT_EQ(farm_.run_compound(put_frame, write).status, NfsStatus::kOk);
  rename_natively({show_, "shot"}, {final_, "shot"});
  EXPECT_EQ(farm_.run_compound(put_frame, write).status, NfsStatus::kOk);
  EXPECT_EQ(write_file(frame.handle), NfsStatus::kReadOnly);
  set_export("/show", /*is_read_only=*/true);
  EXPECT_EQ(farm_.run_compound(put_frame, write).status, NfsStatus::kReadOnly);
}

TEST_F(NfsExportHandle, OpenGivesRightsOnlyToItsOwnHandle) {
  set_export("/show/final", /*is_read_only=*/true);
  const OpenedFile frame = open_frame(look_up_handle("show"));
  rename_natively({show_, "frame"}, {final_, "frame"});
  const std::string inner_frame = look_up_handle("show", "final", "frame");
  EXPECT_EQ(change_mode(inner_frame), NfsStatus::kReadOnly);
  EXPECT_EQ(change_mode(frame.handle), NfsStatus::kOk);
  farm_.close_file(frame);
  ASSERT_TRUE(is_ok(native_.run_task(
      session_.call(SetAttributesRequest{.inode = frame.state.inode, .mode = 0666}))));
  set_squashing_export("/show/final");
  open_frame(look_up_handle("show", "final"));
  EXPECT_EQ(change_mode(frame.handle), NfsStatus::kNotPermitted);
}

TEST_F(NfsExportHandle, RootStaysSquashedOnAnOpenFileOfARemovedDirectory) {
  set_squashing_export("/show/final");
  const InodeId inode = native_.create_file(shot_, "frame");
  ASSERT_TRUE(
      is_ok(native_.run_task(session_.call(SetAttributesRequest{.inode = inode, .mode = 0666}))));
  const OpenedFile frame = open_frame(look_up_handle("show", "final", "shot"));
  for (const EntryName& entry : {EntryName{shot_, "frame"}, EntryName{final_, "shot"}})
    ASSERT_TRUE(is_ok(native_.run_task(session_.remove_entry({}, entry, RemoveKind::kAny))));
  EXPECT_EQ(change_mode(frame.handle), NfsStatus::kNotPermitted);
}

TEST_F(NfsExportHandle, OpenFileIsAuthorizedWithoutAShardRequest) {
  const OpenedFile frame = open_frame(look_up_handle("show", "final", "shot"));
  const uint64_t request_count = count_authorization_requests();
  ASSERT_GT(request_count, 0);
  farm_.write_file(frame, 0, "pixels");
  EXPECT_EQ(farm_.read_file(frame), "pixels");
  farm_.close_file(frame);
  EXPECT_EQ(count_authorization_requests(), request_count);
}

TEST_F(NfsExportHandle, CloseOfASecondHandleKeepsTheLocksOfTheFirst) {
  const OpenedFile first = open_frame(look_up_handle("show", "final", "shot"));
  ASSERT_EQ(
      farm_.run_compound(PutHandleOperation{first.handle}, NfsClient::make_first_lock(first, 0, 1))
          .status,
      NfsStatus::kOk);
  set_export("/show/final", /*is_read_only=*/false);
  const OpenedFile second = open_frame(look_up_handle("show", "final", "shot"));
  ASSERT_NE(second.handle, first.handle);
  farm_.close_file(second);
  EXPECT_TRUE(find_lock_natively(first));
  farm_.close_file(first);
}

class NfsHandleUpgradeTest : public NfsUpgradeTest {
 protected:
  void set_export(std::string path, bool is_read_only) {
    Export added = make_loopback_export();
    added.path = std::move(path);
    added.is_read_only = is_read_only;
    ASSERT_TRUE(
        is_ok(simulator_.run_task(admin::add_export(cluster_.get_admin_connection(), added))));
  }
  std::string get_handle(const auto&... operations) {
    const auto reply = nfs_.run_compound(operations..., GetHandleOperation());
    EXPECT_EQ(reply.status, NfsStatus::kOk);
    return std::string(reply.get_result());
  }
};

TEST_F(NfsHandleUpgradeTest, EarlierMountKeepsItsHandlesAndItsFilesFollowTheirLinks) {
  const InodeId shot = native_.create_directory(kRootInode, "shot");
  const InodeId inode = native_.create_file(kRootInode, "frame");
  ASSERT_TRUE(is_ok(native_.run_task(session_.link_inode({}, inode, {shot, "frame"}))));
  set_export("/shot", /*is_read_only=*/true);
  const std::string root = get_handle(PutRootHandleOperation());
  const LookupOperation look_up_shot{"shot"};
  const LookupOperation look_up_frame{"frame"};
  const std::string outer_frame = get_handle(PutHandleOperation{root}, look_up_frame);
  const std::string inner_frame = get_handle(PutHandleOperation{root}, look_up_shot, look_up_frame);
  remove_natively("frame");
  finish_upgrade();
  EXPECT_EQ(get_handle(PutRootHandleOperation()), root);
  EXPECT_EQ(get_handle(PutHandleOperation{root}, look_up_shot, look_up_frame), inner_frame);
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{outer_frame}, WriteOperation()).status,
            NfsStatus::kReadOnly);
}

// Otherwise OPEN would truncate an older file, and return a handle that refuses every WRITE.
TEST_F(NfsHandleUpgradeTest, DirectoryHandleAllowsNoMoreThanTheHandlesOfItsFiles) {
  native_.create_directory(kRootInode, "shot");
  const std::string shot = get_handle(PutRootHandleOperation(), LookupOperation{"shot"});
  set_export("/shot", /*is_read_only=*/false);
  set_export("/", /*is_read_only=*/true);
  const auto create_file = [&] {
    return nfs_.run_compound(PutHandleOperation{shot}, NfsClient::make_open("frame")).status;
  };
  EXPECT_EQ(create_file(), NfsStatus::kReadOnly);
  ASSERT_TRUE(
      is_ok(simulator_.run_task(admin::remove_export(cluster_.get_admin_connection(), "/"))));
  EXPECT_EQ(create_file(), NfsStatus::kStale);
  finish_upgrade();
  EXPECT_EQ(create_file(), NfsStatus::kOk);
}

}  // namespace
}  // namespace reelfs::nfs
