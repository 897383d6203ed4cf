// `..` directly after another mount has moved a directory.
#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

// move_and_write renames a path of mount `b`, and at once writes to a path. Each check begins with
// a shot in `old`, and expects that the write reaches `new`.
constexpr auto kParentAfterMoveScript = R"sh(
  a=$PWD/a b=$PWD/b
  move_and_write() {
    perl -e '($old, $new, $path) = @ARGV;
      rename($old, $new) && open(F, ">$path") && print(F "job") && close(F) or die $!' \
      "$b/$case/old/shot" "$b/$case/new/$1" "$2"
    test "$(cat "$b/$case"/{old,new}/result)" = approvedjob
  }
  for case in directory ancestor symlink descriptor; do
    mkdir -p "$b"/$case/{old/shot/render,new}
    printf approved >"$b"/$case/old/result
  done
  ln -s ../result "$b"/symlink/old/shot/link
  (case=directory; cd "$a"/$case/old/shot; move_and_write shot ../result)
  (case=ancestor; cd "$a"/$case/old/shot/render; move_and_write renamed ../../result)
  (case=symlink; cd "$a"/$case/old/shot; move_and_write shot link)
  (case=descriptor; exec 9<"$a"/$case/old/shot; move_and_write renamed /proc/self/fd/9/../result)
)sh";

class MovedParentTest : public MountSemanticsTest {};

TEST_F(MovedParentTest, ParentIsCurrentDirectlyAfterAMove) {
  EXPECT_TRUE(run_script(kParentAfterMoveScript));
}

TEST_F(GuestMountTest, ParentIsCurrentDirectlyAfterAMove) {
  EXPECT_TRUE(run_in_guest(kParentAfterMoveScript));
}

TEST_F(InspectableGuestMountTest, ParentIsCurrentDirectlyAfterAMove) {
  EXPECT_TRUE(run_in_guest(kParentAfterMoveScript));
}

TEST_F(MovedParentTest, ParentIsCurrentForACallerOutsideTheDaemonsPidNamespace) {
  EXPECT_TRUE(run_script(std::string(R"sh(
    umount a
    unshare --pid --fork reelfs mount --foreground --config cluster/client.toml a &>/dev/null &
    until mountpoint -q a; do kill -0 $!; sleep 0.05; done
  )sh") + kParentAfterMoveScript));
}

TEST_F(MovedParentTest, ParentIsCurrentWithoutAMetadataCache) {
  EXPECT_TRUE(run_script(std::string(R"sh(
    umount a
    sed '1i metadata_cache_mib = 0' cluster/client.toml >cluster/uncached.toml
    reelfs mount --config cluster/uncached.toml a
  )sh") + kParentAfterMoveScript));
}

// No getattr follows the lookup of an open with O_PATH, so the next call seems to continue its
// walk.
TEST_F(MovedParentTest, ParentOfAPathDescriptorIsCurrentAfterEachMove) {
  ASSERT_TRUE(run_script("mkdir -p b/0/shot b/1; printf 0 >b/0/index; printf 1 >b/1/index"));
  for (int round = 0; round < 20; ++round) {
    const FileDescriptor shot = open_file(fmt::format("a/{}/shot", round % 2), O_PATH);
    const int index = 1 - round % 2;
    ASSERT_EQ(rename(get_path(fmt::format("b/{}/shot", round % 2)).c_str(),
                     get_path(fmt::format("b/{}/shot", index)).c_str()),
              0);
    const FileDescriptor file(openat(shot.get_value(), "../index", O_RDONLY | O_CLOEXEC));
    ASSERT_EQ(read_file_text(file), std::to_string(index)) << "round=" << round;
  }
}

TEST_F(MovedParentTest, PrivateParentRefusesTheWriteWithRootSquashing) {
  EXPECT_TRUE(run_script(std::string(kSquashRootScript) + R"sh(
    mkdir -m 777 b/{old,old/shot,new}; mkdir -m 700 b/archive b/archive/season
    exec 9<a/old/shot
    write_result() {
      perl -e 'chdir("/proc/self/fd/9") or die $!; $> = 4001; open(F, ">../result") or print $!'
    }
    mv b/old/shot b/archive/season/approved
    test "$(write_result)" = "Permission denied"
    mv b/archive/season/approved b/new/shot
    write_result
    test -e b/new/result -a ! -e b/old/result
  )sh"));
}

// The daemon reaches its mount only through the mount point.
TEST_F(MovedParentTest, DetachedMountRefusesOnlyTheFormerParent) {
  EXPECT_TRUE(run_script(R"sh(
    top=$PWD
    mkdir -p b/{old/shot,new}
    cd a/old/shot
    umount -l "$top"/a
    mv "$top"/b/old/shot "$top"/b/new
    echo frame >frame.tmp; mv frame.tmp frame
    test "$(cat frame)" = frame
    echo job 2>&1 >../result || true
    test ! -e "$top"/b/old/result
  )sh",
                         "Stale file handle"));
}

}  // namespace
}  // namespace reelfs::cluster_test
