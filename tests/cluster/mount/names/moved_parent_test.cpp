// `..` directly after another mount has moved a directory.
#include <thread>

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

constexpr auto kInvisibleCallerScript = R"sh(
  umount a
  unshare --pid --fork reelfs mount --foreground --config cluster/client.toml a &>/dev/null &
  until mountpoint -q a; do kill -0 $!; sleep 0.05; done
)sh";

constexpr auto kUncachedMountScript = R"sh(
  umount a
  sed '1i metadata_cache_mib = 0' cluster/client.toml >cluster/uncached.toml
  reelfs mount --config cluster/uncached.toml a
)sh";

// The node id of an alias has its top bit set, and begins the file handle.
bool is_alias_descriptor(const FileDescriptor& file) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer = {};
  auto* handle = new (buffer.data()) file_handle{.handle_bytes = MAX_HANDLE_SZ};
  int mount_id = 0;
  return name_to_handle_at(file.get_value(), "", handle, &mount_id, AT_EMPTY_PATH) == 0 &&
         (buffer[sizeof(file_handle) + 3] & 0x80) != 0;
}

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
  EXPECT_TRUE(run_script(std::string(kInvisibleCallerScript) + kParentAfterMoveScript));
}

TEST_F(MovedParentTest, ParentIsCurrentWithoutAMetadataCache) {
  EXPECT_TRUE(run_script(std::string(kUncachedMountScript) + kParentAfterMoveScript));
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

// A lookup gets an alias if the local renames hold the kernel's rename mutex at that instant.
TEST_F(MovedParentTest, ParentOfAnAliasIsCurrentAfterAnotherMove) {
  ASSERT_TRUE(run_script(std::string(kInvisibleCallerScript) + R"sh(
    mkdir -p a/{0/shot,1,x,y}; printf 0 >b/0/index; printf 1 >b/1/index; touch b/x/file
  )sh"));
  const auto rename_path = [&](const char* source, const char* destination) {
    return rename(get_path(source).c_str(), get_path(destination).c_str());
  };
  std::atomic<bool> is_renaming = false;
  const std::jthread renamer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); usleep(100)) {
      if (is_renaming && rename_path("a/x/file", "a/y/file") == 0)
        rename_path("a/y/file", "a/x/file");
    }
  });
  int alias_count = 0;
  for (int round = 0; round < 1000 && alias_count < 3; ++round) {
    ASSERT_EQ(rename_path("b/0/shot", "b/1/shot"), 0);
    is_renaming = true;
    const FileDescriptor shot = open_file("a/1/shot", O_PATH);
    is_renaming = false;
    ASSERT_EQ(rename_path("b/1/shot", "b/0/shot"), 0);
    const FileDescriptor file(openat(shot.get_value(), "../index", O_RDONLY | O_CLOEXEC));
    ASSERT_EQ(read_file_text(file), "0") << "round=" << round;
    alias_count += is_alias_descriptor(shot) ? 1 : 0;
  }
  if (alias_count == 0) GTEST_SKIP() << "no lookup has overlapped a rename";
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

// Only root may list `drop`, so the mount cannot read the new name.
TEST_F(MovedParentTest, ParentIsCurrentWithoutTheNameOfTheDirectory) {
  EXPECT_TRUE(run_script(std::string(kSquashRootScript) + R"sh(
    b=$PWD/b
    mkdir -m 777 b/{old,old/shot}; mkdir -m 711 b/drop; mkdir -m 777 b/drop/secret
    cd a/old/shot
    mv "$b"/old/shot "$b"/drop/secret
    echo job >../result
    test -e "$b"/drop/secret/result
    [[ $(readlink /proc/self/cwd) == */a/drop/.reelfs-private-*/shot ]]
    mv "$b"/drop/secret/shot "$b"/drop/approved
    test "$(cat ../secret/result)" = job
    [[ $(readlink /proc/self/cwd) == */a/drop/.reelfs-private-* ]]
  )sh"));
}

// The check is expected to fail, because the servers cannot tell this inode number from a guess.
TEST_F(MovedParentTest, KnownIssueWorkingDirectoryHasItsNameInAPrivateParentOfTheWholeTree) {
  ASSERT_TRUE(run_script(std::string(kSquashRootScript) + R"sh(
    mkdir -p b/active/shot; mkdir -m 700 b/archive
    exec 9<a/active/shot
    mv b/active/shot b/archive/approved
    test -d /proc/self/fd/9/.
    path=$(readlink /proc/self/fd/9)
    [[ $path == */a/archive/* ]]
    printf %s "${path##*/}" >name
  )sh"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_file_text(open_file("name")), "approved"), "shot");
}

// Without a cache, the mount does not see the directories before they are reclaimed.
TEST_F(MovedParentTest, ReclaimedDirectoryDoesNotLeadToAFormerParent) {
  EXPECT_TRUE(run_script(std::string(kUncachedMountScript) + R"sh(
    mkdir -p b/{old/{shot,local},top,new}
    exec 7<a/old/local 8<a/top 9<a/old/shot
    rmdir a/old/local
    mv b/old/shot b/top b/new
    rmdir b/new/{shot,top}
    for descriptor in 7 8 9; do
      while getfattr -d /proc/self/fd/$descriptor; do sleep 0.2; done
      echo job >/proc/self/fd/$descriptor/../result$descriptor || true
    done
    test "$(find b -type f)" = b/old/result7
    test "$(stat -L -c %h /proc/self/fd/9)" = 0
  )sh"));
}

TEST_F(MovedParentTest, ReclaimedWorkingDirectoryKeepsItsFinalParent) {
  EXPECT_TRUE(run_script(R"sh(
    b=$PWD/b
    mkdir -p b/old/shot; touch b/old/result
    cd a/old/shot
    rmdir "$b"/old/shot
    while getfattr -d /proc/self/cwd; do sleep 0.2; done
    test -e ../result
  )sh"));
}

// The daemon reaches its mount only through the mount point.
TEST_F(MovedParentTest, DetachedMountRefusesOnlyTheFormerParent) {
  EXPECT_TRUE(run_script(R"sh(
    top=$PWD
    mkdir -p c b/{old/shot,new}
    reelfs mount --config cluster/client.toml c
    cd c/old/shot
    umount -l "$top"/c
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
