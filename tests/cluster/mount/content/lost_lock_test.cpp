// A mount whose session has ended with a lock.
#include <thread>

#include "cluster/support/mount_lock_file_fixture.h"

namespace reelfs::cluster_test {
namespace {

using MountLostLockTest = MountLockFileTest;

TEST_F(MountLostLockTest, ExpiredHolderChangesNothingUntilItClosesTheLockFile) {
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

TEST_F(MountLostLockTest, LostLockFailsTheLockRequestsOfOnlyItsOwnMount) {
  const FileDescriptor file = open_file("a/data", O_WRONLY);
  const FileDescriptor lost_lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  const FileDescriptor lock_file = open_file("a/lock");
  EXPECT_EQ(read_under_remote_lock(), "old");
  EXPECT_EQ(change_flock(lock_file, LOCK_SH | LOCK_NB), EIO);
  EXPECT_EQ(change_flock(lock_file, LOCK_EX), EIO);
  EXPECT_EQ(change_flock(file, LOCK_EX), EIO);
  EXPECT_FALSE(write_file_text(file, "bad"));
  ASSERT_EQ(change_flock(lost_lock_file, LOCK_UN), EIO);
  ASSERT_EQ(change_flock(lock_file, LOCK_EX), 0);
  EXPECT_TRUE(write_file_text(file, "new"));
  ASSERT_EQ(change_flock(lock_file, LOCK_UN), 0);
  EXPECT_EQ(read_under_remote_lock(), "new");
  // A refused request excludes nobody.
  ASSERT_EQ(change_flock(lost_lock_file, LOCK_EX), EIO);
  EXPECT_EQ(change_flock(lock_file, LOCK_SH | LOCK_NB), 0);
}

TEST_F(MountLostLockTest, LostPosixLockBelongsToEveryDescriptorOfItsProcess) {
  const FileDescriptor file = open_file("a/data", O_WRONLY);
  const FileDescriptor lost_lock_file = open_file("a/lock");
  ASSERT_EQ(lock_range(lost_lock_file, F_SETLK, F_WRLCK, 0, 2), 0);
  ASSERT_TRUE(replace_session());
  FileDescriptor lock_file = open_file("a/lock");
  EXPECT_EQ(lock_range(lock_file, F_SETLKW, F_WRLCK, 0, 1), EIO);
  ASSERT_EQ(lock_range(lock_file, F_SETLK, F_UNLCK, 0, 1), 0);
  EXPECT_EQ(lock_range(lock_file, F_SETLKW, F_WRLCK, 0, 1), EIO);
  EXPECT_FALSE(write_file_text(file, "bad"));
  lock_file = FileDescriptor();
  EXPECT_EQ(lock_range(open_file("a/lock"), F_SETLKW, F_WRLCK, 0, 2), 0);
  EXPECT_TRUE(write_file_text(file, "new"));
}

TEST_F(MountLostLockTest, ExpiryFencesTheHolderOfASharedLock) {
  const FileDescriptor lock_file = open_locked_file("a/lock", LOCK_SH);
  ASSERT_TRUE(replace_session());
  EXPECT_EQ(change_flock(open_file("a/lock"), LOCK_SH | LOCK_NB), EIO);
  EXPECT_FALSE(write_file_text(open_file("a/data"), "bad"));
  EXPECT_EQ(change_flock(lock_file, LOCK_UN), EIO);
  EXPECT_EQ(change_flock(open_file("a/lock"), LOCK_SH | LOCK_NB), 0);
  EXPECT_TRUE(write_file_text(open_file("a/data"), "new"));
}

TEST_F(MountLostLockTest, ExpiredHolderCannotStoreToAnotherFile) {
  const SharedMapping mapping(open_file("a/data"), 3);
  const FileDescriptor lock_file = open_file("a/lock");
  ASSERT_EQ(lock_range(lock_file, F_SETLK, F_WRLCK), 0);
  ASSERT_TRUE(replace_session());
  mapping.store_text(0, "bad");
  EXPECT_EQ(mapping.synchronize_pages(), EIO);
  EXPECT_EQ(read_under_remote_lock(), "old");
}

TEST_F(MountLostLockTest, StoreOfAnExpiredHolderDoesNotOutlastTheLockFile) {
  const SharedMapping mapping(open_file("a/data"), 3);
  FileDescriptor lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  mapping.store_text(0, "bad");
  lock_file = FileDescriptor();
  EXPECT_EQ(mapping.synchronize_pages(), EIO);
  EXPECT_EQ(read_under_remote_lock(), "old");
}

TEST_F(MountLostLockTest, StoreOfAnExpiredHolderIsInvisibleToTheNextHolder) {
  const SharedMapping mapping(open_file("a/data"), 3);
  FileDescriptor lost_lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  const FileDescriptor reader = open_file("a/data", O_RDONLY);
  const FileDescriptor lock_file = open_file("a/lock");
  mapping.store_text(0, "bad");
  EXPECT_EQ(change_flock(lock_file, LOCK_EX), EIO);
  lost_lock_file = FileDescriptor();
  EXPECT_EQ(change_flock(lock_file, LOCK_EX), 0);
  EXPECT_EQ(read_file_text(reader), "old");
  EXPECT_EQ(mapping.synchronize_pages(), EIO);
  EXPECT_EQ(read_file_text(open_file("b/data")), "old");
}

TEST_F(MountLostLockTest, ExpiryFencesEveryProcessUntilAShellClosesTheLockOfItsChild) {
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
    store() {
      python3 -c 'import mmap, os; m = mmap.mmap(os.open("a/data", 2), 3); m[:] = b"map"; m.flush()'
    }
    trap 'touch expired' EXIT
    if store || sh -c 'printf ped >>a/data' 9<a/lock; then exit 1; fi
    touch expired
    wait $!
    [[ $(<b/data) == old ]]
    store
    sh -c 'printf ped >>a/data' 9<a/lock
    [[ $(<b/data) == mapped ]]
  )sh"));
}

// An execve closes the lock file while it holds a lock that some files of /proc need.
TEST_F(MountLostLockTest, ExecveOfAnExpiredHolderEndsTheFence) {
  std::ofstream(get_path("holder.py")) << R"py(
import fcntl, mmap, os, subprocess, unittest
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
mapping[:] = b"bad"
os.write(writer, b"x")
assert holder.wait() == 0
with unittest.TestCase().assertRaisesRegex(OSError, "Input/output error"):
    mapping.flush()
assert open("b/data").read() == "old"
with open("a/data", "r+") as file:
    file.write("new")
)py";
  EXPECT_TRUE(run_script("python3 holder.py"));
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLostLockTest, ExpiryFencesAHolderOutsideThePidNamespaceOfTheDaemon) {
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

TEST_F(MountLostLockTest, ExpiryFencesAShellWhoseDescriptorsTheDaemonMayNotInspect) {
  EXPECT_TRUE(run_script(R"sh(
    source functions
    mkdir c
    setpriv --bounding-set -sys_ptrace reelfs mount --config cluster/client.toml c
    trap 'touch expired; fusermount3 -quz c' EXIT
    (
      flock 9
      touch locked
      until [[ -e expired ]]; do sleep 0.05; done
      ! printf bad 1<>c/data
    ) 9>c/lock &
    until [[ -e locked ]]; do sleep 0.05; done
    evict_session c
    wait_for_session c
    if printf bad >>c/data; then exit 1; fi
    touch expired
    wait $!
    printf er >>c/data
    [[ $(<b/data) == older ]]
  )sh"));
}

TEST_F(MountLostLockTest, ShellThatHasOnlyOpenedTheLockFileDoesNotProlongTheFence) {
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
      if printf bad 1<>a/data || flock 9; then exit 1; fi
      touch finished
      until flock 9; do sleep 0.05; done
      [[ $(<b/data) == old ]]
      printf new 1<>a/data
      printf er >>a/data
    ) 9<a/lock
    wait $!
    [[ $(<b/data) == newer ]]
  )sh"));
}

// After the error of its first unlock, SQLite omits that of its shared range.
TEST_F(MountLostLockTest, CloseOfAnExpiredSqliteConnectionEndsTheFence) {
  std::ofstream(get_path("holder.py")) << R"py(
import contextlib, pathlib, sqlite3, subprocess, unittest
connection = sqlite3.connect("a/database", isolation_level=None)
connection.executescript("create table frames(number); begin immediate")
subprocess.run(["bash", "-ec", "source functions; evict_session a; wait_for_session a"], check=True)
with contextlib.suppress(sqlite3.OperationalError):
    connection.execute("rollback")
with unittest.TestCase().assertRaisesRegex(OSError, "Input/output error"):
    pathlib.Path("a/data").write_text("bad")
connection.close()
pathlib.Path("a/data").write_text("new")
)py";
  EXPECT_TRUE(run_script("python3 holder.py"));
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLostLockTest, FenceEndsWithTheUnlockOfTheLastLostByte) {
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
  // A program that repeats this request must not fence the mount again.
  EXPECT_EQ(lock_range(lock_file, F_SETLK, F_WRLCK, 0, 2), EIO);
  EXPECT_TRUE(write_file_text(file, "new"));
}

TEST_F(MountLostLockTest, StoreOfAnExpiredHolderDoesNotOutlastItsUnlock) {
  const SharedMapping mapping(open_file("a/data"), 3);
  const FileDescriptor lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  mapping.store_text(0, "bad");
  EXPECT_EQ(change_flock(lock_file, LOCK_UN), EIO);
  EXPECT_EQ(mapping.synchronize_pages(), EIO);
  EXPECT_EQ(read_under_remote_lock(), "old");
}

TEST_F(MountLostLockTest, NextHolderStoresOnlyAfterAnExpiredHolderHasExited) {
  ASSERT_TRUE(run_script(R"sh(
    source functions
    flock a/lock bash -c 'touch locked; until [[ -e finished ]]; do sleep 0.05; done' 3<>a/data &
    trap 'touch finished; wait' EXIT
    until [[ -e locked ]]; do sleep 0.05; done
    evict_session a
    wait_for_session a
    flock b/lock true
    if flock a/lock true; then exit 1; fi
    touch finished
    wait $!
    flock a/lock python3 -c 'import mmap, os; mmap.mmap(os.open("a/data", os.O_RDWR), 3)[:] = b"new"'
  )sh"));
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLostLockTest, UnlockOfAnotherLockReportsADiscardedStoreOnce) {
  std::ofstream(get_path("holder.py")) << R"py(
import fcntl, mmap, os, pathlib, subprocess, unittest
mapping = mmap.mmap(os.open("a/data", os.O_RDWR), 3)
mapping[:] = b"new"
pathlib.Path("finished").touch()
subprocess.run("until flock a/lock true; do sleep 0.05; done", shell=True, check=True)
lock = os.open("a/other_lock", os.O_RDONLY | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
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

TEST_F(MountLostLockTest, LostPosixLockEndsWithItsProcessAlthoughTheParentHasItsFile) {
  std::ofstream(get_path("holder.py")) << R"py(
import fcntl, os, subprocess, unittest
lock = os.open("a/lock", os.O_RDWR)
with subprocess.Popen(
        ["python3", "-c", f"import fcntl, os; fcntl.lockf({lock}, fcntl.LOCK_EX); os.write(1, b'x'); os.read(0, 1)"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=[lock]) as holder:
    assert holder.stdout.read(1)
    subprocess.run(["bash", "-ec", "source functions; evict_session a; wait_for_session a"], check=True)
    with unittest.TestCase().assertRaisesRegex(OSError, "Input/output error"):
        open("a/data", "w")
with open("a/data", "w") as file:
    file.write("new")
)py";
  EXPECT_TRUE(run_script("python3 holder.py"));
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLostLockTest, ExpiryFencesAReparentedDescendant) {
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

TEST_F(MountLostLockTest, ExpiryFencesADelegatedWrite) {
  ASSERT_TRUE(run_script(R"sh(
    mkfifo requests replies
    (read -r text <requests; printf %s "$text" 1<>a/data || true; echo >replies) &
    flock a/lock bash -ec '
      trap "echo bad >requests; read -r _ <replies" EXIT
      source functions
      evict_session a
      wait_for_session a'
  )sh"));
  EXPECT_EQ(read_under_remote_lock(), "old");
}

// The kernel copies to the page before it sends the write.
TEST_F(MountLostLockTest, RefusedWriteIsInvisibleOnItsMount) {
  const FileDescriptor file = open_file("a/data");
  const SharedMapping mapping(file, 3);
  const FileDescriptor lost_lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  const FileDescriptor reader = open_file("a/data", O_RDONLY);
  for (int attempt = 0; attempt < 200; ++attempt) {
    ASSERT_STREQ(mapping.get_data(), "old");
    EXPECT_FALSE(write_file_text(file, "b"));
  }
  EXPECT_EQ(change_flock(open_file("a/lock"), LOCK_EX), EIO);
  EXPECT_EQ(change_flock(lost_lock_file, LOCK_UN), EIO);
  const FileDescriptor lock_file = open_locked_file("a/lock");
  EXPECT_EQ(read_file_text(reader), "old");
  EXPECT_STREQ(mapping.get_data(), "old");
}

TEST_F(MountLostLockTest, DiscardedStoreLeavesTheMappingsOfItsFileReadable) {
  const SharedMapping holder_mapping(open_file("a/data"), 3);
  const SharedMapping other_mapping(open_file("a/data"), 3);
  const FileDescriptor lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  holder_mapping.store_text(0, "bad");
  ASSERT_EQ(holder_mapping.synchronize_pages(), EIO);
  ASSERT_EQ(change_flock(lock_file, LOCK_UN), EIO);
  // A load would raise SIGBUS where this copy fails.
  EXPECT_TRUE(write_file_text(open_file("copy"), {other_mapping.get_data(), 3}));
  EXPECT_EQ(read_file_text(open_file("copy")), "old");
}

// The kernel releases a flock after close has returned.
TEST_F(MountLostLockTest, StoreRightAfterTheCloseOfALostLockIsKept) {
  const SharedMapping mapping(open_file("a/data"), 3);
  FileDescriptor lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  ASSERT_STREQ(mapping.get_data(), "old");
  lock_file = FileDescriptor();
  mapping.store_text(0, "new");
  EXPECT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLostLockTest, StoreAfterTheCloseOfADuplicateOfALostLockIsDiscarded) {
  const SharedMapping mapping(open_file("a/data"), 3);
  FileDescriptor lock_file = open_locked_file("a/lock");
  ASSERT_TRUE(replace_session());
  ASSERT_STREQ(mapping.get_data(), "old");
  ASSERT_EQ(close(dup(lock_file.get_value())), 0);
  mapping.store_text(0, "bad");
  lock_file = FileDescriptor();
  EXPECT_EQ(mapping.synchronize_pages(), EIO);
  EXPECT_EQ(read_under_remote_lock(), "old");
}

TEST_F(MountLostLockTest, ExpiryFencesAnInheritedMapping) {
  std::ofstream(get_path("holder.py")) << R"py(
import ctypes, errno, fcntl, mmap, os, subprocess
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
descriptor = os.open("a/data", os.O_RDWR)
address = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_READ | mmap.PROT_WRITE,
                                    mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))
os.close(descriptor)
if os.fork() == 0:
    fcntl.flock(os.open("a/lock", os.O_RDONLY), fcntl.LOCK_EX)
    subprocess.run(["bash", "-ec", "source functions; evict_session a; wait_for_session a"], check=True)
    ctypes.memmove(address, b"bad", 3)
    MS_SYNC = 4
    assert libc.msync(address, ctypes.c_size_t(3), MS_SYNC) == -1 and ctypes.get_errno() == errno.EIO
else:
    assert os.wait()[1] == 0
)py";
  EXPECT_TRUE(run_script("python3 holder.py"));
  EXPECT_EQ(read_under_remote_lock(), "old");
}

// The paused relay keeps the mount from learning of the eviction until after the close.
TEST_F(MountLostLockTest, StoreUnderALockThatIsClosedDuringAPartitionIsDiscarded) {
  std::ofstream(get_path("holder.py")) << R"py(
import fcntl, mmap, os, signal, subprocess, sys, time, unittest
mapping = mmap.mmap(os.open("c/data", os.O_RDWR), 3)
successor = subprocess.Popen(
    ["bash", "-ec", "source functions; echo; read -r _; evict_session c; flock b/lock printf new 1<>b/data"],
    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
successor.stdout.readline()
lock = os.open("c/lock", os.O_RDONLY)
fcntl.flock(lock, fcntl.LOCK_EX)
assert mapping[:] == b"old"
os.killpg(int(sys.argv[1]), signal.SIGSTOP)
# After 10 s without a keep-alive, a write-back waits for a live session.
time.sleep(11)
mapping[:] = b"bad"
os.close(lock)
successor.communicate(b"\n")
assert successor.returncode == 0
os.killpg(int(sys.argv[1]), signal.SIGCONT)
with unittest.TestCase().assertRaisesRegex(OSError, "Input/output error"):
    mapping.flush()
)py";
  EXPECT_TRUE(run_script("server=" + get_node(0).address + R"sh(
    setsid socat TCP4-LISTEN:7,bind=127.0.0.1,fork,nodelay TCP4:$server,nodelay &>/dev/null &
    relay=$!
    trap 'kill -CONT -- -$relay; umount -l c; kill -- -$relay' EXIT
    sed '/^addresses/c addresses = ["127.0.0.1:7"]\ndiscover_nodes = false' \
      cluster/client.toml >cluster/relayed.toml
    mkdir c
    reelfs mount --config cluster/relayed.toml c
    python3 holder.py $relay
  )sh"));
  EXPECT_EQ(read_under_remote_lock(), "new");
}

TEST_F(MountLostLockTest, WaitingRequestStartsNoFence) {
  const FileDescriptor remote_lock_file = open_locked_file("b/lock");
  const FileDescriptor lock_file = open_file("a/lock");
  const std::jthread waiter([&] { change_flock(lock_file, LOCK_EX); });
  EXPECT_TRUE(replace_session());
  EXPECT_TRUE(write_file_text(open_file("a/data"), "new"));
  EXPECT_EQ(change_flock(remote_lock_file, LOCK_UN), 0);
}

TEST_F(MountLostLockTest, LogAndTerminalOfARefusedCallerNameTheHolderAndItsFile) {
  std::ofstream(get_path("refused.py")) << R"py(
import os, pty, subprocess
controller, terminal = pty.openpty()
assert subprocess.run(["mkdir", "c/refused"], stderr=terminal).returncode == 1
output = b""
while b"Input/output error" not in output:
    output += os.read(controller, 4096)
print(output.decode())
)py";
  EXPECT_TRUE(run_script(R"sh(
    source functions
    start_daemon c
    mkdir c/shot
    mkfifo locked finished
    ( flock 9; echo >locked; read -r _ <finished ) 9>c/shot/$'scene\e.lock' &
    trap 'echo 1<>finished; fusermount3 -quz c' EXIT
    read -r _ <locked
    evict_session c
    wait_for_session c
    message="process $! (bash) has lost its lock on $PWD/c/shot/scene\x1b.lock"
    until grep -F "$message" c.log; do ((SECONDS < 120)); sleep 0.05; done
    python3 refused.py | grep -F "reelfs: $message"
    if reelfs mount --restart c; then exit 1; fi
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
