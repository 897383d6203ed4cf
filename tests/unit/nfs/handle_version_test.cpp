// The handles of the mounts that began on a node of feature version 4.
#include <gtest/gtest-spi.h>

#include "metadata/links/messages.h"
#include "metadata/messages.h"
#include "metadata/nfs/messages.h"
#include "unit/nfs/export_change_test.h"

namespace reelfs::nfs {
namespace {

class NfsHandleVersion : public NfsExportFixture {
 protected:
  NfsHandleVersion() { handle_version_ = HandleVersion::kPerInode; }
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

TEST_F(NfsHandleVersion, NewMountHasAFileSystemPerExport) {
  const auto reply =
      farm_.run_compound(PutRootHandleOperation(), LookupOperation{"show"}, GetHandleOperation());
  EXPECT_NE(reply.get_result(), look_up_handle("show"));
  handle_version_ = HandleVersion::kPerExport;
  EXPECT_EQ(reply.get_result(), look_up_handle("show"));
}

// The check is expected to fail, because the machine caches each of the two handles separately.
TEST_F(NfsHandleVersion, KnownIssueNewMountWritesBesideAnOldOne) {
  open_frame(look_up_handle("show", "final", "shot"));
  handle_version_ = HandleVersion::kPerExport;
  const std::string shot = look_up_handle("show", "final", "shot");
  const NfsStatus status =
      farm_.run_compound(PutHandleOperation{shot}, NfsClient::make_open("frame")).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, NfsStatus::kOk), "status");
}

class NfsVersion4UpgradeTest : public NfsUpgradeTest {
 protected:
  NfsVersion4UpgradeTest() : NfsUpgradeTest(kFeatureVersion4) {}

  HandleVersion get_root_handle_version() {
    const auto reply = nfs_.run_compound(PutRootHandleOperation(), GetHandleOperation());
    // The version is the third byte of the handle's first word.
    return static_cast<HandleVersion>(reply.get_result().at(2));
  }
};

TEST_F(NfsVersion4UpgradeTest, NewMountHasTheHandlesOfOldNodesUntilTheVersionRises) {
  EXPECT_EQ(get_root_handle_version(), HandleVersion::kPerInode);
  finish_upgrade();
  EXPECT_EQ(get_root_handle_version(), HandleVersion::kPerExport);
}

// The check is expected to fail, because old nodes cannot refuse the second open.
TEST_F(NfsVersion4UpgradeTest, KnownIssueMountOfRelease04HasOneWritableHandleOfAFile) {
  const HashKey key =
      server::load_manifest(cluster_.get_host(NodeId(0)).get_data_disk(),
                            cluster_.get_admin_connection().get_map().cluster_id, NodeId(0))
          .value()
          .value()
          .map.token_key;
  const auto reply = nfs_.run_compound(PutRootHandleOperation(), GetHandleOperation());
  FileHandle root = decode_file_handle(key, reply.get_result()).value();
  root.export_root = root.inode;
  root.assign_version(HandleVersion::kPerExport);
  const std::string root_handle = encode_file_handle(key, root);
  const auto open_frame = [&] {
    const auto opened = nfs_.run_compound(PutHandleOperation{root_handle}, LookupOperation{"shot"},
                                          NfsClient::make_open("frame"), GetHandleOperation());
    return std::string(opened.get_result());
  };
  native_.create_directory(kRootInode, "shot");
  const std::string first = open_frame();
  ASSERT_FALSE(first.empty());
  Export inner = make_loopback_export();
  inner.path = "/shot";
  ASSERT_TRUE(
      is_ok(simulator_.run_task(admin::add_export(cluster_.get_admin_connection(), inner))));
  const std::string second = open_frame();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(second.empty() || second == first), "second");
}

TEST(NfsHandleFormatTest, OpenOfFeatureVersion4Decodes) {
  struct OpenStateOfVersion4 {
    NfsStateId id;
    LockOwnerId owner;
    metadata::nfs::ShareMode mode;
    InodeId export_root;
    std::vector<InodeId> authorizing_roots;
  };
  const OpenStateOfVersion4 stored{.export_root = kAnyExportRoot,
                                   .authorizing_roots = {kRootInode}};
  const auto open = decode_value<metadata::nfs::OpenState>(encode_value(stored));
  ASSERT_TRUE(is_ok(open));
  EXPECT_EQ(open->authorizing_roots, stored.authorizing_roots);
}

}  // namespace
}  // namespace reelfs::nfs
