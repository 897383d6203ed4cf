#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

using DataDiskCommandTest = ClusterFixture;

TEST_F(DataDiskCommandTest, DisksAreReplacedAddedAndRemovedWhileTheNodeServes) {
  ASSERT_TRUE(
      run_script("reelfs cluster start --directory cluster --nodes 3 --disks 2 --metadata-lanes 1 "
                 "--data-lanes 1 --shards-per-node 1"));
  ASSERT_TRUE(mount_through_node(0, "mount"));
  EXPECT_TRUE(
      expect_failure("reelfs cluster start --directory cluster --disks 3", 1, "--disks is 3"));
  EXPECT_TRUE(expect_failure("reelfs disk drain --config cluster/client.toml --node 1 --disk 0", 1,
                             "node 1 has no data disk 0"));
  EXPECT_TRUE(expect_failure("reelfs disk remove --config cluster/client.toml --node 1 --disk 1", 1,
                             "drain it first"));
  ASSERT_TRUE(run_script(R"sh(
    config=(--config cluster/client.toml)
    node=$PWD/cluster/node-1
    pid=$(jq .nodes[1].pid cluster/cluster.json)
    [[ $(jq -r .nodes[1].data_disks[1] cluster/cluster.json) == $node/disk-2 ]]
    wait_for_row() { until reelfs disk list "${config[@]}" | grep -E "^ +1 +$1"; do sleep 0.1; done; }
    get_index() { wait_for_row "[0-9]+ .*/$1$" | awk '{print $2}'; }
    until (($(df --output=size mount | tail -n 1) <= $(df --output=size . | tail -n 1))); do sleep 0.1; done
    head -c 12M /dev/urandom >expected
    cp expected mount/frame

    index=$(get_index disk-1)
    reelfs disk safe-to-stop "${config[@]}" --node 1 --disk $index
    mv $node/disk-1 lost-disk
    wait_for_row "$index +active +unavailable"
    reelfs status "${config[@]}" >status.txt && exit 1
    grep 'disk-1) of node 1 .* is not mounted or not formatted' status.txt
    until curl -s "http://$(jq -r .nodes[1].http_address cluster/cluster.json)/metrics" |
      grep -x 'reelfs_disk_serving{.*/disk-1"} 0'; do sleep 0.1; done
    while ls -l /proc/$pid/fd | grep lost-disk; do sleep 0.1; done

    sed -i '/^data_disks/s/]$/, "disk-3"]/' $node/server.toml
    reelfs disk format --config $node/server.toml --allow-shared-file-system
    kill -HUP $pid
    wait_for_row "[34] +active +healthy.*/disk-3"
    reelfs disk drain "${config[@]}" --node 1 --disk $index
    reelfs disk remove "${config[@]}" --node 1 --disk $index
    until reelfs status "${config[@]}" --json >status.json; do sleep 0.1; done
    jq .problems status.json
    jq -e '.problems == [] and (.nodes[1].data_disks | length) == 3' status.json
    jq -e '.scrub | .has_complete_pass and .age_seconds < 3600' status.json
    reelfs fsck "${config[@]}" --trust-scrub 7 --json >fsck.json
    jq -e '.maximum_scrub_age_days == 7 and .findings == []' fsck.json
    if reelfs fsck "${config[@]}" --trust-scrub -1; then exit 1; fi
    kill -0 $pid
    cmp expected mount/frame
  )sh"));
  EXPECT_TRUE(run_fsck());
}

TEST_F(DataDiskCommandTest, HungIdleDiskDegradesTheStatus) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "the sanitizers intercept pread too";
#endif
  ASSERT_TRUE(run_script("REELFS_HUNG_FILE=$PWD/hung-file LD_PRELOAD='" HUNG_READ_LIBRARY
                         "' reelfs cluster start --directory cluster --nodes 3 --disks 2 "
                         "--metadata-lanes 1 --data-lanes 1 --shards-per-node 1"));
  ASSERT_TRUE(run_script(R"sh(
    config=(--config cluster/client.toml)
    check_disk() { reelfs disk safe-to-stop "${config[@]}" --node 2 --disk $1; }
    check_other_disks() { check_disk 1 && check_disk 2; }
    wait_until_safe() { until reelfs status "${config[@]}" && check_other_disks; do sleep 0.1; done; }
    # Both disks of node 1 must share groups with data disks of node 2.
    until reelfs status "${config[@]}" --json | jq -e '[.chunk_groups[] | select(all(.member_disks[]; . > 0)) |
      .member_disks[.members | index(1)]] | unique == [1, 2]'; do sleep 0.1; done
    wait_until_safe
    ln -s cluster/node-1/disk-1/label hung-file
    if reelfs status "${config[@]}"; then exit 1; fi
    if check_other_disks; then exit 1; fi
    until reelfs disk list "${config[@]}" | grep -E 'stalled.*node-1/disk-1'; do sleep 0.1; done
    if check_other_disks; then exit 1; fi
    rm hung-file
    wait_until_safe
  )sh"));
}

TEST_F(DataDiskCommandTest, ReplacementOfAHungDiskIsOpened) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "the sanitizers intercept pread too";
#endif
  ASSERT_TRUE(run_script("REELFS_HUNG_FILE=$PWD/hung-file LD_PRELOAD='" HUNG_READ_LIBRARY
                         "' reelfs cluster start --directory cluster --nodes 3 --disks 2 "
                         "--metadata-lanes 1 --data-lanes 1 --shards-per-node 1"));
  ASSERT_TRUE(run_script(R"sh(
    config=(--config cluster/client.toml)
    node=$PWD/cluster/node-1
    wait_for_row() { until reelfs disk list "${config[@]}" | grep -E "^ +1 +$1"; do sleep 0.1; done; }
    wait_for_row "[12] +active +healthy.*/disk-2"
    index=$(wait_for_row "[12] +active +healthy.*/disk-1" | awk '{print $2}')
    ln $node/disk-1/label hung-file
    wait_for_row "$index +active +stalled"
    mv $node/disk-1 hung-disk
    reelfs disk format --config $node/server.toml --allow-shared-file-system
    wait_for_row "3 +active +healthy"
    wait_for_row "$index +dead"
    reelfs disk remove "${config[@]}" --node 1 --disk $index
    rm hung-file
    pid=$(jq .nodes[1].pid cluster/cluster.json)
    kill -HUP $pid
    while ls -l /proc/$pid/fd | grep hung-disk; do sleep 0.1; done
    until reelfs status "${config[@]}"; do sleep 0.1; done
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
