#include "cli/local_cluster/local_cluster.h"

#include <gmock/gmock.h>

#include "cli/local_cluster/creation.h"
#include "cli/local_cluster/server_process.h"
#include "cli/local_files.h"
#include "support/temporary_directory.h"

namespace reelfs::cli {
namespace {

TEST(LocalClusterTest, ManyNodesShareTheMachine) {
  const LocalClusterOptions options = size_local_cluster({.node_count = 48}, 2, uint64_t{24} << 30);
  EXPECT_EQ(options.specification.metadata_lane_count, 1);
  EXPECT_EQ(options.specification.data_lane_count, 1);
  EXPECT_EQ(options.cache_size_mib, 128);
}

TEST(LocalClusterTest, ExplicitCountsAreKept) {
  LocalClusterOptions options;
  options.specification.metadata_lane_count = 7;
  options = size_local_cluster(options, 32, uint64_t{128} << 30);
  EXPECT_EQ(options.node_count, 3);
  EXPECT_EQ(options.specification.metadata_lane_count, 7);
}

TEST(LocalClusterTest, ReusedProcessIdIsNotAServer) {
  EXPECT_FALSE(is_server_running({.pid = getpid(), .config_file = "/server.toml"}));
}

TEST(LocalClusterTest, CopyOfAClusterDirectoryIsRefused) {
  const TemporaryDirectory root;
  ASSERT_TRUE(create_local_cluster(root.get_path() / "original", {}));
  std::filesystem::copy(root.get_path() / "original", root.get_path() / "copy",
                        std::filesystem::copy_options::recursive);
  EXPECT_THAT(LocalCluster::open_cluster(root.get_path() / "copy").error().message,
              testing::HasSubstr("was created in"));
}

TEST(LocalClusterTest, RemovalKeepsUnrelatedFiles) {
  const TemporaryDirectory root;
  ASSERT_TRUE(write_whole_file(root.get_path() / "notes", "text", kPublicFileMode));
  ASSERT_TRUE(create_local_cluster(root.get_path(), {}));
  ASSERT_TRUE(LocalCluster::open_cluster(root.get_path())->remove_cluster());
  const std::vector<std::filesystem::path> remaining(
      std::filesystem::directory_iterator(root.get_path()), {});
  EXPECT_THAT(remaining, testing::ElementsAre(root.get_path() / "notes"));
}

}  // namespace
}  // namespace reelfs::cli
