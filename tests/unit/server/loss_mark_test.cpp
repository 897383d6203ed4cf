// The marks that keep a file with a lost write from replacing another.
#include <gtest/gtest-spi.h>

#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class LossMarkTest : public ClusterTest {
 protected:
  // The session ends while `size` bytes are buffered. Its successor stores the mark.
  Task<Result<InodeId>> lose_write(EntryName entry, size_t size, bool stores_mark = true) {
    CO_ASSIGN_OR_RETURN(const auto writer, co_await client::Session::create_session(
                                               client_->client, std::nullopt, losses_));
    CO_ASSIGN_OR_RETURN(const auto file, co_await writer->create_file({}, entry));
    CO_RETURN_IF_ERROR(co_await file->write_at(0, Bytes(std::string(size, 'x'))));
    writer->abandon_session();
    EXPECT_TRUE(has_error(co_await file->close_file(), ErrorCode::kSessionExpired));
    if (stores_mark) CO_RETURN_IF_ERROR(co_await store_mark(file->get_inode()));
    co_return file->get_inode();
  }
  Task<Status> store_mark(InodeId inode) {
    return losses_->get_pending_marks().store_mark(*session_, inode);
  }
  Task<Status> write_range(InodeId inode, uint64_t offset, size_t size, bool truncates = false) {
    CO_ASSIGN_OR_RETURN(const auto file,
                        co_await session_->open_file(
                            {}, inode, {.access_mask = kAccessWrite, .truncates = truncates}));
    CO_RETURN_IF_ERROR(co_await file->write_at(offset, Bytes(std::string(size, 'x'))));
    co_return co_await file->close_file();
  }
  Task<Status> replace_frame(EntryName source) {
    return session_->rename_entry({}, std::move(source), frame_);
  }

  Task<> rename_marked_files_from_many_shards() {
    for (int index = 0; index < 12; ++index) {
      CO_ASSERT_OK_AND_ASSIGN(
          const Attributes directory,
          co_await session_->create_directory({}, {kRootInode, std::to_string(index)}));
      const EntryName moved{directory.inode, "moved"};
      const EntryName link{kRootInode, fmt::format("link-{}", index)};
      CO_ASSERT_OK_AND_ASSIGN(const InodeId inode,
                              co_await lose_write({directory.inode, "temporary"}, 100));
      CO_ASSERT_OK(co_await session_->rename_entry({}, {directory.inode, "temporary"}, moved));
      CO_ASSERT_OK(co_await session_->link_inode({}, inode, link));
      const TimePoint start_time = get_loop().get_time();
      EXPECT_TRUE(has_error(co_await replace_frame(moved), ErrorCode::kIoError));
      EXPECT_TRUE(has_error(co_await replace_frame(link), ErrorCode::kIoError));
      EXPECT_TRUE(
          has_error(co_await session_->rename_entry({}, moved, frame_, RenameMode::kExchange),
                    ErrorCode::kIoError));
      EXPECT_TRUE(
          has_error(co_await session_->rename_entry({}, frame_, moved, RenameMode::kExchange),
                    ErrorCode::kIoError));
      EXPECT_LT(get_loop().get_time() - start_time, 500ms);
    }
  }

  Task<> write_lost_range_again() {
    constexpr size_t kSize = kMaximumTransferSize;
    CO_ASSERT_OK_AND_ASSIGN(const InodeId inode, co_await lose_write(temporary_, kSize));
    CO_ASSERT_OK(co_await write_range(inode, 0, 10));
    CO_ASSERT_OK(co_await write_range(inode, kSize - 10, 20));
    EXPECT_TRUE(has_error(co_await replace_frame(temporary_), ErrorCode::kIoError));
    CO_ASSERT_OK(co_await write_range(inode, 10, kSize - 20));
    CO_ASSERT_OK(co_await replace_frame(temporary_));
  }

  Task<> repeat_task_with_truncation() {
    for (const bool is_mark_late : {false, true}) {
      CO_ASSERT_OK_AND_ASSIGN(const InodeId inode,
                              co_await lose_write(temporary_, 100, !is_mark_late));
      CO_ASSERT_OK(co_await write_range(inode, 0, 10, /*truncates=*/true));
      CO_ASSERT_OK(co_await store_mark(inode));
      CO_ASSERT_OK(co_await replace_frame(temporary_));
    }
  }

  // A member of the file's group has it open during `change`, and then loses a write.
  Task<> lose_write_after_change(SetAttributesRequest change) {
    CO_ASSERT_OK_AND_ASSIGN(const auto created,
                            co_await session_->create_file({}, temporary_, {.mode = 0660}));
    change.inode = created->get_inode();
    CO_ASSERT_OK_AND_ASSIGN(const auto writer, co_await client::Session::create_session(
                                                   client_->client, std::nullopt, losses_));
    CO_ASSERT_OK_AND_ASSIGN(const auto file,
                            co_await writer->open_file({UserId(9), GroupId(0)}, change.inode,
                                                       {.access_mask = kAccessWrite}));
    CO_ASSERT_OK(co_await session_->set_attributes(change));
    CO_ASSERT_OK(co_await file->write_at(0, Bytes(std::string(100, 'x'))));
    writer->abandon_session();
    EXPECT_TRUE(has_error(co_await file->close_file(), ErrorCode::kSessionExpired));
    EXPECT_TRUE(is_ok(co_await store_mark(change.inode)));
    EXPECT_TRUE(has_error(co_await replace_frame(temporary_), ErrorCode::kIoError));
    CO_ASSERT_OK(co_await write_range(change.inode, 0, change.size ? 10 : 100));
    CO_ASSERT_OK(co_await replace_frame(temporary_));
  }

  Task<> lose_write_behind_remote_header() {
    CO_ASSERT_OK_AND_ASSIGN(const auto writer, co_await client::Session::create_session(
                                                   client_->client, std::nullopt, losses_));
    CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await writer->create_file({}, temporary_));
    CO_ASSERT_OK(co_await write_range(file->get_inode(), 0, 10, /*truncates=*/true));
    CO_ASSERT_OK(co_await file->write_at(10, Bytes(std::string(100, 'x'))));
    writer->abandon_session();
    EXPECT_TRUE(has_error(co_await file->close_file(), ErrorCode::kSessionExpired));
    CO_ASSERT_OK(co_await store_mark(file->get_inode()));
  }

  Task<> append_after_lost_header() {
    CO_ASSERT_OK_AND_ASSIGN(const InodeId inode, co_await lose_write(temporary_, 100));
    CO_ASSERT_OK_AND_ASSIGN(const auto file,
                            co_await session_->open_file({}, inode, {.access_mask = kAccessWrite}));
    CO_ASSERT_OK(co_await file->append_data(Bytes(std::string(5000, 'x'))));
  }

  // Both ranges are written again after their loss.
  Task<> repeat_separate_lost_writes() {
    CO_ASSERT_OK_AND_ASSIGN(const auto writer, co_await client::Session::create_session(
                                                   client_->client, std::nullopt, losses_));
    CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await writer->create_file({}, temporary_));
    for (const uint64_t offset : {0, 4096})
      CO_ASSERT_OK(co_await file->write_at(offset, Bytes(std::string(100, 'x'))));
    writer->abandon_session();
    EXPECT_TRUE(has_error(co_await file->close_file(), ErrorCode::kSessionExpired));
    CO_ASSERT_OK(co_await store_mark(file->get_inode()));
    for (const uint64_t offset : {0, 4096})
      CO_ASSERT_OK(co_await write_range(file->get_inode(), offset, 100));
  }

  void start_with_frame() {
    start_cluster(make_options(3));
    ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 100))));
  }

  const EntryName frame_{kRootInode, "frame"};
  const EntryName temporary_{kRootInode, "temporary"};
  std::shared_ptr<client::LostWrites> losses_ = std::make_shared<client::LostWrites>();
};

TEST_F(LossMarkTest, MarkedFileMovesButReplacesNoFile) {
  start_with_frame();
  run_client(rename_marked_files_from_many_shards());
  expect_intact_files();
}

TEST_F(LossMarkTest, MarkEndsWhenItsWholeRangeIsWritten) {
  start_with_frame();
  run_client(write_lost_range_again());
}

TEST_F(LossMarkTest, AppendEndsNoMark) {
  start_with_frame();
  run_client(append_after_lost_header());
  EXPECT_TRUE(has_error(run_client(replace_frame(temporary_)), ErrorCode::kIoError));
}

// The mark also covers the bytes between them.
TEST_F(LossMarkTest, KnownIssueMarkEndsWhenItsSeparateWritesAreRepeated) {
  start_with_frame();
  run_client(repeat_separate_lost_writes());
  const Status status = run_client(replace_frame(temporary_));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_ok(status)), "is_ok");
}

TEST_F(LossMarkTest, TruncationEndsAStoredMarkAndVoidsALateOne) {
  start_with_frame();
  run_client(repeat_task_with_truncation());
}

TEST_F(LossMarkTest, WriterMarksAFileAfterARemoteChmod) {
  start_with_frame();
  run_client(lose_write_after_change({.mode = 0440}));
}

TEST_F(LossMarkTest, WriterMarksAFileAfterARemoteTruncation) {
  start_with_frame();
  run_client(lose_write_after_change({.size = 0}));
}

// The mark of an ended session has the change counter from before the truncation.
TEST_F(LossMarkTest, KnownIssueWriterMarksAFileThatAnotherClientHasRewritten) {
  start_with_frame();
  run_client(lose_write_behind_remote_header());
  const Status status = run_client(replace_frame(temporary_));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_error(status, ErrorCode::kIoError)), "has_error");
}

TEST_F(LossMarkTest, UserWithoutWriteAccessCannotMarkAFile) {
  start_with_frame();
  const InodeId inode = run_client(publish_file("/temporary", 100)).value();
  const SetAttributesRequest request{.credentials = {UserId(4001), GroupId(4001)},
                                     .inode = inode,
                                     .loss_mark = LossMark{{0, 1}, UINT64_MAX}};
  EXPECT_TRUE(has_error(run_client(session_->call(request)), ErrorCode::kAccessDenied));
  EXPECT_TRUE(is_ok(run_client(replace_frame(temporary_))));
}

}  // namespace
}  // namespace reelfs::server
