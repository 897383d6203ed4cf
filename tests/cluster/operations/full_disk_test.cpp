// Real nodes whose data directories are small file systems of their own.
#include "cluster/support/linux_guest_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

class FullDiskTest : public LinuxGuestFixture {
 protected:
  void TearDown() override {
    EXPECT_TRUE(run_script(R"sh(
      reelfs cluster stop --directory cluster
      umount --lazy cluster/node-*/data
    )sh"));
    LinuxGuestFixture::TearDown();
  }

  // The cluster is mounted at "mount".
  void start_cluster_on_small_disks(size_t node_count) {
    ASSERT_TRUE(start_cluster(node_count));
    ASSERT_TRUE(run_script(R"sh(
      reelfs cluster stop --directory cluster
      for data in cluster/node-*/data; do
        mv $data $data.old
        mkdir $data
        mount -t tmpfs -o size=384m tmpfs $data
        rm $data.old/raft/reserve
        cp -a --sparse=never $data.old/. $data
        rm -r $data.old
      done
      reelfs cluster start --directory cluster
    )sh"));
    ASSERT_TRUE(mount_through_node(0, "mount"));
  }

  Outcome wait_for_script(const std::string& script, std::string_view text = "") const {
    Outcome outcome = testing::AssertionFailure();
    const auto has_succeeded = [&] {
      return static_cast<bool>(outcome = run_script(script, text));
    };
    return wait_until(has_succeeded, 2min) ? testing::AssertionSuccess() : outcome;
  }
};

TEST_F(FullDiskTest, RemovingSmallFilesFreesAFullCluster) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_on_small_disks(3));
  ASSERT_TRUE(run_script(R"sh(
    mkdir mount/files
    # The log shrinks after the first ENOSPC.
    for ((round = 1; $(stat -f -c %a mount) > 0; ++round)); do
      for writer in {1..8}; do
        split --bytes 50000 -d -a 5 /dev/urandom mount/files/$round-$writer- 2>>errors.$writer &
      done
      wait
      sleep 2
    done
    grep -q 'No space left' errors.*
    if grep -v 'No space left' errors.*; then exit 1; fi
    # Every blob file keeps some live values, and the oldest keep all of them.
    find mount/files -type f \( -name '*0' -o -name '1-?-000??' \) | xargs md5sum >kept.md5
  )sh"));
  ASSERT_TRUE(kill_nodes({0, 1, 2}));
  ASSERT_TRUE(run_script("reelfs cluster start --directory cluster"));
  // This node stays full, and falls so far behind that it needs snapshots.
  ASSERT_TRUE(kill_nodes({2}));
  ASSERT_TRUE(run_script(R"sh(
    find mount/files -type f ! -name '*0' ! -name '1-?-000??' | xargs -P 8 -n 200 rm
  )sh"));
  ASSERT_TRUE(
      wait_for_script("df -m mount cluster/node-*/data; test $(stat -f -c %a mount) -gt 22000"));
  EXPECT_TRUE(run_script(R"sh(
    head -c 20M /dev/zero >mount/large
    head -c 50M /dev/urandom | split --bytes 50000 - mount/files/new-
    md5sum --quiet --check kept.md5
  )sh"));
  ASSERT_TRUE(start_node(2));
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_TRUE(run_fsck());
}

TEST_F(FullDiskTest, DiskThatAnotherProgramFillsCausesNoError) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_on_small_disks(5));
  const std::string address = get_node(0).nfs_address;
  ASSERT_TRUE(run_script(fmt::format(R"sh(
    mkdir source mount/{{1..30}}
    head -c 200000 /dev/urandom >source/large
    split --bytes 50000 source/large source/small-
    # It also takes the reserve when the node releases it.
    flock filler.lock sh -c 'while test -e filler.lock -a ! -e is-finished; do
      cat /dev/zero || sleep 0.05
    done >cluster/node-0/data/filler' &>/dev/null &
    for directory in mount/*; do cp -r source $directory/native; done
    "$SOURCE_DIRECTORY"/tests/cluster/run-in-linux-guest --forward {0} bash -euc '
      mount -t nfs4 -o vers=4.1,addr=10.0.2.2,port={0} 10.0.2.2:/ /mnt
      for directory in /mnt/?; do cp -r source $directory/nfs; done
      umount /mnt'
  )sh",
                                     address.substr(address.rfind(':') + 1))));
  EXPECT_TRUE(expect_failure("reelfs status --config cluster/client.toml", 1,
                             get_node(0).address + ") is full"));
  ASSERT_TRUE(kill_nodes({0}));
  ASSERT_TRUE(run_script(R"sh(
    reelfs cluster start-node --directory cluster --node 0 &
    for directory in mount/*; do cp -r source $directory/after-restart; done
    touch is-finished
    flock filler.lock rm cluster/node-0/data/filler
    wait $!
  )sh"));
  EXPECT_TRUE(
      wait_for_script("reelfs status --config cluster/client.toml | grep -E ' ([0-9]+) of \\1 have "
                      "a leader, \\1 have 5 '"));
  EXPECT_TRUE(run_script("for copy in mount/*/*; do diff -r source $copy; done"));
  EXPECT_TRUE(run_fsck());
}

}  // namespace
}  // namespace reelfs::cluster_test
