// The publication of a file that has lost a write, by another mount or with its directory.
#include <gtest/gtest-spi.h>

#include "cluster/support/mount_open_files_fixture.h"

namespace reelfs::cluster_test {
namespace {

class MountLossMarkTest : public MountOpenFilesTest {
 protected:
  // Returns after a quota has refused the buffered write of a/shot.tmp/frame.
  void lose_write_by_quota() const {
    ASSERT_TRUE(run_script("mkdir a/shot.tmp; head -c 3M /dev/zero >a/shot.tmp/filler"));
    const FileDescriptor file = open_file("a/shot.tmp/frame", O_WRONLY | O_CREAT);
    ASSERT_TRUE(run_script(R"sh(
      reelfs quota set --config cluster/client.toml --path shot.tmp --size 1MiB
      while echo >>a/shot.tmp/filler; do ((SECONDS < 60)); sleep 0.05; done
    )sh"));
    ASSERT_TRUE(write_file_text(file, "pixels"));
    ASSERT_EQ(get_error_number(close(dup(file.get_value()))), EDQUOT);
  }

  // A writer on the mount `c` buffers data while the node is down. Then `fault` runs while the
  // daemon is stopped, and the writer exits without a check.
  [[nodiscard]] Outcome lose_write_by_fault(const std::string& fault) const {
    return run_script(fmt::format("node_pid={}; fault() {{ {}; }}", get_node(0).pid, fault) + R"sh(
      source functions
      start_daemon c
      trap 'kill -CONT $daemon_pid || true; fusermount3 -quz c || true' EXIT
      mkfifo to_writer from_writer
      exec 4<>to_writer 5<>from_writer
      perl -e 'open(F, ">c/temporary") && flock(F, 2) or die $!; $| = 1;
        print "\n"; <STDIN>; syswrite(F, "lost") or die $!; print "\n"; <STDIN>' <&4 >&5 &
      writer_pid=$!
      read -rt 60 <&5
      kill -KILL $node_pid
      while [[ -e /proc/$node_pid/exe ]]; do sleep 0.02; done
      echo >&4
      read -rt 60 <&5
      kill -STOP $daemon_pid
      fault
      echo >&4
      wait $writer_pid
    )sh");
  }

  // A remount makes the kernel drop its unused inodes. The stat follows its messages about them.
  [[nodiscard]] Outcome evict_inodes() const {
    return run_script("for _ in 1 2 3; do mount -i -o remount a; stat -f a; done");
  }

  static constexpr auto kStartNodeCommand = "reelfs cluster start --directory cluster 4>&- 5>&-";
};

TEST_F(MountLossMarkTest, AnotherMountReplacesNoFrameWithAFileWhoseWriteWasRefused) {
  ASSERT_TRUE(run_script("printf finished >b/frame"));
  ASSERT_NO_FATAL_FAILURE(lose_write_by_quota());
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_EQ(rename_path("b/shot.tmp/frame", "b/frame"), EIO);
  EXPECT_EQ(read_file_text(open_file("b/frame")), "finished");
  EXPECT_TRUE(run_script(R"sh(
    mv b/shot.tmp/frame b/temporary
    reelfs quota remove --config cluster/client.toml --path shot.tmp
    until printf pixels | dd of=b/temporary conv=notrunc,fsync; do ((SECONDS < 60)); sleep 0.05; done
    mv b/temporary b/frame
  )sh"));
}

TEST_F(MountLossMarkTest, AnotherMountReplacesNoFrameWithTheFileOfAnExpiredWriter) {
  ASSERT_TRUE(run_script("printf finished >b/frame"));
  // The shard refuses the writes of a session before it releases its locks.
  ASSERT_TRUE(lose_write_by_fault(fmt::format(
      "{}; evict_session c; flock b/temporary true; kill -CONT $daemon_pid", kStartNodeCommand)));
  EXPECT_EQ(rename_path("b/temporary", "b/frame"), EIO);
}

TEST_F(MountLossMarkTest, NoFrameIsReplacedWithTheFileOfADeadDaemon) {
  ASSERT_TRUE(run_script("printf finished >b/frame"));
  ASSERT_TRUE(lose_write_by_fault(fmt::format("kill -KILL $daemon_pid; {}", kStartNodeCommand)));
  EXPECT_EQ(rename_path("b/temporary", "b/frame"), EIO);
  EXPECT_EQ(read_file_text(open_file("b/frame")), "finished");
}

// Only these two processes know of the buffered write.
TEST_F(MountLossMarkTest, KnownIssueNoFrameIsReplacedAfterADaemonDiesWithItsSupervisor) {
  ASSERT_TRUE(run_script("printf finished >b/frame"));
  ASSERT_TRUE(lose_write_by_fault(fmt::format(R"sh(
    supervisor_pid=$(cat /proc/$daemon_pid/task/*/children | tr -d ' ')
    kill -KILL $supervisor_pid
    while [[ -e /proc/$supervisor_pid/exe ]]; do sleep 0.02; done
    kill -KILL $daemon_pid
    {})sh",
                                              kStartNodeCommand)));
  const int error_number = rename_path("b/temporary", "b/frame");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, EIO), "Which is: 0");
}

// The daemon gives up after 30 s.
TEST_F(MountLossMarkTest, NoFrameIsReplacedWithTheFileOfADaemonThatHasStoppedInAnOutage) {
  ASSERT_TRUE(run_script("printf finished >b/frame"));
  ASSERT_TRUE(lose_write_by_fault(fmt::format(R"sh(
    kill -TERM $daemon_pid; kill -CONT $daemon_pid
    wait $daemon_pid && exit 1
    mountpoint -q c && exit 1
    {})sh",
                                              kStartNodeCommand)));
  EXPECT_EQ(rename_path("b/temporary", "b/frame"), EIO);
  EXPECT_EQ(read_file_text(open_file("b/frame")), "finished");
}

TEST_F(MountLossMarkTest, CloseDuringAStopWaitsForTheBufferedWrite) {
  ASSERT_TRUE(lose_write_by_fault(fmt::format(R"sh(
    kill -TERM $daemon_pid; kill -CONT $daemon_pid
    until {{ timeout -s KILL 0.2 stat -f c 2>&1 || true; }} | grep 'not connected'; do :; done
    echo >&4
    timeout 1 tail --pid=$writer_pid -s 0.05 -f /dev/null && exit 1
    {})sh",
                                              kStartNodeCommand)));
  EXPECT_EQ(read_file_text(open_file("b/temporary")), "lost");
}

TEST_F(MountLossMarkTest, MarkOfADeadDaemonIsStoredAfterAForcedUnmount) {
  ASSERT_TRUE(run_script("printf finished >b/frame"));
  ASSERT_TRUE(lose_write_by_fault(fmt::format(R"sh(
    supervisor_pid=$(cat /proc/$daemon_pid/task/*/children | tr -d ' ')
    kill -KILL $daemon_pid
    umount -fc c || true
    {}
    while [[ -e /proc/$supervisor_pid/exe ]]; do sleep 0.02; done)sh",
                                              kStartNodeCommand)));
  EXPECT_EQ(rename_path("b/temporary", "b/frame"), EIO);
}

TEST_F(MountLossMarkTest, DeadDaemonMarksNoSyncedFile) {
  ASSERT_TRUE(run_script(R"sh(
    printf old >b/frame
    source functions
    start_daemon c
    trap 'fusermount3 -quz c' EXIT
    perl -MIO::Handle -e 'open(F, ">c/temporary") && syswrite(F, "new") && F->sync or die $!;
      kill("KILL", @ARGV)' $daemon_pid
    mv b/temporary b/frame
  )sh"));
  EXPECT_EQ(read_file_text(open_file("b/frame")), "new");
}

TEST_F(MountLossMarkTest, DirectoryRenameReturnsTheLossOfAnEvictedFile) {
  ASSERT_NO_FATAL_FAILURE(lose_write_by_quota());
  ASSERT_TRUE(run_script("mkdir a/other"));
  ASSERT_TRUE(evict_inodes());
  EXPECT_EQ(rename_path("a/other", "a/renamed"), 0);
  EXPECT_EQ(rename_path("a/shot.tmp", "a/shot"), EDQUOT);
}

TEST_F(MountLossMarkTest, DirectoryRenameReturnsTheLossOfAFileThatWasMovedIntoAPrivateDirectory) {
  ASSERT_NO_FATAL_FAILURE(lose_write_by_quota());
  ASSERT_TRUE(run_script(R"sh(
    mkdir -m 777 b/public b/public/wip
    mkdir -m 700 b/public/wip/private
    mv b/shot.tmp/frame b/public/wip/private
  )sh"));
  EXPECT_TRUE(expect_failure(
      "cd a/public; setpriv --reuid 4001 --regid 4001 --clear-groups mv wip final", 1, "quota"));
}

}  // namespace
}  // namespace reelfs::cluster_test
