#pragma once

#include <cstdint>
#include <vector>

namespace reelfs::metadata::session {

// The values from `first` to `last`, inclusive.
struct Interval {
  uint64_t first = 0;
  uint64_t last = 0;

  friend bool operator==(const Interval&, const Interval&) = default;
};

// Ascending intervals that neither overlap nor adjoin.
using IntervalSet = std::vector<Interval>;

inline constexpr Interval kAllValues{0, UINT64_MAX};

[[nodiscard]] bool contains_value(const IntervalSet& set, uint64_t value);
[[nodiscard]] IntervalSet compute_union(const IntervalSet& left, const IntervalSet& right);
[[nodiscard]] IntervalSet compute_difference(const IntervalSet& left, const IntervalSet& right);

}  // namespace reelfs::metadata::session
