// See journal/design/loss-marks.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace reelfs {

// Includes every byte of a file whose write has returned success to a program, and then failed.
struct LostRange {
  [[nodiscard]] bool is_empty() const { return begin >= end; }
  void add_range(LostRange other) {
    if (other.is_empty()) return;
    *this = is_empty() ? other : LostRange{std::min(begin, other.begin), std::max(end, other.end)};
  }
  // Has no effect if that would leave two ranges.
  void remove_range(LostRange other) {
    if (other.begin <= begin) {
      begin = std::max(begin, other.end);
    } else if (other.end >= end) {
      end = std::min(end, other.begin);
    }
    if (is_empty()) *this = {};
  }
  friend bool operator==(const LostRange&, const LostRange&) = default;

  uint64_t begin = 0;
  uint64_t end = 0;
};

// Keeps a file from replacing another in a rename, until `range` is written again or truncated.
struct LossMark {
  friend bool operator==(const LossMark&, const LossMark&) = default;

  LostRange range;
  // The newest that the writer knew. A later truncation to 0 makes the mark void.
  uint64_t change_counter = 0;
};

}  // namespace reelfs
