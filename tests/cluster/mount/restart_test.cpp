// `reelfs mount --restart` replaces a daemon while its mount stays in use.
#include <sys/file.h>

#include <csignal>
#include <filesystem>
#include <future>
#include <set>

#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_open_files_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

class MountRestartTest : public MountSemanticsTest {
 protected:
  [[nodiscard]] Outcome restart_daemon() const { return run_script("reelfs mount --restart a"); }
};

// Mounts `a` again from the link `installed`, with a copy of the config. $daemon is its command.
constexpr auto kInstalledMountScript = R"sh(
  trap 'echo "failed in line $LINENO: $BASH_COMMAND"' ERR
  expect_refusal() {
    if reelfs mount --restart a 2>error; then return 1; fi
    grep -F "$1" error || { cat error; return 1; }
  }
  reelfs export add --config cluster/client.toml --path / --network 127.0.0.1 --read-write
  issue_credentials() {
    reelfs issue-credentials --directory cluster --name "$1" --export / --output-directory "$1"
  }
  issue_credentials worker
  install -d -m 777 b/shot
  ln -s "$(command -v reelfs)" installed
  umount a
  until timeout 2 reelfs mount --config worker/client.toml a; do ((SECONDS < 30)); done
  umount a
  ./installed mount --foreground --config worker/client.toml a &>daemon.log &
  daemon=$!
  until mountpoint -q a; do kill -0 $daemon; sleep 0.05; done
  exec 3>a/shot/file
  flock 3
  printf first >&3
)sh";

TEST_F(MountRestartTest, DescriptorsMappingsAndListingsContinue) {
  ASSERT_TRUE(run_script("mkdir b/shot; touch b/shot/{1..1500}; printf old >b/mapped"));
  const FileDescriptor written = open_file("a/written");
  const FileDescriptor unlinked = open_file("a/unlinked");
  const FileDescriptor mapped = open_file("a/mapped");
  const SharedMapping mapping(mapped, 3);
  std::filesystem::directory_iterator listing(get_path("a/shot"));
  ASSERT_TRUE(write_file_text(unlinked, "kept"));
  ASSERT_EQ(unlink(get_path("b/unlinked").c_str()), 0);
  mapping.store_text(0, "new");
  ASSERT_TRUE(write_file_text(written, "first"));

  ASSERT_TRUE(restart_daemon());
  ASSERT_TRUE(run_script("cd a/shot; reelfs mount --restart .; mv 1 ../moved; mv ../moved 1"));

  EXPECT_TRUE(write_file_text(written, "second", 5));
  EXPECT_EQ(fsync(written.get_value()), 0);
  EXPECT_EQ(fsync(mapped.get_value()), 0);
  EXPECT_TRUE(run_script("cat b/written b/mapped", "firstsecondnew"));
  EXPECT_TRUE(write_file_text(unlinked, "!", 4));
  EXPECT_EQ(read_file_text(unlinked), "kept!");
  std::multiset<std::string> names;
  for (const auto& entry : listing) names.insert(entry.path().filename());
  for (int index = 2; index <= 1500; ++index) ASSERT_EQ(names.count(std::to_string(index)), 1);
  EXPECT_TRUE(run_script("reelfs sessions --config cluster/client.toml | grep -c :$PWD/a", "1\n"));
}

TEST_F(MountRestartTest, LocksStayUntilTheirFilesAreClosed) {
  FileDescriptor holder = open_file("a/file");
  const FileDescriptor other = open_file("b/file");
  ASSERT_EQ(lock_range(holder, F_OFD_SETLK, F_WRLCK, 0, 10), 0);
  ASSERT_EQ(flock(holder.get_value(), LOCK_EX), 0);
  ASSERT_TRUE(restart_daemon());
  EXPECT_EQ(lock_range(other, F_OFD_SETLK, F_RDLCK, 9, 1), EAGAIN);
  EXPECT_EQ(get_error_number(flock(other.get_value(), LOCK_SH | LOCK_NB)), EAGAIN);
  holder = FileDescriptor();
  EXPECT_TRUE(wait_until([&] {
    return lock_range(other, F_OFD_SETLK, F_WRLCK) == 0 &&
           flock(other.get_value(), LOCK_EX | LOCK_NB) == 0;
  }));
}

TEST_F(MountRestartTest, BlockedLockCallsKeepWaitingAndCanBeInterrupted) {
  EXPECT_TRUE(run_script(R"sh(
    exec 3>b/file
    flock 3
    flock a/file touch granted 3>&- &
    waiter=$!
    flock a/file touch unexpected 3>&- &
    interrupted=$!
    for process in $waiter $interrupted; do
      until grep -q '^73 ' /proc/$process/syscall; do sleep 0.05; done
    done
    for _ in 1 2 3; do reelfs mount --restart a; done
    kill $interrupted
    wait $interrupted || (($? == 143))
    test ! -e granted
    flock -u 3
    wait $waiter
    test -e granted -a ! -e unexpected
  )sh"));
}

// The mkdir waits for the lease of a stopped daemon, so the drain dispatches its deferred requests.
TEST_F(MountRestartTest, SignalDuringALongDrainEndsALockCall) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir stopped a/shot
    reelfs mount --config cluster/client.toml --foreground stopped &
    daemon=$!
    trap 'kill -CONT $daemon; fusermount3 -uz stopped' EXIT
    until mountpoint -q stopped; do sleep 0.05; done
    exec 3>b/file
    flock 3
    waiters=()
    for _ in {1..16}; do
      perl -e '$SIG{USR1} = sub {}; open(F, "a/file") or die; exit(flock(F, 2) || !$!{EINTR})' 3>&- &
      waiters+=($!)
      until grep -q '^73 ' /proc/$!/syscall; do sleep 0.01; done
    done
    for _ in {1..100}; do test -d stopped/shot; sleep 0.02; done
    kill -STOP $daemon
    mkdir a/shot/frames 3>&- &
    reelfs mount --restart a 3>&- &
    restart=$!
    for index in {15..0}; do sleep 0.05; kill -USR1 ${waiters[index]}; done
    wait $restart
    for process in ${waiters[@]}; do wait $process; done
  )sh"));
}

TEST_F(MountRestartTest, PreviousDaemonGoesOnIfItsSuccessorFails) {
  EXPECT_TRUE(run_script(std::string(kInstalledMountScript) + R"sh(
    mv worker valid
    expect_refusal worker/client.toml
    issue_credentials other
    mv other worker
    expect_refusal 'must have the name'
    cp cluster/{client.toml,administrator.*,authority.crt} worker
    expect_refusal 'must have the name'
    rm -r worker
    mv valid worker

    rm installed
    expect_refusal 'cannot run'
    ln -s /bin/false installed
    expect_refusal 'has exited'
    # This one reports that it is ready, and exits when it has begun to receive the state.
    rm installed
    cat >installed <<'END'
#!/usr/bin/env python3
import os, socket, struct
channel = socket.socket(fileno=int(os.environ['REELFS_HANDOVER_DESCRIPTOR']))
channel.recv(struct.unpack('Q', channel.recv(8))[0], socket.MSG_WAITALL)
channel.sendall(struct.pack('QB', 1, 1))
channel.recv(8)
open('drained', 'w')
END
    chmod +x installed
    flock a/shot/file touch granted 3>&- &
    waiter=$!
    until grep -q '^73 ' /proc/$waiter/syscall; do sleep 0.05; done
    expect_refusal 'has exited'
    test -e drained -a ! -e granted

    printf second >&3
    exec 3>&-
    wait $waiter
    cat b/shot/file
  )sh",
                         "firstsecond"));
}

TEST_F(MountRestartTest, RenewedCredentialsReplaceRevokedOnes) {
  EXPECT_TRUE(run_script(std::string(kInstalledMountScript) + R"sh(
    cp worker/client.crt old.crt
    reelfs renew-credentials --directory cluster --certificate old.crt --output-directory new
    cp new/client.{crt,key} worker
    reelfs mount --restart a
    reelfs revoke-credentials --config cluster/client.toml --certificate old.crt
    for _ in {1..20}; do printf . >&3; sync /dev/fd/3; sleep 0.1; done
    if flock -n b/shot/file true; then exit 1; fi
    cat b/shot/file
  )sh",
                         "first...................."));
}

TEST_F(MountRestartTest, ForegroundCommandLastsAsLongAsItsMount) {
  for (const std::string stop_command : {"kill $daemon", "umount a"}) {
    EXPECT_TRUE(run_script(fmt::format(R"sh(
      mkdir -p c; cd c; mkdir -p a
      reelfs mount --foreground --config ../cluster/client.toml a &
      daemon=$!
      until mountpoint -q a; do kill -0 $daemon; sleep 0.05; done
      for _ in 1 2 3; do reelfs mount --restart a; touch a/file; kill -0 $daemon; done
      {}
      wait $daemon
      if grep " $PWD/a " /proc/mounts; then exit 1; fi
      if reelfs sessions --config ../cluster/client.toml | grep $PWD/a; then exit 1; fi
    )sh",
                                       stop_command)));
  }
}

// The procedure of docs/configuration.md.
TEST_F(MountRestartTest, BindMountOfAContainerContinuesThroughThePackagesUpgrade) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir -p a/show/shot volume
    mkfifo started restarted
    unshare --mount --pid --fork --kill-child --net sh -ec '
      mount --bind a/show volume; umount -l a b; cd volume/shot
      exec 3>frame; printf first >&3
      echo >"$0"/started; read _ <"$0"/restarted
      printf second >&3; exec 3>&-; mv frame ../published' "$PWD" &
    read -r <started
    # The script must see only this mount, and change nothing on the machine.
    mkdir stubs
    for name in getent install systemctl; do ln -s /bin/true stubs/$name; done
    printf '#!/bin/sh\n%s "$@" --mountpoint %s/a\n' "$(command -v findmnt)" "$PWD" >stubs/findmnt
    chmod +x stubs/findmnt
    PATH=$PWD/stubs:$PATH sh "$SOURCE_DIRECTORY/packaging/postinst" configure >output
    [[ $(<output) == "Restarted the mount at $PWD/a." ]]
    echo >restarted
    wait $!
    cat b/show/published
  )sh",
                         "firstsecond"));
}

TEST_F(MountRestartTest, InvalidRequestsAreRefused) {
  EXPECT_TRUE(run_script("! reelfs mount --restart --flag ro a", "--flag excludes --restart"));
  EXPECT_TRUE(run_script("! reelfs mount a", "--config is required"));
  EXPECT_TRUE(expect_failure("reelfs mount --restart .", 1, "is not a mount of reelfs"));
  EXPECT_TRUE(expect_failure(R"sh(
    chmod 755 .; cp "$(command -v reelfs)" .; setpriv --reuid 4001 ./reelfs mount --restart a
  )sh",
                             1, "user 4001 is neither root"));
  const FileDescriptor file = open_file("a/file");
  ASSERT_EQ(lock_range(file, F_OFD_SETLK, F_WRLCK), 0);
  ASSERT_TRUE(run_script(R"sh(
    session=$(reelfs sessions --config cluster/client.toml | awk -v name=:$PWD/a '$0 ~ name { print $1 }')
    reelfs evict --config cluster/client.toml --session $session
    until ! touch a/other; do sleep 0.1; done
  )sh"));
  EXPECT_TRUE(expect_failure("reelfs mount --restart a", 1, "expired"));
}

// On Linux 7, the kernel has another id for the root in this mode.
TEST_F(MountRestartTest, KernelCacheContinuesThroughConcurrentRestarts) {
  EXPECT_TRUE(run_script(R"sh(
    umount a
    reelfs mount --config cluster/client.toml --kernel-cache-mode full a
    mkdir -p b/show/shot
    for _ in 1 2 3; do
      for _ in {1..5}; do reelfs mount --restart a || true; stat a/show/shot >/dev/null; done &
    done 2>errors
    wait
    if grep -v 'another restart is running' errors; then exit 1; fi
    mv b/show b/archive
    test ! -e a/show
    mv a/archive/shot a
    ls b/shot
    umount a
    reelfs mount --config cluster/client.toml a
  )sh"));
}

TEST_F(MountRestartTest, WorkloadsGetRightAnswersThroughManyRestarts) {
  EXPECT_TRUE(run_script(R"sh(
    umount a
    reelfs mount --config cluster/client.toml --kernel-cache-mode full a
    "$SOURCE_DIRECTORY"/tests/cluster/restart/restart_under_load.py a b 50
  )sh"));
}

TEST_F(GuestMountTest, WorkloadsGetRightAnswersThroughRestarts) {
  EXPECT_TRUE(run_in_guest("/usr/bin/python3 " REELFS_SOURCE_DIRECTORY
                           "/tests/cluster/restart/restart_under_load.py a b 5"));
}

}  // namespace
}  // namespace reelfs::cluster_test
