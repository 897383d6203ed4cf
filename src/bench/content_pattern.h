#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace reelfs::bench {

struct FileContent {
  uint64_t seed = 0;
  uint64_t size = 0;
};

// Derives file content from a seed at the cost of a comparison: each block of a file is a window
// into one random buffer, at a position that depends on the seed and the block index.
class ContentPattern {
 public:
  static constexpr uint64_t kBlockSize = 1 << 20;

  ContentPattern();

  // Returns the bytes from `offset` to the end of its block or of the file.
  [[nodiscard]] Bytes get_block(FileContent content, uint64_t offset) const;
  // True if `data` equals the content at `offset` and ends within the file.
  [[nodiscard]] bool matches_content(FileContent content, uint64_t offset,
                                     std::string_view data) const;

 private:
  [[nodiscard]] std::string_view get_window(FileContent content, uint64_t offset) const;

  Bytes buffer_;
};

}  // namespace reelfs::bench
