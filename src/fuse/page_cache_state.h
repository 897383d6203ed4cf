#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/result.h"

namespace reelfs::fuse {

// Tracks which version of a file the kernel's page cache holds.
class PageCacheState {
 public:
  // An open that told the kernel to drop the cache.
  struct Refresh {
    uint64_t change_counter = 0;
    uint64_t epoch = 0;
  };

  // Returns nothing if the kernel may keep its pages for an open that saw `change_counter`.
  std::optional<Refresh> begin_open(uint64_t change_counter) {
    if (cached_counter_ == change_counter) return std::nullopt;
    mark_modified();
    return Refresh{change_counter, epoch_};
  }
  // The kernel drops the pages after the reply to the open, so another open may rely on that only
  // once a later request for the same handle has arrived.
  void confirm_refresh(Refresh refresh) {
    if (refresh.epoch == epoch_) cached_counter_ = refresh.change_counter;
  }
  // The pages may differ from every version on the server.
  void mark_modified() {
    cached_counter_.reset();
    ++epoch_;
  }

  void mark_populated() { may_have_pages_ = true; }
  [[nodiscard]] bool may_have_pages() const { return may_have_pages_; }

  // Keeps the failure of a write-back for the next rename or link, because munmap returns no error.
  void record_write_back_error(ErrorCode code) { write_back_error_ = code; }
  Status take_write_back_error() {
    const std::optional<ErrorCode> code = std::exchange(write_back_error_, std::nullopt);
    return code ? make_error(*code) : Status();
  }

 private:
  std::optional<uint64_t> cached_counter_;
  uint64_t epoch_ = 0;
  bool may_have_pages_ = false;
  std::optional<ErrorCode> write_back_error_;
};

}  // namespace reelfs::fuse
