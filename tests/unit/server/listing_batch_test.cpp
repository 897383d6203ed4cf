// Renames between the batches of one listing.
#include <gtest/gtest-spi.h>

#include "client/session/directory_reader.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class ListingBatchTest : public ClusterTest {
 protected:
  // The first batch has all but the last entry.
  static constexpr size_t kLastIndex = ReadDirectoryRequest::kMaximumEntryCount;

  void SetUp() override {
    start_cluster(make_options(3));
    for (size_t index = 0; index <= kLastIndex; ++index)
      ASSERT_TRUE(is_ok(
          run_client(session_->create_entry({.entry = {kRootInode, std::to_string(index)}}))));
    entries_ = run_client(client::list_directory(*session_, {}, kRootInode)).value();
    reader_.emplace(*session_, Credentials(), kRootInode);
    const size_t entry_count = run_client(reader_->read_next_entries()).value().size();
    ASSERT_TRUE(entry_count >= 2 && entry_count <= kLastIndex) << entry_count;
  }

  void rename_to_last_entry(size_t index, RenameMode mode = RenameMode::kReplace) {
    ASSERT_TRUE(is_ok(run_client(session_->rename_entry(
        {}, {kRootInode, entries_[index].name}, {kRootInode, entries_[kLastIndex].name}, mode))));
  }

  // Completes the listing.
  InodeId read_last_inode() {
    DirectoryEntry last_entry;
    while (true) {
      const auto batch = run_client(reader_->read_next_entries()).value();
      if (batch.empty()) break;
      last_entry = batch.back();
    }
    EXPECT_EQ(last_entry.name, entries_[kLastIndex].name);
    return last_entry.inode;
  }

  std::vector<DirectoryEntry> entries_;
  std::optional<client::DirectoryReader> reader_;
};

TEST_F(ListingBatchTest, ReplacingLinkAppearsInOnlyOneBatch) {
  rename_to_last_entry(0);
  EXPECT_EQ(read_last_inode(), entries_[kLastIndex].inode);
}

TEST_F(ListingBatchTest, ExchangedLinksAppearOnce) {
  for (int round = 0; round < 3; ++round) rename_to_last_entry(0, RenameMode::kExchange);
  EXPECT_EQ(read_last_inode(), entries_[kLastIndex].inode);
}

TEST_F(ListingBatchTest, BatchEndsAtTheBudgetOfConcurrentListings) {
  const auto restart_listing = [&] {
    reader_.emplace(*session_, Credentials(), kRootInode, /*with_attributes=*/false,
                    client::DirectoryReader::kMaximumReadAheadCount);
    return run_client(reader_->read_next_entries()).value().size();
  };
  client::MemoryBudget& budget = session_->get_client().get_listing_budget();
  EXPECT_EQ(restart_listing(), entries_.size());
  EXPECT_EQ(budget.get_used_bytes(), 0);
  client::MemoryBudget::Reservation other_listings(budget);
  other_listings.set_size((4 * client::DirectoryReader::kMaximumReadAheadCount - 1) *
                          sizeof(DirectoryEntry));
  EXPECT_LE(restart_listing(), kLastIndex);
  rename_to_last_entry(0);
  EXPECT_EQ(read_last_inode(), entries_[kLastIndex].inode);
}

TEST_F(ListingBatchTest, ReplacingLinkAppearsOnceAfterABatchIsFreed) {
  reader_->release_entries(entries_[0].cookie);
  rename_to_last_entry(0);
  InodeId last_inode;
  for (DirectoryCookie cookie = entries_[0].cookie; cookie != entries_[kLastIndex].cookie;) {
    const auto batch = run_client(reader_->read_entries_after(cookie)).value();
    ASSERT_FALSE(batch.empty());
    cookie = batch.back().cookie;
    last_inode = batch.back().inode;
  }
  EXPECT_EQ(last_inode, entries_[kLastIndex].inode);
}

TEST_F(ListingBatchTest, KnownIssueSecondReplacingLinkOfANameAppearsInOnlyOneBatch) {
  rename_to_last_entry(0);
  rename_to_last_entry(1);
  const InodeId last_inode = read_last_inode();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(last_inode, entries_[1].inode), "last_inode");
}

}  // namespace
}  // namespace reelfs::server
