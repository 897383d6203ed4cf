#include "metadata/session/interval_set.h"

#include <algorithm>
#include <iterator>

namespace reelfs::metadata::session {

bool contains_value(const IntervalSet& set, uint64_t value) {
  const auto interval = std::ranges::lower_bound(set, value, {}, &Interval::last);
  return interval != set.end() && interval->first <= value;
}

IntervalSet compute_union(const IntervalSet& left, const IntervalSet& right) {
  std::vector<Interval> sorted;
  std::ranges::merge(left, right, std::back_inserter(sorted), {}, &Interval::first,
                     &Interval::first);
  IntervalSet result;
  for (const Interval& interval : sorted) {
    if (result.empty() ||
        (interval.first > result.back().last && interval.first - result.back().last > 1)) {
      result.push_back(interval);
    } else {
      result.back().last = std::max(result.back().last, interval.last);
    }
  }
  return result;
}

IntervalSet compute_difference(const IntervalSet& left, const IntervalSet& right) {
  IntervalSet result;
  auto removed = right.begin();
  for (Interval remaining : left) {
    while (removed != right.end() && removed->last < remaining.first) ++removed;
    for (; removed != right.end() && removed->last < remaining.last; ++removed) {
      if (removed->first > remaining.first) result.push_back({remaining.first, removed->first - 1});
      remaining.first = removed->last + 1;
    }
    if (removed == right.end() || removed->first > remaining.last) {
      result.push_back(remaining);
    } else if (removed->first > remaining.first) {
      result.push_back({remaining.first, removed->first - 1});
    }
  }
  return result;
}

}  // namespace reelfs::metadata::session
