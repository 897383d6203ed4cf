// The kernel's cached pages and file size, while another mount changes the file.
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <atomic>
#include <future>
#include <random>
#include <thread>

#include "base/time.h"
#include "cluster/support/mount_semantics_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

TEST_F(MountSemanticsTest, CounterUnderLockLosesNoIncrement) {
  constexpr int kIncrementCount = 100;
  ASSERT_TRUE(run_script("printf 0 >a/counter"));
  const auto increment_counter = [&](const std::string& path) {
    const FileDescriptor file = open_file(path);
    for (int index = 0; index < kIncrementCount; ++index) {
      EXPECT_EQ(lock_range(file, F_SETLKW, F_WRLCK), 0);
      EXPECT_TRUE(write_file_text(file, std::to_string(std::stoi(read_file_text(file)) + 1)));
      EXPECT_EQ(lock_range(file, F_SETLK, F_UNLCK), 0);
    }
  };
  auto other_mount = std::async(std::launch::async, increment_counter, "b/counter");
  increment_counter("a/counter");
  other_mount.get();
  EXPECT_EQ(read_file_text(open_file("a/counter")), std::to_string(2 * kIncrementCount));
}

TEST_F(MountSemanticsTest, AppendsOfTwoMountsStayWhole) {
  constexpr size_t kRecordCount = 60;
  // Records cross page boundaries.
  constexpr size_t kRecordSize = 5000;
  const FileDescriptor reader = open_file("a/log");
  const auto append_records = [&](const std::string& path, char letter) {
    const FileDescriptor file = open_file(path, O_WRONLY | O_APPEND);
    for (size_t index = 0; index < kRecordCount; ++index) {
      EXPECT_TRUE(write_file_text(file, std::string(kRecordSize, letter)));
      EXPECT_EQ(read_file_text(reader).find('\0'), std::string::npos);
    }
  };
  auto other_mount = std::async(std::launch::async, append_records, "b/log", 'b');
  append_records("a/log", 'a');
  other_mount.get();
  const std::string log = read_file_text(open_file("a/log"));
  ASSERT_EQ(log.size(), 2 * kRecordCount * kRecordSize);
  for (size_t offset = 0; offset < log.size(); offset += kRecordSize) {
    ASSERT_TRUE(log.substr(offset, kRecordSize) == std::string(kRecordSize, log[offset])) << offset;
  }
}

TEST_F(MountSemanticsTest, ReadersOfGrowingFileNeverSeeZeros) {
  constexpr size_t kRecordCount = 1000;
  constexpr size_t kRecordSize = 100;
  constexpr size_t kReaderCount = 6;
  const FileDescriptor writer = open_file("b/log", O_WRONLY | O_CREAT | O_APPEND);
  std::atomic<size_t> zero_read_count = 0;
  const auto follow_file = [&](const std::stop_token& stop) {
    const FileDescriptor reader = open_file("a/log", O_RDONLY);
    std::array<char, 2 * kRecordSize> buffer = {};
    for (off_t offset = 0; !stop.stop_requested();) {
      const ssize_t size = pread(reader.get_value(), buffer.data(), buffer.size(), offset);
      ASSERT_GE(size, 0);
      if (std::string_view(buffer.data(), size).find('\0') != std::string::npos) ++zero_read_count;
      // Reading the last byte again keeps the last page in the cache.
      offset += std::max<ssize_t>(size - 1, 0);
    }
  };
  std::vector<std::jthread> readers(kReaderCount);
  for (std::jthread& reader : readers) reader = std::jthread(follow_file);
  for (size_t index = 0; index < kRecordCount; ++index) {
    ASSERT_TRUE(write_file_text(writer, std::string(kRecordSize, 'x')));
  }
  readers.clear();
  EXPECT_EQ(zero_read_count, 0);
}

TEST_F(MountSemanticsTest, LockOrOpenAfterRemoteTruncationSeesNoZeros) {
  constexpr size_t kLargestSize = size_t{1} << 20;
  const FileDescriptor writer = open_file("b/file");
  const FileDescriptor holder = open_file("a/file");
  // Their empty replies make the kernel ignore the end of the file that another read finds.
  const auto read_at_random = [&](const std::stop_token& stop, unsigned seed) {
    std::minstd_rand generator(seed);
    std::array<char, 4096> buffer = {};
    while (!stop.stop_requested()) {
      const auto offset = static_cast<off_t>(generator() % kLargestSize);
      ASSERT_GE(pread(holder.get_value(), buffer.data(), buffer.size(), offset), 0);
      std::this_thread::sleep_for(generator() % 1000 * 1us);
    }
  };
  const std::array readers = {std::jthread(read_at_random, 1), std::jthread(read_at_random, 2),
                              std::jthread(read_at_random, 3)};
  for (size_t round = 1; round <= 150; ++round) {
    ASSERT_TRUE(write_file_text(writer, std::string(kLargestSize, 'x')));
    ASSERT_EQ(fsync(writer.get_value()), 0);
    ASSERT_EQ(read_file_text(open_file("a/file")).size(), kLargestSize);
    const size_t size = round * 1000;
    ASSERT_EQ(ftruncate(writer.get_value(), static_cast<off_t>(size)), 0);
    if (round % 3 == 0) {
      ASSERT_EQ(read_file_text(open_file("a/file")).size(), size);
      continue;
    }
    ASSERT_EQ(lock_range(holder, F_SETLKW, F_WRLCK), 0);
    ASSERT_EQ(read_file_text(holder).size(), size);
    ASSERT_EQ(lock_range(holder, F_SETLK, F_UNLCK), 0);
  }
}

TEST_F(MountSemanticsTest, LockHolderSplicesWhatAnotherMountHasAdded) {
  const FileDescriptor holder = open_file("a/file");
  ASSERT_TRUE(run_script("printf added >>b/file"));
  ASSERT_EQ(lock_range(holder, F_SETLKW, F_WRLCK), 0);
  const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
  EXPECT_GE(sendfile(copy.get_value(), holder.get_value(), nullptr, 4096), 0);
  EXPECT_EQ(read_file_text(copy), "added");
}

TEST_F(MountSemanticsTest, OpenAfterRemoteChangeSeesTheSizeBesideALocalWriter) {
  const FileDescriptor file = open_file("a/file");
  const FileDescriptor remote = open_file("b/file");
  const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
  ASSERT_TRUE(write_file_text(file, "x"));
  // Each write makes the kernel ignore the attributes in the pending replies to lookups.
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ASSERT_TRUE(write_file_text(file, "x"));
  });
  for (ssize_t size = 2; size < 30; ++size) {
    ASSERT_EQ(ftruncate(remote.get_value(), size), 0);
    const FileDescriptor reader = open_file("a/file", O_RDONLY);
    ASSERT_EQ(sendfile(copy.get_value(), reader.get_value(), nullptr, 4096), size);
    ASSERT_EQ(ftruncate(remote.get_value(), 1), 0);
    ASSERT_EQ(sendfile(copy.get_value(), open_file("a/file").get_value(), nullptr, 4096), 1);
  }
}

TEST_F(MountSemanticsTest, MovedMountNeverReadsWithAnOldSize) {
  ASSERT_TRUE(run_script("mkdir parent"));
  ASSERT_TRUE(mount_through_node(0, "parent/mount"));
  FileDescriptor holder = open_file("parent/mount/file");
  ASSERT_TRUE(run_script("mv parent moved; printf added >>b/file"));
  const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
  EXPECT_EQ(lock_range(holder, F_SETLKW, F_WRLCK), 0);
  EXPECT_EQ(sendfile(copy.get_value(), holder.get_value(), nullptr, 4096), 5);

  EXPECT_TRUE(run_script("truncate -s 3 b/file"));
  EXPECT_EQ(lock_range(holder, F_SETLKW, F_WRLCK), EIO);
  holder = open_file("moved/mount/file");
  EXPECT_EQ(read_file_text(holder), "add");
  // RWF_APPEND would use the kernel's size, although this handle bypasses the page cache.
  if (const int error = lock_range(holder, F_SETLKW, F_WRLCK); error != EIO) {
    EXPECT_EQ(error, 0);
    struct statx cached = {};
    ASSERT_EQ(
        statx(holder.get_value(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached), 0);
    EXPECT_EQ(cached.stx_size, 3);
  }
  EXPECT_TRUE(run_script("mv moved parent"));
  EXPECT_EQ(lock_range(holder, F_SETLKW, F_WRLCK), 0);
  EXPECT_EQ(read_file_text(holder), "add");
}

TEST_F(MountSemanticsTest, StatLosesNoStoreToAMapping) {
  constexpr size_t kSize = 4096;
  for (int round = 0; round < 20; ++round) {
    const std::string name = fmt::format("mapped{}", round);
    const FileDescriptor file = open_file("a/" + name);
    ASSERT_EQ(fallocate(file.get_value(), 0, 0, kSize), 0);
    void* mapping = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get_value(), 0);
    ASSERT_NE(mapping, MAP_FAILED);
    auto* bytes = static_cast<volatile char*>(mapping);
    bytes[kSize - 1] = 'x';
    {
      const std::jthread writer([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) bytes[0] = 'y';
      });
      struct stat attributes = {};
      ASSERT_EQ(fstat(file.get_value(), &attributes), 0);
    }
    ASSERT_EQ(msync(mapping, kSize, MS_SYNC), 0);
    ASSERT_EQ(munmap(mapping, kSize), 0);
    EXPECT_EQ(read_file_text(open_file("b/" + name)).back(), 'x');
  }
}

}  // namespace
}  // namespace reelfs::cluster_test
