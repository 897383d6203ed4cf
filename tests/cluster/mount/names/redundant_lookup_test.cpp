// Calls whose lookups the mount answers by itself have the usual results after remote changes.
#include <gtest/gtest-spi.h>
#include <sys/inotify.h>

#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

// One thread creates a/$1, runs the command $2, and renames a/$3 to a/$4 as the user $5.
constexpr auto kChangedSourceScript = R"sh(
  publish() {
    perl -MFcntl -e '
      ($name, $command, $source, $destination, $user) = @ARGV;
      sysopen(F, "a/$name", O_WRONLY | O_CREAT | O_EXCL) && print(F "frame") && close(F) or die $!;
      system($command) == 0 && chdir("a") or die;
      $> = $user;
      print rename($source, $destination) ? "ok" : $!' "$@"
  }
  mkdir -m 777 b/out b/out/{empty1,empty2}; mkdir -m 755 b/locked; mkdir -m 1777 b/sticky
  missing="No such file or directory"
  test "$(publish out/1 true out/1 out/final1)" = ok
  test "$(cat a/out/final1 b/out/final1)" = frameframe
  test "$(publish out/2 'rm b/out/2' out/2 out/final2)" = "$missing"
  test "$(publish out/3 'rm b/out/3; echo replaced >b/out/3' out/3 out/final3)" = ok
  test "$(cat a/out/final3)" = replaced
  test "$(publish out/4 'echo s >>b/out/4' out/4 out/final4)" = ok
  test "$(cat a/out/final4)" = frames

  # The kernel would end these calls by itself if the source were still the file.
  test "$(publish out/5 true out/5/ out/final5)" = "Not a directory"
  test "$(publish out/6 'rm b/out/6; mkdir b/out/6' out/6/ out/final6)" = ok
  test "$(publish out/7 'rm b/out/7; mkdir b/out/7' out/7 out/final7/)" = ok
  test "$(publish out/8 'rm b/out/8; mkdir -p b/out/8/8' out/8/8 out/final8)" = ok
  test "$(publish out/9 'test -d a/out/empty1' out/9 out/empty1)" = "Is a directory"
  test "$(publish out/10 'test -d a/out/empty2; rm b/out/10; mkdir b/out/10' out/10 out/empty2)" = ok
  test "$(publish out/11 'rm b/out/11' out/11 locked/final11 9)" = "$missing"
  test "$(publish locked/12 'rm b/locked/12' locked/12 out/final12 9)" = "$missing"
  test "$(publish sticky/13 'chown 9 b/sticky/13' sticky/13 sticky/final13 9)" = ok
  test "$(publish out/14 'rm b/out/14' out/empty1 out/14)" = ok
)sh";

constexpr auto kRepeatedMissScript = R"sh(
  for name in $(seq 10); do
    perl -e '$name = shift; -e "a/$name" and die; system("touch b/$name"); -e "a/$name" or die' $name
  done
)sh";

TEST_F(MountSemanticsTest, RenameOfANewFileSeesRemoteChangesOfItsName) {
  EXPECT_TRUE(run_script(std::string("set -x") + kChangedSourceScript));
}

TEST_F(MountSemanticsTest, MissIsNotReusedByTheNextCall) {
  EXPECT_TRUE(run_script(kRepeatedMissScript));
}

// A remount drops the unused dentries, but a watch keeps its inode.
TEST_F(MountSemanticsTest, RenameOverAWatchedFileWithoutADentrySendsAnEvent) {
  ASSERT_TRUE(run_script("touch a/created a/renamed.tmp; mv a/renamed.tmp a/renamed"));
  for (const std::string name : {"a/created", "a/renamed"}) {
    const FileDescriptor watcher(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    ASSERT_GE(inotify_add_watch(watcher.get_value(), get_path(name).c_str(), IN_DELETE_SELF), 0);
    ASSERT_TRUE(run_script("mount -i -o remount a; echo new >a/scene.tmp"));
    ASSERT_EQ(rename(get_path("a/scene.tmp").c_str(), get_path(name).c_str()), 0);
    inotify_event event = {};
    EXPECT_EQ(read(watcher.get_value(), &event, sizeof(event)), sizeof(event)) << name;
    EXPECT_EQ(event.mask, IN_DELETE_SELF) << name;
  }
}

TEST_F(MountSemanticsTest, KnownIssueRenameOverAnotherLinkOfAWatchedFileSendsAnEvent) {
  ASSERT_TRUE(run_script("touch b/scene; ln b/scene b/link"));
  const FileDescriptor watcher(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(watcher.get_value(), get_path("a/scene").c_str(), IN_ATTRIB), 0);
  ASSERT_TRUE(run_script("echo new >a/link.tmp"));
  ASSERT_EQ(rename(get_path("a/link.tmp").c_str(), get_path("a/link").c_str()), 0);
  inotify_event event = {};
  const ssize_t event_size = read(watcher.get_value(), &event, sizeof(event));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(event_size, 0), "event_size");
}

TEST_F(MountSemanticsTest, RenameBetweenTwoLinksNeedsNoRightToRemoveEither) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir -m 755 b/locked; mkdir -m 1777 b/sticky
    for directory in locked sticky; do
      touch b/$directory/first; ln b/$directory/{first,second}
      perl -e 'chdir(shift) or die; $> = 9; rename("first", "second") or die $! for 1..3' a/$directory
      stat b/$directory/{first,second}
    done
  )sh"));
}

TEST_F(GuestMountTest, RedundantLookupsHideNoRemoteChange) {
  EXPECT_TRUE(run_in_guest(std::string(kChangedSourceScript) + kRepeatedMissScript));
}

TEST_F(MountSemanticsTest, CreateSucceedsBesideAChangingSymbolicLink) {
  ASSERT_TRUE(mount_through_node(2, "c"));
  EXPECT_TRUE(run_script(R"sh(
    for path in {b,c}/latest; do
      perl -e 'unlink($ARGV[0]), symlink("target", $ARGV[0]) until -e "stop"' $path &
    done
    trap 'touch stop; wait' EXIT
    perl -e 'open(F, ">a/latest") or die $! for 1..800'
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
