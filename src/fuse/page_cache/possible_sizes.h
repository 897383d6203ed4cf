#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/ids.h"

namespace reelfs::fuse {

using HandleId = StrongId<struct HandleIdTag, uint64_t>;

// Ranges with each size that the kernel can have had for one file since the present or the next
// holder of its inode lock took that lock. See operations/implicit_truncation.h.
struct PossibleSizes {
  struct Range {
    uint64_t minimum = 0;
    uint64_t maximum = 0;
  };

  [[nodiscard]] bool has_one_size() const { return ranges[0].minimum == ranges[0].maximum; }
  void lower_minimum(uint64_t size) {
    for (Range& range : ranges) range.minimum = std::min(range.minimum, size);
  }
  void raise_minimum(uint64_t size) {
    for (Range& range : ranges) range.minimum = std::max(range.minimum, size);
  }
  void raise_maximum(uint64_t size) {
    for (Range& range : ranges) range.maximum = std::max(range.maximum, size);
  }
  void add_size(uint64_t size) {
    lower_minimum(size);
    raise_maximum(size);
  }
  // For a request whose caller holds the inode lock. Returns the range of that caller.
  Range record_lock_holder(HandleId handle) {
    if (handle >= newest_handle) ranges[0] = ranges[1];
    return ranges[0];
  }

  // The second is for the callers that use newest_handle or a later one, and so follow its open.
  std::array<Range, 2> ranges;
  HandleId newest_handle;
  // The truncations that were refused since the ranges were last reset.
  uint32_t refusal_count = 0;
};

}  // namespace reelfs::fuse
