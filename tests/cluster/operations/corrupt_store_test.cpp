#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

using CorruptStoreTest = ClusterFixture;

TEST_F(CorruptStoreTest, NodeWithCorruptBlobFilesKeepsVotingAndIsReported) {
  ASSERT_TRUE(start_cluster(3));
  // Small memtables move the rows to blob files at once.
  ASSERT_TRUE(kill_nodes({0}));
  ASSERT_TRUE(run_script("sed -i '1i table_file_size_kib = 64' cluster/node-0/server.toml"));
  ASSERT_TRUE(start_node(0));
  ASSERT_TRUE(mount_through_node(2, "mount"));
  ASSERT_TRUE(run_script(R"sh(
    head -c 30000 /dev/urandom >content
    for ((index = 0; index < 200 || $(find cluster/node-0 -name '*.blob' | wc -l) < 4; ++index)); do
      mkdir mount/$index; cp content mount/$index/file
    done
  )sh"));
  ASSERT_TRUE(kill_nodes({0, 1}));
  ASSERT_TRUE(run_script(R"sh(
    for path in cluster/node-0/data/store/*.blob; do
      for ((offset = 5000; offset < $(stat -c %s "$path") - 5000; offset += 25000)); do
        printf damage | dd of="$path" bs=1 seek=$offset conv=notrunc status=none
      done
    done
    rm -r cluster/node-1/data/*
  )sh"));
  ASSERT_TRUE(start_node(0));
  ASSERT_TRUE(start_node(1));
  EXPECT_TRUE(run_script(R"sh(
    until [[ $(reelfs status --config cluster/client.toml) == *'is failing: '*Corruption* ]] &&
        reelfs node safe-to-stop --config cluster/client.toml --node 0; do
      test $SECONDS -lt 100
      sha1sum content mount/*/file | cut -d ' ' -f 1 | uniq >checksums
      test "$(wc -l <checksums)" = 1
    done
  )sh"));
  EXPECT_TRUE(expect_failure("reelfs node safe-to-stop --config cluster/client.toml --node 2", 1,
                             "working disks"));
}

}  // namespace
}  // namespace reelfs::cluster_test
