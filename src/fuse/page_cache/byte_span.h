#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace reelfs::fuse {

inline uint64_t get_page_size() { return getpagesize(); }
inline uint64_t round_down_to_page(uint64_t offset) { return offset - offset % get_page_size(); }

// The offsets of a file from `begin` up to, and excluding, `end`.
struct ByteSpan {
  [[nodiscard]] bool is_empty() const { return begin >= end; }
  [[nodiscard]] uint64_t get_length() const { return end - begin; }
  [[nodiscard]] ByteSpan compute_intersection(ByteSpan other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  // Returns the smallest span that contains both.
  [[nodiscard]] ByteSpan compute_hull(ByteSpan other) const {
    if (is_empty() || other.is_empty()) return is_empty() ? other : *this;
    return {std::min(begin, other.begin), std::max(end, other.end)};
  }

  uint64_t begin = 0;
  uint64_t end = 0;
};

}  // namespace reelfs::fuse
