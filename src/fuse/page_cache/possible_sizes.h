#pragma once

#include <algorithm>
#include <cstdint>

namespace reelfs::fuse {

// A range with each size that the kernel can have had for one file since the present or the next
// holder of its inode lock took that lock. See operations/implicit_truncation.h.
struct PossibleSizes {
  [[nodiscard]] bool contains_size(uint64_t size) const {
    return minimum <= size && size <= maximum;
  }
  [[nodiscard]] bool has_one_size() const { return minimum == maximum; }
  void lower_minimum(uint64_t size) { minimum = std::min(minimum, size); }
  void raise_maximum(uint64_t size) { maximum = std::max(maximum, size); }
  void add_size(uint64_t size) {
    lower_minimum(size);
    raise_maximum(size);
  }

  uint64_t minimum = 0;
  uint64_t maximum = 0;
  // The truncations that were refused since the range was last reset.
  uint32_t refusal_count = 0;
};

}  // namespace reelfs::fuse
