#include "metadata/session/interval_set.h"

#include <gtest/gtest.h>

namespace reelfs::metadata::session {
namespace {

constexpr uint32_t kIntervalModelBits = 8;

IntervalSet convert_bits_to_set(uint32_t bits) {
  IntervalSet set;
  for (uint64_t value = 0; value < kIntervalModelBits; ++value) {
    if ((bits >> value & 1) == 0) continue;
    if (set.empty() || set.back().last + 1 != value) set.push_back({value, value});
    set.back().last = value;
  }
  return set;
}

TEST(IntervalSetTest, OperationsMatchBitSetsExhaustively) {
  for (uint32_t left = 0; left < 1U << kIntervalModelBits; ++left) {
    const IntervalSet left_set = convert_bits_to_set(left);
    for (uint32_t value = 0; value <= kIntervalModelBits; ++value) {
      ASSERT_EQ(contains_value(left_set, value), (left >> value & 1) != 0);
    }
    for (uint32_t right = 0; right < 1U << kIntervalModelBits; ++right) {
      const IntervalSet right_set = convert_bits_to_set(right);
      ASSERT_EQ(compute_union(left_set, right_set), convert_bits_to_set(left | right));
      ASSERT_EQ(compute_difference(left_set, right_set), convert_bits_to_set(left & ~right));
    }
  }
}

}  // namespace
}  // namespace reelfs::metadata::session
