// A running node whose certificate is revoked, with real TLS.
#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

using RevokedNodeTest = ClusterFixture;

TEST_F(RevokedNodeTest, GetsNoDataFromOtherNodes) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "mount"));
  EXPECT_TRUE(run_script(R"sh(
    echo before-revocation >mount/first
    until grep -rqaF before-revocation cluster/node-1; do sleep 0.1; done
    reelfs revoke-credentials --config cluster/client.toml --certificate cluster/node-1/node.crt
    # This returns when the other nodes have a map with the revocation.
    reelfs export add --config cluster/client.toml --path / --network 192.0.2.0/24
    echo after-revocation >mount/second
    grep -rqaF after-revocation cluster/node-0
    sleep 1
    [ -z "$(grep -rlaF after-revocation cluster/node-1)" ]
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
