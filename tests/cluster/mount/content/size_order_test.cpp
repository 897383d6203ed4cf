// The order of the changes to the kernel's size and pages of one file.
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "base/ids.h"
#include "base/time.h"
#include "cluster/support/mount_open_files_fixture.h"
#include "cluster/support/starved_threads.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

using MountSizeOrderTest = MountOpenFilesTest;

std::vector<std::jthread> repeat_on_threads(size_t thread_count,
                                            const std::function<void()>& function) {
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([function](const std::stop_token& stop) {
      while (!stop.stop_requested()) function();
    });
  }
  return threads;
}

// The kernel discards the dirty pages beyond a size that it lowers.
TEST_F(MountSizeOrderTest, ReplyToAStarvedSetattrDoesNotLowerTheSize) {
  const FileDescriptor file = open_file("a/file");
  const FileDescriptor remote = open_file("b/file");
  StarvedThreads starved_threads;
  starved_threads.start_thread([&](const std::stop_token& stop) {
    starved_threads.starve_current_thread();
    while (!stop.stop_requested()) EXPECT_EQ(fchmod(file.get_value(), 0644), 0);
  });
  const auto deadline = std::chrono::steady_clock::now() + 3s;
  for (off_t size = 1; std::chrono::steady_clock::now() < deadline; ++size) {
    ASSERT_EQ(ftruncate(remote.get_value(), size), 0);
    ASSERT_EQ(read_descriptor_size(file, AT_STATX_FORCE_SYNC), size);
    const uint64_t cached_size = read_descriptor_size(file, AT_STATX_DONT_SYNC);
    std::this_thread::sleep_for(5ms);
    ASSERT_GE(read_descriptor_size(file, AT_STATX_DONT_SYNC), cached_size);
  }
}

// The caller of a getattr lowers the size first, and then discards and zeroes the pages beyond it.
class MountPreemptedStatTest : public MountOpenFilesTest {
 protected:
  // Extends the file to "xx" in between, and stores "S" at offset 1. Returns the committed content.
  std::string store_during_preempted_stat(bool is_extension_local) {
    constexpr off_t kSize = off_t{64} << 20;
    const FileDescriptor remote = open_file("b/file", O_RDWR | O_CREAT | O_DIRECT);
    EXPECT_EQ(ftruncate(remote.get_value(), kSize), 0);
    const FileDescriptor file = open_file("a/file");
    EXPECT_EQ(read_range_text(file, 0, kSize).size(), kSize);
    const SharedMapping mapping(file, 2);
    EXPECT_EQ(ftruncate(remote.get_value(), 1), 0);
    {
      StarvedThreads starved_threads;
      starved_threads.start_thread([&](const std::stop_token& /*stop*/) {
        starved_threads.starve_current_thread();
        read_descriptor_size(file, AT_STATX_FORCE_SYNC);
      });
      EXPECT_TRUE(wait_until([&] { return read_descriptor_size(file, AT_STATX_DONT_SYNC) == 1; }));
      EXPECT_TRUE(write_file_text(is_extension_local ? file : remote, "xx"));
      EXPECT_EQ(read_descriptor_size(file, AT_STATX_FORCE_SYNC), 2);
      mapping.store_text(1, "S");
    }
    EXPECT_EQ(mapping.synchronize_pages(), 0);
    return read_file_text(remote);
  }
};

TEST_F(MountPreemptedStatTest, PreemptedStatAfterARemoteTruncationDiscardsNoLaterStore) {
  EXPECT_EQ(store_during_preempted_stat(/*is_extension_local=*/false), "xS");
}

TEST_F(MountPreemptedStatTest, PreemptedStatDiscardsNoStoreAfterALocalExtension) {
  EXPECT_EQ(store_during_preempted_stat(/*is_extension_local=*/true), "xS");
}

TEST_F(MountSizeOrderTest, RaiseForAReaderDoesNotFollowALocalTruncation) {
  const FileDescriptor file = open_file("a/file");
  const FileDescriptor remote = open_file("b/file", O_WRONLY | O_SYNC);
  const auto readers = repeat_on_threads(4, [&] { read_range_text(file, 0, 100); });
  for (int round = 0; round < 500; ++round) {
    ASSERT_TRUE(write_file_text(remote, std::string(6000, 'x')));
    ASSERT_EQ(ftruncate(file.get_value(), 0), 0);
    std::this_thread::sleep_for(1ms);
    ASSERT_EQ(read_descriptor_size(file, AT_STATX_DONT_SYNC), 0);
    ASSERT_EQ(read_range_text(file, 0, 4), "");
  }
}

TEST_F(MountSizeOrderTest, OpenAfterARemoteTruncationReadsNoZerosBesideAnAppender) {
  const FileDescriptor appender = open_file("a/log", O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor remote = open_file("b/log");
  std::atomic<int> append_count = 0;
  const auto appenders = repeat_on_threads(1, [&] {
    EXPECT_TRUE(write_file_text(appender, std::string(100, 'x')));
    ++append_count;
    append_count.notify_all();
  });
  const auto wait_for_appends = [&](int count) {
    while (count-- > 0) append_count.wait(append_count);
  };
  for (int round = 0; round < 40; ++round) {
    wait_for_appends(10);
    ASSERT_EQ(ftruncate(remote.get_value(), 0), 0);
    const FileDescriptor reader = open_file("a/log", O_RDONLY);
    wait_for_appends(1);
    const uint64_t cached_size = read_descriptor_size(reader, AT_STATX_DONT_SYNC);
    ASSERT_LE(cached_size, read_descriptor_size(remote, AT_STATX_FORCE_SYNC));
    ASSERT_EQ(read_file_text(reader).find('\0'), std::string::npos);
  }
}

TEST_F(MountSizeOrderTest, AppendDoesNotWaitForAStarvedThreadWhoseReadHasReturned) {
  constexpr int kAppendCount = 100;
  if (!run_script("test -e /proc/self/io")) GTEST_SKIP() << "the kernel lacks I/O accounting";
  const FileDescriptor appender = open_file("a/log", O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor reader = open_file("a/log", O_RDONLY);
  std::promise<clockid_t> reader_clock;
  StarvedThreads starved_threads;
  starved_threads.start_thread([&](const std::stop_token& stop) {
    read_file_text(reader);
    clockid_t clock = 0;
    EXPECT_EQ(pthread_getcpuclockid(pthread_self(), &clock), 0);
    reader_clock.set_value(clock);
    starved_threads.starve_current_thread();
    StarvedThreads::spin_until_stopped(stop);
  });
  const clockid_t clock = reader_clock.get_future().get();
  // A wait for the thread ends only after it has run.
  bool has_reader_run = true;
  for (int count = 0; has_reader_run && count < kAppendCount; ++count) {
    ASSERT_EQ(read_file_text(reader).size(), count);
    timespec start_time = {};
    timespec end_time = {};
    ASSERT_EQ(clock_gettime(clock, &start_time), 0);
    ASSERT_TRUE(write_file_text(appender, "x"));
    ASSERT_EQ(clock_gettime(clock, &end_time), 0);
    has_reader_run = count < 3 || start_time.tv_nsec != end_time.tv_nsec;
  }
  EXPECT_FALSE(has_reader_run);
}

// An execve blocks the reads of its stack while it closes the file, which needs the inode lock.
// Here a FIFO in the daemon's /proc blocks them.
TEST_F(MountSizeOrderTest, AppendDoesNotWaitForTheStackOfARunningReader) {
  std::ofstream(get_path("workload")) << R"sh(
    reelfs mount --config cluster/client.toml c
    printf x >c/log
    perl -e 'sysread(STDIN, $_, 1); sysseek(STDIN, 0, 2); mkdir "started"; 1 while 1' <c/log &
    trap "kill $!; : <>stack; wait; umount -cl $PWD/c" EXIT
    until [[ -e started ]]; do sleep 0.05; done
    mount --bind stack /proc/$!/task/$!/stack
    { printf y >>c/log; touch appended; } &
    timeout 30 sh -c 'until [ -e appended ]; do sleep 0.05; done'
  )sh";
  EXPECT_TRUE(run_script("mkdir c; mkfifo stack; unshare --mount bash -e workload"));
}

class MountUnavailableFilesTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(run_script("reelfs cluster start --directory cluster --nodes 3 --disks 2"));
    ASSERT_TRUE(mount_through_node(0, "a"));
  }

  // Runs `script` while the reads of a/large1 to a/large5 block, and a/small is available.
  [[nodiscard]] Outcome run_without_data_disks(const std::string& script) const {
    return run_script(R"sh(
      for index in {1..5}; do head -c 1M /dev/urandom >a/large$index; done
      echo small >a/small
      disks=(cluster/node-*/disk-*)
      for disk in "${disks[@]}"; do mv $disk $disk.lost; done
      trap 'for disk in "${disks[@]}"; do mv $disk.lost $disk; done; wait' EXIT
      until (($(reelfs disk list --config cluster/client.toml | grep -c unavailable) == 6)); do
        sleep 0.1
      done
    )sh" + script);
  }

  // Like run_without_data_disks, with the small file in `source` and another mount, `c`. Its daemon
  // cannot read the kernel's limit on background requests, so it has one of 256.
  [[nodiscard]] Outcome run_with_low_background_limit(const std::string& script) const {
    std::ofstream(get_path("workload")) << script;
    return run_without_data_disks(R"sh(
      mkdir c a/source
      mv a/small a/source
      unshare --mount bash -ec '
        [[ ! -d /sys/module/fuse ]] || mount -t tmpfs tmpfs /sys/module/fuse
        reelfs mount --config cluster/client.toml c
        trap "umount -cl $PWD/c" EXIT
        source ./workload'
    )sh");
  }
};

TEST_F(MountUnavailableFilesTest, UnavailableFilesDoNotBlockTheLockOfAnAvailableOne) {
  // Each lock call waits for the pages of a read.
  EXPECT_TRUE(run_without_data_disks(R"sh(
    for file in a/large*; do { sleep 0.5; flock 0; } <$file & done
    sleep 0.2
    for file in a/large*; do cat $file >/dev/null & done
    sleep 0.8
    { cat; timeout -s KILL 30 flock --nonblock 0; } <a/small
  )sh"));
}

TEST_F(MountUnavailableFilesTest, BlockedDirectReadsDoNotDelayTheLockOrRenameOfAWritableFile) {
  EXPECT_TRUE(run_with_low_background_limit(R"sh(
    for index in {1..300}; do dd if=c/large1 of=/dev/null iflag=direct count=1 status=none & done
    sleep 2
    exec <>c/source/small
    timeout -s KILL 30 cat
    timeout -s KILL 30 flock --nonblock 0
    timeout -s KILL 30 mv c/source c/destination
  )sh"));
}

// Defines a function that starts 128 page cache reads of each argument.
constexpr char kReadAheadScript[] = R"sh(
  start_read_aheads() {
    perl -e '($fadvise_call, $will_need) = (221, 3);
      for (@ARGV) {
        open(my $file, "<", $_) or die $!;
        syscall($fadvise_call, fileno($file), 4096 * $_, 4096, $will_need) for 1..128;
      }' "$@"
  }
)sh";

// Only background jobs use `c` at the limit, so the script always ends and restores the disks.
TEST_F(MountUnavailableFilesTest, KnownIssueReadsAtTheBackgroundLimitDoNotDelayARename) {
  const Outcome outcome = run_with_low_background_limit(std::string(kReadAheadScript) + R"sh(
    { cat; touch opened; exec tail --pid $$ -f /dev/null; } <>c/source/small &
    until [[ -e opened ]]; do sleep 0.1; done
    start_read_aheads c/large[12]
    mv c/source c/destination &
    sleep 3
    [[ -d a/destination ]] || { echo "rename of" source "is blocked"; exit 1; }
  )sh");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "rename of source is blocked");
}

TEST_F(MountUnavailableFilesTest, ReadsAtTheBackgroundLimitDoNotDelayALockCall) {
  EXPECT_TRUE(run_with_low_background_limit(std::string(kReadAheadScript) + R"sh(
    {
      cat
      start_read_aheads c/large[12]
      flock --nonblock 0
      touch locked
    } <>c/source/small &
    timeout 30 sh -c 'until [ -e locked ]; do sleep 0.1; done'
  )sh"));
}

TEST_F(MountUnavailableFilesTest, BlockedReadAheadsDoNotDelayTheLockOrRenameOfAWritableFile) {
  EXPECT_TRUE(run_without_data_disks(std::string(kReadAheadScript) + R"sh(
    mkdir a/source
    mv a/small a/source
    start_read_aheads a/large[12]
    {
      timeout -s KILL 30 cat
      timeout -s KILL 30 flock --nonblock 0
      timeout -s KILL 30 mv a/source a/destination
    } <>a/source/small
  )sh"));
}

class MountUnavailableRootTest : public MountSemanticsTest {
 protected:
  // Node 0 has the only replica of the root's shard, and no other shard.
  void SetUp() override {
    ASSERT_TRUE(run_script(
        "reelfs cluster start --directory cluster --nodes 4 --replicas 1 --shards-per-node 1"));
    ASSERT_TRUE(mount_through_node(1, "a"));
    ASSERT_TRUE(mount_through_node(1, "b"));
    create_file();
  }

  // Creates the empty file `path_` on another shard than the root's.
  void create_file() {
    for (int index = 0;; ++index) {
      ASSERT_LT(index, 100);
      std::filesystem::create_directory(get_path(fmt::format("a/{}", index)));
      path_ = fmt::format("{}/file", index);
      const FileDescriptor file = open_file("a/" + path_);
      struct stat attributes = {};
      ASSERT_EQ(fstat(file.get_value(), &attributes), 0);
      if (get_home_shard(InodeId(attributes.st_ino)) != get_home_shard(kRootInode)) return;
    }
  }

  // Returns true if `call` returns within `timeout` while the root's shard is paused.
  bool returns_during_outage(Duration timeout, const std::function<void()>& call) {
    // This recalls the leases of the root.
    EXPECT_EQ(chmod(get_path("b").c_str(), 0775), 0);
    EXPECT_EQ(kill(get_node(0).pid, SIGSTOP), 0);
    const auto result = std::async(std::launch::async, call);
    const bool has_returned = result.wait_for(timeout) == std::future_status::ready;
    EXPECT_EQ(kill(get_node(0).pid, SIGCONT), 0);
    return has_returned;
  }

  // Returns true if the read returns within `timeout`.
  bool read_truncated_file_during_outage(Duration timeout) {
    EXPECT_EQ(truncate(get_path("b/" + path_).c_str(), 2 * kMappedPageSize), 0);
    const FileDescriptor file = open_file("a/" + path_, O_RDONLY);
    EXPECT_EQ(truncate(get_path("b/" + path_).c_str(), kMappedPageSize), 0);
    EXPECT_TRUE(write_file_text(open_file("b/" + path_), "y", kMappedPageSize));
    return returns_during_outage(
        timeout, [&] { EXPECT_EQ(read_range_text(file, kMappedPageSize, 10), "y"); });
  }

  // Locks the file after a remote append, on a mount whose unprivileged user owns the root.
  Outcome lock_as_user_during_outage(mode_t root_mode, int timeout_seconds) {
    std::ofstream(get_path("script")) << R"sh(
      path=$1 node_pid=$2 address=$3 root_mode=$4 timeout_seconds=$5
      chown 65534 b b/$path; chmod 700 b
      mount -t tmpfs -o uid=65534 tmpfs /mnt
      reelfs issue-credentials --directory cluster --name worker --output-directory worker
      cp worker/* "$(command -v reelfs)" /mnt; mkdir /mnt/user; chown 65534 /mnt/*
      mknod -m 666 /mnt/fuse c 10 229; mount --bind /mnt/fuse /dev/fuse
      run_as_user() { setpriv --reuid 65534 --regid 65534 --clear-groups env -C /mnt "$@"; }
      run_as_user ./reelfs mount --config client.toml --server $address \
        --foreground user &>user.log &
      trap 'kill -CONT $node_pid; umount -lc /mnt/user' EXIT
      until grep -q " /mnt/user " /proc/mounts; do kill -0 $!; sleep 0.1; done
      coproc run_as_user bash -ec \
        "exec 5<>user/$path; flock -s 5; echo; read; flock -x 5; echo; read"
      read -u ${COPROC[0]}
      echo >>b/$path
      chmod $root_mode b; run_as_user stat user
      # This recalls the leases of the root.
      touch b
      kill -STOP $node_pid
      echo >&${COPROC[1]}
      read -t $timeout_seconds -u ${COPROC[0]}
    )sh";
    return run_script(fmt::format("unshare --mount bash -eux script {} {} {} {:o} {}", path_,
                                  get_node(0).pid, get_node(1).address, root_mode,
                                  timeout_seconds));
  }

  std::string path_;
};

TEST_F(MountUnavailableRootTest, LockCallDoesNotNeedTheShardOfTheRoot) {
  const FileDescriptor file = open_file("a/" + path_);
  ASSERT_TRUE(write_file_text(file, "x"));
  ASSERT_EQ(lock_range(file, F_SETLK, F_RDLCK), 0);
  // The next lock call must also refresh the kernel's size.
  ASSERT_TRUE(write_file_text(open_file("b/" + path_), "x", 1));
  EXPECT_TRUE(
      returns_during_outage(30s, [&] { EXPECT_EQ(lock_range(file, F_SETLK, F_WRLCK), 0); }));
}

TEST_F(MountUnavailableRootTest, LockCallOfAnUnprivilegedOwnerDoesNotNeedTheShardOfTheRoot) {
  EXPECT_TRUE(lock_as_user_during_outage(/*root_mode=*/0700, /*timeout_seconds=*/30));
}

TEST_F(MountUnavailableRootTest, KnownIssueLockCallWithoutSearchPermissionDoesNotNeedTheRoot) {
  const Outcome outcome = lock_as_user_during_outage(/*root_mode=*/0600, /*timeout_seconds=*/2);
  if (outcome) GTEST_SKIP() << "the mount has leased the root again before the outage";
  // The exit code of `read -t` after its timeout.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "got 142");
}

TEST_F(MountUnavailableRootTest, KnownIssueLockCallDoesNotWaitForAMkdirInTheRoot) {
  const FileDescriptor file = open_file("a/" + path_);
  ASSERT_EQ(lock_range(file, F_SETLK, F_RDLCK), 0);
  ASSERT_TRUE(write_file_text(open_file("b/" + path_), "x"));
  // With a lease of the root, mkdir passes the permission checks and takes the inode lock.
  struct stat attributes = {};
  ASSERT_EQ(stat(get_path("a").c_str(), &attributes), 0);
  ASSERT_EQ(kill(get_node(0).pid, SIGSTOP), 0);
  const std::jthread creator([&] { EXPECT_EQ(mkdir(get_path("a/new").c_str(), 0755), 0); });
  std::this_thread::sleep_for(300ms);
  auto result = std::async(std::launch::async, [&] { return lock_range(file, F_SETLK, F_WRLCK); });
  const std::future_status status = result.wait_for(2s);
  EXPECT_EQ(kill(get_node(0).pid, SIGCONT), 0);
  EXPECT_EQ(result.get(), 0);
  if (status == std::future_status::ready) GTEST_SKIP() << "mkdir did not hold the inode lock";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, std::future_status::ready), "status");
}

TEST_F(MountUnavailableRootTest, ReadOfATruncatedFileDoesNotNeedTheShardOfTheRoot) {
  EXPECT_TRUE(read_truncated_file_during_outage(30s));
}

TEST_F(MountUnavailableRootTest, KnownIssueReadWithoutFileHandlesDoesNotNeedTheShardOfTheRoot) {
  ASSERT_TRUE(
      run_script("umount a; setpriv --bounding-set -dac_read_search reelfs mount a --config "
                 "cluster/client.toml --server " +
                 get_node(1).address));
  const bool has_returned = read_truncated_file_during_outage(3s);
  if (has_returned) GTEST_SKIP() << "the mount has leased the root again before the outage";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_returned), "has_returned");
}

// The kernel ignores the reply to a getattr if it has applied another one meanwhile.
TEST_F(MountSizeOrderTest, WriteOnlyLockHolderHasTheSizeWithoutAGetattr) {
  const FileDescriptor file = open_file("a/log", O_WRONLY | O_CREAT);
  ASSERT_TRUE(write_file_text(open_file("b/log"), "AAAA"));
  ASSERT_EQ(lock_range(file, F_SETLK, F_WRLCK), 0);
  EXPECT_EQ(read_descriptor_size(file, AT_STATX_DONT_SYNC), 4);
}

// With a link count of 0 the kernel refuses a link.
TEST_F(MountSizeOrderTest, UnlinkBesideReadersLeavesTheKernelWithTheRemainingLink) {
  const FileDescriptor file = open_file("a/file");
  const auto readers = repeat_on_threads(3, [&] { read_range_text(file, 0, 1); });
  for (int round = 0; round < 300; ++round) {
    ASSERT_EQ(link(get_path("a/file").c_str(), get_path("a/link").c_str()), 0);
    ASSERT_EQ(unlink(get_path("a/link").c_str()), 0);
    struct statx attributes = {};
    ASSERT_EQ(
        statx(file.get_value(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, &attributes),
        0);
    ASSERT_GT(attributes.stx_nlink, 0);
  }
}

TEST_F(MountSizeOrderTest, OffsetAfterAnAppendUnderALockIsTheEndOfTheFile) {
  const std::array files = {open_file("a/log", O_WRONLY | O_CREAT | O_APPEND),
                            open_file("b/log", O_WRONLY | O_APPEND)};
  for (off_t size = 1; size < 6; ++size) {
    const FileDescriptor& file = files.at(size % 2);
    ASSERT_EQ(lock_range(file, F_SETLK, F_WRLCK), 0);
    ASSERT_EQ(write(file.get_value(), "x", 1), 1);
    EXPECT_EQ(lseek(file.get_value(), 0, SEEK_CUR), size);
    ASSERT_EQ(lock_range(file, F_SETLK, F_UNLCK), 0);
  }
}

TEST_F(MountSizeOrderTest, AppendFlagFromFcntlShowsNoRecordAtTheOffsetOfTheKernel) {
  const FileDescriptor file = open_file("a/log");
  ASSERT_EQ(fcntl(file.get_value(), F_SETFL, O_APPEND), 0);
  const FileDescriptor remote = open_file("b/log", O_WRONLY | O_APPEND);
  for (off_t offset = 0; offset < 400; offset += 2) {
    ASSERT_EQ(read_file_text(file).size(), offset);
    ASSERT_TRUE(write_file_text(remote, "R"));
    ASSERT_TRUE(write_file_text(file, "L"));
    ASSERT_EQ(read_range_text(file, offset, 1), "R");
  }
}

TEST_F(MountSizeOrderTest, LockCallThatCannotLowerTheSizeRestoresTheEarlierLocks) {
  ASSERT_TRUE(run_script("mkdir parent; printf content >b/file"));
  ASSERT_TRUE(mount_through_node(0, "parent/mount"));
  const FileDescriptor holder = open_file("parent/mount/file");
  ASSERT_EQ(lock_range(holder, F_OFD_SETLK, F_RDLCK, 10, 10), 0);
  ASSERT_TRUE(run_script("mv parent moved; truncate -s 3 b/file"));
  EXPECT_EQ(lock_range(holder, F_OFD_SETLK, F_WRLCK), EIO);
  const FileDescriptor remote = open_file("b/file");
  EXPECT_EQ(lock_range(remote, F_SETLK, F_WRLCK, 0, 10), 0);
  EXPECT_EQ(lock_range(remote, F_SETLK, F_WRLCK, 10, 10), EAGAIN);
  EXPECT_EQ(lock_range(remote, F_SETLK, F_RDLCK, 10, 10), 0);
  EXPECT_EQ(lock_range(remote, F_SETLK, F_WRLCK, 20, 0), 0);
  EXPECT_TRUE(run_script("mv moved parent"));
}

}  // namespace
}  // namespace reelfs::cluster_test
