#include "fuse/nodes/lookup_history.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

#include <array>
#include <bit>
#include <limits>

#include "support/simulated_test.h"

namespace reelfs::fuse {
namespace {

// Above every pid_max, so the thread cannot be inspected.
constexpr pid_t kUninspectableThread = std::numeric_limits<pid_t>::max();

class LookupHistoryTest : public SimulatedTest {
 protected:
  Task<bool> look_up_directory(KernelName name, uint64_t inode) {
    const Attributes attributes{.inode = InodeId(inode), .type = FileType::kDirectory};
    const bool needs_alias =
        co_await history_.record_lookup(kUninspectableThread, name, attributes);
    if (!needs_alias) history_.record_reply(kUninspectableThread, DirectoryReply::kNodeInPlace);
    co_return needs_alias;
  }
  void record_request(uint32_t opcode) {
    const fuse_in_header header{
        .opcode = opcode, .nodeid = kRootNode.value, .pid = kUninspectableThread};
    history_.record_request(std::bit_cast<std::array<char, sizeof(header)>>(header).data());
  }

  const KernelName name_{kRootNode, "name"};
  NodeTable nodes_;
  FillHistory fills_{nodes_};
  LookupHistory history_{nodes_, fills_};
};

CO_TEST_F(LookupHistoryTest, RetryOutlastsFailedLookupAndReplacedParent) {
  co_await history_.begin_retry(kUninspectableThread, name_.name);
  history_.record_failed_lookup(kUninspectableThread, name_);
  record_request(FUSE_LOOKUP);
  EXPECT_TRUE(co_await look_up_directory(name_, 20));
  EXPECT_TRUE(co_await look_up_directory({KernelNodeId(7), name_.name}, 21));
  record_request(FUSE_MKDIR);
  EXPECT_FALSE(co_await look_up_directory(name_, 22));
}

CO_TEST_F(LookupHistoryTest, FailedLookupReplacesEarlierDirectory) {
  const KernelName source{kRootNode, "source"};
  co_await look_up_directory(name_, 20);
  co_await look_up_directory(source, 21);
  history_.record_failed_lookup(kUninspectableThread, name_);
  const RecentLookups lookups = *history_.take_lookups(kUninspectableThread, {&source, &name_});
  EXPECT_EQ(lookups.resolve_name(source).directory, InodeId(21));
  EXPECT_EQ(lookups.resolve_name(name_).directory, InodeId());
}

CO_TEST_F(LookupHistoryTest, LinksOfAFileThatHasChangedBetweenTheirLookupsAreNotPaired) {
  const KernelName source{kRootNode, "source"};
  for (const uint64_t change_counter : {1, 2}) {
    Attributes file{.inode = InodeId(20), .link_count = 2, .change_counter = 1};
    co_await history_.record_lookup(kUninspectableThread, source, file);
    file.change_counter = change_counter;
    co_await history_.record_lookup(kUninspectableThread, name_, file);
    EXPECT_EQ(history_.find_other_link(kUninspectableThread) == source, change_counter == 1);
  }
}

CO_TEST_F(LookupHistoryTest, SecondNameOfOneFileGetsAnAliasWithoutAnInspection) {
  const Attributes file{.inode = InodeId(20)};
  EXPECT_FALSE(co_await history_.record_lookup(kUninspectableThread, {kRootNode, "source"}, file));
  EXPECT_TRUE(co_await history_.record_lookup(kUninspectableThread, name_, file));
  record_request(FUSE_GETATTR);
  EXPECT_FALSE(co_await history_.record_lookup(kUninspectableThread, {kRootNode, "link"}, file));
}

CO_TEST_F(LookupHistoryTest, FillReplacesAnEarlierLookupOnlyAfterItHasReturned) {
  const KernelNodeId id =
      nodes_.add_lookup(name_, {.inode = InodeId(21), .type = FileType::kDirectory});
  for (const bool has_returned : {false, true}) {
    co_await look_up_directory(name_, 20);
    fills_.begin_fill(id, &name_, /*has_attribute_timeout=*/false);
    fills_.end_fill(has_returned);
    const auto lookups = history_.take_lookups(kUninspectableThread, {&name_});
    EXPECT_EQ(lookups ? lookups->resolve_name(name_).directory : std::nullopt,
              has_returned ? std::optional(InodeId(21)) : std::nullopt);
  }
  co_await look_up_directory(name_, 22);
  EXPECT_EQ(history_.take_lookups(kUninspectableThread, {&name_})->find_inode(name_), InodeId(22));
}

TEST_F(LookupHistoryTest, MissIsRepeatedOnlyWithoutAnAttributeTimeout) {
  history_.record_miss(kUninspectableThread, name_);
  record_request(FUSE_GETATTR);
  history_.record_miss(kUninspectableThread, name_);
  record_request(FUSE_LOOKUP);
  EXPECT_TRUE(history_.repeats_miss(kUninspectableThread, name_));
  fills_.begin_fill(kRootNode, nullptr, /*has_attribute_timeout=*/true);
  fills_.end_fill(/*has_returned=*/true);
  fills_.record_invalidation(kRootNode);
  record_request(FUSE_LOOKUP);
  EXPECT_FALSE(history_.repeats_miss(kUninspectableThread, name_));
}

}  // namespace
}  // namespace reelfs::fuse
