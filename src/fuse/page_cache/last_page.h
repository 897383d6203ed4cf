#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <optional>

#include "fuse/page_cache/byte_span.h"
#include "runtime/future.h"

namespace reelfs::fuse {

// What decides whether a write-back can zero the bytes of an extending write; see
// written_padding.h. No I/O.
struct LastPageState {
  // False if the page of `offset` has no valid content, so that no mapping can make it dirty.
  [[nodiscard]] bool may_be_valid(uint64_t offset) const {
    return valid_end > round_down_to_page(offset);
  }
  [[nodiscard]] bool has_write_back(uint64_t offset) const {
    return write_back_end > round_down_to_page(offset);
  }
  void record_valid_pages(ByteSpan span) {
    valid_end = std::max(valid_end, span.end);
    whole_file_drop.reset();
  }
  // Returns true if no page is valid. Requires that each write to the dropped pages has been read.
  bool forget_dropped_pages() {
    if (whole_file_drop && whole_file_drop->is_ready()) valid_end = 0;
    return valid_end == 0;
  }
  void record_write_back(ByteSpan span) { write_back_end = std::max(write_back_end, span.end); }

  void transfer_state(auto& archive);

  uint64_t valid_end = 0;
  // The latest one that has started since record_valid_pages.
  std::optional<Future<bool>> whole_file_drop;
  uint64_t write_back_end = 0;
  // What the latest write has put into the padding, if the kernel's size may not include it yet.
  ByteSpan written_padding;
  pid_t writer_thread_id = 0;
  // Exists while that write changes the file.
  std::optional<Future<bool>> write_completion;
};

}  // namespace reelfs::fuse
