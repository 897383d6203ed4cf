// A lock on one file that protects other files of the mount.
#include <gtest/gtest-spi.h>
#include <linux/fuse.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <csignal>
#include <thread>

#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_lock_file_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

TEST_F(MountLockFileTest, GrantRefreshesTheContentAndSizeOfAnOpenFile) {
  const FileDescriptor file = open_file("a/data");
  const FileDescriptor remote = open_file("b/data", O_WRONLY);
  const SharedMapping mapping(file, 1);
  ASSERT_STREQ(mapping.get_data(), "old");
  for (const std::string content : {"new", "longer", "x"}) {
    {
      const FileDescriptor lock_file = open_locked_file("b/lock");
      ASSERT_EQ(ftruncate(remote.get_value(), 0), 0);
      ASSERT_TRUE(write_file_text(remote, content));
    }
    const FileDescriptor lock_file = open_locked_file("a/lock", LOCK_SH);
    EXPECT_EQ(mapping.get_data(), content);
    EXPECT_EQ(read_descriptor_size(file, AT_STATX_DONT_SYNC), content.size());
  }
}

TEST_F(MountLockFileTest, LockCallsKeepThePagesOfAFileWithOnlyLocalChanges) {
  const FileDescriptor file = open_file("a/data");
  const SharedMapping mapping(file, 3);
  mapping.store_text(0, "new");
  const FileDescriptor lock_file = open_locked_file("a/lock");
  ASSERT_EQ(change_flock(lock_file, LOCK_UN), 0);
  ASSERT_EQ(change_flock(lock_file, LOCK_EX), 0);
  unsigned char is_resident = 0;
  ASSERT_EQ(mincore(mapping.get_data(), 1, &is_resident), 0);
  EXPECT_EQ(is_resident, 1);
}

TEST_F(MountLockFileTest, GrantRefreshesAFileThatEarlierGrantsFoundUnchanged) {
  const FileDescriptor file = open_file("a/data");
  const SharedMapping mapping(file, 1);
  const FileDescriptor lock_file = open_file("a/lock");
  for (const std::string content : {"longer", "x"}) {
    // The servers lease no directory that has just changed.
    for (int round = 0; round < 20; ++round) {
      ASSERT_EQ(change_flock(lock_file, LOCK_SH), 0);
      ASSERT_NE(mapping.get_data(), content);
      ASSERT_EQ(change_flock(lock_file, LOCK_UN), 0);
      std::this_thread::sleep_for(100ms);
    }
    ASSERT_TRUE(run_script("flock b/lock printf " + content + " >b/data"));
    ASSERT_EQ(change_flock(lock_file, LOCK_SH), 0);
    EXPECT_EQ(mapping.get_data(), content);
    EXPECT_EQ(read_descriptor_size(file, AT_STATX_DONT_SYNC), content.size());
    ASSERT_EQ(change_flock(lock_file, LOCK_UN), 0);
  }
}

// The last check is expected to fail: the kernel does not tell the mount which files are dirty.
TEST_F(MountLockFileTest, KnownIssueUnlockOpensNoUnchangedFile) {
  const FileDescriptor file = open_file("a/data");
  ASSERT_EQ(read_file_text(file), "old");
  const FileDescriptor lock_file = open_locked_file("a/lock");
  const FileDescriptor events(inotify_init1(IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(events.get_value(), get_path("a/data").c_str(), IN_OPEN), 0);
  ASSERT_EQ(change_flock(lock_file, LOCK_UN), 0);
  int event_byte_count = 0;
  ASSERT_EQ(ioctl(events.get_value(), FIONREAD, &event_byte_count), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(event_byte_count, 0), "event_byte_count");
}

TEST_F(MountLockFileTest, UnlockDowngradeAndCloseCommitMappedStores) {
  const SharedMapping mapping(open_file("a/data"), 3);
  FileDescriptor lock_file = open_locked_file("a/lock");
  mapping.store_text(0, "1st");
  ASSERT_EQ(change_flock(lock_file, LOCK_UN), 0);
  EXPECT_EQ(read_under_remote_lock(), "1st");

  ASSERT_EQ(change_flock(lock_file, LOCK_EX), 0);
  mapping.store_text(0, "2nd");
  ASSERT_EQ(change_flock(lock_file, LOCK_SH), 0);
  EXPECT_EQ(read_under_remote_lock(), "2nd");

  ASSERT_EQ(change_flock(lock_file, LOCK_EX), 0);
  mapping.store_text(0, "3rd");
  lock_file = FileDescriptor();
  EXPECT_EQ(read_under_remote_lock(), "3rd");
}

TEST_F(MountLockFileTest, UnlockCommitsTheStoresToALeasedFileAndKeepsItsLease) {
  const FileDescriptor file = open_file("a/data");
  const SharedMapping mapping(file, 3);
  ASSERT_EQ(fcntl(file.get_value(), F_SETSIG, SIGURG), 0);
  ASSERT_EQ(fcntl(file.get_value(), F_SETLEASE, F_WRLCK), 0);
  const FileDescriptor lock_file = open_locked_file("a/lock");
  mapping.store_text(0, "new");
  ASSERT_EQ(change_flock(lock_file, LOCK_UN), 0);
  EXPECT_EQ(read_under_remote_lock(), "new");
  EXPECT_EQ(fcntl(file.get_value(), F_GETLEASE), F_WRLCK);
}

// The duplicate keeps the open file, so the kernel sends no release.
TEST_F(MountLockFileTest, PosixLockThatACloseHasReleasedHidesNoStore) {
  const FileDescriptor file = open_file("a/data");
  const SharedMapping mapping(file, 3);
  ASSERT_EQ(lock_range(file, F_SETLK, F_WRLCK, 0, 1), 0);
  ASSERT_STREQ(mapping.get_data(), "old");
  ASSERT_EQ(close(dup(file.get_value())), 0);
  ASSERT_TRUE(write_file_text(open_file("b/data"), "new"));
  mapping.store_text(0, "old");
  ASSERT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_under_remote_lock(), "old");
}

TEST_F(MountLockFileTest, CloseOfAWaitersOwnDescriptorUndoesItsPosixLock) {
  std::ofstream(get_path("waiter.py")) << R"py(
import concurrent.futures, errno, fcntl, os, pathlib, threading, time
shared, remote = os.open("a/lock", os.O_RDWR), os.open("b/lock", os.O_RDWR)
with concurrent.futures.ThreadPoolExecutor(1) as executor:
    system_call = pathlib.Path(f"/proc/{executor.submit(threading.get_native_id).result()}/syscall")
    for closes_own_descriptor in (True, False):
        fcntl.lockf(remote, fcntl.LOCK_EX | fcntl.LOCK_NB)
        own, other = os.dup(shared), os.dup(shared)
        call = executor.submit(fcntl.lockf, own, fcntl.LOCK_EX)
        while not call.done() and system_call.read_text().split()[1:3] != [hex(own), hex(fcntl.F_SETLKW)]:
            time.sleep(0.01)
        os.close(own if closes_own_descriptor else other)
        fcntl.lockf(remote, fcntl.LOCK_UN)
        error = call.exception()
        assert (error and error.errno) == (errno.EBADF if closes_own_descriptor else None), error
try:
    fcntl.lockf(remote, fcntl.LOCK_EX | fcntl.LOCK_NB)
except BlockingIOError:
    print("the second call holds its lock")
)py";
  EXPECT_TRUE(run_script("python3 waiter.py", "the second call holds its lock"));
}

// Without /sys/module/fuse, the kernel sends the daemon at most 256 releases and write-backs at
// once.
TEST_F(MountLockFileTest, ReleasesBeyondTheBackgroundLimitDoNotBlockTheirWriteBacks) {
  std::ofstream(get_path("holder.py")) << R"py(
import fcntl, mmap, os
mapping = mmap.mmap(os.open("c/data", os.O_RDWR), 3)
descriptors = [os.open(f"c/lock{index}", os.O_WRONLY | os.O_CREAT) for index in range(600)]
for descriptor in descriptors:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
for descriptor in descriptors:
    mapping[:] = b"new"
    os.close(descriptor)
fcntl.flock(os.open("b/lock599", os.O_RDONLY), fcntl.LOCK_EX)
assert open("b/data").read() == "new"
)py";
  EXPECT_TRUE(run_script(R"sh(
    mkdir c
    unshare --mount bash -ec '
      [[ ! -d /sys/module/fuse ]] || mount -t tmpfs tmpfs /sys/module/fuse
      reelfs mount --config cluster/client.toml c
      trap "umount -cl $PWD/c" EXIT
      python3 holder.py'
  )sh"));
}

TEST_F(MountLockFileTest, UnmountSucceedsRightAfterTheClosesOfALockFileAndItsData) {
  std::ofstream(get_path("holder.py")) << R"py(
import ctypes, fcntl, mmap, os
lock = os.open("a/lock", os.O_RDONLY)
fcntl.flock(lock, fcntl.LOCK_EX)
files = [os.open(f"a/data{index}", os.O_RDWR) for index in range(20)]
assert all(os.pread(descriptor, 3, 0) == b"old" for descriptor in files)
# The daemon waits for the first file's pages, and opens the other files afterwards.
first, *others = sorted(files, key=lambda descriptor: os.fstat(descriptor).st_ino)
os.ftruncate(first, 16 << 20)
with mmap.mmap(first, 0) as mapping:
    mapping[3:] = bytes(len(mapping) - 3)
    for descriptor in [lock, *others]:
        os.close(descriptor)
os.close(first)
assert ctypes.CDLL(None, use_errno=True).umount(b"a") == 0, os.strerror(ctypes.get_errno())
)py";
  EXPECT_TRUE(run_script(R"sh(
    printf old | tee b/data{0..19}
    for _ in {1..5}; do
      python3 holder.py
      reelfs mount --config cluster/client.toml a
    done
  )sh"));
}

TEST_F(MountLockFileTest, GrantsStartNoThreadPerChangedFile) {
  std::ofstream(get_path("holder.py")) << R"py(
import concurrent.futures, fcntl, os, sys
def count_threads():
    return len(os.listdir(f"/proc/{sys.argv[1]}/task"))
files = [os.open(f"c/data{index}", os.O_RDWR | os.O_CREAT) for index in range(200)]
locks = [os.open(f"c/lock{index}", os.O_RDWR | os.O_CREAT) for index in range(4)]
for index in range(200):
    os.truncate(f"b/data{index}", 1)
maximum_count = initial_count = count_threads()
with concurrent.futures.ThreadPoolExecutor(4) as executor:
    calls = [executor.submit(fcntl.flock, lock, fcntl.LOCK_EX) for lock in locks]
    while concurrent.futures.wait(calls, timeout=0.001).not_done:
        maximum_count = max(maximum_count, count_threads())
assert not any(call.exception() for call in calls)
assert maximum_count - initial_count < 150, (initial_count, maximum_count)
)py";
  EXPECT_TRUE(run_script("source functions; start_daemon c; python3 holder.py $daemon_pid"));
}

TEST_F(MountLockFileTest, GrantFailsIfTheSizeOfAnOpenFileCannotBeLowered) {
  for (const int access_mode : {O_RDWR, O_WRONLY}) {
    ASSERT_TRUE(run_script(
        "printf longer >b/data; mkdir -p c; reelfs mount --config cluster/client.toml c"));
    const FileDescriptor file = open_file("c/data", access_mode);
    const FileDescriptor lock_file = open_file("c/lock");
    ASSERT_EQ(umount2(get_path("c").c_str(), MNT_DETACH), 0);
    ASSERT_TRUE(run_script("printf x >b/data"));
    EXPECT_EQ(change_flock(lock_file, LOCK_EX), EIO);
    const FileDescriptor remote_lock_file = open_locked_file("b/lock", LOCK_EX | LOCK_NB);
    EXPECT_EQ(change_flock(remote_lock_file, LOCK_UN), 0);
    EXPECT_EQ(change_flock(file, LOCK_EX), EIO);
  }
}

class MountDelayedLockFileTest : public MountLockFileTest {
 protected:
  void SetUp() override {
    MountLockFileTest::SetUp();
    ASSERT_TRUE(
        run_script("umount a; REELFS_DELAY_DIRECTORY=$PWD LD_PRELOAD=" DELAYED_MESSAGE_LIBRARY
                   " reelfs mount --config cluster/client.toml a"));
  }

  // Delays the next reply with a body of `body_length` bytes until the file "delayed" is removed.
  void delay_next_reply(size_t body_length) const {
    const std::string name = fmt::format("delay-{}", sizeof(fuse_out_header) + body_length);
    EXPECT_TRUE(open_file(name).is_open());
  }
};

// The mount commits the whole call, and the kernel never sends its second request.
TEST_F(MountDelayedLockFileTest, HolderHasTheSizeOfTheAppendOfAKilledProcess) {
  const FileDescriptor file = open_file("a/data");
  const FileDescriptor lock_file = open_locked_file("a/lock");
  delay_next_reply(sizeof(fuse_write_out));
  std::ofstream(get_path("appender.py")) << R"py(
import os, time
if (appender := os.fork()) == 0:
    os.writev(os.open("a/data", os.O_WRONLY | os.O_APPEND), [bytearray(10) for _ in range(300)])
    os._exit(0)
while not os.path.exists("delayed"):
    time.sleep(0.01)
os.kill(appender, 9)
os.unlink("delayed")
os.wait()
)py";
  ASSERT_TRUE(run_script("python3 appender.py"));
  ASSERT_EQ(change_flock(lock_file, LOCK_EX), 0);
  EXPECT_EQ(read_descriptor_size(file, AT_STATX_DONT_SYNC),
            std::filesystem::file_size(get_path("b/data")));
}

// The open has read the attributes, and waits for the kernel to take their size.
TEST_F(MountDelayedLockFileTest, HolderHasTheSizeOfAFileWhoseOpenOverlappedTheGrant) {
  const FileDescriptor path = open_file("a/data", O_PATH);
  const FileDescriptor lock_file = open_file("a/lock");
  ASSERT_TRUE(run_script("printf 1 >>b/data"));
  delay_next_reply(sizeof(fuse_entry_out));
  FileDescriptor file;
  std::jthread opener([&] {
    file = FileDescriptor(
        open(fmt::format("/proc/self/fd/{}", path.get_value()).c_str(), O_RDWR | O_CLOEXEC));
  });
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("delayed")); }));
  EXPECT_TRUE(run_script("flock b/lock sh -c 'printf 2 >>b/data'"));
  EXPECT_EQ(change_flock(lock_file, LOCK_EX), 0);
  std::filesystem::remove(get_path("delayed"));
  opener.join();
  EXPECT_EQ(read_descriptor_size(file, AT_STATX_DONT_SYNC), 5);
}

// The name appears after the kernel's lookup. The create has opened its file, and waits for the
// invalidation of the pages.
TEST_F(MountDelayedLockFileTest, HolderHasTheSizeOfAFileWhoseCreateOverlappedTheGrant) {
  const FileDescriptor lock_file = open_file("a/lock");
  const auto is_delayed = [&] { return std::filesystem::exists(get_path("delayed")); };
  const FileDescriptor directory = open_file("a", O_PATH);
  for (const int flags : {O_RDWR | O_CREAT, O_RDWR | O_CREAT | O_TRUNC}) {
    const std::string name = fmt::format("link{}", flags);
    ASSERT_FALSE(read_file_text(open_file("a/data", O_RDONLY)).empty());
    ASSERT_TRUE(run_script("printf 1 >>b/data"));
    // The reply follows those to the requests of the close.
    ASSERT_TRUE(run_script("stat a/data"));
    FileDescriptor file;
    std::jthread opener([&] {
      EXPECT_TRUE(open_file(fmt::format("delay-{}", sizeof(fuse_out_header))).is_open());
      file = FileDescriptor(openat(directory.get_value(), name.c_str(), flags | O_CLOEXEC, 0644));
    });
    EXPECT_TRUE(wait_until(is_delayed));
    EXPECT_TRUE(run_script("ln b/data b/" + name));
    delay_next_reply(sizeof(fuse_notify_inval_inode_out));
    std::filesystem::remove(get_path("delayed"));
    EXPECT_TRUE(wait_until(is_delayed));
    EXPECT_TRUE(run_script("flock b/lock sh -c 'printf 2 >>b/data'"));
    EXPECT_EQ(change_flock(lock_file, LOCK_EX), 0);
    std::filesystem::remove(get_path("delayed"));
    opener.join();
    EXPECT_EQ(read_descriptor_size(file, AT_STATX_DONT_SYNC),
              std::filesystem::file_size(get_path("b/data")));
    EXPECT_EQ(change_flock(lock_file, LOCK_UN), 0);
  }
}

// The open has truncated the file, and waits for the invalidation of its pages.
TEST_F(MountDelayedLockFileTest, HolderHasTheSizeOfAFileWhoseTruncatingOpenOverlappedTheGrant) {
  const FileDescriptor lock_file = open_file("a/lock");
  ASSERT_EQ(read_file_text(open_file("a/data", O_RDONLY)), "old");
  ASSERT_TRUE(run_script("printf changed >b/data"));
  delay_next_reply(sizeof(fuse_notify_inval_inode_out));
  FileDescriptor file;
  std::jthread opener([&] { file = open_file("a/data", O_RDWR | O_TRUNC); });
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("delayed")); }));
  EXPECT_TRUE(run_script("test ! -s b/data; flock b/lock sh -c 'printf new >>b/data'"));
  std::jthread locker([&] { EXPECT_EQ(change_flock(lock_file, LOCK_EX), 0); });
  EXPECT_TRUE(run_script("while flock -n b/lock true; do sleep 0.01; done"));
  std::filesystem::remove(get_path("delayed"));
  opener.join();
  locker.join();
  EXPECT_EQ(read_descriptor_size(file, AT_STATX_DONT_SYNC), 3);
}

// If the mount released the lock meanwhile, the first refusal would have had no holder.
TEST_F(MountDelayedLockFileTest, GrantKeepsItsLockDuringASlowRefresh) {
  const FileDescriptor file = open_file("a/data", O_RDONLY);
  const FileDescriptor lock_file = open_file("a/lock");
  ASSERT_EQ(read_file_text(file), "old");
  ASSERT_TRUE(run_script("printf new 1<>b/data"));
  delay_next_reply(sizeof(fuse_notify_inval_inode_out));
  std::jthread locker([&] { EXPECT_EQ(change_flock(lock_file, LOCK_EX | LOCK_NB), 0); });
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("delayed")); }));
  EXPECT_TRUE(
      expect_failure("while flock -n b/lock true; do :; done; flock -w 3 b/lock true", 1, ""));
  std::filesystem::remove(get_path("delayed"));
  locker.join();
  EXPECT_EQ(read_file_text(file), "new");
}

TEST_F(MountDelayedLockFileTest, OtherOwnersReleaseTheirLocksDuringASlowRefresh) {
  const FileDescriptor file = open_file("a/data", O_RDONLY);
  const FileDescriptor lock_file = open_file("a/lock");
  const FileDescriptor unlocked_file = open_file("a/lock");
  FileDescriptor closed_file = open_file("a/lock");
  const FileDescriptor remote_file = open_file("b/lock");
  ASSERT_EQ(lock_range(unlocked_file, F_OFD_SETLK, F_WRLCK, 1, 1), 0);
  ASSERT_EQ(lock_range(closed_file, F_SETLK, F_WRLCK, 2, 1), 0);
  ASSERT_EQ(read_file_text(file), "old");
  ASSERT_TRUE(run_script("printf new 1<>b/data"));
  delay_next_reply(sizeof(fuse_notify_inval_inode_out));
  std::jthread locker([&] { EXPECT_EQ(lock_range(lock_file, F_OFD_SETLK, F_WRLCK, 0, 1), 0); });
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("delayed")); }));
  std::jthread unlocker([&] { EXPECT_EQ(lock_range(unlocked_file, F_OFD_SETLK, F_UNLCK), 0); });
  std::jthread closer([&] { closed_file = FileDescriptor(); });
  EXPECT_TRUE(wait_until([&] { return lock_range(remote_file, F_OFD_SETLK, F_WRLCK, 1, 2) == 0; }));
  EXPECT_EQ(lock_range(remote_file, F_OFD_SETLK, F_WRLCK, 0, 1), EAGAIN);
  std::filesystem::remove(get_path("delayed"));
  locker.join();
  EXPECT_EQ(lock_range(remote_file, F_OFD_SETLK, F_WRLCK, 0, 1), EAGAIN);
  EXPECT_EQ(lock_range(lock_file, F_OFD_SETLK, F_UNLCK), 0);
  EXPECT_EQ(lock_range(remote_file, F_OFD_SETLK, F_WRLCK, 0, 1), 0);
}

TEST_F(MountDelayedLockFileTest, KillDuringASlowRefreshUndoesTheGrant) {
  const FileDescriptor file = open_file("a/data", O_RDONLY);
  ASSERT_EQ(read_file_text(file), "old");
  ASSERT_TRUE(run_script("touch a/lock; printf new 1<>b/data"));
  EXPECT_TRUE(run_script(
      fmt::format("delay=delay-{}", sizeof(fuse_out_header) + sizeof(fuse_notify_inval_inode_out)) +
      R"sh(
    exec 3<a/lock
    touch $delay
    flock 3 &
    until [[ -e delayed ]]; do sleep 0.01; done
    while flock -n b/lock true; do :; done
    kill -KILL $!
    flock -w 60 b/lock true
    wait
  )sh"));
  std::filesystem::remove(get_path("delayed"));
}

// The kernel sets its size to 0 when the caller of the open next runs.
TEST_F(MountDelayedLockFileTest, HolderHasTheSizeOfAWriteThatOverlappedATruncatingOpen) {
  const FileDescriptor file = open_file("a/data");
  for (const char* locked_path : {"a/data", "a/lock"}) {
    const FileDescriptor lock_file = open_file(locked_path);
    delay_next_reply(sizeof(fuse_open_out));
    std::jthread opener([&] { EXPECT_TRUE(open_file("a/data", O_WRONLY | O_TRUNC).is_open()); });
    EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("delayed")); }));
    EXPECT_TRUE(write_file_text(file, "new"));
    std::filesystem::remove(get_path("delayed"));
    opener.join();
    ASSERT_EQ(change_flock(lock_file, LOCK_EX), 0);
    EXPECT_EQ(read_descriptor_size(file, AT_STATX_DONT_SYNC), 3);
  }
}

// The truncation waits for an earlier write-back, and Linux 6.1 withholds later ones meanwhile.
TEST_F(GuestMountTest, UnlockCommitsAStoreWhileATruncationHasSentNoRequest) {
  EXPECT_TRUE(run_in_guest("library=" DELAYED_MESSAGE_LIBRARY R"sh(
    mkdir c
    (cd "$OLDPWD"; REELFS_DELAY_DIRECTORY=/mnt LD_PRELOAD=$library \
      reelfs mount --config cluster/client.toml --busy-poll 0 /mnt/c)
    head -c 8192 /dev/zero >b/data
    python3 - <<'END'
import concurrent.futures, ctypes, fcntl, mmap, os, pathlib, threading, time
SYNC_FILE_RANGE_WRITE, WRITE_REPLY_LENGTH = 2, 24
file, lock = os.open("c/data", os.O_RDWR), os.open("c/lock", os.O_RDWR | os.O_CREAT)
mapping = mmap.mmap(file, 0)
fcntl.flock(lock, fcntl.LOCK_EX)
mapping[0] = mapping[4096] + 1
pathlib.Path(f"delay-{WRITE_REPLY_LENGTH}").touch()
assert ctypes.CDLL(None).sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE) == 0
while not os.path.exists("delayed"):
    time.sleep(0.01)
def read_after_unlock():
    fcntl.flock(lock, fcntl.LOCK_UN)
    return pathlib.Path("b/data").read_bytes()[4096]
with concurrent.futures.ThreadPoolExecutor(1) as truncator, concurrent.futures.ThreadPoolExecutor(1) as holder:
    status = pathlib.Path(f"/proc/{truncator.submit(threading.get_native_id).result()}/status")
    truncator.submit(os.ftruncate, file, 8192)
    while "State:\tD" not in status.read_text():
        time.sleep(0.01)
    mapping[4096] = 2
    stored_value = holder.submit(read_after_unlock)
    concurrent.futures.wait([stored_value], timeout=3)
    os.unlink("delayed")
assert stored_value.result() == 2
END
  )sh"));
}

using MountUnavailableShardTest = ClusterFixture;

// With one replica, a stopped node makes only some of the directories unavailable.
TEST_F(MountUnavailableShardTest, GrantWaitsForTheSizeAndContentOfUnavailableFiles) {
  std::ofstream(get_path("holder.py")) << R"py(
import concurrent.futures, fcntl, os, signal, sys
def read_under_lock(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    # sendfile stops at the kernel's size, and sends no getattr.
    with open(os.memfd_create("copy"), "rb") as copy:
        for file in files:
            os.sendfile(copy.fileno(), file, 3, 100)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        return os.pread(copy.fileno(), 1000, 0), {os.pread(file, 3, 0) for file in files}
locks, files = ([os.open(f"a/{index}/{name}", os.O_RDWR) for index in range(40)]
                for name in ("lock", "data"))
assert all(os.pread(descriptor, 3, 0) == b"old" for descriptor in files)
for index in range(40):
    with open(f"b/{index}/data", "r+") as file:
        file.write("newer")
with concurrent.futures.ThreadPoolExecutor(80) as executor:
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    try:
        calls = [executor.submit(read_under_lock, descriptor) for descriptor in locks]
        assert not concurrent.futures.wait(calls, timeout=5).done
    finally:
        os.kill(int(sys.argv[1]), signal.SIGCONT)
assert all(call.result() == (b"er" * 40, {b"new"}) for call in calls)
)py";
  ASSERT_TRUE(run_script("reelfs cluster start --directory cluster --nodes 2 --replicas 1"));
  ASSERT_TRUE(mount_through_node(0, "a"));
  ASSERT_TRUE(mount_through_node(0, "b"));
  ASSERT_TRUE(run_script(
      "for path in b/{0..39}; do mkdir $path; touch $path/lock; printf old >$path/data; done"));
  EXPECT_TRUE(run_script(fmt::format("python3 holder.py {}", get_node(1).pid)));
}

TEST_F(MountUnavailableShardTest, LockCallWaitsForAnUnavailableFileWithoutTheLock) {
  std::ofstream(get_path("holder.py")) << R"py(
import concurrent.futures, fcntl, json, os, signal, struct, subprocess, sys, time
INODE_SHARD_SHIFT, WHOLE_FILE_LOCK = 44, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0)
status = json.loads(subprocess.check_output("reelfs status --config cluster/client.toml --json", shell=True))
nodes = {shard["id"]: shard["voters"][0] for shard in status["shards"]}
names = {nodes[os.stat(f"b/{index}/file").st_ino >> INODE_SHARD_SHIFT]: f"{index}/file" for index in range(40)}
lock, data, probe = (os.open(path, os.O_RDWR) for path in (f"a/{names[0]}", f"a/{names[1]}", f"b/{names[0]}"))
with open(f"b/{names[1]}", "w") as file:
    file.write("new")
def is_unlocked():
    time.sleep(0.5)
    return struct.unpack("hhqqi", fcntl.fcntl(probe, fcntl.F_GETLK, WHOLE_FILE_LOCK))[0] == fcntl.F_UNLCK
with concurrent.futures.ThreadPoolExecutor(2) as executor:
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    try:
        os.system(f"while grep -L 'State:.T' /proc/{sys.argv[1]}/task/*/status | grep -q .; do :; done")
        call = executor.submit(fcntl.lockf, lock, fcntl.LOCK_EX)
        assert executor.submit(is_unlocked).result(timeout=60)
        assert not call.done()
    finally:
        os.kill(int(sys.argv[1]), signal.SIGCONT)
call.result()
assert not is_unlocked()
)py";
  ASSERT_TRUE(run_script(R"sh(
    reelfs cluster start --directory cluster --nodes 2 --replicas 1
    sed -i '1i metadata_cache_mib = 0' cluster/client.toml
  )sh"));
  ASSERT_TRUE(mount_through_node(0, "a"));
  ASSERT_TRUE(mount_through_node(0, "b"));
  ASSERT_TRUE(run_script("for path in b/{0..39}; do mkdir $path; touch $path/file; done"));
  EXPECT_TRUE(run_script(fmt::format("python3 holder.py {}", get_node(1).pid)));
}

}  // namespace
}  // namespace reelfs::cluster_test
