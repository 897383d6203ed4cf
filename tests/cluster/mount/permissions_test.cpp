// Permission checks that only the kernel can make, and their coherence between mounts.
#include <sys/fsuid.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <functional>
#include <future>

#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

class MountPermissionsTest : public MountSemanticsTest {
 protected:
  // Returns the errno of `call` in a thread of a user who owns no file.
  static int call_as_other_user(const std::function<int()>& call) {
    return std::async(std::launch::async,
                      [&] {
                        setfsuid(4001);
                        return get_error_number(call());
                      })
        .get();
  }
};

TEST_F(MountPermissionsTest, WatchingADirectoryNeedsReadPermission) {
  ASSERT_TRUE(run_script("mkdir -m 700 a/private; mkdir -m 755 a/public; chmod 755 ."));
  const FileDescriptor watcher(inotify_init1(IN_CLOEXEC));
  const auto watch_directory = [&](const std::string& path) {
    return call_as_other_user(
        [&] { return inotify_add_watch(watcher.get_value(), get_path(path).c_str(), IN_CREATE); });
  };
  EXPECT_EQ(watch_directory("a/public"), 0);
  EXPECT_EQ(watch_directory("a/private"), EACCES);
}

TEST_F(MountPermissionsTest, OpeningADeviceNeedsPermission) {
  EXPECT_TRUE(run_script(R"sh(
    mount --internal-only -o remount,bind,dev a
    mknod -m 600 a/private c 1 3; mknod -m 644 a/public c 1 3
    cd a
    setpriv --reuid 4001 cat public
    setpriv --reuid 4001 cat private || true
  )sh",
                         "private: Permission denied"));
}

// faccessat sends the servers no request, so only the kernel's copy of the mode decides.
TEST_F(MountPermissionsTest, RemoteChangeOfTheModeAppliesAtOnce) {
  ASSERT_TRUE(run_script("mkdir a/directory; touch a/file"));
  const FileDescriptor root = open_file("a", O_PATH);
  for (const std::string name : {"directory", "file"}) {
    const FileDescriptor handle = open_file("a/" + name, O_PATH);
    const auto check_handle = [&] {
      return faccessat(handle.get_value(), "", R_OK, AT_EACCESS | AT_EMPTY_PATH);
    };
    const auto check_path = [&] {
      return faccessat(root.get_value(), name.c_str(), R_OK, AT_EACCESS);
    };
    // The first change then finds the attributes cached under a lease.
    ASSERT_TRUE(run_script("for _ in {1..15}; do stat a/" + name + "; sleep 0.1; done"));
    for (int round = 0; round < 20; ++round) {
      const bool is_readable = round % 2 == 1;
      ASSERT_EQ(chmod(get_path("b/" + name).c_str(), is_readable ? 0755 : 0700), 0);
      EXPECT_EQ(round % 4 < 2 ? call_as_other_user(check_handle) : call_as_other_user(check_path),
                is_readable ? 0 : EACCES);
    }
  }
}

// Alternates grants and revocations on mount `b` while other processes use the inode on mount `a`.
// Only the kernel decides access(2), for the real user id 9.
constexpr auto kConcurrentPermissionChangeScript = R"sh(
  chmod 755 .; mkdir b/directory; touch b/{file,written}
  repeat_call() { perl -e "open(F, '$1', 'a/$name') or die; $2 until -e 'stop'" & pids+=($!); }
  cpu_index=$(cut -d ' ' -f 39 /proc/self/stat)
  trap 'touch stop' EXIT
  for name in directory file written; do
    pids=()
    # These share one CPU with SCHED_IDLE, which delays the kernel's processing of their replies.
    for _ in {1..6}; do
      repeat_call '<' 'stat(F), grep(0, 1..rand(3000))'
      taskset --cpu-list --pid $cpu_index $! >/dev/null; chrt --idle --pid 0 $!
    done
    if [[ $name == written ]]; then repeat_call '+<' 'syswrite(F, 1)'; fi
    perl -MPOSIX -e '($name, $round_count) = @ARGV; $< = 9; $grant_count = $denial_count = 0;
      open(F, "a/$name") or die $!;
      for (1..$round_count) {
        $path = $_ % 4 ? "/proc/self/fd/" . fileno(F) : "a/$name";
        chmod(0400, "b/$name") or die $!; ++$grant_count if access($path, R_OK);
        chown(9, 0, "b/$name") or die $!; ++$denial_count unless access($path, R_OK);
        chown(0, 0, "b/$name") or die $!; ++$grant_count if access($path, R_OK);
        chmod(0444, "b/$name") or die $!; ++$denial_count unless access($path, R_OK);
      }
      die "$name: $grant_count wrong grants, $denial_count wrong denials"
        if $grant_count || $denial_count' $name $round_count || has_failed=1
    for pid in "${pids[@]}"; do chrt --other --pid 0 $pid; done
    touch stop
    for pid in "${pids[@]}"; do wait $pid; done
    rm stop
  done
  test ! -v has_failed
)sh";

TEST_F(MountPermissionsTest, RemotePermissionChangeAppliesBesideStatsAndWrites) {
  EXPECT_TRUE(run_script(std::string("round_count=100") + kConcurrentPermissionChangeScript));
}

TEST_F(GuestMountTest, RemotePermissionChangeAppliesBesideStatsAndWrites) {
  EXPECT_TRUE(run_in_guest(std::string("round_count=10") + kConcurrentPermissionChangeScript));
}

TEST_F(MountPermissionsTest, CreateInARemovedReadOnlyDirectoryFindsNoDirectory) {
  ASSERT_TRUE(run_script("mkdir -m 555 a/removed"));
  const FileDescriptor directory = open_file("a/removed", O_PATH);
  ASSERT_TRUE(run_script("rmdir b/removed"));
  EXPECT_EQ(call_as_other_user([&] { return mkdirat(directory.get_value(), "child", 0755); }),
            ENOENT);
}

TEST_F(MountPermissionsTest, StatAfterAPermissionCheckHasTheCurrentTimes) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir a/directory
    for index in {1..50}; do
      touch b/directory/$index
      cat a/directory/$index
      test "$(stat -c %y a/directory)" = "$(stat -c %y b/directory)"
      test "$(stat -c %y a/directory)" != "${previous_time:-}"
      previous_time=$(stat -c %y a/directory)
    done
  )sh"));
}

TEST_F(MountPermissionsTest, AccessAppliesRootSquashingAndReadOnlyExports) {
  EXPECT_TRUE(run_script(R"sh(
    set -x
    install -d -o 4001 -m 700 a/show/private
    mkdir -m 777 a/show/{,private/}shared
    install -m 600 /dev/null a/show/secret
    install -m 666 /dev/null a/show/public
    reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1
    reelfs issue-credentials --directory cluster --name worker --output-directory worker
    reelfs issue-credentials --directory cluster --name viewer --export /show --output-directory viewer
    mkdir squashed read-only
    chmod 755 .
    trap 'umount squashed read-only' EXIT
    # With attribute timeouts, the kernel alone decides a stat or an access of a cached directory.
    reelfs mount --config worker/client.toml --kernel-cache-mode names squashed
    until reelfs mount --config viewer/client.toml read-only; do ((SECONDS < 30)); sleep 0.2; done
    for _ in {1..15}; do
      setpriv --reuid 4001 stat squashed/show/{private/shared,secret,public} >/dev/null
      sleep 0.1
    done
    test ! -e squashed/show/private/shared
    for _ in 1 2; do
      test ! -r squashed/show/secret -a ! -w squashed/show/secret -a -w squashed/show/public
      test ! -x squashed/show/private -a ! -w squashed/show -a -w squashed/show/shared
      test -r read-only/public -a ! -w read-only/public -a ! -w read-only/shared
    done
    setpriv --reuid 4001 test ! -w read-only/public
  )sh"));
}

TEST_F(GuestMountTest, SquashedRootIsRefusedWithoutInvalidatingADirectory) {
  ASSERT_TRUE(run_script(
      "reelfs issue-credentials --directory cluster --name worker --output-directory worker"));
  EXPECT_TRUE(run_in_guest(R"sh(
    install -d -o 4001 -m 700 a/private{,/shot}
    mkdir squashed
    reelfs mount --config "$OLDPWD"/worker/client.toml --busy-poll 0 squashed
    coproc setpriv --reuid 4001 sh -c 'cd squashed/private/shot && echo && read -r _'
    read -r _ <&"${COPROC[0]}"
    for command in stat ls touch 'test -e'; do
      if $command squashed/private/shot; then exit 1; fi
      test "$(readlink /proc/$COPROC_PID/cwd)" = /mnt/squashed/private/shot
    done
  )sh"));
}

TEST_F(GuestMountTest, OtherUsersNeitherPlantLinksNorInvalidateDirectories) {
  EXPECT_TRUE(run_in_guest(R"sh(
    run_as_other_user() { setpriv --reuid 4001 --regid 4001 --clear-groups "$@"; }
    echo 1 | tee /proc/sys/fs/protected_{sym,hard}links
    mkdir -m 1777 a/sticky
    install -m 600 /dev/null a/target
    run_as_other_user ln -s ../target b/sticky/link
    if cat a/sticky/link; then exit 1; fi
    if run_as_other_user ln a/target a/sticky/hard-link; then exit 1; fi

    mkdir -m 700 a/private
    mkdir -p a/private/shot/scratch
    mount -t tmpfs tmpfs a/private/shot/scratch
    cd a/private/shot
    if run_as_other_user stat /mnt/a/private/shot; then exit 1; fi
    test "$(readlink /proc/self/cwd)" = /mnt/a/private/shot
    mountpoint scratch
  )sh"));
}

TEST_F(GuestMountTest, CallerWithACapabilityIsRefusedWithoutDetachingAMount) {
  EXPECT_TRUE(run_in_guest(R"sh(
    umount a
    reelfs mount --config "$OLDPWD"/cluster/client.toml --busy-poll 0 --kernel-cache-mode off a
    mkdir -m 700 a/private
    mkdir -p a/private/shot/scratch
    mount -t tmpfs tmpfs a/private/shot/scratch
    if setpriv --reuid 4001 --{inh,ambient}-caps=+dac_read_search stat a/private/shot; then exit 1; fi
    mountpoint a/private/shot/scratch
  )sh"));
}

TEST_F(InspectableGuestMountTest, CallerWithACapabilityGetsNoFileBelowACachedPrivateDirectory) {
  EXPECT_TRUE(run_in_guest(R"sh(
    mkdir -m 700 a/private
    mkdir -m 777 a/private/shot{,/scratch}
    install -m 666 /dev/null a/private/shot/frame
    mount -t tmpfs tmpfs a/private/shot/scratch
    while test -d a/private/shot; do sleep 0.02; done &
    for command in 'stat .' 'stat frame' 'cat frame' 'ls .' 'touch new' 'mkdir new' 'rm frame' \
        'mv frame new'; do
      for _ in {1..5}; do
        setpriv --reuid 4001 --{inh,ambient}-caps=+dac_read_search \
          ${command// / a/private/shot/} 2>error && exit 1
        grep 'Permission denied' error
      done
    done
    kill $!
    [[ $(echo a/private/shot/*) == 'a/private/shot/frame a/private/shot/scratch' ]]
    mountpoint a/private/shot/scratch
  )sh"));
}

TEST_F(MountPermissionsTest, CallerWithTooManyGroupsIsRefused) {
  EXPECT_TRUE(expect_failure(R"sh(
    install -d -g 1025 -m 770 a/shared; cd a
    setpriv --reuid 4001 --groups "$(seq -s , 2 1025)" ls shared || exit 3
    setpriv --reuid 4001 --groups "$(seq -s , 1 1025)" ls shared
  )sh",
                             2, "Invalid argument"));
}

TEST_F(MountPermissionsTest, RemoteChmodAppliesBesideWritesWithoutFileHandles) {
  EXPECT_TRUE(run_script(R"sh(
    umount a; chmod 755 .
    setpriv --bounding-set -dac_read_search reelfs mount --config cluster/client.toml a
    touch b/log
    perl -e 'open(F, "+<a/log") or die; syswrite(F, 1) until -e "stop"' &
    trap 'touch stop; wait' EXIT
    for _ in {1..10}; do
      chmod 600 b/log; setpriv --reuid 4001 test ! -r a/log
      chmod 666 b/log; setpriv --reuid 4001 test -r a/log
    done
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
