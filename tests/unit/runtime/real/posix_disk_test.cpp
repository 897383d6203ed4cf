#include "runtime/real/posix_disk.h"

#include <gmock/gmock.h>

#include "support/temporary_directory.h"

namespace reelfs {
namespace {

class PosixDiskTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  PosixDisk disk_{directory_.get_path()};
};

TEST_F(PosixDiskTest, WritesMoreBuffersThanOneSystemCallTakes) {
  const std::shared_ptr<File> file = *disk_.open_file("file", OpenMode::kCreateIfMissing);
  std::vector<std::string_view> buffers;
  std::string expected(3, '\0');
  for (int index = 0; index < 3000; ++index) {
    expected += buffers.emplace_back(std::string_view("abcdef").substr(index % 7));
  }
  ASSERT_TRUE(file->write_at(3, buffers));
  ASSERT_TRUE(file->sync_data());
  EXPECT_EQ(file->read_at(0, expected.size() + 100)->get_view(), expected);
}

TEST_F(PosixDiskTest, UncachedAppendsOfAnyAlignmentAreVisibleToCachedReads) {
  const std::shared_ptr<File> file = *disk_.open_file("file", OpenMode::kCreateIfMissing);
  std::string expected;
  for (const size_t size : {8189, 1, 100, 3985, 4093, 100'000, 5000, 1'000'000}) {
    const std::string content(size, static_cast<char>(size));
    const std::vector<std::string_view> buffers{"abc", content};
    ASSERT_TRUE(file->write_uncached_at(expected.size(), buffers));
    expected += "abc" + content;
    ASSERT_TRUE(file->read_at(0, expected.size() + 100)->get_view() == expected) << size;
  }
}

TEST_F(PosixDiskTest, LockedRootIsExclusiveAndIgnoresItsReplacement) {
  ASSERT_TRUE(disk_.create_directory("mount"));
  PosixDisk first(directory_.get_path() / "mount");
  ASSERT_TRUE(first.lock_root());
  ASSERT_TRUE(disk_.rename_file("mount", "moved"));
  ASSERT_TRUE(disk_.create_directory("mount"));
  ASSERT_TRUE(first.open_file("file", OpenMode::kCreateIfMissing));
  EXPECT_THAT(*disk_.list_directory("mount"), testing::IsEmpty());
  PosixDisk second(directory_.get_path() / "moved");
  EXPECT_TRUE(has_error(second.lock_root(), ErrorCode::kConflict));
  first.unlock_root();
  EXPECT_FALSE(first.remove_file("file"));
  ASSERT_TRUE(second.lock_root());
  EXPECT_THAT(*second.list_directory(""), testing::ElementsAre("file"));
}

TEST_F(PosixDiskTest, AllocationExtendsWithZerosAndNeverShrinks) {
  const std::shared_ptr<File> file = *disk_.open_file("file", OpenMode::kCreateIfMissing);
  ASSERT_TRUE(file->allocate_space(8192));
  ASSERT_TRUE(file->allocate_space(10));
  EXPECT_EQ(file->read_at(0, 10000)->get_view(), std::string(8192, '\0'));
  ASSERT_TRUE(file->set_size(5));
  EXPECT_EQ(*file->get_size(), 5);
}

TEST_F(PosixDiskTest, FindsAPunchedHole) {
  constexpr size_t kRangeSize = 100'000;
  const std::shared_ptr<File> file = *disk_.open_file("file", OpenMode::kCreateIfMissing);
  const std::string content(3 * kRangeSize, 'x');
  ASSERT_TRUE(file->write_at(0, std::array{std::string_view(content)}));
  ASSERT_TRUE(file->sync_data());
  ASSERT_TRUE(file->punch_hole(kRangeSize, kRangeSize));
  for (size_t index = 0; index < 3; ++index)
    EXPECT_EQ(file->may_contain_hole(index * kRangeSize, kRangeSize), index == 1);
}

TEST_F(PosixDiskTest, ListsSortedNamesAfterRenameAndRemove) {
  ASSERT_TRUE(disk_.create_directory("log"));
  ASSERT_TRUE(disk_.create_directory("log"));
  for (const char* path : {"log/c", "log/b", "log/d"}) {
    ASSERT_TRUE(disk_.open_file(path, OpenMode::kCreateIfMissing));
  }
  ASSERT_TRUE(disk_.rename_file("log/d", "log/a"));
  ASSERT_TRUE(disk_.remove_file("log/b"));
  ASSERT_TRUE(disk_.sync_directory("log"));
  EXPECT_THAT(*disk_.list_directory("log"), testing::ElementsAre("a", "c"));
  EXPECT_THAT(*disk_.list_directory(""), testing::ElementsAre("log"));
}

TEST_F(PosixDiskTest, MissingFileIsNotFound) {
  EXPECT_TRUE(has_error(disk_.open_file("missing", OpenMode::kExisting), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(disk_.remove_file("missing"), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(disk_.list_directory("missing"), ErrorCode::kNotFound));
}

}  // namespace
}  // namespace reelfs
