#include "admin/path_resolver.h"

#include "admin/snapshots.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

using PathResolverTest = ClusterTest;

TEST_F(PathResolverTest, FilesOfOneDirectoryShareAScanAndFollowRenames) {
  start_cluster(make_options(3));
  std::map<std::string, InodeId> inodes;
  for (int index = 0; index < 100; ++index) {
    const std::string path = fmt::format("/frame{}", index);
    inodes[path] = run_client(publish_file(path, 1)).value();
  }
  PathResolver resolver(cluster_->get_admin_connection());
  const InodeId renamed_inode = inodes.extract("/frame0").mapped();
  for (const auto& [path, inode] : inodes)
    EXPECT_EQ(simulator_.run_task(resolver.find_path(inode)), path);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("admin.directory_scanned"), 1);

  ASSERT_TRUE(
      is_ok(run_client(session_->rename_entry({}, {kRootInode, "frame0"}, {kRootInode, "new"}))));
  simulator_.run_for(1s);
  EXPECT_EQ(simulator_.run_task(resolver.find_path(renamed_inode)), "/new");
}

TEST_F(PathResolverTest, InodeOfASnapshotHasItsLivePath) {
  start_cluster(make_options(3));
  const InodeId frame = run_client(publish_file("/frame", 1)).value();
  ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(create_snapshot(connection, "daily"))));
  const SnapshotTag tag = connection.get_map().snapshot_catalog.last_tag;
  PathResolver resolver(connection);
  EXPECT_EQ(simulator_.run_task(resolver.find_path(assign_snapshot_tag(kRootInode, tag))),
            "/ (in a snapshot)");
  EXPECT_EQ(simulator_.run_task(resolver.find_path(assign_snapshot_tag(frame, tag))),
            "/frame (in a snapshot)");
}

}  // namespace
}  // namespace reelfs::admin
