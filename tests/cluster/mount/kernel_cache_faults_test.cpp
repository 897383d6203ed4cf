// Runs the scenarios in tests/cluster/kernel_cache.
#include "cluster/support/guest_mount_fixture.h"

namespace reelfs::cluster_test {
namespace {

constexpr auto kIssueSquashedCredentials = R"sh(
  reelfs export add --config cluster/client.toml --path / --network 127.0.0.1 --read-write
  reelfs issue-credentials --directory cluster --name worker --export / --output-directory worker
)sh";

std::string format_scenario_command(const std::filesystem::path& directory, std::string_view mode,
                                    std::string_view module) {
  return fmt::format(
      "REELFS_CONFIG={0}/cluster/client.toml REELFS_SQUASHED_CONFIG={0}/worker/client.toml "
      "REELFS_CACHE_MODE={1} DELAYED_MESSAGE_LIBRARY={2} PYTHONPATH={3}/tests/cluster/kernel_cache "
      "python3 -B -m unittest -v --failfast {4}",
      directory.string(), mode, DELAYED_MESSAGE_LIBRARY, REELFS_SOURCE_DIRECTORY, module);
}

class KernelCacheFaultTest
    : public ClusterFixture,
      public testing::WithParamInterface<std::tuple<std::string, std::string>> {};

TEST_P(KernelCacheFaultTest, NoAnswerIsStale) {
  ASSERT_TRUE(start_cluster(1));
  ASSERT_TRUE(mount_through_node(0, "b"));
  ASSERT_TRUE(run_script(kIssueSquashedCredentials));
  const auto& [mode, module] = GetParam();
  EXPECT_TRUE(run_script(format_scenario_command(get_path(""), mode, module)));
}

INSTANTIATE_TEST_SUITE_P(
    , KernelCacheFaultTest,
    testing::Combine(testing::Values("checked", "full", "names"),
                     testing::Values("test_names", "test_permissions", "test_privileged_callers")),
    [](const auto& test) { return std::get<0>(test.param) + "_" + std::get<1>(test.param); });

using KernelCacheRefillTest = ClusterFixture;

TEST_F(KernelCacheRefillTest, FillsPrecedeTheNextUse) {
  ASSERT_TRUE(start_cluster(1));
  ASSERT_TRUE(mount_through_node(0, "b"));
  EXPECT_TRUE(run_script(format_scenario_command(get_path(""), "full", "test_refills")));
}

using KernelCacheAclTest = ClusterFixture;

TEST_F(KernelCacheAclTest, ReadOfTheAclChecksEachSearch) {
  ASSERT_TRUE(start_cluster(1));
  ASSERT_TRUE(mount_through_node(0, "b"));
  ASSERT_TRUE(run_script(kIssueSquashedCredentials));
  EXPECT_TRUE(run_script(format_scenario_command(get_path(""), "checked", "test_withheld_acl")));
}

TEST_F(InspectableGuestMountTest, KernelCacheChecksEachSearchByAReadOfTheAcl) {
  ASSERT_TRUE(run_script(kIssueSquashedCredentials));
  EXPECT_TRUE(run_in_guest(format_scenario_command(get_path(""), "checked", "test_withheld_acl")));
}

TEST_F(InspectableGuestMountTest, KernelCacheHasNoStaleName) {
  EXPECT_TRUE(run_in_guest(format_scenario_command(get_path(""), "full", "test_names")));
}

TEST_F(InspectableGuestMountTest, KernelCacheHasNoStalePermission) {
  EXPECT_TRUE(run_in_guest(format_scenario_command(get_path(""), "full", "test_permissions")));
}

TEST_F(InspectableGuestMountTest, KernelCacheAdmitsNoPrivilegedCaller) {
  ASSERT_TRUE(run_script(kIssueSquashedCredentials));
  EXPECT_TRUE(run_in_guest(
      format_scenario_command(get_path(""), "full", "test_privileged_callers.PrivateWalkTest")));
}

TEST_F(InspectableGuestMountTest, KernelCacheGivesNoRightInAnInheritedDirectory) {
  ASSERT_TRUE(run_script(kIssueSquashedCredentials));
  EXPECT_TRUE(run_in_guest(format_scenario_command(
      get_path(""), "full", "test_privileged_callers.InheritedDirectoryTest")));
}

}  // namespace
}  // namespace reelfs::cluster_test
