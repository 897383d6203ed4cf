// The kernel's view of a directory that is in use while another mount moves it.
#include <gtest/gtest-spi.h>
#include <linux/fuse.h>
#include <sys/inotify.h>
#include <sys/syscall.h>

#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

// coreutils' pwd would hide a failure of getcwd.
constexpr auto kMovedShotScript = R"sh(
  a=$PWD/a b=$PWD/b
  expect_directory() {
    test "$(readlink /proc/self/cwd)" = "$1"
    test "$(stat -c %i ..)" = "$(stat -c %i "$(dirname "$1")")"
  }
  mkdir -p "$a"/{wip/{shot/scratch,cache},final/cache}
  touch "$a"/{wip,final}/cache/file
  cd "$a"/wip/shot
  mv "$b"/wip/shot "$b"/final/shot
  ls "$a"/final/shot
  expect_directory "$a"/final/shot
  rm ../cache/*
  test -e "$b"/wip/cache/file

  # The old name is reused.
  mv "$b"/final/shot "$b"/wip/approved; mkdir "$b"/final/shot
  ls "$a"/final/shot "$a"/wip/approved
  expect_directory "$a"/wip/approved

  # The first lookup of the new path is part of a rename, which holds the kernel's rename lock.
  mv "$b"/wip/approved "$b"/final/approved
  mv -T "$a"/final/approved "$a"/wip/cache/shot
  if test -v is_uninspectable; then ls "$a"/wip/cache/shot; fi
  expect_directory "$a"/wip/cache/shot

  # The ancestors become descendants, and are looked up before the shot's new path.
  mv "$b"/wip/cache/shot "$b"/delivery
  mv "$b"/wip/cache "$b"/delivery; mv "$b"/wip "$b"/delivery/cache
  ls cache/wip
  expect_directory "$a"/delivery
  find .
  cd cache/wip
  expect_directory "$a"/delivery/cache/wip
)sh";

// No command uses mount `a` while it waits. The limit only keeps a failure from hanging.
constexpr auto kIdleShellScript = R"sh(
  a=$PWD/a b=$PWD/b
  wait_for_directory() {
    for _ in $(seq 300); do
      test "$(readlink /proc/self/cwd)" = "$1" && return
      sleep 0.1
    done
    false
  }
  mkdir -p "$b"/{wip/shot/scratch,final}
  cd "$a"/wip/shot/scratch
  sleep 3  # The lease expires.
  mv "$b"/wip/shot "$b"/final/approved
  wait_for_directory "$a"/final/approved/scratch
  mv "$b"/final "$b"/delivery; mkdir "$b"/final
  wait_for_directory "$a"/delivery/approved/scratch
  mv "$b"/delivery/approved/scratch "$b"/wip
  wait_for_directory "$a"/wip/scratch
)sh";

// Requires `config`, the path of the client's configuration.
constexpr auto kHeldRenameMutexScript = R"sh(
  mkdir c
  reelfs mount --foreground --config "$config" --busy-poll 0 c &>/dev/null &
  daemon_pid=$!
  until mountpoint -q c; do kill -0 $daemon_pid; sleep 0.05; done
  trap 'kill -CONT $daemon_pid; umount c' EXIT
  (cd c; move_stress blocked ../a ../b $daemon_pid)
)sh";

class MovedDirectoryTest : public MountSemanticsTest {};

TEST_F(MovedDirectoryTest, WorkingDirectoryFollowsTheMove) {
  EXPECT_TRUE(run_script(std::string("set -x") + kMovedShotScript));
}

TEST_F(MovedDirectoryTest, WorkingDirectoryFollowsWithoutALookup) {
  EXPECT_TRUE(run_script(kIdleShellScript));
}

TEST_F(GuestMountTest, WorkingDirectoryFollowsWithoutALookup) {
  EXPECT_TRUE(run_in_guest(kIdleShellScript));
}

TEST_F(MovedDirectoryTest, CallerOutsideTheDaemonsPidNamespaceFollowsTheMove) {
  EXPECT_TRUE(run_script(std::string(R"sh(
    set -x
    umount a
    unshare --pid --fork reelfs mount --foreground --config cluster/client.toml a &>/dev/null &
    until mountpoint -q a; do kill -0 $!; sleep 0.05; done
    is_uninspectable=1
  )sh") + kMovedShotScript));
}

TEST_F(MovedDirectoryTest, RenameOntoItselfOutsideTheDaemonsPidNamespaceKeepsTheDirectory) {
  EXPECT_TRUE(run_script(R"sh(
    umount a
    unshare --pid --fork reelfs mount --foreground --config cluster/client.toml a &>/dev/null &
    until mountpoint -q a; do kill -0 $!; sleep 0.05; done
    for show in show{1..5}; do
      mkdir -p b/$show/old; touch b/$show/old/frame
      perl -e '$show = shift; open(D, "a/$show/old") && rename("b/$show/old", "b/$show/shot") &&
        rename("a/$show/shot", "a/$show/shot") && mkdir("a/$show/shot/new") or die $!' $show
      test "$(ls -m a/$show/shot)" = "frame, new"
    done
  )sh"));
}

// tar opens each directory with O_PATH to set its mode.
TEST_F(MovedDirectoryTest, WorkingDirectoryFollowsAfterManyPathDescriptors) {
  EXPECT_TRUE(run_script(fmt::format("open_flags={}", O_PATH) + R"sh(
    a=$PWD/a b=$PWD/b
    mkdir -p "$b"/{wip/shot,final,archive}
    cd "$a"/wip/shot
    seq -f "$a/archive/%g" 2100 | xargs -d '\n' -n 300 -P 7 perl -e '
      $flags = shift;
      mkdir($_) && sysopen(F, $_, $flags) or die $! for @ARGV' $open_flags
    mv "$b"/wip/shot "$b"/final
    for _ in $(seq 300); do
      test "$(readlink /proc/self/cwd)" = "$a"/final/shot && exit
      sleep 0.1
    done
    false
  )sh"));
}

// The daemon of mount `c` is in a user namespace, so it may not read the stacks of its callers.
class UnreadableStackTest : public MountSemanticsTest {
 protected:
  [[nodiscard]] Outcome run_with_mount(const std::string& script) const {
    return run_script(R"sh(unshare --map-root-user --mount bash -ex <<'SCRIPT'
      mkdir c
      REELFS_DELAY_DIRECTORY=$PWD LD_PRELOAD=)sh" DELAYED_MESSAGE_LIBRARY R"sh( \
        reelfs mount --config cluster/client.toml c </dev/null
      trap 'rm -f delay-* delayed; umount -l c' EXIT
    )sh" + script + "\nSCRIPT");
  }
};

// The moved `show` makes the kernel repeat the call, which then looks up the replaced `out` twice.
TEST_F(UnreadableStackTest, RepeatedRenameIntoAReplacedParentKeepsInnerMounts) {
  EXPECT_TRUE(run_with_mount(R"sh(
    mkdir -p c/{work/cache,active/show/out,archive} b/next bind_source
    touch bind_source/marker
    mount --bind bind_source c/work/cache
    mv b/active/show b/archive; mv -T b/next b/archive/show/out
    perl -e 'rename("c/work", "c/archive/show/out/work") or die $!'
    test -e c/archive/show/out/work/cache/marker
  )sh"));
}

// The jobs' getattrs under the kernel's locks look like those of a path walk. A wrong guess costs
// the whole timeout of 5 s.
TEST_F(UnreadableStackTest, JobsThatHoldLocksDoNotStallTheRelocation) {
  EXPECT_TRUE(run_with_mount(R"sh(
    mkdir -p c/{0/shot,1}
    for job in 1 2 3 4; do
      perl -e '($top, $job) = @ARGV;
        chdir("c/0/shot") or die $!;
        until (-e "$top/stop") {
          $start_time = time;
          open(F, ">$job") && close(F) && rename($job, "../$job") or print "error: $!\n";
          print "stall\n" if time - $start_time >= 5;
          rename("$top/started-$job", "$top/finished-$job");
          rename("$top/requested-$job", "$top/started-$job");
        }' "$PWD" $job >>failures &
      job_ids+=($!)
    done
    for round in {0..9}; do
      touch requested-{1..4}
      for job in 1 2 3 4; do until rm finished-$job 2>/dev/null; do sleep 0.01; done; done
      mv b/$((round % 2))/shot b/$((1 - round % 2))
    done
    touch stop; wait "${job_ids[@]}"
    cat failures; test ! -s failures
  )sh"));
}

// The check is expected to fail: only the stack tells the destination from a step of the path walk.
TEST_F(UnreadableStackTest, KnownIssueRepeatedRenameOntoItselfIsNotStale) {
  ASSERT_TRUE(run_with_mount(
      fmt::format("reply_length={}", sizeof(fuse_out_header) + sizeof(fuse_entry_out)) + R"sh(
    mkdir -p c/parent/name; mv b/parent/name b/name
    touch delay-$reply_length
    perl -e 'rename("c/name", "c/name") or print $! + 0' >error_number &
    while kill -0 $! 2>/dev/null; do
      test -e delayed || { sleep 0.01; continue; }
      mkdir b/next; mv -T b/next b/name
      touch delay-$reply_length; rm delayed
    done
    wait $!
  )sh"));
  const std::string error_number = read_file_text(open_file("error_number", O_RDONLY));
  if (error_number.empty()) GTEST_SKIP() << "a background lookup has consumed the delay";
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(error_number, std::to_string(ESTALE)), "error_number");
}

class TemporaryNameTest : public MountSemanticsTest {
 protected:
  // The Perl code `call` looks up the new path of a directory that the script has open. While each
  // reply to a lookup is withheld, the script reads its path. It fails if that has a temporary
  // name.
  [[nodiscard]] Outcome check_paths_during(const std::string& call) const {
    return run_script(fmt::format("call='{}' reply_length={}", call,
                                  sizeof(fuse_out_header) + sizeof(fuse_entry_out)) +
                      R"sh(
      top=$PWD
      mkdir -p c b/{wip/shot,final}
      # Without a cache, the directory does not follow by itself.
      sed '1i metadata_cache_mib = 0' cluster/client.toml >cluster/uncached.toml
      REELFS_DELAY_DIRECTORY=$top LD_PRELOAD=)sh" DELAYED_MESSAGE_LIBRARY R"sh( \
        reelfs mount --config cluster/uncached.toml c
      trap 'rm -f delay-$reply_length delayed; exec 3<&-; umount -l c' EXIT
      exec 3<c/wip/shot
      mv b/wip/shot b/final
      touch delay-$reply_length
      perl -e '$path = "c/final/shot";'"$call"' or die $!' &
      while kill -0 $! 2>/dev/null; do
        test -e delayed || { sleep 0.01; continue; }
        readlink /proc/self/fd/3 >>paths
        touch delay-$reply_length; rm delayed
      done
      wait $!
      rm -f delay-$reply_length delayed
      path=$(grep -m 1 reelfs-moving paths) || exit 0
      mkdir -p "$path"/frames
      exit 1
    )sh");
  }
};

TEST_F(TemporaryNameTest, WatchOfTheNewPathShowsNoTemporaryName) {
  EXPECT_TRUE(check_paths_during(fmt::format("syscall({}, syscall({}), $path, {}) > 0",
                                             SYS_inotify_add_watch, SYS_inotify_init, IN_CREATE)));
}

// The mount treats open_tree like the call of a process that it cannot inspect.
TEST_F(TemporaryNameTest, KnownIssueUnknownCallShowsNoTemporaryName) {
  const Outcome outcome =
      check_paths_during(fmt::format("syscall({}, {}, $path, 0) >= 0", SYS_open_tree, AT_FDCWD));
  if (outcome) GTEST_SKIP() << "the mount has replied with an alias";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "File name too long");
}

TEST_F(MovedDirectoryTest, HandlesFollowBesideLocalRenames) {
  EXPECT_TRUE(run_script("move_stress follow a b 120"));
}

TEST_F(MovedDirectoryTest, LookupsWaitWhileARenameHoldsTheMutex) {
  EXPECT_TRUE(run_script(std::string("config=cluster/client.toml") + kHeldRenameMutexScript));
}

TEST_F(MovedDirectoryTest, LookupsWaitIfAnotherMountForbidsSymbolicLinks) {
  ASSERT_TRUE(run_script("mount -o remount,bind,nosymfollow b"));
  EXPECT_TRUE(run_script(std::string("config=cluster/client.toml") + kHeldRenameMutexScript));
}

TEST_F(GuestMountTest, LookupsWaitWhileARenameHoldsTheMutex) {
  EXPECT_TRUE(
      run_in_guest(std::string("config=$OLDPWD/cluster/client.toml") + kHeldRenameMutexScript));
}

TEST_F(MovedDirectoryTest, ExclusiveCreateFindsADirectoryThatHasReplacedAFile) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir -p a/{wip/shot,final}
    touch a/final/shot
    exec 3<a/wip/shot
    rm b/final/shot; mv b/wip/shot b/final
    timeout -s KILL 60 dd if=/dev/null of=a/final/shot conv=excl 2>&1 || true
    test "$(readlink /proc/self/fd/3)" = "$PWD"/a/final/shot
  )sh",
                         "File exists"));
}

TEST_F(MovedDirectoryTest, DaemonThatMayNotOpenFileHandlesFollowsMoves) {
  EXPECT_TRUE(run_script(R"sh(
    umount a
    setpriv --bounding-set -dac_read_search reelfs mount --config cluster/client.toml a
    move_stress follow a b 36
  )sh"));
}

TEST_F(MovedDirectoryTest, MountThatForbidsSymbolicLinksFollowsTheMove) {
  EXPECT_TRUE(run_script(std::string("mount -o remount,bind,nosymfollow a") + kMovedShotScript));
}

TEST_F(MovedDirectoryTest, ConcurrentMovesCauseNoErrorAndConverge) {
  EXPECT_TRUE(run_script("move_stress shuffle a b 150"));
}

TEST_F(MovedDirectoryTest, RelocationDoesNotRestoreAnOldModeOfTheParent) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir b/{old,new,x,y}; chown 9 b/new
    repeat_calls() { perl -e "until (-e 'stop') { $1 }" & }
    for name in 1 2 3; do
      mkdir b/old/$name; touch b/x/$name
      repeat_calls "rename('a/x/$name', 'a/y/$name'); rename('a/y/$name', 'a/x/$name')"
      repeat_calls "rename('b/old/$name', 'b/new/$name'); stat('a/new/$name');
                    rename('b/new/$name', 'b/old/$name'); stat('a/old/$name')"
    done
    trap 'touch stop; wait' EXIT
    perl -e 'open(A, "a/new") && chdir(A) or die $!; $> = 9;
      for (1..300) { chmod(0666, \*A) && stat(A) && chmod(0777, \*A) && stat(".") or die $! }'
  )sh"));
}

TEST_F(MovedDirectoryTest, RemovedReadOnlyDirectoryGivesEnoentBesideAStat) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir -m 777 b/shot; mkdir -m 555 b/shot/removed; install -m 666 /dev/null b/shot/frame
    top=$PWD; cd a/shot/removed; rmdir "$top/b/shot/removed"
    perl -e 'stat(".") until -e $ARGV[0]' "$top/stop" &
    trap 'touch "$top/stop"; wait' EXIT
    perl -e '$> = 9;
      sub expect_enoent { !$_[0] && $!{ENOENT} or die "$_[1]: $!" }
      for (1..100) {
        expect_enoent(rename("../frame", "frame"), "rename");
        expect_enoent(link("../frame", "frame"), "link");
        expect_enoent(mkdir("frame"), "mkdir");
        expect_enoent(scalar(open(F, ">frame")), "open");
      }
      open(F, ">../next") && rename("../next", "../frame") or die $!'
  )sh"));
}

TEST_F(GuestMountTest, DirectoriesFollowRemoteMoves) {
  EXPECT_TRUE(run_in_guest(std::string(R"sh(
    test -e /proc/self/syscall || is_uninspectable=1
    mkdir a/{follow,shuffle}
    test -v is_uninspectable || move_stress follow {a,b}/follow 24
    move_stress shuffle {a,b}/shuffle 20
  )sh") + kMovedShotScript));
}

// Defines start_job, which takes a user and a directory of mount `a`, and wait_for_job_directory.
constexpr auto kIdleJobScript = R"sh(
  chmod 755 .
  trap 'kill $(jobs -p)' EXIT
  wait_for_job_directory() {
    for _ in $(seq 300); do
      test "$(readlink /proc/$1/cwd)" = "$PWD/a/$2" && return
      sleep 0.1
    done
    false
  }
  start_job() {
    setpriv --reuid $1 env -C a/$2 sleep 300 &
    wait_for_job_directory $! $2
  }
)sh";

TEST_F(MovedDirectoryTest, WorkingDirectoryFollowsWithTheRightsOfALaterUser) {
  EXPECT_TRUE(run_script(std::string(kIdleJobScript) + kSquashRootScript + R"sh(
    mkdir -p b/incoming/shot; install -d -o 4001 -m 700 b/private
    start_job 4002 incoming/shot
    start_job 4001 incoming/shot
    mv b/incoming/shot b/private/approved
    wait_for_job_directory $! private/approved
  )sh"));
}

TEST_F(MovedDirectoryTest, WorkingDirectoryFollowsIntoAParentThatItsUserCannotSearch) {
  EXPECT_TRUE(run_script(std::string(kIdleJobScript) + R"sh(
    mkdir -p b/active/shot; mkdir -m 700 b/archive b/archive/season
    start_job 4001 active/shot
    mv b/active/shot b/archive
    wait_for_job_directory $! archive/shot
    mv b/archive/shot b/archive/season/approved
    wait_for_job_directory $! archive/season/approved
  )sh"));
}

TEST_F(MovedDirectoryTest, WorkingDirectoryFollowsThroughPrivateParentsWithRootSquashing) {
  EXPECT_TRUE(run_script(std::string(kIdleJobScript) + R"sh(
    mkdir -p b/show/active/shot; mkdir -m 700 b/show/archive{,/season}
    # The listing of this parent has several pages.
    (cd b/show/archive/season; seq 2200 | xargs -P 8 -n 100 touch)
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 --read-write
    reelfs issue-credentials --directory cluster --name worker --export /show \
      --output-directory worker
    umount a
    reelfs mount --config worker/client.toml a
    start_job 4001 active/shot
    old_path=active/shot
    for path in archive/shot archive/season/approved archive/season/final active/shot; do
      mv b/show/$old_path b/show/$path
      wait_for_job_directory $! $path
      old_path=$path
    done
  )sh"));
}

// The name cannot be leased during more checks than the mount makes at its highest rate.
TEST_F(MovedDirectoryTest, WorkingDirectoryFollowsAfterItsParentWasPrivate) {
  EXPECT_TRUE(run_script(std::string(kIdleJobScript) + kSquashRootScript + R"sh(
    mkdir -p b/{wip/shot,final}
    start_job 4001 wip/shot
    chmod 700 b/wip; sleep 13; chmod 755 b/wip
    mv b/wip/shot b/final
    wait_for_job_directory $! final/shot
  )sh"));
}

TEST_F(MovedDirectoryTest, RenameThroughADescriptorSeesItsCurrentAncestors) {
  ASSERT_TRUE(run_script("mkdir -p a/{first/child/take,second/child/take}"));
  const FileDescriptor first = open_file("a/first/child/take", O_RDONLY);
  const FileDescriptor second = open_file("a/second/child", O_PATH);
  ASSERT_TRUE(run_script("mv b/first/child b/child1; mv b/second/child b/child2"));
  EXPECT_EQ(get_error_number(
                renameat(second.get_value(), "take", AT_FDCWD, get_path("a/second").c_str())),
            0);
  EXPECT_EQ(
      get_error_number(renameat(AT_FDCWD, get_path("a/first").c_str(), first.get_value(), "first")),
      0);
}

TEST_F(MovedDirectoryTest, PollersOfTheOldPathKeepTheMountsInsideAMovedDirectory) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir -p b/{wip/shot{1..16}/cache,final}
    parents=(wip final)
    for index in {1..16}; do
      mount -t tmpfs tmpfs a/wip/shot$index/cache
      new_path=${parents[index % 2]}/approved$index
      perl -e '($old_path, $new_path) = @ARGV;
        for (1..4) {
          next if fork;
          1 while -e "a/$old_path";
          -e "a/$old_path" || !$!{ENOENT} and die "stat: $!" for 1..100;
          exit;
        }
        rename("b/$old_path", "b/$new_path") or die $!;
        $? and die while wait > 0' wip/shot$index $new_path
      umount a/$new_path/cache
    done
  )sh"));
}

TEST_F(MovedDirectoryTest, LookupOfTheOldPathKeepsTheMountsInsideAMovedDirectory) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir -p b/{wip/shot/cache,final}
    mount -t tmpfs tmpfs a/wip/shot/cache
    touch a/wip/shot/cache/simulation
    sleep 1
    perl -e 'rename("b/wip/shot", "b/final/shot") && !-e "a/wip/shot" && $!{ENOENT} or die $!'
    test -e a/final/shot/cache/simulation
    umount a/final/shot/cache
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
