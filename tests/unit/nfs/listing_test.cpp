#include <gtest/gtest-spi.h>

#include "nfs/listing_table.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsListing : public NfsTest {
 protected:
  static constexpr size_t kFileCount = 40;

  // Renames each entry after it was listed, and sends each page on a new connection.
  size_t count_entries_during_renames(bool resends_pages = false, size_t node_count = 1) {
    for (size_t index = 0; index < kFileCount; ++index)
      native_.create_file(kRootInode, fmt::format("frame{}", index));
    return list_and_rename_entries(resends_pages, node_count);
  }
  size_t list_and_rename_entries(bool resends_pages, size_t node_count) {
    ReadDirectoryOperation request{.maximum_size = 256};
    size_t entry_count = 0;
    size_t page_count = 0;
    for (bool is_last_page = false; !is_last_page;) {
      if (page_count == 2 && restarted_node_count_ > 0) restart_dead_nodes();
      for (size_t index = 0; page_count == 2 && index < restarted_node_count_; ++index) {
        cluster_.get_host(NodeId(index)).kill_process();
        restart_dead_nodes();
      }
      if (starts_second_listing_ && page_count == 2) {
        request.cookie_verifier =
            nfs_.run_compound(PutRootHandleOperation(), ReadDirectoryOperation{.maximum_size = 256})
                .get_result()
                .cookie_verifier;
      }
      nfs_.connect_to(NodeId(page_count++ % node_count));
      const auto call = nfs_.make_call(PutRootHandleOperation(), request);
      if (resends_pages) nfs_.send_call(call);
      const auto reply = nfs_.send_call(call);
      for (const auto& entry : reply.get_result().entries) {
        rename_natively({kRootInode, std::string(entry.name)},
                        {kRootInode, fmt::format("final{}", ++rename_count_)});
        ++entry_count;
        request.cookie = entry.cookie;
      }
      request.cookie_verifier = reply.get_result().cookie_verifier;
      is_last_page = reply.status != NfsStatus::kOk || reply.get_result().is_last_page;
    }
    return entry_count;
  }

  void cut_link_of_first_node(NodeId peer) {
    simulator_.get_network().partition_hosts({&cluster_.get_host(NodeId(0))},
                                             {&cluster_.get_host(peer)});
  }
  Task<> cut_second_link(NodeId peer, Duration delay, Duration duration) {
    co_await sleep_for(delay);
    cut_link_of_first_node(peer);
    co_await sleep_for(duration);
    simulator_.get_network().heal_partitions();
  }

  size_t rename_count_ = 0;
  size_t restarted_node_count_ = 0;
  bool starts_second_listing_ = false;
};

TEST_F(NfsListing, RenamedEntryIsListedOnce) {
  EXPECT_EQ(count_entries_during_renames(), kFileCount);
}

TEST_F(NfsListing, RenamedEntryIsListedOnceIfPagesAreResent) {
  EXPECT_EQ(count_entries_during_renames(/*resends_pages=*/true), kFileCount);
}

TEST_F(NfsListing, RenamedEntryIsListedOnceIfPagesAlternateBetweenNodes) {
  EXPECT_EQ(count_entries_during_renames(/*resends_pages=*/false, cluster_.get_node_count()),
            kFileCount);
}

TEST_F(NfsListing, RenamedEntryIsListedOnceAfterTheFirstNodeFails) {
  restarted_node_count_ = 1;
  EXPECT_EQ(count_entries_during_renames(), kFileCount);
}

TEST_F(NfsListing, RenamedEntryIsListedOnceAfterASecondNodeReturnsAndTheFirstFails) {
  cluster_.get_host(NodeId(1)).kill_process();
  simulator_.run_for(5s);
  restarted_node_count_ = 1;
  EXPECT_EQ(count_entries_during_renames(), kFileCount);
}

TEST_F(NfsListing, RenamedEntryIsListedOnceAfterTwoNodesFail) {
  restarted_node_count_ = 2;
  EXPECT_EQ(count_entries_during_renames(), kFileCount);
}

// The check is expected to fail, because the nodes have the listing's links only in memory.
TEST_F(NfsListing, KnownIssueRenamedEntryIsListedOnceAfterThreeNodesFail) {
  restarted_node_count_ = 3;
  const size_t entry_count = count_entries_during_renames();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(entry_count, kFileCount), "entry_count");
}

TEST_F(NfsListing, RenamedEntryIsListedOnceWhileTheLinkBetweenTwoNodesIsCut) {
  cut_link_of_first_node(NodeId(1));
  simulator_.run_for(5s);
  EXPECT_EQ(count_entries_during_renames(/*resends_pages=*/false, cluster_.get_node_count()),
            kFileCount);
  simulator_.get_network().heal_partitions();
}

// Some delay falls between the read of the first page and its call to the other node.
TEST_F(NfsListing, RenamedEntryIsListedOnceIfTheFirstNodeIsCutOffAtAnyTime) {
  ASSERT_EQ(count_entries_during_renames(), kFileCount);
  simulator_.get_network().set_conditions({.minimum_delay = 4ms, .maximum_delay = 5ms});
  for (const Duration duration : {700ms, 5000ms}) {
    for (Duration delay{}; delay < 60ms; delay += 2ms) {
      cut_link_of_first_node(NodeId(1));
      // Node 0 learns of the first cut during this listing.
      EXPECT_EQ(list_and_rename_entries(/*resends_pages=*/false, 1), kFileCount);
      const auto isolation = start_on_loop(native_.get_process().get_main_loop(),
                                           cut_second_link(NodeId(2), delay, duration));
      EXPECT_EQ(list_and_rename_entries(/*resends_pages=*/false, cluster_.get_node_count()),
                kFileCount)
          << "delay_ms=" << delay / 1ms << " duration_ms=" << duration / 1ms;
      simulator_.run_for(duration + 3s);
    }
  }
}

// The check is expected to fail: Linux sends the pages of both listings with the second verifier.
TEST_F(NfsListing, KnownIssueRenamedEntryIsListedOnceBesideASecondListing) {
  starts_second_listing_ = true;
  const size_t entry_count = count_entries_during_renames();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(entry_count, kFileCount), "entry_count");
}

TEST_F(NfsListing, PlantedBugListsItAgain) {
  simulator_.get_hooks().plant_bug("nfs.list_renamed_entry_again");
  EXPECT_GT(count_entries_during_renames(), kFileCount);
}

bool is_link_listed(Listing& listing, uint64_t start_cookie, uint64_t cookie) {
  std::vector<DirectoryEntry> entries{{.inode = InodeId(7), .cookie = DirectoryCookie(cookie)}};
  listing.remove_repeated_links(DirectoryCookie(start_cookie), entries);
  return !entries.empty();
}

TEST(Listing, OmitsOnlyWhatTheClientHasPassed) {
  Listing listing;
  EXPECT_TRUE(is_link_listed(listing, 5, 10));
  EXPECT_TRUE(is_link_listed(listing, 5, 20));
  EXPECT_FALSE(is_link_listed(listing, 20, 30));
  EXPECT_TRUE(is_link_listed(listing, 5, 30));
}

// Lists `link_count` links, and returns whether the last one is listed again under a new name.
bool is_last_link_repeated(uint64_t link_count) {
  ListingTable table;
  std::vector<DirectoryEntry> entries;
  const auto is_listed = [&](uint64_t inode, uint64_t cookie) {
    entries.assign(1, {.inode = InodeId(inode), .cookie = DirectoryCookie(cookie)});
    table.remove_repeated_links({}, DirectoryCookie(cookie - 1), entries);
    return !entries.empty();
  };
  for (uint64_t number = 1; number <= link_count; ++number) is_listed(number, number);
  return is_listed(link_count, link_count + 1);
}

TEST(ListingTable, CoversAMillionLinksOfOneListing) {
  EXPECT_FALSE(is_last_link_repeated(1'000'000));
}

// The check is expected to fail, because the memory of a listing is bounded.
TEST(ListingTable, KnownIssueCoversEveryLinkOfOneListing) {
  const bool is_repeated = is_last_link_repeated(1'000'001);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_repeated), "is_repeated");
}

TEST(ListingTable, EvictsTheOldestListing) {
  ListingTable table(1000);
  const auto is_listed = [&](uint64_t verifier, uint64_t start_cookie) {
    std::vector<DirectoryEntry> entries{{.cookie = DirectoryCookie(start_cookie + 10)}};
    table.remove_repeated_links({{}, {}, CookieVerifier(verifier)}, DirectoryCookie(start_cookie),
                                entries);
    return !entries.empty();
  };
  for (uint64_t verifier = 1; verifier <= 10; ++verifier) ASSERT_TRUE(is_listed(verifier, 0));
  EXPECT_TRUE(is_listed(1, 10));
  EXPECT_FALSE(is_listed(10, 10));
}

}  // namespace
}  // namespace reelfs::nfs
