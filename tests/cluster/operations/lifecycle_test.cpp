#include "cli/local_cluster/server_process.h"
#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

class LifecycleTest : public ClusterFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(start_cluster(3)); }
};

TEST_F(LifecycleTest, StoppedClusterRestartsWithItsFiles) {
  ASSERT_TRUE(mount_through_node(0, "a"));
  ASSERT_TRUE(run_script("echo content >a/file"));
  const cli::NodeRecord node = get_node(0);
  ASSERT_TRUE(run_script("reelfs cluster stop --directory cluster"));
  EXPECT_FALSE(cli::is_server_running(node));
  EXPECT_TRUE(
      expect_failure("reelfs status --config cluster/client.toml", 1, "Connection refused"));

  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(1, "b"));
  EXPECT_TRUE(run_script("cat a/file b/file", "content\ncontent\n"));
  EXPECT_TRUE(run_fsck());
}

TEST_F(LifecycleTest, StatusFailsUntilAKilledNodeIsBack) {
  EXPECT_TRUE(run_script("reelfs status --config cluster/client.toml --json | jq -e ."));
  ASSERT_TRUE(kill_nodes({0}));
  EXPECT_TRUE(expect_failure("reelfs status --config cluster/client.toml", 1, get_node(0).address));
  ASSERT_TRUE(start_node(0));
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(LifecycleTest, ConflictingCommandsLeaveTheClusterHealthy) {
  EXPECT_TRUE(expect_failure("reelfs server --config " + get_node(0).config_file, 1,
                             "is in use by another reelfs process"));
  EXPECT_TRUE(expect_failure("reelfs cluster start-node --directory cluster --node 0", 1,
                             "already running"));
  EXPECT_TRUE(
      expect_failure("reelfs cluster start-node --directory cluster --node 3", 1, "0 to 2"));
  EXPECT_TRUE(
      expect_failure("reelfs cluster start --directory cluster --nodes 5", 1, "has 3 nodes"));
  EXPECT_TRUE(start_cluster(3));
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(LifecycleTest, StopAndDestroyByAnotherUserNameTheMissingPermission) {
  const std::string prefix = "chmod a+rx . cluster; setpriv --reuid 65534 reelfs cluster ";
  for (const std::string action : {"stop", "destroy"}) {
    EXPECT_TRUE(expect_failure(prefix + action + " --directory cluster", 1,
                               "node-0/server.toml: Operation not permitted"));
  }
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(LifecycleTest, ServerErrorReachesTheCallerOfStartNode) {
  ASSERT_TRUE(kill_nodes({2}));
  ASSERT_TRUE(run_script("sed -i '1i cache = 1' " + get_node(2).config_file));
  EXPECT_TRUE(expect_failure("reelfs cluster start-node --directory cluster --node 2", 1,
                             "unknown key \"cache\""));
}

TEST_F(LifecycleTest, SecondClusterRunsBesideTheFirstAndRefusesItsCredentials) {
  EXPECT_TRUE(expect_failure(R"(
    reelfs cluster start --directory second --nodes 1
    trap 'reelfs cluster destroy --directory second' EXIT
    reelfs status --config second/client.toml
    (grep addresses second/client.toml; grep -v addresses cluster/client.toml) >cluster/mixed.toml
    reelfs status --config cluster/mixed.toml
  )",
                             1, "not valid for this cluster's authority"));
}

}  // namespace
}  // namespace reelfs::cluster_test
