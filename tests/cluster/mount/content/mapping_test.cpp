// Stores to shared mappings, beside locks, seeks and the changes of another mount.
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <csignal>
#include <functional>
#include <future>
#include <map>
#include <thread>

#include "cluster/support/mount_open_files_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

class MountMappingTest : public MountOpenFilesTest {
 protected:
  void TearDown() override {
    local_ = FileDescriptor();
    remote_ = FileDescriptor();
    MountOpenFilesTest::TearDown();
  }

  // Creates a file, and opens it on both mounts. No program may be started afterwards, because its
  // exec would write the pages back.
  void create_file(std::string_view content, const std::string& name = "file") {
    remote_ = open_file("b/" + name, O_RDWR | O_CREAT | O_DIRECT);
    EXPECT_TRUE(write_file_text(remote_, content));
    local_ = open_file("a/" + name);
  }

  FileDescriptor local_;
  FileDescriptor remote_;
};

class MountExpiredHolderTest : public MountMappingTest {
 protected:
  // local_ loses a lock in that expiry.
  FileDescriptor open_reader_before_expiry() {
    create_file("old");
    FileDescriptor reader = open_file("a/file", O_RDONLY);
    EXPECT_EQ(lock_range(local_, F_OFD_SETLK, F_WRLCK), 0);
    EXPECT_TRUE(replace_session());
    return reader;
  }
};

class MountConcurrentStoreTest : public MountMappingTest {
 protected:
  // Stores "S" at offset 0 and starts its write-back, while the request of
  // `change_file` waits for the stopped node. Returns the committed content.
  std::string store_during_change(const std::function<bool()>& change_file, bool refills_page,
                                  bool calls_unlock = false) {
    const SharedMapping mapping(local_, 1);
    // The open fetches the content, so a read through `reader` needs no node.
    const FileDescriptor reader = open_file("a/file", O_RDONLY);
    const FileDescriptor appender =
        refills_page ? open_file("a/file", O_RDWR | O_APPEND) : FileDescriptor();
    const auto fill_page = [&] {
      char byte = 0;
      EXPECT_EQ(pread(reader.get_value(), &byte, 1, 0), 1);
    };
    fill_page();
    EXPECT_EQ(kill(get_node(0).pid, SIGSTOP), 0);
    auto is_changed = std::async(std::launch::async, change_file);
    is_changed.wait_for(std::chrono::milliseconds(200));
    auto lock_result = std::async(std::launch::async, [&] {
      return calls_unlock ? lock_range(local_, F_OFD_SETLK, F_UNLCK) : 0;
    });
    lock_result.wait_for(std::chrono::milliseconds(200));
    if (refills_page) drop_pages(appender);
    auto store = std::async(std::launch::async, [&] {
      fill_page();
      mapping.store_text(0, "S");
      EXPECT_EQ(sync_file_range(local_.get_value(), 0, 0, SYNC_FILE_RANGE_WRITE), 0);
    });
    store.wait_for(std::chrono::milliseconds(200));
    EXPECT_EQ(kill(get_node(0).pid, SIGCONT), 0);
    EXPECT_TRUE(is_changed.get());
    EXPECT_EQ(lock_result.get(), 0);
    store.get();
    EXPECT_EQ(mapping.synchronize_pages(), 0);
    return read_file_text(remote_);
  }
};

TEST_F(MountMappingTest, UnlockAndDowngradeCommitTheStores) {
  create_file("..");
  const SharedMapping mapping(local_, 2);
  for (const auto& [type, text] :
       {std::pair<int16_t, const char*>{F_UNLCK, "a."}, {F_RDLCK, "ab"}}) {
    ASSERT_EQ(lock_range(local_, F_SETLK, F_WRLCK), 0);
    mapping.store_text(0, text);
    ASSERT_EQ(lock_range(local_, F_SETLK, type), 0);
    EXPECT_EQ(read_file_text(remote_), text);
  }
}

using MountRefreshTest = MountMappingTest;

TEST_F(MountRefreshTest, OpenAndLockSeeARemoteWriteBetweenLocalOnes) {
  create_file("..");
  const std::map<std::string, std::function<bool()>> refreshes = {
      {"L", [&] { return lock_range(local_, F_SETLK, F_RDLCK) == 0; }},
      {"O", [&] { return open_file("a/file").is_open(); }}};
  for (const auto& [text, refresh_pages] : refreshes) {
    const auto write_locally = [&] {
      return write_file_text(local_, "a") && fsync(local_.get_value()) == 0;
    };
    ASSERT_EQ(read_file_text(local_).size(), 2);
    ASSERT_TRUE(write_locally() && write_file_text(remote_, text, 1) && write_locally());
    ASSERT_TRUE(refresh_pages());
    EXPECT_EQ(read_file_text(local_), "a" + text);
  }
}

TEST_F(MountMappingTest, WriteBackKeepsTheRecordThatAnotherMountHasLocked) {
  create_file("......");
  const SharedMapping mapping(local_, 6);
  ASSERT_EQ(lock_range(local_, F_SETLK, F_WRLCK, 0, 2), 0);
  mapping.store_text(0, "A");
  // The store restores the byte that was read, after a write has changed it.
  ASSERT_TRUE(write_file_text(local_, "W", 1));
  mapping.store_text(1, ".");
  mapping.store_text(5, "U");
  ASSERT_EQ(lock_range(remote_, F_SETLK, F_WRLCK, 2, 2), 0);
  ASSERT_TRUE(write_file_text(remote_, "BB", 2));
  ASSERT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_file_text(remote_), "A.BB.U");
  mapping.store_text(0, ".");
  ASSERT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_file_text(remote_), "..BB.U");
}

// The check is expected to fail, because a write-back does not say which bytes were stored to.
TEST_F(MountMappingTest, KnownIssueWriteBackWithoutALockKeepsTheBytesOfAnotherMount) {
  create_file("..");
  const SharedMapping mapping(local_, 2);
  ASSERT_EQ(read_file_text(local_), "..");
  ASSERT_EQ(mlock(mapping.get_data(), 2), 0);
  ASSERT_TRUE(write_file_text(remote_, "B", 1));
  mapping.store_text(0, "A");
  ASSERT_EQ(mapping.synchronize_pages(), 0);
  const std::string content = read_file_text(remote_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(content, "AB"), "content");
}

class MountRecordLockTest : public MountMappingTest {
 protected:
  // Stores the cached content again after a remote write. Returns the committed content.
  std::string restore_replaced_content() {
    const SharedMapping mapping(local_, 4);
    EXPECT_EQ(mlock(mapping.get_data(), 4), 0);
    EXPECT_STREQ(mapping.get_data(), ".old");
    EXPECT_TRUE(write_file_text(remote_, "new", 1));
    mapping.store_text(1, "old");
    EXPECT_EQ(mapping.synchronize_pages(), 0);
    return read_file_text(remote_);
  }
};

// The second check is expected to fail. The store leaves an outdated byte unchanged, so it looks
// like another client's record in the same page.
TEST_F(MountRecordLockTest, KnownIssueOnlyAnExclusiveLockHidesTheStoreOfAnOutdatedValue) {
  const auto restore_content = [&](int16_t lock_type) {
    create_file(".old");
    EXPECT_EQ(lock_range(local_, F_SETLK, lock_type, 0, 1), 0);
    return restore_replaced_content();
  };
  EXPECT_EQ(restore_content(F_RDLCK), ".old");
  const std::string content = restore_content(F_WRLCK);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(content, ".old"), "content");
}

// The last check is expected to fail. Its requests equal those of the next test, which needs the
// whole page.
TEST_F(MountRecordLockTest, KnownIssueStoreUnderALockFileKeepsTheRecordOfAnotherMount) {
  create_file("..");
  const FileDescriptor lock_file = open_file("a/lock");
  const FileDescriptor remote_lock_file = open_file("b/lock");
  const SharedMapping mapping(local_, 2);
  ASSERT_EQ(lock_range(lock_file, F_SETLK, F_WRLCK, 0, 1), 0);
  ASSERT_EQ(lock_range(remote_lock_file, F_SETLK, F_WRLCK, 1, 1), 0);
  ASSERT_EQ(mlock(mapping.get_data(), 2), 0);
  ASSERT_TRUE(write_file_text(remote_, "B", 1));
  mapping.store_text(0, "A");
  ASSERT_EQ(lock_range(lock_file, F_SETLK, F_UNLCK, 0, 1), 0);
  const std::string content = read_file_text(remote_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(content, "AB"), "content");
}

TEST_F(MountRecordLockTest, LockOnAnotherFileHidesNoStore) {
  create_file(".old");
  const FileDescriptor lock_file = open_file("a/lock");
  ASSERT_EQ(lock_range(lock_file, F_SETLK, F_WRLCK, 0, 1), 0);
  EXPECT_EQ(restore_replaced_content(), ".old");
}

TEST_F(MountRecordLockTest, WaitingLockCallHidesNoStore) {
  create_file(".old");
  ASSERT_EQ(lock_range(remote_, F_OFD_SETLK, F_WRLCK), 0);
  auto lock_result = std::async(std::launch::async,
                                [&] { return lock_range(local_, F_OFD_SETLKW, F_RDLCK, 0, 1); });
  lock_result.wait_for(200ms);
  EXPECT_EQ(restore_replaced_content(), ".old");
  ASSERT_EQ(lock_range(remote_, F_OFD_SETLK, F_UNLCK), 0);
  EXPECT_EQ(lock_result.get(), 0);
}

TEST_F(MountRecordLockTest, PageThatIsReadDuringAPartialUnlockKeepsTheReleasedRecord) {
  create_file("..");
  ASSERT_EQ(lock_range(local_, F_OFD_SETLK, F_WRLCK), 0);
  const SharedMapping mapping(local_, 2);
  // The open fetches the content, so a read through `reader` needs no node.
  const FileDescriptor reader = open_file("a/file", O_RDONLY);
  ASSERT_EQ(read_range_text(reader, 0, 2), "..");
  ASSERT_EQ(kill(get_node(0).pid, SIGSTOP), 0);
  auto lock_result =
      std::async(std::launch::async, [&] { return lock_range(local_, F_OFD_SETLK, F_UNLCK, 1); });
  lock_result.wait_for(200ms);
  auto text = std::async(std::launch::async, [&] { return read_range_text(reader, 0, 2); });
  text.wait_for(200ms);
  ASSERT_EQ(kill(get_node(0).pid, SIGCONT), 0);
  ASSERT_EQ(lock_result.get(), 0);
  ASSERT_EQ(text.get(), "..");
  ASSERT_TRUE(write_file_text(remote_, "B", 1));
  mapping.store_text(0, "A");
  ASSERT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_file_text(remote_), "AB");
}

TEST_F(MountMappingTest, WriteBackKeepsAWriteThatBypassedItsPage) {
  create_file("..");
  const SharedMapping mapping(local_, 2);
  const FileDescriptor writer = open_file("a/file", O_WRONLY);
  const std::jthread storer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) *static_cast<volatile char*>(mapping.get_data()) = 'A';
  });
  for (int round = 0; round < 100; ++round) {
    const std::string digit = std::to_string(round % 10);
    ASSERT_TRUE(write_file_text(writer, digit, 1));
    ASSERT_EQ(read_file_text(local_).substr(1), digit);
    ASSERT_EQ(fsync(writer.get_value()), 0);
    ASSERT_EQ(read_file_text(remote_).substr(1), digit);
  }
}

TEST_F(MountConcurrentStoreTest, StoreDuringASynchronousWriteDoesNotRevertIt) {
  create_file(".old");
  const FileDescriptor writer = open_file("a/file", O_RDWR | O_SYNC);
  EXPECT_EQ(
      store_during_change([&] { return write_file_text(writer, "new", 1); }, /*refills_page=*/true),
      "Snew");
}

TEST_F(MountConcurrentStoreTest, StoreDuringASynchronousWriteAndALockCallDoesNotRevertTheWrite) {
  create_file(".old");
  const FileDescriptor writer = open_file("a/file", O_RDWR | O_SYNC);
  EXPECT_EQ(store_during_change([&] { return write_file_text(writer, "new", 1); },
                                /*refills_page=*/true, /*calls_unlock=*/true),
            "Snew");
}

TEST_F(MountConcurrentStoreTest, StoreAfterAVisibleWriteSurvivesItsCommit) {
  create_file("old");
  const FileDescriptor writer = open_file("a/file", O_RDWR | O_SYNC);
  const SharedMapping mapping(local_, 3);
  ASSERT_STREQ(mapping.get_data(), "old");
  ASSERT_EQ(kill(get_node(0).pid, SIGSTOP), 0);
  auto is_written = std::async(std::launch::async, [&] { return write_file_text(writer, "new"); });
  EXPECT_TRUE(wait_until([&] { return std::string_view(mapping.get_data()) == "new"; }));
  // An earlier store becomes part of the write's request.
  is_written.wait_for(200ms);
  mapping.store_text(0, "oS");
  EXPECT_EQ(sync_file_range(local_.get_value(), 0, 0, SYNC_FILE_RANGE_WRITE), 0);
  ASSERT_EQ(kill(get_node(0).pid, SIGCONT), 0);
  ASSERT_TRUE(is_written.get());
  ASSERT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_file_text(remote_), "oSw");
}

TEST_F(MountConcurrentStoreTest, StoreDuringAHolePunchDoesNotRevertIt) {
  create_file(".old");
  const auto punch_hole = [&] {
    return fallocate(local_.get_value(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1, 3) == 0;
  };
  EXPECT_EQ(store_during_change(punch_hole, /*refills_page=*/false), "S" + std::string(3, '\0'));
}

TEST_F(MountExpiredHolderTest, StoreSucceedsWhileAnExpiredLockHolderHasTheFileOpen) {
  create_file("old");
  ASSERT_EQ(lock_range(local_, F_OFD_SETLK, F_WRLCK), 0);
  ASSERT_TRUE(replace_session());
  ASSERT_EQ(lock_range(open_file("b/file"), F_SETLKW, F_WRLCK), 0);
  const FileDescriptor file = open_file("a/file");
  EXPECT_EQ(lock_range(file, F_OFD_SETLK, F_WRLCK), EIO);
  ASSERT_EQ(lock_range(local_, F_OFD_SETLK, F_UNLCK), EIO);
  ASSERT_EQ(lock_range(file, F_OFD_SETLK, F_WRLCK), 0);
  const SharedMapping mapping(file, 3);
  // The kernel writes back through the descriptor that was mapped last.
  const SharedMapping expired_mapping(local_, 3);
  mapping.store_text(0, "new");
  EXPECT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_file_text(remote_), "new");
}

TEST_F(MountExpiredHolderTest, ReadInTheNextSessionReturnsTheErrorOfADiscardedStore) {
  const FileDescriptor reader = open_reader_before_expiry();
  const FileDescriptor file = open_file("a/file", O_RDWR | O_DIRECT);
  const SharedMapping mapping(file, 3);
  mapping.store_text(0, "new");
  ASSERT_EQ(mapping.synchronize_pages(), EIO);
  EXPECT_EQ(read_file_text(file), "Input/output error");
  EXPECT_EQ(read_file_text(open_file("a/file", O_RDONLY)), "old");
}

TEST_F(MountExpiredHolderTest, EarlierReaderSharesThePagesOfALaterOpen) {
  const FileDescriptor reader = open_reader_before_expiry();
  local_ = open_file("a/file");
  ASSERT_EQ(read_file_text(reader), "old");
  const SharedMapping mapping(local_, 3);
  mapping.store_text(0, "new");
  EXPECT_EQ(read_range_text(reader, 0, 3), "new");
}

TEST_F(MountExpiredHolderTest, EarlierReaderSeesTheChangesOfTheNextHolder) {
  const FileDescriptor reader = open_reader_before_expiry();
  const FileDescriptor holder = open_file("a/file");
  ASSERT_EQ(lock_range(local_, F_OFD_SETLK, F_UNLCK), EIO);
  ASSERT_EQ(lock_range(holder, F_OFD_SETLKW, F_WRLCK), 0);
  ASSERT_EQ(read_file_text(reader), "old");
  ASSERT_TRUE(write_file_text(holder, "new"));
  EXPECT_EQ(read_range_text(reader, 0, 3), "new");
  ASSERT_TRUE(write_file_text(holder, "er", 3));
  EXPECT_EQ(read_file_text(reader), "newer");
  ASSERT_EQ(ftruncate(holder.get_value(), 2), 0);
  EXPECT_EQ(read_range_text(reader, 0, 3), "ne");
  ASSERT_EQ(lock_range(holder, F_OFD_SETLK, F_UNLCK), 0);
  ASSERT_EQ(ftruncate(remote_.get_value(), 1), 0);
  ASSERT_EQ(lock_range(reader, F_OFD_SETLK, F_RDLCK), 0);
  EXPECT_EQ(read_descriptor_size(reader, AT_STATX_DONT_SYNC), 1);
}

TEST_F(MountMappingTest, StoresAreNotReportedAsHoles) {
  create_file("");
  ASSERT_EQ(ftruncate(local_.get_value(), 3 * kMappedPageSize), 0);
  const SharedMapping mapping(local_, 3 * kMappedPageSize);
  mapping.store_text(0, "x");
  // tar does not seek in a file without blocks.
  struct stat attributes = {};
  ASSERT_EQ(fstat(local_.get_value(), &attributes), 0);
  EXPECT_GT(attributes.st_blocks, 0);
  mapping.store_text(2 * kMappedPageSize, "x");
  EXPECT_EQ(lseek(local_.get_value(), 2 * kMappedPageSize, SEEK_DATA), 2 * kMappedPageSize);
}

TEST_F(MountMappingTest, StoreSurvivesARemoteTruncationAndRegrowth) {
  create_file(std::string(2 * kMappedPageSize, '.'));
  const SharedMapping mapping(local_, 2 * kMappedPageSize);
  ASSERT_EQ(read_file_text(local_).size(), 2 * kMappedPageSize);
  ASSERT_EQ(ftruncate(remote_.get_value(), 10), 0);
  mapping.store_text(0, "x");
  ASSERT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_file_text(remote_).size(), 10);
  ASSERT_EQ(ftruncate(remote_.get_value(), 2 * kMappedPageSize), 0);
  mapping.store_text(kMappedPageSize, "y");
  ASSERT_EQ(mapping.synchronize_pages(), 0);
  EXPECT_EQ(read_file_text(remote_).at(kMappedPageSize), 'y');
}

TEST_F(MountMappingTest, WriteBackDoesNotUndoATruncatingOpen) {
  create_file("");
  const SharedMapping mapping(local_, 1);
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(ftruncate(local_.get_value(), 1), 0);
    mapping.store_text(0, "x");
    std::jthread opener([&] { EXPECT_TRUE(open_file("a/file", O_WRONLY | O_TRUNC).is_open()); });
    // Some of these delays end while the truncation is in flight.
    std::this_thread::sleep_for(std::chrono::microseconds(20 * round));
    ASSERT_EQ(mapping.synchronize_pages(), 0);
    opener.join();
    ASSERT_EQ(lseek(remote_.get_value(), 0, SEEK_END), 0);
  }
}

TEST_F(MountMappingTest, ExtensionKeepsWhatAnotherMountHasAppended) {
  const std::map<std::string, std::function<bool()>> extensions = {
      {"near_write", [&] { return write_file_text(local_, "c", 100); }},
      {"far_write", [&] { return write_file_text(local_, "c", 2 * kMappedPageSize); }},
      {"allocation", [&] { return fallocate(local_.get_value(), 0, 0, 100) == 0; }},
      {"truncation", [&] { return ftruncate(local_.get_value(), 100) == 0; }}};
  for (const auto& [name, extend_file] : extensions) {
    create_file("aa", name);
    const SharedMapping mapping(local_, 2);
    mapping.store_text(0, "A");
    ASSERT_TRUE(write_file_text(remote_, "BB", 2));
    ASSERT_TRUE(extend_file());
    EXPECT_EQ(std::string_view(mapping.get_data(), 4), "AaBB") << name;
    ASSERT_EQ(mapping.synchronize_pages(), 0);
    EXPECT_EQ(read_file_text(remote_).substr(0, 4), "AaBB") << name;
  }
}

// The kernel keeps the page of this write locked until the reply.
TEST_F(MountMappingTest, WriteBehindTheEndOfAnEvictedPageReturns) {
  create_file("aa");
  ASSERT_EQ(read_file_text(local_), "aa");
  ASSERT_EQ(posix_fadvise(local_.get_value(), 0, 0, POSIX_FADV_DONTNEED), 0);
  ASSERT_TRUE(write_file_text(remote_, "BB", 2));
  ASSERT_TRUE(write_file_text(local_, "c", 4));
  EXPECT_EQ(read_file_text(local_), "aaBBc");
}

}  // namespace
}  // namespace reelfs::cluster_test
