#include "metadata/lock/lock_index.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace reelfs::metadata::file {
namespace {

// Most offsets are near a power of two, or near the largest offset.
FileLock generate_lock(std::mt19937_64& random) {
  const auto generate_offset = [&random]() -> uint64_t {
    const uint64_t bit = random() % 70;
    return (bit < 64 ? uint64_t{1} << bit : 0) + (random() % 5) - 2;
  };
  const uint64_t first = generate_offset();
  const uint64_t second = random() % 2 == 0 ? generate_offset() : first + (random() % 5);
  return {.session = SessionId(random() % 3),
          .type = random() % 2 == 0 ? LockType::kShared : LockType::kExclusive,
          .first_byte = std::min(first, second),
          .last_byte = std::max(first, second)};
}

TEST(LockIndexTest, VisitsExactlyTheLocksWhoseRangeAndTypeConflict) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  LockIndex index;
  std::vector<LockIndex::Entry> entries;
  for (uint64_t id = 0; id < 1500; ++id) {
    index.insert_entry(
        entries.emplace_back(LockIndex::Entry{InodeId(random() % 3), generate_lock(random), id}));
    if (id % 3 == 0) {
      const auto erased = entries.begin() + static_cast<ptrdiff_t>(random() % entries.size());
      ASSERT_TRUE(index.erase_entry(*erased));
      entries.erase(erased);
    }
    FileLock lock = generate_lock(random);
    lock.session = SessionId(7);
    std::multiset<uint64_t> expected_ids;
    for (const LockIndex::Entry& entry : entries) {
      if (entry.inode == InodeId(1) && do_locks_conflict(entry.lock, lock))
        expected_ids.insert(entry.id);
    }
    std::multiset<uint64_t> visited_ids;
    index.find_overlap(InodeId(1), lock, [&](const LockIndex::Entry& entry) {
      visited_ids.insert(entry.id);
      return false;
    });
    ASSERT_EQ(visited_ids, expected_ids);
    EXPECT_EQ(index.find_conflict(InodeId(1), lock).has_value(), !expected_ids.empty());
  }
}

}  // namespace
}  // namespace reelfs::metadata::file
