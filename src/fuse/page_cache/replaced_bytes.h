#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "fuse/page_cache/byte_span.h"

namespace reelfs::fuse {

// What the holder of the kernel's inode lock is changing, where the pages may lack that change. A
// write-back has older content there, and must omit it. No I/O.
class ReplacedBytes {
 public:
  ReplacedBytes() = default;
  // For pages that certainly lack the change. A store to `span` in them precedes it.
  explicit ReplacedBytes(ByteSpan span) : spans_{span} {}
  // For pages that may have the change, and later stores. Only the bytes that equal `old_content`,
  // or the zeros behind it, are replaced.
  ReplacedBytes(ByteSpan span, std::string_view old_content);

  [[nodiscard]] bool is_empty() const { return spans_.empty(); }

  // Records that the kernel has read the pages of `span` again, with the change.
  void remove_span(ByteSpan span);

  // Returns the first replaced range of a write-back, or an empty span at its end.
  [[nodiscard]] ByteSpan find_first_range(uint64_t offset, std::string_view data) const;

  void transfer_state(auto& archive);

 private:
  // Sorted and disjoint.
  std::vector<ByteSpan> spans_;
  uint64_t old_content_offset_ = 0;
  std::unique_ptr<std::string> old_content_;
};

}  // namespace reelfs::fuse
