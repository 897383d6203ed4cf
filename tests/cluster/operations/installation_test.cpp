#include "cluster/support/cluster_fixture.h"
#include "runtime/real/network/tcp_socket.h"

namespace reelfs::cluster_test {
namespace {

using InstallationTest = ClusterFixture;

TEST_F(InstallationTest, UnpackedPackageMountsAndRunsTheRenderJob) {
  ASSERT_TRUE(run_script(R"sh(
    "$SOURCE_DIRECTORY/scripts/package" "$(command -v reelfs)" .
    dpkg-deb --extract reelfs_*.deb root
    patchelf --set-interpreter $PWD/root/usr/lib/reelfs/ld-linux-x86-64.so.2 \
      --force-rpath --set-rpath $PWD/root/usr/lib/reelfs root/usr/bin/reelfs
    zgrep '^.SS reelfs node drain' root/usr/share/man/man1/reelfs.1.gz
    grep -rPo '\]\(\K[^)#:]+(?=[)#])' --include '*.md' root/usr/share/doc | while IFS=: read -r page target; do
      ls -d "$(dirname "$page")/$target" >/dev/null
    done
    root/usr/bin/reelfs cluster start --directory cluster --nodes 3
    root/usr/bin/reelfs bench task --config cluster/client.toml --sessions 2 --duration 1
  )sh"));
  const std::string mount = "root/usr/sbin/mount.reelfs cluster/client.toml ";
  EXPECT_TRUE(expect_failure(mount + "a -o rw,size=1", 1, "unknown option \"size=1\""));
  EXPECT_TRUE(expect_failure(mount + "a", 32, "No such file"));
  EXPECT_TRUE(run_script(fmt::format(R"sh(
    mkdir a b
    trap 'fusermount3 -u -z a; fusermount3 -u -z b' EXIT
    {0} a -o rw,_netdev,server={1}
    {0} $PWD/b -n -o ro,kernel-cache,busy-poll=0,cached-inodes=1000
    pgrep -f -- "--kernel-cache --busy-poll 0 --cached-inodes 1000 -- $PWD/b$"
    {0} b -n -o ro
    [[ $(grep -c " $PWD/b " /proc/mounts) == 1 ]]
    [[ $(findmnt --noheadings --output SOURCE b) == cluster/client.toml ]]
    echo content >a/file
    cat b/file
    ! rm b/file
  )sh",
                                     mount, get_node(1).address),
                         "content\nrm: cannot remove 'b/file': Read-only file system"));
}

TEST_F(InstallationTest, MachineWithTwoDisksHoldsOneCopyAndMayFail) {
  EXPECT_TRUE(run_script(fmt::format("port={}", find_free_ports(6).value()) + R"sh(
    reelfs init --directory site --data-directory data --data-disk disk1 --data-disk disk2 --metadata-lanes 1 \
      --node 127.0.1.1:$port@rack1 --node 127.0.1.2:$port@rack1 --node 127.0.1.3:$port@rack2
    trap 'kill $(jobs -p); wait' EXIT
    for node in 0 1 2; do
      sed -i '1i volatile_directory = "volatile"' site/node-$node/server.toml
      reelfs format --config site/node-$node/server.toml 2>error && exit 1
      grep 'disk1 is on the file system of .*; mount its disk' error
      [[ ! -e site/node-$node/data && ! -e site/node-$node/disk1 ]]
      reelfs format --config site/node-$node/server.toml --allow-shared-file-system
      reelfs server --config site/node-$node/server.toml &
      pids[node]=$!
    done
    until reelfs status --config site/client.toml --json >status.json; do sleep 0.1; done
    jq -e '.nodes[0] | .failure_domain == "rack1/127.0.1.1" and (.data_disks | length) == 2' status.json
    jq -e '.nodes as $nodes | [.controller.voters, .shards[].voters, .chunk_groups[].members]
      | all(map($nodes[.].failure_domain) | unique | length == 3)' status.json
    kill -KILL ${pids[0]}
    reelfs bench hot-publish --config site/client.toml --sessions 2 --duration 1
  )sh"));
}

TEST_F(InstallationTest, NodeRefusesANewerDataDirectoryAndLeavesItUnchanged) {
  ASSERT_TRUE(start_cluster(1));
  ASSERT_TRUE(run_script(R"sh(
    reelfs cluster stop --directory cluster
    LC_ALL=C sed -i '1s/format .*/format 999/' cluster/node-0/data/manifest
    find cluster/node-0/data -printf '%p %s %T@\n' >before
  )sh"));
  EXPECT_TRUE(expect_failure("reelfs cluster start --directory cluster", 1,
                             "has format 999, but this release reads formats up to"));
  EXPECT_TRUE(run_script(R"(find cluster/node-0/data -printf '%p %s %T@\n' | diff before -)"));
}

}  // namespace
}  // namespace reelfs::cluster_test
