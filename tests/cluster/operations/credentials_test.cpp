// The commands that issue, renew and revoke credentials, with real TLS and real mounts.
#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

using CredentialsTest = ClusterFixture;

TEST_F(CredentialsTest, ClientMountsItsExportUntilItIsRevoked) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "all"));
  EXPECT_TRUE(run_script(R"sh(
    mkdir -p all/show/shot all/private mount
    chmod 777 all/show
    echo frame >all/show/shot/frame
    reelfs issue-credentials --directory cluster --name worker --export /show --output-directory old
    [ "$(stat -c %a old/client.key cluster/authority.key | uniq)" = 600 ]
    (reelfs mount --config old/client.toml mount 2>&1 || true) | grep 'not exported'
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 --read-write
    reelfs mount --config old/client.toml mount
    trap 'fusermount3 -u -z mount' EXIT
    [ "$(ls mount)" = shot ]
    [ "$(cat mount/shot/frame)" = frame ]
    head -c 3000000 /dev/urandom | tee expected >mount/render.tmp
    flock mount/render.tmp mv mount/render.tmp mount/render
    cmp expected all/show/render
    [ "$(stat -c %u all/show/render)" != 0 ]

    reelfs renew-credentials --directory cluster --certificate old/client.crt --output-directory new
    reelfs revoke-credentials --config cluster/client.toml --certificate old/client.crt
    while ls mount; do sleep 0.1; done
    fusermount3 -u -z mount
    cp old/client.toml new
    reelfs mount --config new/client.toml mount
    cmp expected mount/render
  )sh"));
  EXPECT_TRUE(expect_failure("reelfs mount --config old/client.toml mount", 1, "is revoked"));
  EXPECT_TRUE(
      expect_failure("reelfs revoke-credentials --config cluster/client.toml --name administrator",
                     1, "use another administrator's"));
}

TEST_F(CredentialsTest, MistakesAreReported) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "mount"));
  EXPECT_TRUE(
      expect_failure("reelfs mount --config cluster/client.toml mount/", 1, "already mounted"));

  const std::string revoke = "reelfs revoke-credentials --config cluster/client.toml --name ";
  ASSERT_TRUE(run_script(
      "reelfs issue-credentials --directory cluster --name worker1 --output-directory worker"));
  EXPECT_TRUE(expect_failure(revoke + "worker", 1, "no credential with --name 'worker'"));
  EXPECT_TRUE(run_script(revoke + "worker --force"));
  EXPECT_TRUE(run_script(revoke + "worker1"));
  EXPECT_TRUE(run_script("rm cluster/issued-names; " + revoke + "worker2", "is not checked"));

  // The timeout is below the 30 s for which a mount tries unreachable nodes.
  ASSERT_TRUE(run_script(R"sh(
    reelfs init --directory other --node 127.0.0.1:1 --replicas 1
    cp cluster/client.toml other
  )sh"));
  EXPECT_TRUE(expect_failure("timeout 25 reelfs mount --config other/client.toml other", 1,
                             "not valid for this cluster's authority"));
}

TEST_F(CredentialsTest, NameOfAServerIsNotIssuedOrRevokedByMistake) {
  ASSERT_TRUE(start_cluster(3));
  const std::string issue =
      "reelfs issue-credentials --directory cluster --output-directory worker --name ";
  const std::string revoke = "reelfs revoke-credentials --config cluster/client.toml --name ";
  EXPECT_TRUE(expect_failure(issue + "node-1", 1, "is reserved for a server"));
  EXPECT_TRUE(expect_failure(issue + "node-17", 1, "is reserved for a server"));
  // An earlier release has issued both names to clients.
  ASSERT_TRUE(run_script(R"(printf 'node-1\nnode-17\n' >>cluster/issued-names)"));
  EXPECT_TRUE(expect_failure(revoke + "node-1", 1, "server node 1 "));
  EXPECT_TRUE(expect_failure(revoke + "node-17", 1, "server node 17 "));
  EXPECT_TRUE(run_script(issue + "node-01 && " + revoke + "node-01"));
  EXPECT_TRUE(run_script(revoke + "node-17 --force"));
  ASSERT_TRUE(kill_nodes({2}));
  EXPECT_TRUE(run_script(revoke + "node-2"));
}

TEST_F(CredentialsTest, IssuedNamesMayHaveCrlfAndLackTheLastLineBreak) {
  ASSERT_TRUE(start_cluster(1));
  EXPECT_TRUE(run_script(R"sh(
    printf 'first\r\nsecond' >cluster/issued-names
    reelfs issue-credentials --directory cluster --name third --output-directory third
    for name in first second third; do
      reelfs revoke-credentials --config cluster/client.toml --name $name
    done
  )sh"));
}

TEST_F(CredentialsTest, LostMachineGetsNewFilesWithoutASpareNode) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(kill_nodes({0, 1, 2}));
  ASSERT_TRUE(run_script(R"sh(
    sed -i '1i dead_node_timeout_seconds = 10' cluster/node-*/server.toml
    reelfs cluster start --directory cluster
  )sh"));
  ASSERT_TRUE(kill_nodes({2}));
  EXPECT_TRUE(run_script(R"sh(
    mv cluster/node-2 lost
    address=$(jq -r .nodes[2].address cluster/cluster.json)
    get_status() { reelfs status --config cluster/client.toml --json || true; }
    until [[ $(get_status | jq -r .nodes[2].state) == dead ]]; do sleep 0.5; done
    mkdir data
    reelfs node add --directory cluster --address $address --data-directory $PWD/data
    reelfs server --config cluster/node-2/server.toml &>server.log &
    until reelfs status --config cluster/client.toml >/dev/null; do kill -0 $!; sleep 0.5; done
    kill $!
  )sh",
                         "Wrote new files for the dead node 2"));
}

TEST_F(CredentialsTest, NodeIsRenewedByARestart) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(run_script(R"sh(
    cp cluster/node-1/node.crt old.crt
    reelfs renew-credentials --directory cluster --certificate old.crt --output-directory new
    cp new/node.crt new/node.key cluster/node-1
  )sh"));
  ASSERT_TRUE(kill_nodes({1}));
  ASSERT_TRUE(start_node(1));
  ASSERT_TRUE(
      run_script("reelfs revoke-credentials --config cluster/client.toml --certificate old.crt"));
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_TRUE(run_fsck());
  EXPECT_TRUE(expect_failure(R"sh(
    reelfs init --directory other --node 127.0.0.1:1 --replicas 1
    reelfs renew-credentials --directory cluster --certificate other/node-0/node.crt --output-directory forged
  )sh",
                             1, "not signed by the authority"));
}

TEST_F(CredentialsTest, InterruptedAdditionOfAnAuthorityIsRepeatedAndNeverRetired) {
  ASSERT_TRUE(run_script("reelfs init --directory site --node 127.0.0.1:7000 --replicas 1"));
  EXPECT_TRUE(expect_failure("reelfs authority retire --directory site", 1, "authority add"));
  // An addition writes the certificates first.
  ASSERT_TRUE(run_script(R"sh(
    cp site/authority.key old.key
    reelfs authority add --directory site
    cp old.key site/authority.key
  )sh"));
  EXPECT_TRUE(expect_failure("reelfs authority retire --directory site", 1, "authority add"));
  EXPECT_TRUE(run_script(R"sh(
    reelfs authority add --directory site
    [ "$(cat old.key)" != "$(cat site/authority.key)" ]
    [ "$(grep -c BEGIN site/authority.crt)" = 2 ]
    reelfs renew-credentials --directory site --certificate site/administrator.crt --output-directory renewed
    mv renewed/administrator.* site
    reelfs authority retire --directory site
  )sh"));
}

TEST_F(CredentialsTest, OtherUsersOfANodeCannotReadItsStores) {
  ASSERT_TRUE(start_cluster(1));
  // Earlier releases created the directories with this mode.
  EXPECT_TRUE(run_script(R"sh(
    stores=$(find cluster/node-0/data -name CURRENT -printf '%h\n')
    [ "$(stat -c %a $stores | uniq)" = 700 ]
    reelfs cluster stop --directory cluster
    chmod 755 $stores
    reelfs cluster start --directory cluster
    [ "$(stat -c %a $stores | uniq)" = 700 ]
  )sh"));
}

TEST_F(CredentialsTest, AuthorityIsReplacedWhileAClientKeepsItsFileOpen) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(run_script(R"sh(
    for name in worker forgotten; do
      reelfs issue-credentials --directory cluster --name $name --role administrator --output-directory $name
    done
    reelfs authority add --directory cluster
    cp cluster/authority.crt forgotten
  )sh"));
  EXPECT_TRUE(expect_failure("reelfs authority add --directory cluster", 1, "already being"));
  EXPECT_TRUE(expect_failure("reelfs authority retire --directory cluster", 1, "renew every"));
  EXPECT_TRUE(run_script(R"sh(
    renew_certificate() {
      reelfs renew-credentials --directory cluster --certificate $1 --output-directory renewed
      mv renewed/* $(dirname $1)
    }
    restart_nodes() {
      for node in 0 1 2; do
        cp cluster/authority.crt cluster/node-$node
        pid=$(jq ".nodes[$node].pid" cluster/cluster.json)
        kill $pid
        while [ -e /proc/$pid/fd/2 ]; do sleep 0.05; done
        reelfs cluster start-node --directory cluster --node $node
        until reelfs status --config cluster/client.toml; do sleep 0.1; done
      done
    }
    restart_nodes
    renew_certificate worker/administrator.crt
    renew_certificate cluster/administrator.crt
    mkdir mount
    reelfs mount --config worker/client.toml mount
    trap 'fusermount3 -u -z mount' EXIT
    exec 3>mount/file
    for node in 0 1 2; do renew_certificate cluster/node-$node/node.crt; done
    restart_nodes
    reelfs status --config forgotten/client.toml
    reelfs authority retire --directory cluster
    restart_nodes
    echo written >&3
    sync mount/file
  )sh"));
  EXPECT_TRUE(expect_failure("reelfs status --config forgotten/client.toml", 1, "unknown ca"));
}

}  // namespace
}  // namespace reelfs::cluster_test
