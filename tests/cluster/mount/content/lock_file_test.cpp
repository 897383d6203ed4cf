// A lock on one file that protects other files of the mount.
#include <gtest/gtest-spi.h>
#include <sys/file.h>

#include <csignal>
#include <future>
#include <thread>

#include "cluster/support/mount_open_files_fixture.h"

namespace reelfs::cluster_test {
namespace {

int change_flock(const FileDescriptor& file, int operation) {
  return get_error_number(flock(file.get_value(), operation));
}

class MountLockFileTest : public MountOpenFilesTest {
 protected:
  void SetUp() override {
    MountOpenFilesTest::SetUp();
    ASSERT_TRUE(run_script("printf old >b/data; touch b/lock"));
  }

  [[nodiscard]] FileDescriptor open_locked_file(const std::string& path,
                                                int operation = LOCK_EX) const {
    FileDescriptor file = open_file(path);
    EXPECT_EQ(change_flock(file, operation), 0);
    return file;
  }

  [[nodiscard]] std::string read_under_remote_lock() const {
    const FileDescriptor lock_file = open_locked_file("b/lock", LOCK_SH);
    return read_file_text(open_file("b/data", O_RDONLY));
  }

  // Waits until the servers have released the lock, and then reads in another thread.
  [[nodiscard]] std::future<std::string> start_read_under_local_lock() const {
    EXPECT_EQ(read_under_remote_lock(), "old");
    return std::async(std::launch::async, [this, reader = open_file("a/data", O_RDONLY)] {
      const FileDescriptor lock_file = open_locked_file("a/lock");
      return read_file_text(reader);
    });
  }
};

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

TEST_F(MountLockFileTest, ExpiredHolderChangesNothingUntilItClosesTheLockFile) {
  const FileDescriptor file = open_file("a/data");
  FileDescriptor lock_file;
  std::jthread([&] { lock_file = open_locked_file("a/lock"); }).join();
  ASSERT_TRUE(replace_session());
  EXPECT_EQ(get_error_number(pwrite(file.get_value(), "x", 1, 0)), EIO);
  EXPECT_EQ(get_error_number(ftruncate(file.get_value(), 0)), EIO);
  EXPECT_EQ(get_error_number(fallocate(file.get_value(), 0, 0, 9)), EIO);
  EXPECT_FALSE(open_file("a/data", O_WRONLY | O_TRUNC).is_open());
  EXPECT_FALSE(open_file("a/created").is_open());
  EXPECT_EQ(rename_path("a/data", "a/renamed"), EIO);
  EXPECT_EQ(get_error_number(unlink(get_path("a/data").c_str())), EIO);
  EXPECT_FALSE(run_script("printf child >>a/data"));
  EXPECT_EQ(read_file_text(file), "old");
  EXPECT_EQ(read_under_remote_lock(), "old");

  lock_file = FileDescriptor();
  EXPECT_TRUE(write_file_text(file, "new"));
  EXPECT_EQ(fsync(file.get_value()), 0);
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLockFileTest, LostLockExcludesOnlyItsOwnMount) {
  const FileDescriptor file = open_file("a/data", O_WRONLY);
  const FileDescriptor lost_lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  const FileDescriptor lock_file = open_file("a/lock");
  EXPECT_EQ(read_under_remote_lock(), "old");
  EXPECT_EQ(change_flock(lock_file, LOCK_SH | LOCK_NB), EWOULDBLOCK);
  EXPECT_TRUE(run_script("flock --timeout 0.2 --conflict-exit-code 0 a/lock false"));
  ASSERT_EQ(change_flock(lost_lock_file, LOCK_UN), EIO);
  ASSERT_EQ(change_flock(lock_file, LOCK_EX), 0);
  EXPECT_TRUE(write_file_text(file, "new"));
  ASSERT_EQ(change_flock(lock_file, LOCK_UN), 0);
  EXPECT_EQ(read_under_remote_lock(), "new");
  // A refused request excludes nobody.
  ASSERT_EQ(change_flock(lost_lock_file, LOCK_EX), EIO);
  EXPECT_EQ(change_flock(lock_file, LOCK_SH | LOCK_NB), 0);
}

TEST_F(MountLockFileTest, LostPosixLockBelongsToEveryDescriptorOfItsProcess) {
  const FileDescriptor file = open_file("a/data", O_WRONLY);
  const FileDescriptor lost_lock_file = open_file("a/lock");
  ASSERT_EQ(lock_range(lost_lock_file, F_SETLK, F_WRLCK, 0, 2), 0);
  ASSERT_TRUE(replace_session());
  FileDescriptor lock_file = open_file("a/lock");
  EXPECT_EQ(lock_range(lock_file, F_SETLKW, F_WRLCK, 0, 1), EIO);
  ASSERT_EQ(lock_range(lock_file, F_SETLK, F_UNLCK, 0, 1), 0);
  EXPECT_EQ(lock_range(lock_file, F_SETLKW, F_WRLCK, 0, 1), 0);
  EXPECT_FALSE(write_file_text(file, "bad"));
  lock_file = FileDescriptor();
  EXPECT_TRUE(write_file_text(file, "new"));
}

TEST_F(MountLockFileTest, ExpiryFencesTheHolderOfASharedLock) {
  const FileDescriptor lock_file = open_locked_file("a/lock", LOCK_SH);
  ASSERT_TRUE(replace_session());
  EXPECT_EQ(change_flock(open_file("a/lock"), LOCK_SH | LOCK_NB), 0);
  EXPECT_FALSE(write_file_text(open_file("a/data"), "bad"));
  EXPECT_EQ(change_flock(lock_file, LOCK_UN), EIO);
  EXPECT_TRUE(write_file_text(open_file("a/data"), "new"));
}

TEST_F(MountLockFileTest, ExpiredHolderCannotStoreToAnotherFile) {
  const SharedMapping mapping(open_file("a/data"), 3);
  const FileDescriptor lock_file = open_file("a/lock");
  ASSERT_EQ(lock_range(lock_file, F_SETLK, F_WRLCK), 0);
  ASSERT_TRUE(replace_session());
  mapping.store_text(0, "bad");
  EXPECT_EQ(mapping.synchronize_pages(), EIO);
  EXPECT_EQ(read_under_remote_lock(), "old");
}

TEST_F(MountLockFileTest, StoreOfAnExpiredHolderDoesNotOutlastTheLockFile) {
  const SharedMapping mapping(open_file("a/data"), 3);
  FileDescriptor lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  mapping.store_text(0, "bad");
  lock_file = FileDescriptor();
  EXPECT_EQ(mapping.synchronize_pages(), EIO);
  EXPECT_EQ(read_under_remote_lock(), "old");
}

TEST_F(MountLockFileTest, StoreOfAnExpiredHolderIsInvisibleToTheNextHolder) {
  const SharedMapping mapping(open_file("a/data"), 3);
  FileDescriptor lost_lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  auto content = start_read_under_local_lock();
  mapping.store_text(0, "bad");
  EXPECT_EQ(content.wait_for(200ms), std::future_status::timeout);
  lost_lock_file = FileDescriptor();
  EXPECT_EQ(content.get(), "old");
  EXPECT_EQ(mapping.synchronize_pages(), EIO);
  EXPECT_EQ(read_file_text(open_file("b/data")), "old");
}

TEST_F(MountLockFileTest, ExpiryFencesAShellThatKeepsTheLockOfItsChildAndNoOtherProcess) {
  EXPECT_TRUE(run_script(R"sh(
    source functions
    (
      flock 9
      touch locked
      until [[ -e expired ]]; do sleep 0.05; done
      ! printf bad 1<>a/data
    ) 9>a/lock &
    until [[ -e locked ]]; do sleep 0.05; done
    evict_session a
    wait_for_session a
    python3 -c 'import mmap, os; m = mmap.mmap(os.open("a/data", 2), 3); m[:] = b"map"; m.flush()'
    sh -c 'printf ped >>a/data' 9<a/lock
    touch expired
    wait $!
    [[ $(<b/data) == mapped ]]
  )sh"));
}

// An execve closes the lock file while it holds a lock that some files of /proc need.
TEST_F(MountLockFileTest, ExecveOfAnExpiredHolderKeepsTheStoresOfAnotherProcess) {
  std::ofstream(get_path("holder.py")) << R"py(
import fcntl, mmap, os, subprocess
reader, writer = os.pipe()
holder = subprocess.Popen(["python3", "-c", """
import fcntl, os
fcntl.flock(os.open("a/lock", os.O_RDONLY), fcntl.LOCK_EX)
os.write(1, b"x")
os.read(0, 1)
os.execvp("true", ["true"])"""], stdin=reader, stdout=subprocess.PIPE)
holder.stdout.read(1)
subprocess.run(["bash", "-ec", "source functions; evict_session a; wait_for_session a"], check=True)
mapping = mmap.mmap(os.open("a/data", os.O_RDWR), 3)
mapping[:] = b"new"
os.write(writer, b"x")
assert holder.wait() == 0
mapping.flush()
)py";
  EXPECT_TRUE(run_script("python3 holder.py"));
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLockFileTest, ExpiryFencesAHolderOutsideThePidNamespaceOfTheDaemon) {
  EXPECT_TRUE(run_script(R"sh(
    source functions
    mkdir c
    unshare --pid --fork reelfs mount --config cluster/client.toml --foreground c >c.log 2>&1 &
    trap 'fusermount3 -quz c' EXIT
    until mountpoint -q c; do kill -0 $!; sleep 0.05; done
    exec 9>c/lock
    flock 9
    evict_session c
    wait_for_session c
    if printf bad 1<>c/data; then exit 1; fi
    exec 9>&-
    printf er >>c/data
    [[ $(<b/data) == older ]]
  )sh"));
}

TEST_F(MountLockFileTest, ExpiryFencesAShellWhoseDescriptorsTheDaemonMayNotInspect) {
  EXPECT_TRUE(run_script(R"sh(
    source functions
    umount a
    setpriv --bounding-set -sys_ptrace reelfs mount --config cluster/client.toml a
    (
      flock 9
      touch locked
      until [[ -e expired ]]; do sleep 0.05; done
      ! printf bad 1<>a/data
    ) 9>a/lock &
    until [[ -e locked ]]; do sleep 0.05; done
    evict_session a
    wait_for_session a
    printf er >>a/data
    touch expired
    wait $!
    [[ $(<b/data) == older ]]
  )sh"));
}

TEST_F(MountLockFileTest, ExpiryDoesNotFenceAShellThatHasOnlyOpenedTheLockFile) {
  EXPECT_TRUE(run_script(R"sh(
    source functions
    trap 'touch finished' EXIT
    (
      flock 9
      touch locked
      until [[ -e finished ]]; do sleep 0.05; done
      ! printf bad 1<>a/data
    ) 9<a/lock &
    until [[ -e locked ]]; do sleep 0.05; done
    (
      evict_session a
      wait_for_session a
      printf new 1<>a/data
      touch finished
      flock 9
      printf er >>a/data
    ) 9<a/lock
    wait $!
    [[ $(<b/data) == newer ]]
  )sh"));
}

// SQLite keeps its descriptor after a transaction.
TEST_F(MountLockFileTest, RollbackOfAnExpiredTransactionEndsTheFence) {
  std::ofstream(get_path("holder.py")) << R"py(
import contextlib, pathlib, sqlite3, subprocess
connection = sqlite3.connect("a/database", isolation_level=None)
connection.executescript("create table frames(number); begin immediate")
subprocess.run(["bash", "-ec", "source functions; evict_session a; wait_for_session a"], check=True)
with contextlib.suppress(sqlite3.OperationalError):
    connection.execute("rollback")
pathlib.Path("a/data").write_text("new")
)py";
  EXPECT_TRUE(run_script("python3 holder.py"));
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLockFileTest, FenceEndsWithTheUnlockOfTheLastLostByte) {
  const FileDescriptor file = open_file("a/data", O_WRONLY);
  const FileDescriptor lock_file = open_file("a/lock");
  ASSERT_EQ(lock_range(lock_file, F_SETLK, F_WRLCK, 0, 2), 0);
  ASSERT_TRUE(replace_session());
  EXPECT_EQ(lock_range(lock_file, F_SETLK, F_UNLCK, 0, 1), EIO);
  EXPECT_EQ(lock_range(lock_file, F_OFD_SETLK, F_UNLCK), EIO);
  EXPECT_FALSE(write_file_text(file, "bad"));
  EXPECT_EQ(lock_range(lock_file, F_SETLK, F_UNLCK, 1, 1), EIO);
  EXPECT_TRUE(write_file_text(file, "new"));
  EXPECT_FALSE(write_file_text(lock_file, "bad"));
  // A script can ignore this error.
  EXPECT_EQ(lock_range(lock_file, F_SETLK, F_WRLCK, 0, 2), EIO);
  EXPECT_FALSE(write_file_text(file, "bad"));
}

TEST_F(MountLockFileTest, StoreOfAnExpiredHolderDoesNotOutlastItsUnlock) {
  const SharedMapping mapping(open_file("a/data"), 3);
  const FileDescriptor lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  mapping.store_text(0, "bad");
  EXPECT_EQ(change_flock(lock_file, LOCK_UN), EIO);
  EXPECT_EQ(mapping.synchronize_pages(), EIO);
  EXPECT_EQ(read_under_remote_lock(), "old");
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

TEST_F(MountLockFileTest, NextHolderStoresBesideAnExpiredHolder) {
  ASSERT_TRUE(run_script(R"sh(
    source functions
    flock a/lock bash -c 'touch locked; until [[ -e finished ]]; do sleep 0.05; done' 3<>a/data &
    trap 'touch finished; wait' EXIT
    until [[ -e locked ]]; do sleep 0.05; done
    evict_session a
    wait_for_session a
    flock b/lock true
    (sleep 1; touch finished) &
    flock a/lock python3 -c 'import mmap, os; mmap.mmap(os.open("a/data", os.O_RDWR), 3)[:] = b"new"'
  )sh"));
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLockFileTest, UnlockOfAnotherLockReportsADiscardedStoreOnce) {
  std::ofstream(get_path("holder.py")) << R"py(
import fcntl, mmap, os, unittest
lock = os.open("a/other_lock", os.O_RDONLY | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
mapping = mmap.mmap(os.open("a/data", os.O_RDWR), 3)
mapping[:] = b"new"
with unittest.TestCase().assertRaisesRegex(OSError, "Input/output error"):
    fcntl.flock(lock, fcntl.LOCK_UN)
fcntl.flock(os.open("b/other_lock", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
fcntl.flock(lock, fcntl.LOCK_UN)
)py";
  EXPECT_TRUE(run_script(R"sh(
    source functions
    flock a/lock bash -c 'touch locked; until [[ -e finished ]]; do sleep 0.05; done' 3<>a/data &
    trap 'touch finished; wait' EXIT
    until [[ -e locked ]]; do sleep 0.05; done
    evict_session a
    wait_for_session a
    python3 holder.py
  )sh"));
}

TEST_F(MountLockFileTest, LostPosixLockDoesNotFenceTheParentThatOpenedItsFile) {
  std::ofstream(get_path("holder.py")) << R"py(
import fcntl, os, subprocess
lock = os.open("a/lock", os.O_RDWR)
with subprocess.Popen(
        ["python3", "-c", f"import fcntl, os; fcntl.lockf({lock}, fcntl.LOCK_EX); os.write(1, b'x'); os.read(0, 1)"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=[lock]) as holder:
    assert holder.stdout.read(1)
    subprocess.run(["bash", "-ec", "source functions; evict_session a; wait_for_session a"], check=True)
    with open("a/data", "w") as file:
        file.write("new")
)py";
  EXPECT_TRUE(run_script("python3 holder.py"));
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLockFileTest, ExpiryFencesAReparentedDescendant) {
  ASSERT_TRUE(run_script(R"sh(
    flock a/lock bash -ec '
      source functions
      ( (until [[ -e expired ]]; do sleep 0.05; done; printf bad 1<>a/data || true; touch finished) & )
      evict_session a
      wait_for_session a
      touch expired
      until [[ -e finished ]]; do sleep 0.05; done'
  )sh"));
  EXPECT_EQ(read_under_remote_lock(), "old");
}

// The last check is expected to fail: the writer is neither a holder nor a descendant of one.
TEST_F(MountLockFileTest, KnownIssueExpiryFencesADelegatedWrite) {
  ASSERT_TRUE(run_script(R"sh(
    mkfifo requests replies
    (read -r text <requests; printf %s "$text" 1<>a/data || true; echo >replies) &
    flock a/lock bash -ec '
      trap "echo bad >requests; read -r _ <replies" EXIT
      source functions
      evict_session a
      wait_for_session a'
  )sh"));
  const std::string content = read_under_remote_lock();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(content, "old"), "bad");
}

// The kernel copies to the page before it sends the write.
TEST_F(MountLockFileTest, RefusedWriteIsInvisibleOnItsMountToTheNextHolder) {
  const FileDescriptor file = open_file("a/data");
  const SharedMapping mapping(file, 3);
  const FileDescriptor lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  auto content = start_read_under_local_lock();
  ASSERT_STREQ(mapping.get_data(), "old");
  for (int attempt = 0; attempt < 200; ++attempt) EXPECT_FALSE(write_file_text(file, "b"));
  EXPECT_EQ(content.wait_for(200ms), std::future_status::timeout);
  EXPECT_EQ(change_flock(lock_file, LOCK_UN), EIO);
  EXPECT_EQ(content.get(), "old");
  EXPECT_STREQ(mapping.get_data(), "old");
}

using MountUnavailableShardTest = ClusterFixture;

// With one replica, a stopped node makes only some of the directories unavailable.
TEST_F(MountUnavailableShardTest, LockCallsDropThePagesOfUnavailableFilesAndDoNotWait) {
  std::ofstream(get_path("holder.py")) << R"py(
import concurrent.futures, fcntl, os, signal, sys, time
def lock_and_unlock(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
locks, files = ([os.open(f"a/{index}/{name}", os.O_RDWR) for index in range(40)]
                for name in ("lock", "data"))
assert all(os.pread(descriptor, 3, 0) == b"old" for descriptor in files)
for index in range(40):
    with open(f"b/{index}/data", "r+") as file:
        file.write("new")
with concurrent.futures.ThreadPoolExecutor(80) as executor:
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    try:
        calls = [executor.submit(lock_and_unlock, descriptor) for descriptor in locks]
        next(concurrent.futures.as_completed(calls, timeout=40)).result()
        reads = [executor.submit(os.pread, descriptor, 3, 0) for descriptor in files]
        time.sleep(1)
        assert not all(read.done() for read in reads)
    finally:
        os.kill(int(sys.argv[1]), signal.SIGCONT)
assert all(read.result() == b"new" for read in reads)
)py";
  ASSERT_TRUE(run_script("reelfs cluster start --directory cluster --nodes 2 --replicas 1"));
  ASSERT_TRUE(mount_through_node(0, "a"));
  ASSERT_TRUE(mount_through_node(0, "b"));
  ASSERT_TRUE(run_script(
      "for path in b/{0..39}; do mkdir $path; touch $path/lock; printf old >$path/data; done"));
  EXPECT_TRUE(run_script(fmt::format("python3 holder.py {}", get_node(1).pid)));
}

}  // namespace
}  // namespace reelfs::cluster_test
