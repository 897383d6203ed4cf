// The handles of name_to_handle_at, after the kernel has forgotten their inodes.
#include <gtest/gtest-spi.h>
#include <sys/syscall.h>

#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

// get_handle prints the handle of a path. run_with_handle takes a mount, a handle, and a command
// whose standard input is that file.
std::string define_handle_functions() {
  return fmt::format("encode_call={} open_call={}", SYS_name_to_handle_at, SYS_open_by_handle_at) +
         R"sh(
    get_handle() {
      perl -e '($call, $path) = @ARGV; $handle = pack("L x16", 12); $mount_id = pack("x4");
        syscall($call, -100, $path, $handle, $mount_id, 0) == 0 or die $!;
        print unpack("H*", $handle)' $encode_call "$1"
    }
    run_with_handle() {
      perl -MPOSIX -e '($call, $mount, $text) = splice(@ARGV, 0, 3); $handle = pack("H*", $text);
        open(M, $mount) && ($descriptor = syscall($call, fileno(M), $handle, 0)) >= 0 or die $!;
        dup2($descriptor, 0); exec @ARGV' $open_call "$@"
    }
    evict_inodes() { mount -i -o remount a; sleep 0.2; }
  )sh";
}

constexpr auto kEvictedHandleScript = R"sh(
  mkdir -p b/{wip/shot,final}; echo pixels >b/wip/shot/frame
  file=$(get_handle a/wip/shot/frame) directory=$(get_handle a/wip/shot)
  evict_inodes
  mv b/wip/shot b/final/approved
  test "$(run_with_handle a $file cat)" = pixels
  test "$(run_with_handle a $directory readlink /proc/self/fd/0)" = "$PWD"/a/final/approved
  test "$(get_handle a/final/approved/frame)" = $file
  evict_inodes
  test "$(run_with_handle a $file sh -c 'echo new >a/final/approved/frame; cat')" = new
  evict_inodes
  rm -r b/final
  for handle in $file $directory; do
    [[ $(run_with_handle a $handle true 2>&1) == *"Stale file handle"* ]]
  done
)sh";

class FileHandleTest : public MountSemanticsTest {};

TEST_F(FileHandleTest, HandleOutlastsTheEvictionOfItsInode) {
  EXPECT_TRUE(run_script(define_handle_functions() + kEvictedHandleScript));
}

TEST_F(GuestMountTest, HandleOutlastsTheEvictionOfItsInode) {
  EXPECT_TRUE(run_in_guest(define_handle_functions() + kEvictedHandleScript));
}

TEST_F(FileHandleTest, HandleOutlastsItsMount) {
  EXPECT_TRUE(run_script(define_handle_functions() + R"sh(
    echo pixels >b/frame
    handle=$(get_handle a/frame)
    umount a; reelfs mount --config cluster/client.toml a
    test "$(run_with_handle a $handle cat)" = pixels
  )sh"));
}

TEST_F(FileHandleTest, HandleWithAnUnknownNodeOrGenerationIsStale) {
  EXPECT_TRUE(run_script(define_handle_functions() + R"sh(
    touch b/frame
    handle=$(get_handle b/frame)
    for wrong_handle in ${handle::32}01020304 \
        ${handle::16}{00000000,0000f007,00000080,ffffffff}ffffff7f${handle:32}; do
      [[ $(run_with_handle a $wrong_handle true 2>&1) == "Stale file handle"* ]]
    done
  )sh"));
}

TEST_F(FileHandleTest, SquashedRootCannotBypassAPrivateDirectory) {
  EXPECT_TRUE(run_script(define_handle_functions() + kSquashRootScript + R"sh(
    mkdir -m 700 b/private; echo secret >b/private/plate
    [[ $(run_with_handle a $(get_handle b/private/plate) cat 2>&1) == "Stale file handle"* ]]
  )sh"));
}

// The check is expected to fail: the next mount lacks the inode's capability.
TEST_F(FileHandleTest, KnownIssueHandleOutlastsTheMountOfAnExport) {
  ASSERT_TRUE(run_script(define_handle_functions() + R"sh(
    mkdir b/show; touch b/show/frame
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1
    reelfs issue-credentials --directory cluster --name worker --export /show --output-directory worker
    umount a
    until reelfs mount --config worker/client.toml a; do ((SECONDS < 30)); sleep 0.2; done
    get_handle a/frame >handle
    evict_inodes
    run_with_handle a "$(cat handle)" true
    umount a; reelfs mount --config worker/client.toml a
  )sh"));
  const Outcome outcome =
      run_script(define_handle_functions() + "run_with_handle a $(cat handle) true");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "Stale file handle");
}

// The check is expected to fail: a mount with --source has no bound root.
TEST_F(FileHandleTest, KnownIssueHandleOfTheRootIsValidOnAMountWithASource) {
  ASSERT_TRUE(
      run_script("umount a; reelfs mount --config cluster/client.toml --kernel-cache-mode full a"));
  if (!run_script("findmnt --output FSROOT --mountpoint a", "/reelfs"))
    GTEST_SKIP() << "no mount has a bound root on this kernel";
  ASSERT_TRUE(run_script("umount b; reelfs mount --config cluster/client.toml --source studio b"));
  const Outcome outcome =
      run_script(define_handle_functions() + "run_with_handle a $(get_handle b) true");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "Stale file handle");
}

// The check is expected to fail: a node id has no room for the snapshot's epoch or the path to it.
TEST_F(FileHandleTest, KnownIssueHandleInASnapshotOutlastsTheEvictionOfItsInode) {
  ASSERT_TRUE(run_script(define_handle_functions() + R"sh(
    touch b/frame
    reelfs snapshot create --config cluster/client.toml --name daily
    get_handle a/.snapshot/daily/frame >handle
    run_with_handle a "$(cat handle)" true
    evict_inodes
  )sh"));
  const Outcome outcome = run_script(define_handle_functions() + R"sh(
    for _ in $(seq 50); do run_with_handle a "$(cat handle)" true; sleep 0.1; evict_inodes; done
  )sh");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "Stale file handle");
}

}  // namespace
}  // namespace reelfs::cluster_test
