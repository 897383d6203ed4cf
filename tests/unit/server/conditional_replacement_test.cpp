// The replacement of a file that the caller has seen, beside a writer of that file.
#include "protocol/conditional_operations.h"
#include "runtime/wait_for_all.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class ConditionalReplacementTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster(make_options(3)); }

  Task<Status> replace_file(EntryName source, EntryName destination, Attributes expected) {
    CO_RETURN_IF_ERROR(co_await session_->call(
        ReplaceExpectedFileRequest{.entry = std::move(destination),
                                   .source = std::move(source),
                                   .expected_file = expected.inode,
                                   .expected_modification_time = expected.modification_time}));
    co_return Status();
  }
  // Succeeds if the change has committed while the file had its name.
  Task<Status> truncate_linked_file(InodeId inode, Duration delay) {
    co_await sleep_for(delay);
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await session_->set_attributes({.inode = inode, .size = 1}));
    if (attributes.link_count == 0) co_return make_error(ErrorCode::kNotFound);
    co_return Status();
  }
  // The source, the destination and the inodes are on random shards.
  Task<> race_replacements_with_changes() {
    constexpr int kRoundCount = 100;
    int replaced_count = 0;
    for (int index = 0; index < kRoundCount; ++index) {
      CO_ASSERT_OK_AND_ASSIGN(const InodeId inode,
                              co_await publish_file(fmt::format("/{}/old", index), 10));
      CO_ASSERT_OK(co_await publish_file(fmt::format("/{}/new", index), 10));
      CO_ASSERT_OK_AND_ASSIGN(
          const Attributes directory,
          co_await session_->lookup_entry({}, {kRootInode, std::to_string(index)}));
      CO_ASSERT_OK(co_await session_->rename_entry({}, {directory.inode, "old"}, frame_));
      CO_ASSERT_OK_AND_ASSIGN(const Attributes seen, co_await session_->get_attributes(inode));
      std::vector<Task<Status>> calls;
      calls.push_back(replace_file({directory.inode, "new"}, frame_, seen));
      calls.push_back(truncate_linked_file(inode, index * index * 2us));
      const std::vector<Status> results = co_await wait_for_all(std::move(calls));
      EXPECT_NE(results[0].has_value(), results[1].has_value()) << "index=" << index;
      replaced_count += results[0] ? 1 : 0;
    }
    EXPECT_GT(replaced_count, 0);
    EXPECT_LT(replaced_count, kRoundCount);
  }

  const EntryName frame_{kRootInode, "frame"};
};

TEST_F(ConditionalReplacementTest, EitherTheChangeOrTheReplacementSucceeds) {
  run_client(race_replacements_with_changes());
}

TEST_F(ConditionalReplacementTest, AnotherFileWithTheSameTimeIsKept) {
  const InodeId inode = run_client(publish_file("/frame", 10)).value();
  const Attributes seen = run_client(session_->get_attributes(inode)).value();
  const InodeId successor = run_client(publish_file("/frame", 20)).value();
  ASSERT_TRUE(is_ok(run_client(session_->set_attributes(
      {.inode = successor, .modification_time = TimeUpdate{seen.modification_time}}))));
  ASSERT_TRUE(is_ok(run_client(publish_file("/copy", 30))));
  EXPECT_TRUE(has_error(run_client(replace_file({kRootInode, "copy"}, frame_, seen)),
                        ErrorCode::kAlreadyExists));
  expect_intact_files();
}

}  // namespace
}  // namespace reelfs::server
