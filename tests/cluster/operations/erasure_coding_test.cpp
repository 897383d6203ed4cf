// Twelve real nodes with their default options.
#include "cluster/support/cluster_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

using ErasureCodingTest = ClusterFixture;

TEST_F(ErasureCodingTest, LargeFilesTakeHalfTheSpaceAndSurviveTheLossOfFourNodesFragments) {
  ASSERT_TRUE(start_cluster(12));
  ASSERT_TRUE(wait_until_healthy());
  ASSERT_TRUE(mount_through_node(0, "writer"));
  ASSERT_TRUE(run_script(R"sh(
    mkdir source
    for size in 2500001 8454144 19000000; do head -c $size /dev/urandom >source/$size; done
    cp -r source writer/frames
    # Small synchronous writes are stored as copies at first.
    head -c 9000000 /dev/urandom >source/synchronous
    dd if=source/synchronous of=writer/frames/synchronous bs=500K oflag=sync
  )sh"));
  Outcome outcome = testing::AssertionFailure();
  const auto is_encoded = [&] {
    outcome = run_script(R"sh(
      sleep 1
      raw_bytes=$(du -cB1 cluster/node-*/data/chunks/*.segment | tail -n 1 | cut -f 1)
      percent=$((raw_bytes * 100 / $(cat source/* | wc -c)))
      echo "$percent%"
      ((percent >= 150 && percent < 155))
    )sh");
    return static_cast<bool>(outcome);
  };
  ASSERT_TRUE(wait_until(is_encoded, 5min)) << outcome.message();

  // The shards need three of their five voters, so two of the nodes return, without file data.
  ASSERT_TRUE(kill_nodes({1, 4, 7, 10}));
  ASSERT_TRUE(run_script(R"sh(
    rm cluster/node-{1,4,7}/data/chunks/*.segment
    shred --iterations 1 --exact cluster/node-10/data/chunks/*.segment
  )sh"));
  for (const size_t node_index : {7, 10}) ASSERT_TRUE(start_node(node_index));
  ASSERT_TRUE(mount_through_node(2, "reader"));
  EXPECT_TRUE(run_script("diff -r source reader/frames"));
  for (const size_t node_index : {1, 4}) ASSERT_TRUE(start_node(node_index));
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_TRUE(run_fsck());
}

}  // namespace
}  // namespace reelfs::cluster_test
