// Limits on tasks, missing capabilities, and the helper of mount(8).
#include "cluster/support/mount_open_files_fixture.h"

namespace reelfs::cluster_test {
namespace {

constexpr const char* kEnvironmentFunctions = R"sh(
  trap 'umount -l extra || true' EXIT
  mkdir extra
  # The arguments are a prefix of the command.
  start_daemon() {
    "$@" reelfs mount --config cluster/client.toml --foreground extra &>extra.log &
    daemon=$!
    until grep -qsx "PPid:.$daemon" /proc/[0-9]*/status; do kill -0 $daemon; sleep 0.05; done
  }
  fail_thread_starts() {
    strace -f -o trace.log -e trace=clone,clone3 -e inject=clone,clone3:error=EAGAIN -p $1 &>strace.log &
    tracer=$!
    until grep -qs attached strace.log; do kill -0 $tracer; sleep 0.05; done
  }
  allow_thread_starts() {
    kill $tracer
    wait $tracer || true
  }
  install_helper() {
    install -D -t usr/sbin )sh" REELFS_SOURCE_DIRECTORY R"sh(/packaging/mount.reelfs
    mkdir usr/bin
    ln -s "$(command -v reelfs)" usr/bin/reelfs
    helper="usr/sbin/mount.reelfs cluster/client.toml"
  }
)sh";

class EnvironmentTest : public MountSemanticsTest {
 protected:
  void expect_script_succeeds(const std::string& script) {
    EXPECT_TRUE(run_script(kEnvironmentFunctions + script));
  }
};

TEST_F(EnvironmentTest, DaemonOfAnOldKernelServesAtATaskLimit) {
  expect_script_succeeds(R"sh(
    start_daemon setarch --uname-2.6
    mkdir extra/directory
    fail_thread_starts $daemon
    stat extra/directory
    allow_thread_starts
    rmdir extra/directory
  )sh");
}

TEST_F(EnvironmentTest, WriteToADataDiskWaitsForTheEndOfATaskLimit) {
  expect_script_succeeds(R"sh(
    trap 'umount -f -l extra; reelfs cluster destroy --directory disks' EXIT
    reelfs cluster start --directory disks --nodes 1 --disks 2 --metadata-lanes 1 --data-lanes 1
    reelfs mount --config disks/client.toml extra
    server=$(jq .nodes[0].pid disks/cluster.json)
    fail_thread_starts $server
    until grep -qs INJECTED trace.log; do sleep 0.05; done
    seq 100000 >extra/file 2>/dev/null &
    writer=$!
    sleep 0.5
    allow_thread_starts
    test -e /proc/$server/fd/2
    wait $writer
    seq 100000 | cmp - extra/file
  )sh");
}

TEST_F(EnvironmentTest, ProcessThatCannotStartItsThreadsNamesTheCause) {
  expect_script_succeeds(R"sh(
    reelfs init --directory site --node 127.0.0.1:1 --replicas 1 --data-directory data \
      --metadata-lanes 1 --data-lanes 1
    sed -i '1i volatile_directory = "volatile"\nlog_reserve_mib = 32' site/node-0/server.toml
    reelfs format --config site/node-0/server.toml
    # $1 is the first start that fails, counted for each thread.
    expect_exit() {
      local exit_code=0
      ASAN_OPTIONS=$ASAN_OPTIONS:detect_leaks=0 strace -f -o /dev/null -e trace=clone3 -e inject=clone3:error=EAGAIN:when=$1+ \
        reelfs "${@:2}" 2>limit.log || exit_code=$?
      cat limit.log
      ((exit_code == 1))
      grep -q 'raise the limit on tasks' limit.log
    }
    expect_exit 1 status --config cluster/client.toml
    expect_exit 2 mount --config cluster/client.toml extra
    for index in {1..30}; do expect_exit $index server --config site/node-0/server.toml; done
  )sh");
}

TEST_F(EnvironmentTest, DaemonWarnsOnceIfItMayNotInspectCallers) {
  expect_script_succeeds(R"sh(
    mkdir a/directory
    count_warnings() {
      start_daemon "$@"
      for _ in 1 2 3; do env --chdir extra/directory true; done
      umount extra
      wait $daemon
      grep -c 'cannot inspect a caller: .*/syscall.*CAP_SYS_PTRACE' extra.log || true
    }
    [[ $(count_warnings env) == 0 ]]
    [[ $(count_warnings setpriv --bounding-set -sys_ptrace) == 1 ]]
    [[ $(count_warnings setpriv --bounding-set -sys_ptrace setarch --uname-2.6) == 1 ]]
  )sh");
}

TEST_F(EnvironmentTest, MountReplacesABusyMountWhoseDaemonHasEnded) {
  expect_script_succeeds(R"sh(
    install_helper
    echo content >a/file
    for command in 'reelfs mount --config cluster/client.toml extra/' "$helper $PWD/extra"; do
      start_daemon
      exec 3<extra/file
      kill -KILL $daemon
      wait $daemon || true
      while stat -f extra; do sleep 0.05; done
      $command 3<&-
      cmp a/file extra/file
      [[ $(grep -c " $PWD/extra " /proc/mounts) == 1 ]]
      exec 3<&-
      umount -l extra
    done
  )sh");
}

TEST_F(EnvironmentTest, HelperRemountsAndIgnoresComments) {
  expect_script_succeeds(R"sh(
    install_helper
    $helper extra -o comment=systemd.automount,X-mount.mkdir
    $helper extra -o "remount,$(findmnt --noheadings --output OPTIONS extra),ro"
    [[ $(touch extra/file 2>&1) == *'Read-only file system' ]]
    $helper extra -o remount,rw,noexec
    touch extra/file
    [[ $(findmnt --noheadings --output VFS-OPTIONS extra) == rw,nosuid,nodev,noexec,noatime ]]
    [[ $($helper usr -o remount 2>&1) == *'is not mounted at usr' ]]
  )sh");
}

// The kernel refuses the label unless SELinux knows it, so the trace shows the result.
TEST_F(EnvironmentTest, HelperPassesASecurityContextToTheKernel) {
  expect_script_succeeds(R"sh(
    install_helper
    # LeakSanitizer does not work under ptrace.
    ASAN_OPTIONS=$ASAN_OPTIONS:detect_leaks=0 strace -f -s 999 -o trace.log -e trace=mount -e inject=mount:error=EINVAL \
      $helper extra -o 'context="system_u:object_r:nfs_t:s0:c1,c2",noexec' || true
    grep -F 'context=\"system_u:object_r:nfs_t:s0:c1,c2\"' trace.log | grep MS_NOEXEC
    [[ $($helper extra -o 'context="a,b' 2>&1) == *'unmatched quote'* ]]
    [[ $(reelfs mount --config cluster/client.toml --flag context=a,suid extra 2>&1) == *context=LABEL* ]]
  )sh");
}

}  // namespace
}  // namespace reelfs::cluster_test
