// Calls whose lookups the mount answers by itself have the usual results after remote changes.
#include <sys/inotify.h>

#include <array>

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

// After some creates, mount `a` assumes that the next name is absent too.
constexpr auto kExistingNameScript = R"sh(
  chmod 755 .
  mkdir -m 777 b/out b/out/directory; mkdir -m 755 b/locked
  for path in out/{truncated,private,target} locked/shared; do echo old >b/$path; done
  chmod 666 b/locked/shared; chmod 600 b/out/private; ln -s target b/out/link
  chown 9 b/locked; mkdir -m 755 b/other; echo old >b/other/shared; chmod 666 b/other/shared
  mkdir b/bound bound; echo old >b/bound/file
  after_creates() {
    perl -e 'open(F, ">a/out/new$$-$_") or die $! for 1..$ARGV[0]' $1
    "${@:2}"
  }
  write_as() {
    perl -e '$> = shift; print open(F, shift) && print(F "new") && close(F) ? "ok" : $!' "$@"
  }
  # The kernel refuses these creates without a request.
  test "$(after_creates 2 write_as 9 '>a/other/shared')" = ok
  after_creates 2 setpriv --bounding-set -dac_override sh -c 'echo new >a/locked/shared'
  test "$(cat b/other/shared b/locked/shared)" = newnew
  mount --bind -o ro a/bound bound
  after_creates 2 perl -MFcntl -e 'sysopen(F, "bound/file", O_RDONLY | O_CREAT) or die $!'
  umount bound

  # Each wrong prediction raises the number of creates that the next one needs.
  test "$(after_creates 2 write_as 0 '>a/out/truncated')$(cat b/out/truncated)" = oknew
  test "$(after_creates 70 write_as 9 '>a/out/private')$(cat b/out/private)" = "Permission deniedold"
  test "$(after_creates 200 write_as 0 '>a/out/link')$(cat b/out/target)" = oknew
  test "$(after_creates 460 write_as 0 '>a/out/directory')" = "Is a directory"
)sh";

TEST_F(MountSemanticsTest, OpenAfterManyCreatesFindsAnExistingName) {
  EXPECT_TRUE(run_script(std::string("set -x") + kExistingNameScript));
}

TEST_F(InspectableGuestMountTest, OpenAfterManyCreatesFindsAnExistingName) {
  EXPECT_TRUE(run_in_guest(kExistingNameScript));
}

TEST_F(MountSemanticsTest, OpenOfAnExistingFileAfterCreatesSendsNoCreateEvent) {
  ASSERT_TRUE(run_script("echo old >b/existing; for name in 1 2 3; do echo >a/$name; done"));
  const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(events.get_value(), get_path("a").c_str(), IN_CREATE), 0);
  EXPECT_EQ(read_file_text(open_file("a/existing")), "old\n");
  std::array<char, 4096> buffer{};
  EXPECT_EQ(get_error_number(read(events.get_value(), buffer.data(), buffer.size())), EAGAIN);
}

TEST_F(MountSemanticsTest, RenameOfANewFileSeesRemoteChangesOfItsName) {
  EXPECT_TRUE(run_script(std::string("set -x") + kChangedSourceScript));
}

TEST_F(MountSemanticsTest, MissIsNotReusedByTheNextCall) {
  EXPECT_TRUE(run_script(kRepeatedMissScript));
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
