// The release of a lock beside many files that are open with O_RDWR.
#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_open_files_fixture.h"

namespace reelfs::cluster_test {
namespace {

// Each release must commit the stores, and open only the files that have pages.
constexpr auto kIdleFilesScript = R"sh(python3 - <<'END'
import ctypes, fcntl, mmap, os, struct
FILE_COUNT, PAGE_SIZE, IN_OPEN = 40, 4096, 0x20
os.mkdir("b/tiles")
for index in range(FILE_COUNT):
    with open(f"b/tiles/{index}", "wb") as file:
        file.write(b"-" * 3 * PAGE_SIZE)
lock = os.open("a/lock", os.O_RDWR | os.O_CREAT)
files = [os.open(f"a/tiles/{index}", os.O_RDWR) for index in range(FILE_COUNT)]
assert all(os.pread(file, 3 * PAGE_SIZE, 0) == b"-" * 3 * PAGE_SIZE for file in files)
mappings = [mmap.mmap(file, 0) for file in files]
libc = ctypes.CDLL(None)
events = libc.inotify_init1(os.O_NONBLOCK)
indexes = {libc.inotify_add_watch(events, b"a/tiles/%d" % index, IN_OPEN): index for index in range(FILE_COUNT)}

def store_under_lock(stored_indexes, value):
    """Returns the files that the daemon has opened."""
    fcntl.flock(lock, fcntl.LOCK_EX)
    for index in stored_indexes:
        mappings[index][-1] = value
    fcntl.flock(lock, fcntl.LOCK_UN)
    for index in stored_indexes:
        with open(f"b/tiles/{index}", "rb") as file:
            assert file.read()[-1] == value, (index, value)
    try:
        return {indexes[event[0]] for event in struct.iter_unpack("iIII", os.read(events, 1 << 20))}
    except BlockingIOError:
        return set()

# A page that is only read stays mapped, so its first store sends no request.
assert mappings[1][-1] == ord("-")
store_under_lock([0], 1)
# A page can be in use for an instant, and its next eviction then takes two releases.
for _ in range(3):
    store_under_lock([], 0)
opened_indexes = store_under_lock([0, 1], 2)
assert {0, 1} <= opened_indexes and len(opened_indexes) <= 16, opened_indexes
store_under_lock(range(2, 10), 3)
for index in range(10, 20):
    os.pwrite(files[index], b"+" * PAGE_SIZE, 2 * PAGE_SIZE)
store_under_lock(range(10, 20), 4)
for value in range(5, 10):
    store_under_lock(range(FILE_COUNT), value)
END
)sh";

TEST_F(MountOpenFilesTest, UnlockOmitsIdleFilesAndCommitsEveryStore) {
  EXPECT_TRUE(run_script(kIdleFilesScript));
}

// Linux 6.1 has no cachestat.
TEST_F(GuestMountTest, UnlockOmitsIdleFilesAndCommitsEveryStore) {
  EXPECT_TRUE(run_in_guest(kIdleFilesScript));
}

}  // namespace
}  // namespace reelfs::cluster_test
