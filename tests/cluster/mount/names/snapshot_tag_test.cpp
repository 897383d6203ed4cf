// Descriptors in a deleted snapshot whose tag a later snapshot reuses.
#include "admin/map_change.h"
#include "cli/admin_client.h"
#include "cluster/support/mount_semantics_fixture.h"
#include "controller/commands/snapshot_requests.h"

namespace reelfs::cluster_test {
namespace {

class MountSnapshotTagTest : public MountSemanticsTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start_cluster(1));
    ASSERT_TRUE(mount_through_node(0, "a"));
    ASSERT_TRUE(mount_through_node(0, "b"));
  }

  static Task<Status> create_and_delete_snapshots(admin::ClusterConnection& connection,
                                                  int snapshot_count) {
    for (int index = 0; index < snapshot_count; ++index) {
      CO_RETURN_IF_ERROR(co_await admin::send_command(
          connection, controller::CreateSnapshotRequest{"temporary"}, 2min));
      CO_RETURN_IF_ERROR(co_await admin::send_command(
          connection, controller::ChangeSnapshotsRequest{.deleted_snapshot = "temporary"}, 2min));
    }
    co_return Status();
  }
};

TEST_F(MountSnapshotTagTest, DescriptorDoesNotReadALaterSnapshot) {
  ASSERT_TRUE(run_script(
      "printf old >a/frame; reelfs snapshot create --config cluster/client.toml --name old"));
  const FileDescriptor first_file = open_file("a/.snapshot/old/frame", O_RDONLY | O_DIRECT);
  const FileDescriptor second_file = open_file("b/.snapshot/old/frame", O_RDONLY | O_DIRECT);
  ASSERT_EQ(read_file_text(first_file), "old");
  ASSERT_TRUE(run_script(R"sh(
    stat -c %i a/.snapshot/old/frame >inode
    reelfs snapshot delete --config cluster/client.toml --name old
    printf new >a/frame
  )sh"));
  const auto client = cli::AdminClient::connect_to_cluster(get_path("cluster/client.toml"));
  ASSERT_TRUE(client) << describe_error(client.error());
  const Status status = (*client)->run_task(
      create_and_delete_snapshots((*client)->get_connection(), kSnapshotDirectoryTag.value - 2));
  ASSERT_TRUE(status) << describe_error(status.error());
  // Mount `b` looks the new snapshot up before it uses its descriptor, and `a` afterwards.
  ASSERT_TRUE(run_script(R"sh(
    reelfs snapshot create --config cluster/client.toml --name new
    stat -c %i b/.snapshot/new/frame | cmp inode
  )sh"));
  EXPECT_EQ(read_file_text(first_file), "Stale file handle");
  EXPECT_EQ(read_file_text(second_file), "Stale file handle");
  for (const std::string mount : {"a", "b"})
    EXPECT_EQ(read_file_text(open_file(mount + "/.snapshot/new/frame", O_RDONLY)), "new");
}

}  // namespace
}  // namespace reelfs::cluster_test
