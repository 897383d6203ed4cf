// The changes that a daemon has sent before its death.
#include <gtest/gtest-spi.h>

#include "cluster/support/mount_open_files_fixture.h"

namespace reelfs::cluster_test {
namespace {

class MountDeadDaemonTest : public MountOpenFilesTest {
 protected:
  // Kills the daemon of `c` while a paused node has an append of the job job_pid in its socket.
  // `script` runs once the mount refuses new calls.
  [[nodiscard]] Outcome run_after_death(const std::string& script) const {
    return run_script(fmt::format("node_pid={}", get_node(0).pid) + R"sh(
      source functions
      start_daemon c
      trap 'kill -CONT $node_pid; umount -lc c || true' EXIT
      perl -e 'open(F, ">>c/frame") or die $!; $data = "x" x 200000; syswrite(F, $data);
        kill("STOP", @ARGV);
        1 while grep { open(S, $_) && <S> !~ /\) T / } glob("/proc/$ARGV[0]/task/*/stat");
        syswrite(F, $data)' $node_pid &
      job_pid=$!
      until [[ $(cut -d ' ' -f 3 /proc/$node_pid/stat) == T ]] &&
        ss -Htn | awk '{ size += $2 + $3 } END { exit size < 200000 }'; do sleep 0.02; done
      kill -KILL $daemon_pid
      until { stat -f c 2>&1 || true; } | grep 'not connected'; do sleep 0.02; done
    )sh" + script);
  }
};

TEST_F(MountDeadDaemonTest, JobExitsOnlyAfterItsChangeIsFenced) {
  EXPECT_TRUE(run_after_death(R"sh(
    if timeout 1 tail --pid=$job_pid -s 0.05 -f /dev/null; then echo "the job has exited"; exit 1; fi
    kill -CONT $node_pid
    timeout 60 tail --pid=$job_pid -s 0.05 -f /dev/null
  )sh"));
}

TEST_F(MountDeadDaemonTest, ForcedUnmountEndsTheWaitForTheFence) {
  EXPECT_TRUE(run_after_death(R"sh(
    umount -fc c || true
    timeout 60 tail --pid=$job_pid -s 0.05 -f /dev/null
  )sh"));
}

// The write needs a mark, and the invalidation of the last page waits for the read. The check is
// expected to fail unless that wait is killable, as on Linux 7.3.
TEST_F(MountDeadDaemonTest, KnownIssueKilledDaemonExitsDuringABlockedInvalidation) {
  const Outcome outcome = run_script(fmt::format("node_pid={}", get_node(0).pid) + R"sh(
    source functions
    printf old >b/frame
    start_daemon c
    trap 'kill -CONT $node_pid; wait; umount -lc c' EXIT
    python3 - $node_pid $daemon_pid <<'END' &
import contextlib, glob, os, pathlib, signal, sys, threading, time
def read_threads(process_id, name):
    time.sleep(0.01)
    for path in glob.glob(f"/proc/{process_id}/task/*/{name}"):
        with contextlib.suppress(OSError):
            yield pathlib.Path(path).read_text()
node_id, daemon_id = map(int, sys.argv[1:])
reader, writer = os.open("c/frame", os.O_RDONLY), os.open("c/frame", os.O_WRONLY)
os.write(writer, b"x")
os.fsync(writer)
os.kill(node_id, signal.SIGSTOP)
while not all(") T " in fields for fields in read_threads(node_id, "stat")):
    pass
os.posix_fadvise(reader, 0, 4096, os.POSIX_FADV_WILLNEED)
threading.Thread(target=os.pwrite, args=(writer, b"x", 1 << 16)).start()
stacks = []
while not stacks:
    stacks = [stack for stack in read_threads(daemon_id, "stack")
              if "fuse_reverse_inval_inode" in stack and "invalidate_inode_pages2_range" in stack]
if "invalidate_inode_pages2_range_killable" in stacks[0]:
    pathlib.Path("killable").touch()
os.kill(daemon_id, signal.SIGKILL)
pathlib.Path("killed").touch()
END
    until [[ -e killed ]]; do kill -0 $!; sleep 0.02; done
    if [[ -e killable ]]; then seconds=60; else seconds=2; fi
    timeout $seconds tail --pid=$daemon_pid -s 0.05 -f /dev/null || { echo "the daemon remains"; exit 1; }
  )sh");
  if (std::filesystem::exists(get_path("killable"))) {
    EXPECT_TRUE(outcome);
  } else {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "the daemon remains");
  }
}

using MountStartedChangeTest = MountSemanticsTest;

// The leader of the root's shard reads the request while it has no majority.
TEST_F(MountStartedChangeTest, NoStartedChangeAppliesAfterTheDaemonHasDied) {
  ASSERT_TRUE(run_script(R"sh(
    touch b/frame; mkdir c
    leader=$(reelfs status --config cluster/client.toml --json | jq '.shards[0].leader // 0' || true)
    follower_pids=$(jq "del(.nodes[$leader]).nodes[].pid" cluster/cluster.json)
    reelfs mount --config cluster/client.toml --foreground \
      --server "$(jq -r ".nodes[$leader].address" cluster/cluster.json)" c &>c.log &
    daemon_pid=$!
    trap 'kill -CONT $follower_pids; umount -lc c' EXIT
    until mountpoint -q c; do kill -0 $daemon_pid; sleep 0.05; done
    exec 3< <(exec perl -e '$| = 1; open(F, ">>c/frame") or die $!; kill("STOP", @ARGV);
      print "\n"; syswrite(F, "obsolete\n")' $follower_pids)
    read -r _ <&3
    sleep 0.1
    kill -KILL $daemon_pid
    wait $daemon_pid || true
    kill -CONT $follower_pids
    wait $! || true
    { cat b/frame; echo successor; } >expected
    echo successor >>b/frame
    cmp expected b/frame
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
