#include "admin/path_resolver.h"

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

}  // namespace
}  // namespace reelfs::admin
