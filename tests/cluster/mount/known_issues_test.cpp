// Each last check is expected to fail; see README.md and docs/linux-limits.md.
#include <gtest/gtest-spi.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>
#include <sstream>

#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_open_files_fixture.h"
#include "cluster/support/starved_reader.h"

namespace reelfs::cluster_test {
namespace {

using MountKnownIssueTest = MountSemanticsTest;

TEST_F(MountKnownIssueTest, NewOwnerChangesTheModeThroughADescriptor) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_script(R"sh(
    perl -e 'open(F, ">a/frame") && chown(9, 0, "b/frame") or die; $> = 9; chmod(0600, \*F) or die $!'
  )sh")),
                          "Operation not permitted");
}

TEST_F(MountKnownIssueTest, ChownWithoutIdsOfAnotherUsersSetuidFileIsRefused) {
  ASSERT_TRUE(run_script("install -m 4755 /dev/null a/tool"));
  const Outcome outcome = run_script(R"sh(
    perl -e 'open(F, "<a/tool") or die $!; $> = 9; chown(-1, -1, \*F) and die "chown has succeeded"'
  )sh");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "chown has succeeded");
}

TEST_F(MountKnownIssueTest, FallocateReservesSpace) {
  ASSERT_TRUE(run_script("fallocate --length 1MiB a/frame"));
  struct stat attributes{};
  ASSERT_EQ(stat(get_path("a/frame").c_str(), &attributes), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(attributes.st_blocks * 512, 1 << 20), "st_blocks");
}

// Returns a page that the kernel can copy but cannot pin, like the buffers of many drivers.
// Linux 6.1 has no memfd_secret by default, and Linux 7.3 can pin the page [vvar].
void* map_unpinnable_page() {
  const FileDescriptor secret(static_cast<int>(syscall(SYS_memfd_secret, O_CLOEXEC)));
  if (secret.is_open() && ftruncate(secret.get_value(), getpagesize()) == 0)
    return mmap(nullptr, getpagesize(), PROT_READ, MAP_SHARED, secret.get_value(), 0);
  std::ifstream maps("/proc/self/maps");
  std::string line;
  while (std::getline(maps, line) && !line.ends_with("[vvar]")) {
  }
  void* page = nullptr;
  std::istringstream(line) >> page;
  return page;
}

TEST_F(MountKnownIssueTest, WriteOnlyDescriptorAcceptsABufferInDeviceMemory) {
  const void* buffer = map_unpinnable_page();
  ASSERT_EQ(write(open_file("a/frame", O_RDWR | O_CREAT).get_value(), buffer, 8), 8);
  const ssize_t written_size = write(open_file("a/frame", O_WRONLY).get_value(), buffer, 8);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(written_size, 8), "written_size");
}

// Without a cache, the mount sends no request for the directory before the servers reclaim it.
TEST_F(MountKnownIssueTest, RemotelyRemovedDirectoryKeepsItsParent) {
  ASSERT_TRUE(run_script(R"sh(
    mkdir -p b/shot/take; touch b/shot/frame
    sed -i '1i metadata_cache_mib = 0' cluster/client.toml
    umount a; reelfs mount --config cluster/client.toml a
  )sh"));
  const FileDescriptor directory = open_file("a/shot/take", O_RDONLY);
  ASSERT_TRUE(run_script(R"sh(
    exec 3<b/shot/take; rmdir b/shot/take
    while chmod 755 /dev/fd/3; do ((SECONDS < 100)); sleep 0.2; done
  )sh"));
  const int error_number = get_error_number(faccessat(directory.get_value(), "../frame", F_OK, 0));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, 0), "error_number");
}

TEST_F(MountKnownIssueTest, RemotelyRemovedFileIsOpenedThroughAPathDescriptor) {
  ASSERT_TRUE(run_script("touch a/frame"));
  const FileDescriptor file = open_file("a/frame", O_PATH);
  const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), file.get_value());
  ASSERT_TRUE(run_script("rm b/frame; while getfattr -d " + path + "; do sleep 0.2; done"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_script("cat " + path)), "Stale file handle");
}

TEST_F(MountKnownIssueTest, RemovedFileWithASecondNameIsOpenedThroughAPathDescriptor) {
  ASSERT_TRUE(run_script("touch a/frame; ln a/frame a/copy"));
  const FileDescriptor file = open_file("a/frame", O_PATH);
  const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), file.get_value());
  ASSERT_TRUE(run_script("rm a/{frame,copy}; while getfattr -d " + path + "; do sleep 0.2; done"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_script("cat " + path)), "Stale file handle");
}

TEST_F(MountKnownIssueTest, MountFollowsADirectoryWhoseOldNameIsReusedAtOnce) {
  ASSERT_TRUE(run_script("mkdir -p b/{shot/cache,other}; mount -t tmpfs tmpfs a/shot/cache"));
  ASSERT_EQ(renameat2(AT_FDCWD, get_path("b/shot").c_str(), AT_FDCWD, get_path("b/other").c_str(),
                      RENAME_EXCHANGE),
            0);
  ASSERT_EQ(access(get_path("a/shot").c_str(), F_OK), 0);
  const int error_number = get_error_number(umount(get_path("a/other/cache").c_str()));
  if (error_number == 0) GTEST_SKIP() << "the mount has followed the move before the lookup";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, 0), "error_number");
}

// Linux 6.1 does not wait for the reply to the write-back of an exiting process.
TEST_F(GuestMountTest, KilledProcessExitsOnlyAfterItsMappedStoresAreCommitted) {
  const Outcome outcome = run_in_guest(R"sh(
    echo old >a/frame
    exec 3< <(exec perl -e '($read_call, $mmap_call, $read_write, $shared) = (0, 9, 3, 1); $| = 1;
      open(F, "+<a/frame") && open(ZERO, "</dev/zero") or die $!;
      $address = syscall($mmap_call, 0, 3, $read_write, $shared, fileno(F), 0);
      close(F) && syscall($read_call, fileno(ZERO), $address, 3) == 3 or die $!;
      print "\n"; sleep')
    read -r _ <&3
    ip route add blackhole 10.0.2.2
    trap 'ip route flush type blackhole' EXIT
    kill -KILL $!
    timeout 30 tail --pid=$! -s 0.1 -f /dev/null || exit 0
    echo "the job has exited"; exit 1
  )sh");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "the job has exited");
}

// These tests depend on timing, and are skipped if they miss their bug.
class MountKnownRaceTest : public MountOpenFilesTest {
 protected:
  // The new daemon of `a` cannot inspect callers that have CAP_SYS_PTRACE.
  [[nodiscard]] Outcome remount_without_inspection() const {
    return run_script(
        "umount a; setpriv --bounding-set -sys_ptrace reelfs mount --config cluster/client.toml a");
  }

  static void expect_failure_or_skip(const Outcome& outcome, const std::string& text) {
    if (outcome) GTEST_SKIP() << "the race did not occur";
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), text);
  }

  // Starts a job that caches c/frame, pauses the node and runs the Perl code `call` with the handle
  // F. Then it runs `script`, with the variables job_pid, node_pid and daemon_pid.
  [[nodiscard]] Outcome run_beside_blocked_job(const std::string& call,
                                               const std::string& script) const {
    return run_script(fmt::format("export node_pid={} call='{}'", get_node(0).pid, call) + R"sh(
      source functions
      head -c 4M /dev/urandom >b/frame
      start_daemon c
      trap 'kill -CONT $node_pid; umount -l c' EXIT
      ulimit -c 0
      exec 3< <(exec perl -Mthreads -e '$SIG{QUIT} = "DEFAULT"; $| = 1;
        threads->create(sub { sleep })->detach();
        chdir("c") && open(F, "<frame") or die $!;
        stat("frame"), select(undef, undef, undef, 0.05) for 1..40;
        kill("STOP", $ENV{node_pid});
        # The threads of the node run until one of them has been scheduled to take the signal.
        select(undef, undef, undef, 0.001)
          while grep { open(S, "<", $_) && <S> !~ /\) T / } glob("/proc/$ENV{node_pid}/task/*/stat");
        print "\n"; eval $ENV{call}')
      job_pid=$!
      read -r _ <&3
      sleep 0.2
    )sh" + script);
  }
};

using MountBlockedJobTest = MountKnownRaceTest;

TEST_F(MountBlockedJobTest, NoUnreadChangeAppliesAfterTheDaemonHasDied) {
  // Another node would serve a resend at once.
  ASSERT_TRUE(run_script(fmt::format(
      R"(sed -i '/^addresses/c addresses = ["{}"]\ndiscover_nodes = false' cluster/client.toml)",
      get_node(0).address)));
  EXPECT_TRUE(run_beside_blocked_job(R"(unlink("frame"))", R"sh(
    kill -KILL $daemon_pid
    wait $daemon_pid || true
    kill -CONT $node_pid
    wait $job_pid || true
    touch a/other
    sleep 2
    stat b/frame
  )sh"));
}

TEST_F(MountBlockedJobTest, CoreSignalEndsABufferedReadOfAProcessWithThreads) {
  // Each job must exit while the node is paused. Other load can delay a job, so the limit of 3 s
  // applies to the minimum of up to five.
  for (int attempt = 0; attempt < 5; ++attempt) {
    ASSERT_TRUE(run_beside_blocked_job("sysread(F, $data, 1); sleep", R"sh(
      kill -QUIT $job_pid
      if timeout 3 tail --pid=$job_pid -s 0.1 -f /dev/null; then touch exited-in-time; fi
      timeout 57 tail --pid=$job_pid -s 0.1 -f /dev/null
    )sh"));
    if (std::filesystem::exists(get_path("exited-in-time"))) return;
  }
  FAIL() << "no job exited within 3 s of SIGQUIT";
}

TEST_F(MountKnownRaceTest, AppendDoesNotWaitForAnUninspectableReader) {
  ASSERT_TRUE(remount_without_inspection());
  const bool has_waited = do_appends_wait_for_reader(get_path("a/log"), /*attempt_count=*/1);
  expect_failure_or_skip(Outcome(!has_waited) << "the append has waited", "the append has waited");
}

TEST_F(MountKnownRaceTest, UninspectableRenameSeesItsCurrentAncestors) {
  ASSERT_TRUE(remount_without_inspection());
  expect_failure_or_skip(run_script(R"sh(
    mkdir -p a/shot/take
    perl -e 'chdir("a/shot/take") && rename("$ENV{PWD}/b/shot/take", "$ENV{PWD}/b/take") or die $!;
      rename("$ENV{PWD}/a/shot", "shot") or die "rename: $!"'
  )sh"),
                         "rename: Invalid argument");
}

TEST_F(MountKnownRaceTest, UninspectableCreateSucceedsBesideAChangingSymbolicLink) {
  ASSERT_TRUE(remount_without_inspection());
  ASSERT_TRUE(mount_through_node(0, "c"));
  expect_failure_or_skip(run_script(R"sh(
    trap 'touch stop; wait' EXIT
    for mount in b c; do
      perl -e '$_ = shift; unlink, symlink("target", $_) until -e "stop"' $mount/latest &
    done
    perl -e 'open(F, ">a/latest") or die "open: $!" until time > $^T + 4'
  )sh"),
                         "open: Stale file handle");
}

}  // namespace
}  // namespace reelfs::cluster_test
