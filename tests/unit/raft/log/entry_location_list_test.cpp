#include "raft/log/entry_location_list.h"

#include <gtest/gtest.h>

#include <random>

namespace reelfs::raft {
namespace {

TEST(EntryLocationListTest, MatchesAVectorUnderRandomAppendsTruncationsAndCompactions) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto choose_below = [&](uint64_t bound) { return static_cast<uint32_t>(random() % bound); };
  EntryLocationList list;
  std::vector<EntryLocation> expected;
  EntryLocation next{.index = LogIndex(100)};
  for (int step = 0; step < 20'000; ++step) {
    if (choose_below(20) == 0) {
      const LogIndex last(next.index.value - choose_below(30));
      list.erase_through(last);
      std::erase_if(expected, [&](const EntryLocation& entry) { return entry.index <= last; });
    } else {
      if (choose_below(20) == 0) next.index.value -= choose_below(10);
      if (choose_below(8) == 0) next.term = next.term.get_next();
      if (choose_below(8) == 0) ++next.segment;
      next.type = choose_below(8) == 0 ? EntryType::kConfiguration : EntryType::kData;
      next.payload_offset = random();
      next.payload_size = choose_below(100);
      next.payload_checksum = random();
      list.append_location(next);
      std::erase_if(expected,
                    [&](const EntryLocation& entry) { return entry.index >= next.index; });
      expected.push_back(next);
      next.index = next.index.get_next();
    }
    ASSERT_EQ(list.get_entry_count(), expected.size());
    ASSERT_EQ(list.copy_range(LogIndex(), next.index, SIZE_MAX), expected);
    if (expected.empty()) continue;
    ASSERT_EQ(list.get_first_segment(), expected.front().segment);
    const EntryLocation& probe = expected[choose_below(expected.size())];
    ASSERT_EQ(list.copy_range(probe.index, next.index, 0), std::vector{probe});
    const auto first = std::ranges::find(expected, probe.segment, &EntryLocation::segment);
    ASSERT_EQ(list.find_last_index_before(probe.segment),
              first == expected.begin() ? LogIndex() : std::prev(first)->index);
  }
}

}  // namespace
}  // namespace reelfs::raft
