// The mount's daemon as a process: its death, and its use by a user other than root.
#include <gtest/gtest-spi.h>
#include <sys/mount.h>

#include <csignal>
#include <fstream>
#include <functional>
#include <future>

#include "cluster/support/counted_mount_fixture.h"
#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_open_files_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

// Returns a thread of the process that has `name` and the state letter `state`, or 0.
pid_t find_daemon_thread(pid_t process_id, const std::string& name, char state) {
  for (const auto& thread :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id))) {
    pid_t thread_id = 0;
    std::string thread_name;
    char thread_state = 0;
    std::ifstream(thread.path() / "stat") >> thread_id >> thread_name >> thread_state;
    if (thread_name == "(" + name + ")" && thread_state == state) return thread_id;
  }
  return 0;
}

// Sends the signal to the daemon's event loop only if an invalidation is waiting uninterruptibly.
bool send_signal_during_invalidation(pid_t daemon_id, int signal_number) {
  kill(daemon_id, SIGSTOP);
  const auto find_stopped_loop = [&] { return find_daemon_thread(daemon_id, "mount", 'T'); };
  const bool is_sent = wait_until([&] { return find_stopped_loop() != 0; }) &&
                       find_daemon_thread(daemon_id, "invalidate", 'D') != 0 &&
                       tgkill(daemon_id, find_stopped_loop(), signal_number) == 0;
  kill(daemon_id, SIGCONT);
  return is_sent;
}

class KilledDaemonTest : public MountSemanticsTest, public testing::WithParamInterface<int> {
 protected:
  // Mounts at "killed", and kills that daemon while `call` waits for an invalidation.
  void kill_daemon_during(const std::function<void()>& call) {
    ASSERT_TRUE(run_script(R"sh(
      mkdir killed
      ulimit -c 0
      REELFS_DELAY_DIRECTORY=$PWD LD_PRELOAD=)sh" DELAYED_MESSAGE_LIBRARY R"sh( \
        setsid reelfs mount --config cluster/client.toml --foreground killed >killed.log 2>&1 &
      echo $! >killed.pid
      until mountpoint -q killed && grep -qsx "PPid:.$!" /proc/[0-9]*/status; do
        kill -0 $!
        sleep 0.05
      done
      printf content >b/file
    )sh"));
    const auto caller = std::async(std::launch::async, call);
    pid_t daemon_id = 0;
    ASSERT_TRUE(std::ifstream(get_path("killed.pid")) >> daemon_id);
    EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("delayed")); }));
    EXPECT_TRUE(wait_until([&] { return send_signal_during_invalidation(daemon_id, GetParam()); }));
    EXPECT_EQ(caller.wait_for(30s), std::future_status::ready);
    EXPECT_EQ(umount2(get_path("killed").c_str(), MNT_FORCE | MNT_DETACH), 0);
  }
};

// The reply to the read, of 16 + 7 bytes, is withheld. The lock's invalidation waits for that page.
TEST_P(KilledDaemonTest, CallsFailAlthoughAnInvalidationWasWaiting) {
  kill_daemon_during([&] {
    const FileDescriptor file = open_file("killed/file", O_RDONLY);
    EXPECT_TRUE(open_file("delay-23").is_open());
    const std::jthread reader([&] { EXPECT_NE(read_file_text(file), "content"); });
    EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("delayed")); }));
    EXPECT_TRUE(write_file_text(open_file("b/file", O_WRONLY | O_SYNC), "changed"));
    EXPECT_NE(lock_range(file, F_SETLK, F_RDLCK), 0);
  });
}

// The open's invalidation writes the dirty page back, and that reply, of 16 + 8 bytes, is withheld.
TEST_P(KilledDaemonTest, CallsFailAlthoughAnInvalidationWasWaitingForAWriteBack) {
  kill_daemon_during([&] {
    const FileDescriptor file = open_file("killed/file");
    const SharedMapping mapping(file, 1);
    EXPECT_TRUE(open_file("delay-24").is_open());
    mapping.store_text(0, "S");
    EXPECT_TRUE(write_file_text(open_file("b/file", O_WRONLY | O_SYNC), "changed"));
    EXPECT_FALSE(open_file("killed/file", O_RDONLY).is_open());
  });
}

// SIGSYS dumps core, as a crash does, and has no handler.
INSTANTIATE_TEST_SUITE_P(Signals, KilledDaemonTest, testing::Values(SIGKILL, SIGSYS));

// The end of a PID namespace kills all of its processes, as the kill of a cgroup does. The reply to
// a read, of 16 + 7 bytes, is withheld, and the invalidation of a lock call waits for that page.
TEST_F(GuestMountTest, KnownIssueCallsFailAfterTheDaemonIsKilledWithItsSupervisor) {
  const Outcome outcome = run_in_guest(R"sh(
    mkdir killed; printf content >b/file
    REELFS_DELAY_DIRECTORY=$PWD setsid unshare --pid --kill-child sh -c \
      'LD_PRELOAD=$0 reelfs mount --config "$1" --busy-poll 0 --foreground killed; :' \
      )sh" DELAYED_MESSAGE_LIBRARY R"sh( "$OLDPWD"/cluster/client.toml &>killed.log &
    session=$!
    trap 'umount -flc killed' EXIT
    until mountpoint -q killed; do kill -0 $session; sleep 0.05; done
    exec 3<killed/file 4<killed/file
    touch delay-23
    head -c 1 <&3 &
    reader=$!
    until test -e delayed; do kill -0 $reader; sleep 0.05; done
    printf changed 1<>b/file
    flock 4 3<&- &
    exec 3<&- 4<&-
    SECONDS=0
    until ((SECONDS > 10)) || ps -L -s $session -o state=,comm= | grep -x 'D invalidate'; do sleep 0.05; done
    kill -KILL $session
    timeout 2 tail --pid=$reader -s 0.05 -f /dev/null || { echo "reader_status=$?"; exit 1; }
  )sh");
  if (outcome) GTEST_SKIP() << "no invalidation has kept the device open";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "reader_status=124");
}

TEST_F(MountSemanticsTest, UserOtherThanRootMountsAndUnmounts) {
  std::ofstream(get_path("as-user")) << R"sh(
    mkdir first second
    trap 'fusermount3 -quz first || true; fusermount3 -quz second || true' EXIT
    for name in first second; do
      ./reelfs mount --config client.toml --cached-inodes 100 $name 2>&1 | diff /dev/null -
    done
    # The daemon reads the caller's supplementary groups in /proc.
    touch first/group/file
    if touch first/file; then exit 1; fi
    mkfifo -m 0 first/group/fifo
    if (: <>first/group/fifo); then exit 1; fi
    # The lock fails unless the daemon lowers the kernel's size through its own mount point.
    printf 0123456789 >first/group/file
    exec 3<first/group/file
    ./reelfs mount --restart first
    truncate -s 4 second/group/file
    flock 3
    test "$(cat <&3)" = 0123
    # The daemon may not remount. The kernel drops a file's pages with its inode.
    mkdir first/group/{shot,many}
    echo content >second/group/unused
    (
      cd first/group/shot
      count_pages() { fincore --noheadings --output PAGES ../$1; }
      cat ../unused
      (($(count_pages unused) == 1))
      until (($(count_pages unused) == 0)); do ((SECONDS < 60)); touch ../many/{1..200}; sleep 0.3; done
      [[ $(readlink /proc/self/fd/3) == */group/file && $(env pwd -P) == "$PWD" ]]
    )
    exec 3<&-
    fusermount3 -u first
    test ! -e first/group
  )sh";
  // udev and systemd prepare a machine in this way. A private mount namespace confines it here.
  std::ofstream(get_path("prepare-namespace")) << R"sh(
    mount -t tmpfs -o uid=65534 tmpfs /mnt
    cp as-user cluster/{client.toml,administrator.*,authority.crt} "$(command -v reelfs)" /mnt
    cd /mnt
    chown 65534 ./*
    mknod -m 666 fuse c 10 229
    mount --bind fuse /dev/fuse
    mountpoint -q /sys/fs/fuse/connections || mount -t fusectl fusectl /sys/fs/fuse/connections
    setpriv --reuid 65534 --regid 65534 --groups 4002 bash -euxo pipefail as-user
  )sh";
  EXPECT_TRUE(run_script(R"sh(
    install -d -g 4002 -m 770 a/group
    unshare --mount bash -euo pipefail prepare-namespace
    stat -c 'owner %u:%g, size %s' a/group/file
  )sh",
                         "owner 65534:65534, size 4"));
}

using MountDaemonTest = CountedMountFixture;

TEST_F(MountDaemonTest, SupervisorIsOutsideTheDaemonsProcessGroup) {
  EXPECT_TRUE(wait_until([&] {
    pid_t supervisor_id = 0;
    std::istringstream(
        run_shell(get_path(""), fmt::format("pgrep -P {}", get_daemon_id())).output) >>
        supervisor_id;
    return supervisor_id != 0 && getpgid(supervisor_id) != getpgid(get_daemon_id());
  }));
}

TEST_F(MountDaemonTest, CallersShareTheThreadsOfAPermissionRefresh) {
  constexpr int kCallerCount = 200;
  const auto count_threads = [&] {
    return std::ranges::distance(std::filesystem::directory_iterator(get_path("daemon/task")));
  };
  const FileDescriptor directory = open_file("a/1", O_RDONLY);
  const auto start_count = count_threads();
  auto highest_count = start_count;
  ASSERT_EQ(chmod(get_path("b/1").c_str(), 0700), 0);
  std::atomic<int> finished_count = 0;
  std::vector<std::jthread> callers(kCallerCount);
  ASSERT_EQ(kill(get_daemon_id(), SIGSTOP), 0);
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      EXPECT_EQ(read_mode(directory.get_value(), ""), 0700);
      ++finished_count;
    });
  }
  kill(get_daemon_id(), SIGCONT);
  while (finished_count < kCallerCount) highest_count = std::max(highest_count, count_threads());
  EXPECT_LE(highest_count - start_count, 16);
}

TEST_F(MountDaemonTest, MountsWithClosedStandardStreams) {
  EXPECT_TRUE(run_script(R"sh(
    umount a
    reelfs mount --config cluster/client.toml a <&- >&- 2>&-
    ls a/1
  )sh"));
}

TEST_F(MountSemanticsTest, DeadMountIsReplacedThroughAPathThatEndsInADot) {
  const Outcome outcome = run_script(R"sh(
    mkdir c
    reelfs mount --config cluster/client.toml --foreground c &>c.log &
    trap 'umount -lc c' EXIT
    until mountpoint -q c; do kill -0 $!; sleep 0.05; done
    kill -KILL $!
    wait $! || true
    while stat -f c &>/dev/null; do sleep 0.05; done
    reelfs mount --config cluster/client.toml c/./
    touch c/frame; test -e b/frame
  )sh");
  EXPECT_TRUE(outcome);
}

TEST_F(MountSemanticsTest, DaemonKeepsNoDescriptorOfItsCaller) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir c
    trap 'umount -l c' EXIT
    (exec 3>low.lock 200>high.lock; flock 3; flock 200; reelfs mount --config cluster/client.toml c)
    flock --nonblock low.lock true
    flock --nonblock high.lock true
  )sh"));
}

// The script's process group stands for the automounter. A process of another group would wait for
// its answer.
TEST_F(GuestMountTest, MountsOnAnAutofsTrigger) {
  EXPECT_TRUE(run_in_guest(R"sh(
    modprobe autofs4
    mkdir auto; mkfifo requests
    timeout -s KILL 60 bash -euxc '
      exec 3<>requests
      mount -t autofs -o fd=3,minproto=5,maxproto=5,direct autofs auto
      setsid ls auto/ &>/dev/null &
      dd bs=4k count=1 <&3 >/dev/null
      reelfs mount --config "$0"/cluster/client.toml --busy-poll 0 auto &>/dev/null
      touch auto/frame
      kill -KILL $!' "$OLDPWD"
    test -e a/frame
  )sh"));
}

// The daemon would wait for the answer to the request that it has triggered.
TEST_F(GuestMountTest, ExitingDaemonTriggersNoAutomount) {
  EXPECT_TRUE(run_in_guest(R"sh(
    modprobe autofs4
    mkdir auto; mkfifo requests
    timeout -s KILL 60 bash -euxc '
      exec 3<>requests
      mount -t autofs -o fd=3,minproto=5,maxproto=5,direct autofs auto
      flock daemon.lock reelfs mount --config "$0"/cluster/client.toml --busy-poll 0 auto &>/dev/null
      umount auto
      flock daemon.lock true' "$OLDPWD"
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
