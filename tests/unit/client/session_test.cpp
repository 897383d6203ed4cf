#include <gmock/gmock.h>

#include "client/session/directory_reader.h"
#include "runtime/wait_for_all.h"
#include "unit/client/fake_cluster.h"

namespace reelfs::client {
namespace {

using SessionTest = FakeClusterTest;
using testing::ElementsAre;

std::vector<std::string> get_entry_names(std::span<const DirectoryEntry> entries) {
  std::vector<std::string> names;
  for (const DirectoryEntry& entry : entries) names.push_back(entry.name);
  return names;
}

DirectoryEntry make_entry(std::string name, uint64_t inode, uint64_t cookie, uint64_t link = 0) {
  return {.name = std::move(name),
          .inode = InodeId(inode),
          .link = LinkId(link),
          .cookie = DirectoryCookie(cookie)};
}

CO_TEST_F(SessionTest, UsesLowestFreeSlotAndQueuesBeyondSlotLimit) {
  state.mutation_delay = 10ms;
  std::vector<Task<Status>> removes;
  for (uint32_t index = 0; index < kMaximumSlotCount + 10; ++index)
    removes.push_back(remove_file());
  for (const Status& status : co_await wait_for_all(std::move(removes))) CO_ASSERT_OK(status);
  CO_ASSERT_OK(co_await remove_file());

  std::set<std::pair<SlotIndex, SequenceNumber>> identities;
  for (const RequestId& id : state.remove_ids) identities.emplace(id.slot, id.sequence);
  EXPECT_EQ(identities.size(), kMaximumSlotCount + 11);
  EXPECT_EQ(identities.rbegin()->first, SlotIndex(kMaximumSlotCount - 1));
  EXPECT_EQ(state.remove_ids.back().slot, SlotIndex(0));
}

CO_TEST_F(SessionTest, ReportsInodeUntilItsLastFileIsDestroyed) {
  CO_ASSERT_OK_AND_ASSIGN(auto first_file, co_await open_file());
  CO_ASSERT_OK_AND_ASSIGN(auto second_file, co_await open_file());
  EXPECT_FALSE(state.opens[0].is_already_held);
  EXPECT_TRUE(state.opens[1].is_already_held);
  first_file.reset();
  co_await sleep_for(3 * kFakeKeepAliveInterval);
  EXPECT_THAT(state.keep_alives.back().held_inodes, ElementsAre(kFakeFile));
  second_file.reset();
  co_await sleep_for(2 * kFakeKeepAliveInterval);
  EXPECT_THAT(state.keep_alives.back().held_inodes, testing::IsEmpty());
}

CO_TEST_F(SessionTest, RefusesToOpenAnInodeBeyondItsLimit) {
  Client client(simulator_.get_test_process().get_network(),
                {.addresses = {"node0:1"}, .held_inode_limit = 1});
  CO_ASSERT_OK_AND_ASSIGN(const auto session, co_await Session::create_session(client));
  CO_ASSERT_OK_AND_ASSIGN(auto file, co_await session->open_file({}, kFakeFile, {}));
  CO_ASSERT_OK(co_await session->open_file({}, kFakeFile, {}));
  EXPECT_TRUE(has_error(co_await session->open_file({}, kFakeFile.get_next(), {}),
                        ErrorCode::kTooManyOpenFiles));
  EXPECT_TRUE(has_error(co_await session->create_file({}, {kRootInode, "a"}),
                        ErrorCode::kTooManyOpenFiles));
  file.reset();
  CO_ASSERT_OK(co_await session->create_file({}, {kRootInode, "a"}));
}

CO_TEST_F(SessionTest, RoundReceivedDuringCreateIsReportedWithTheDirectoryOrTheCreatedInode) {
  co_await sleep_for(3 * kFakeKeepAliveInterval);
  state.mutation_delay = 5 * kFakeKeepAliveInterval;
  state.round = ReportRound(2);
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await session_->create_file({}, {kRootInode, "a"}));
  co_await sleep_for(2 * kFakeKeepAliveInterval);
  EXPECT_EQ(state.keep_alives.back().round, ReportRound(2));
  for (const KeepAliveRequest& keep_alive : state.keep_alives) {
    if (keep_alive.round == ReportRound(2) &&
        std::ranges::count(keep_alive.held_directories, kRootInode) == 0) {
      EXPECT_THAT(keep_alive.held_inodes, ElementsAre(kFakeFile));
    }
  }
}

CO_TEST_F(SessionTest, LookupProtectsInodeOnlyUntilLaterRoundIsReported) {
  co_await sleep_for(3 * kFakeKeepAliveInterval);
  const OpenOptions options{.round_count_before_lookup = session_->get_round_count()};
  co_await sleep_for(3 * kFakeKeepAliveInterval);
  CO_ASSERT_OK(co_await open_file(options));
  EXPECT_TRUE(state.opens.back().is_already_held);

  state.round = ReportRound(2);
  co_await sleep_for(3 * kFakeKeepAliveInterval);
  CO_ASSERT_OK(co_await open_file(options));
  EXPECT_FALSE(state.opens.back().is_already_held);
}

CO_TEST_F(SessionTest, ExpiryFailsBufferedWritesAndLaterCalls) {
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  EXPECT_TRUE(file->is_replaceable());
  CO_ASSERT_OK(co_await file->write_at(0, Bytes("lost")));
  state.are_sessions_expired = true;
  EXPECT_TRUE(has_error(co_await file->flush_writes(), ErrorCode::kSessionExpired));
  EXPECT_FALSE(file->is_replaceable());
  EXPECT_TRUE(has_error(co_await file->read_at(0, 1), ErrorCode::kSessionExpired));
  EXPECT_TRUE(has_error(co_await session_->get_attributes(kFakeFile), ErrorCode::kSessionExpired));
}

CO_TEST_F(SessionTest, IdleSessionLearnsOfExpiry) {
  state.are_sessions_expired = true;
  EXPECT_TRUE(co_await wait_until([&] { return session_->has_ended(); }, 2s));
}

CO_TEST_F(SessionTest, ListingOmitsSecondNameOfRenamedEntryButKeepsHardLinks) {
  state.entries = {make_entry("old", 10, 3), make_entry("b", 11, 4), make_entry("link", 11, 9, 2)};
  DirectoryReader reader(*session_, {}, kRootInode);
  CO_ASSERT_OK_AND_ASSIGN(auto page, co_await reader.read_next_entries());
  EXPECT_THAT(get_entry_names(page), ElementsAre("old", "b"));
  state.entries = {make_entry("b", 11, 4), make_entry("new", 10, 5), make_entry("link", 11, 9, 2)};
  CO_ASSERT_OK_AND_ASSIGN(page, co_await reader.read_next_entries());
  EXPECT_THAT(get_entry_names(page), ElementsAre("link"));
  CO_ASSERT_OK_AND_ASSIGN(page, co_await reader.read_next_entries());
  EXPECT_TRUE(page.empty());
}

CO_TEST_F(SessionTest, ListingResumesWithinPageAndRestartsAtEarlierCookie) {
  state.entries = {make_entry("a", 10, 3), make_entry("b", 11, 4), make_entry("c", 12, 5),
                   make_entry("d", 13, 6)};
  DirectoryReader reader(*session_, {}, kRootInode);
  const std::vector<std::pair<uint64_t, std::vector<std::string>>> steps = {
      {0, {"a", "b"}}, {3, {"b"}},      {4, {"c", "d"}}, {4, {"c", "d"}},
      {6, {}},         {3, {"b", "c"}}, {0, {"a", "b"}}};
  for (const auto& [cookie, expected_names] : steps) {
    CO_ASSERT_OK_AND_ASSIGN(const auto page,
                            co_await reader.read_entries_after(DirectoryCookie(cookie)));
    EXPECT_EQ(get_entry_names(page), expected_names) << "cookie " << cookie;
  }
}

CO_TEST_F(SessionTest, ListingReadsReleasedEntriesAgainAndOmitsThoseThatWereUsed) {
  state.entries = {make_entry("old", 10, 3), make_entry("b", 11, 4), make_entry("c", 12, 6)};
  DirectoryReader reader(*session_, {}, kRootInode);
  CO_ASSERT_OK(co_await reader.read_next_entries());
  reader.release_entries(DirectoryCookie(4));
  EXPECT_EQ(reader.get_buffered_count(), 0);
  state.entries = {make_entry("b", 11, 4), make_entry("new", 10, 5), make_entry("c", 12, 6)};
  CO_ASSERT_OK_AND_ASSIGN(auto page, co_await reader.read_entries_after(DirectoryCookie(3)));
  EXPECT_THAT(get_entry_names(page), ElementsAre("b"));
  CO_ASSERT_OK_AND_ASSIGN(page, co_await reader.read_entries_after(DirectoryCookie(4)));
  EXPECT_THAT(get_entry_names(page), ElementsAre("c"));
}

CO_TEST_F(SessionTest, ListingReadsLessAheadAfterAReleaseUntilItRestarts) {
  constexpr size_t kEntryCount = 32;
  state.entries.clear();
  for (size_t index = 0; index < kEntryCount; ++index)
    state.entries.push_back(make_entry(std::to_string(index), 10 + index, 3 + index));
  DirectoryReader reader(*session_, {}, kRootInode, /*with_attributes=*/false,
                         DirectoryReader::kMaximumReadAheadCount);
  CO_ASSERT_OK(co_await reader.read_next_entries());
  size_t reread_count = 0;
  for (DirectoryCookie cookie(3); cookie.value < 10; ++cookie.value) {
    reader.release_entries(cookie);
    CO_ASSERT_OK(co_await reader.read_entries_after(cookie));
    reread_count += reader.get_buffered_count();
  }
  EXPECT_LT(reread_count, kEntryCount);
  CO_ASSERT_OK(co_await reader.read_entries_after(DirectoryCookie()));
  EXPECT_EQ(reader.get_buffered_count(), kEntryCount);
}

TEST(LinkSetTest, StoresTenMillionDenseInodesInFewBlocks) {
  constexpr uint64_t kEntryCount = 10'000'000;
  LinkSet links(kEntryCount / 64);
  for (uint64_t inode = 0; inode < kEntryCount; ++inode) {
    ASSERT_TRUE(links.insert_link(InodeId(inode), LinkId()));
  }
  EXPECT_FALSE(links.insert_link(InodeId(kEntryCount - 1), LinkId()));
}

TEST(LinkSetTest, NeverReportsFalseDuplicateBeyondLimit) {
  LinkSet links(2);
  for (uint64_t block = 0; block < 5; ++block) {
    EXPECT_TRUE(links.insert_link(InodeId(64 * block), LinkId()));
  }
  EXPECT_TRUE(links.insert_link(InodeId(128), LinkId()));
  EXPECT_FALSE(links.insert_link(InodeId(64), LinkId()));
}

}  // namespace
}  // namespace reelfs::client
