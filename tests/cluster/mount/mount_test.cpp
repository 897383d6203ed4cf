// Common tools write through the mount "a", and the result is read through "b" on another node.
#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

class MountedClusterTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start_cluster(3));
    ASSERT_TRUE(mount_through_node(0, "a"));
    ASSERT_TRUE(mount_through_node(1, "b"));
    ASSERT_TRUE(run_script(R"sh(
      mkdir -p tree/empty 'tree/shot 010/é'
      cp -r "$SOURCE_DIRECTORY"/src/{base,runtime} tree
      head -c 9000001 /dev/urandom >'tree/shot 010/é/plate'
      truncate -s 30M tree/sparse
      echo end >>tree/sparse
      touch tree/empty_file tree/$'line\nbreak'
      ln tree/sparse tree/base/hard_link
      ln -s ../missing tree/symbolic_link
      chmod 400 tree/empty_file
      chmod 2750 tree/empty
      find tree -exec touch -h -d '2020-02-03 04:05:06.789' {} +
    )sh"));
  }

  // Compares content, types, modes, owners, modification times and hard links.
  Outcome compare_with_tree(const std::string& copy) const {
    return run_script("copy=" + copy + R"sh(
      list_attributes() {
        (cd "$1"; find . -printf '%p %y %m %U %G %T@ %l' \( -type d -o -printf ' %n %s' \) -printf '\n' | sort)
      }
      diff -r --no-dereference tree "$copy"
      diff <(list_attributes tree) <(list_attributes "$copy")
    )sh");
  }
};

TEST_F(MountedClusterTest, ArchiveCopyIsIdenticalAndCanBeRemoved) {
  ASSERT_TRUE(run_script("cp -a tree a/copy"));
  EXPECT_TRUE(compare_with_tree("b/copy"));
  EXPECT_TRUE(run_fsck());
  EXPECT_TRUE(run_script("rm -rf b/copy; test ! -e a/copy"));
  EXPECT_TRUE(run_fsck());
}

TEST_F(MountedClusterTest, RsyncUpdatesACopyThroughEitherMount) {
  ASSERT_TRUE(run_script("rsync -aHS tree/ a/copy"));
  EXPECT_TRUE(compare_with_tree("b/copy"));
  ASSERT_TRUE(run_script(R"sh(
    rm -r tree/runtime
    echo changed | dd of='tree/shot 010/é/plate' bs=1 seek=5000000 conv=notrunc status=none
    # By default rsync leaves a time that differs by less than a second.
    rsync -aH --modify-window=-1 --delete --inplace --no-whole-file tree/ b/copy
  )sh"));
  EXPECT_TRUE(compare_with_tree("a/copy"));
}

TEST_F(MountedClusterTest, TarExtractsAnArchiveThatTheOtherMountWrote) {
  ASSERT_TRUE(run_script("tar --format=posix -Scf a/tree.tar tree; tar -xpf b/tree.tar -C b"));
  EXPECT_TRUE(compare_with_tree("a/tree"));
}

TEST_F(MountedClusterTest, GitCloneIsIntactOnTheOtherMount) {
  EXPECT_TRUE(run_script(R"sh(
    export GIT_CONFIG_GLOBAL=/dev/null GIT_AUTHOR_NAME=test GIT_COMMITTER_NAME=test EMAIL=test@example.com
    git init -q tree; git -C tree add .; git -C tree commit -qm first
    git clone -q --no-local tree a/clone
    git -C b/clone fsck --full --strict
    git -C b/clone diff --exit-code HEAD
    echo change >>b/clone/sparse; git -C b/clone commit -qam second; git -C b/clone gc -q
    git -C a/clone fsck --full --strict
    git -C a/clone log --format=%s
  )sh",
                         "second\nfirst\n"));
}

TEST_F(MountedClusterTest, ImageSequenceIsIdenticalOnTheOtherMount) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir a/shot expected
    for directory in a/shot expected; do
      oiiotool --frames 1-8 --pattern 'noise:type=uniform:seed={FRAME_NUMBER}' 640x360 4 -d half \
        -o "$directory/frame.#.exr"
    done
    for frame in 000{1..8}; do oiiotool --diff {expected,b/shot}/frame.$frame.exr; done
    test "$(ls b/shot)" = "$(ls expected)"
  )sh",
                         "PASS"));
}

TEST_F(MountedClusterTest, OpenFileSurvivesTheDeathOfItsNode) {
  EXPECT_TRUE(run_script(fmt::format("pid={}", get_node(0).pid) + R"sh(
    exec 3>a/frame.tmp
    echo before >&3
    kill -KILL $pid
    echo after >&3
    exec 3>&-
    mv a/frame.tmp a/frame
    cat b/frame
  )sh",
                         "before\nafter\n"));
}

TEST_F(MountedClusterTest, OnlyAFatalSignalEndsAReadThatWaitsForTheCluster) {
  // The readers use different names: the kernel makes a second lookup of one name wait for the
  // first, uninterruptibly and without a request to the mount.
  ASSERT_TRUE(run_script("echo content >a/frame && echo content >a/other"));
  const std::string pids =
      fmt::format("pids='{} {} {}'", get_node(0).pid, get_node(1).pid, get_node(2).pid);
  EXPECT_TRUE(run_script(pids + R"sh(
    kill -STOP $pids
    trap 'kill -CONT $pids' EXIT
    bash -c 'trap : USR1; read -r line <b/frame && echo "$line"' >output &
    reader=$!
    cat b/other &
    killed_reader=$!
    sleep 1
    kill -USR1 $reader
    kill -TERM $killed_reader
    timeout 20 tail --pid=$killed_reader -f /dev/null
    kill -CONT $pids
    wait $reader
    cat output
  )sh",
                         "content\n"));
}

}  // namespace
}  // namespace reelfs::cluster_test
