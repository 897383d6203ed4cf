#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fuse/page_cache/byte_span.h"

namespace reelfs::fuse {

// The kernel writes a mapped page back whole, which would revert what another client has written to
// it. This keeps the content without the stores for the pages of one file that the session has
// locked exclusively in part, so that their write-back commits only the changed bytes. No I/O.
//
// Other pages have no baseline. Without a lock a page can be out of date, and a comparison would
// then miss the store of a byte's old value.
class PageBaselines {
 public:
  // Keeps the pages at the ends of a range while that is being unlocked.
  class PendingUnlock {
   public:
    PendingUnlock(PageBaselines& baselines, ByteSpan span)
        : spans_(baselines.pending_unlocks_), position_(spans_.insert(spans_.end(), span)) {
      baselines.add_pages({span.begin, span.end});
    }
    PendingUnlock(const PendingUnlock&) = delete;
    PendingUnlock& operator=(const PendingUnlock&) = delete;
    ~PendingUnlock() { spans_.erase(position_); }

   private:
    std::list<ByteSpan>& spans_;
    std::list<ByteSpan>::iterator position_;
  };

  // Each page in which a locked range begins or ends gets a baseline when the kernel next reads it.
  void add_pages(const std::vector<uint64_t>& lock_boundaries);
  void retain_pages(const std::vector<uint64_t>& lock_boundaries);
  // True if `lock_boundary` is inside such a page, and the kernel has not read that yet.
  [[nodiscard]] bool needs_read(uint64_t lock_boundary) const;

  // Records that the kernel's pages have `data` at the start of `span`, and zeros in the rest of
  // it.
  void record_content(ByteSpan span, std::string_view data);
  void record_write_back(uint64_t offset, std::string_view data) {
    update_pages({offset, offset + data.size()}, data);
  }
  // Records that a truncation extends the file beyond `size`. The kernel writes the page at that
  // offset back with its padding, and then drops it.
  void record_extension(uint64_t size) { padding_offset_ = size; }

  // Returns the parts of a write-back that may have been stored to.
  [[nodiscard]] std::vector<ByteSpan> list_changed_spans(uint64_t offset,
                                                         std::string_view data) const;

  void transfer_state(auto& archive);

 private:
  void update_pages(ByteSpan span, std::string_view data);

  // By offset. The content is empty while it is unknown.
  std::map<uint64_t, std::string> pages_;
  std::list<ByteSpan> pending_unlocks_;
  std::optional<uint64_t> padding_offset_;
};

}  // namespace reelfs::fuse
