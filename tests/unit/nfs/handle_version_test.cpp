// The differences between the handles of new mounts and those of mounts from before an upgrade.
#include "metadata/links/messages.h"
#include "metadata/messages.h"
#include "metadata/nfs/messages.h"
#include "unit/nfs/export_change_test.h"

namespace reelfs::nfs {
namespace {

class NfsHandleVersion : public NfsExportFixture {
 protected:
  std::string read_file_system_id(std::string_view handle) {
    const GetAttributesOperation operation{{Attribute::kFileSystemId}};
    return std::string(
        farm_.run_compound(PutHandleOperation{handle}, operation).get_result().values);
  }
  uint64_t count_authorization_requests() {
    uint64_t request_count = 0;
    size_t answer_count = 0;
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
      cluster_.get_node(node).collect_activity([&](server::NodeActivity activity) {
        for (const MethodId method : {ShardRequest<metadata::ReadLinksRequest>::kMethod,
                                      ShardRequest<metadata::ReadInodesRequest>::kMethod,
                                      ShardRequest<metadata::nfs::ListOpensRequest>::kMethod}) {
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

TEST_F(NfsHandleVersion, FileHasOneHandleAndFileSystemInEveryExport) {
  const std::string frame = open_frame(look_up_handle("show", "final", "shot")).handle;
  set_export("/show/final", /*is_read_only=*/false);
  EXPECT_EQ(look_up_handle("show", "final", "shot", "frame"), frame);
  const InodeId other = native_.create_directory(kRootInode, "other");
  set_export("/other", /*is_read_only=*/true);
  rename_natively({final_, "shot"}, {other, "shot"});
  EXPECT_EQ(look_up_handle("other", "shot", "frame"), frame);
  EXPECT_EQ(read_file_system_id(look_up_handle("other")),
            read_file_system_id(look_up_handle("show")));
}

// Otherwise Linux would mix both versions in one mount.
TEST_F(NfsHandleVersion, VersionsHaveDifferentFileSystems) {
  set_export("/", /*is_read_only=*/true);
  const std::string id = read_file_system_id(look_up_handle());
  handle_version_ = HandleVersion::kPerExport;
  EXPECT_NE(read_file_system_id(look_up_handle()), id);
}

TEST_F(NfsHandleVersion, ParentOfAnInnerExportIsInTheOuterOne) {
  set_export("/show/final", /*is_read_only=*/true);
  const std::string final = look_up_handle("show", "final");
  const auto look_up_parent = [&] {
    return farm_.run_compound(PutHandleOperation{final}, LookupParentOperation(),
                              GetHandleOperation());
  };
  EXPECT_EQ(look_up_parent().get_result(), look_up_handle("show"));
  remove_export("/show");
  EXPECT_EQ(look_up_parent().status, NfsStatus::kNotFound);
}

TEST_F(NfsHandleVersion, OpenFileIsAuthorizedWithoutAShardRequest) {
  const OpenedFile frame = open_frame(look_up_handle("show", "final", "shot"));
  const uint64_t request_count = count_authorization_requests();
  ASSERT_GT(request_count, 0);
  farm_.write_file(frame, 0, "pixels");
  EXPECT_EQ(farm_.read_file(frame), "pixels");
  farm_.close_file(frame);
  EXPECT_EQ(count_authorization_requests(), request_count);
}

TEST_F(NfsHandleVersion, CloseOfASecondHandleKeepsTheLocksOfTheFirst) {
  handle_version_ = HandleVersion::kPerExport;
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
  EXPECT_NE(get_handle(PutRootHandleOperation()), root);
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
