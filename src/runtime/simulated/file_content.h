#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/simulated/random.h"

namespace reelfs {

// What a power loss does to changes that were not synced.
enum class UnsyncedDataFate : uint8_t { kLost, kKept, kTorn };

// The cached and the durable content of one simulated file. Pages are sparse and shared between
// copies, so preallocation, syncs and disk images are cheap.
class FileContent {
 public:
  [[nodiscard]] uint64_t get_size() const { return cached_.size; }
  [[nodiscard]] std::string read_bytes(uint64_t offset, size_t length) const;
  void write_bytes(uint64_t offset, std::string_view data);
  void set_size(uint64_t size);
  void sync_content();
  // The effect of a failed write-back on ext4: the cache keeps pages that the device lacks.
  void mark_pages_clean() { dirty_page_indexes_.clear(); }
  // With kTorn, each sector and the size take their old or their new value.
  void discard_cache(UnsyncedDataFate fate, Random& random);

 private:
  static constexpr size_t kSectorSize = 512;
  static constexpr size_t kPageSize = 4096;
  using Page = std::array<char, kPageSize>;

  // Missing pages, and the bytes beyond `size`, are zero.
  struct Version {
    [[nodiscard]] std::shared_ptr<Page> get_page(size_t index) const;
    std::shared_ptr<Page>& get_page_slot(size_t index);
    Page& get_writable_page(size_t index);
    void set_size(uint64_t new_size);

    std::vector<std::shared_ptr<Page>> pages;
    uint64_t size = 0;
  };

  void mark_dirty(size_t page_index);

  Version cached_;
  Version durable_;
  // May contain duplicates.
  std::vector<size_t> dirty_page_indexes_;
};

}  // namespace reelfs
