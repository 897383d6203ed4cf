// The requests that `tar x` and `cp -a` do not need. See journal/performance/file-copies.md.
#include <gmock/gmock.h>

#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class FileCopyTest : public ClusterTest {
 protected:
  static constexpr FileTime kAccessTime{1000s};
  static constexpr FileTime kModificationTime{2000s};

  void SetUp() override {
    start_cluster(make_options(3));
    inode_ = run_client(publish_file("/frame", 10)).value();
    ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = inode_, .mode = 0666}))));
  }

  // Buffers `content`, sets the times, and checks that the content is committed in any case.
  Task<Result<Attributes>> write_and_set_times(Credentials writer, Credentials changer,
                                               std::string content) {
    CO_ASSIGN_OR_RETURN(const auto file, co_await session_->open_file(
                                             writer, inode_, {.access_mask = kAccessWrite}));
    CO_RETURN_IF_ERROR(co_await file->buffer_write(0, Bytes(content)));
    Result<Attributes> attributes =
        co_await file->set_attributes({.credentials = changer,
                                       .access_time = TimeUpdate{kAccessTime},
                                       .modification_time = TimeUpdate{kModificationTime}});
    CO_ASSIGN_OR_RETURN(stored_, co_await session_->call(GetAttributesRequest{inode_}));
    EXPECT_EQ(stored_.size, content.size());
    CO_RETURN_IF_ERROR(co_await file->close_file());
    published_files_["/frame"] = std::move(content);
    co_return attributes;
  }
  // Lists the names of an open file before and after a request that the session does not observe.
  Task<Status> list_attributes_around_a_change() {
    CO_ASSIGN_OR_RETURN(const auto file, co_await session_->open_file({}, inode_));
    CO_ASSIGN_OR_RETURN(auto names, co_await session_->list_extended_attributes({}, inode_));
    EXPECT_THAT(names, testing::IsEmpty());
    CO_RETURN_IF_ERROR(
        co_await session_->call(SetExtendedAttributeRequest{.inode = inode_, .name = "user.take"}));
    CO_ASSIGN_OR_RETURN(names, co_await session_->list_extended_attributes({}, inode_));
    EXPECT_THAT(names, testing::ElementsAre("user.take"));
    CO_ASSIGN_OR_RETURN(const auto later_file, co_await session_->open_file({}, inode_));
    CO_ASSIGN_OR_RETURN(names, co_await session_->list_extended_attributes({}, inode_));
    EXPECT_THAT(names, testing::ElementsAre("user.take"));
    co_return Status();
  }
  uint64_t get_coverage(const char* name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }

  const Credentials artist_{UserId(7), GroupId(7)};
  InodeId inode_;
  Attributes stored_;
};

TEST_F(FileCopyTest, BufferedWriteAndItsTimesAreOneCommit) {
  for (const size_t size : {size_t{100}, kChunkedFileSize}) {
    const Result<Attributes> attributes =
        run_client(write_and_set_times({}, {}, std::string(size, 'x')));
    ASSERT_TRUE(is_ok(attributes));
    EXPECT_EQ(encode_value(*attributes), encode_value(stored_));
    EXPECT_TRUE(stored_.access_time == kAccessTime);
    EXPECT_TRUE(stored_.modification_time == kModificationTime);
  }
  EXPECT_EQ(get_coverage("client.times_set_by_write"), 2);
  expect_intact_files();
}

TEST_F(FileCopyTest, RefusedTimesKeepTheWrite) {
  for (const Credentials& writer : {artist_, Credentials()}) {
    EXPECT_TRUE(has_error(
        run_client(write_and_set_times(writer, artist_, std::string(stored_.size + 100, 'x'))),
        ErrorCode::kNotPermitted));
    EXPECT_FALSE(stored_.modification_time == kModificationTime);
  }
  expect_intact_files();
}

TEST_F(FileCopyTest, OpenFileListsAnAttributeThatIsSetLater) {
  EXPECT_TRUE(is_ok(run_client(list_attributes_around_a_change())));
  EXPECT_EQ(get_coverage("client.attribute_list_from_open"), 1);
}

}  // namespace
}  // namespace reelfs::server
