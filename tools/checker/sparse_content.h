#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace reelfs::checker {

// The content of a file, as slices of the recorded writes. Copies and hashes touch no data, so
// equal contents that came from different writes have different hashes.
class SparseContent {
 public:
  [[nodiscard]] uint64_t get_size() const { return size_; }
  [[nodiscard]] std::string read_bytes(uint64_t offset, uint64_t length) const;
  // Depends only on the size and the bytes, so a hole equals written zeros.
  [[nodiscard]] uint64_t compute_digest() const;
  void write_bytes(uint64_t offset, const Bytes& data);
  void erase_bytes(uint64_t offset, uint64_t length);
  void set_size(uint64_t size);

  template <typename Hash>
  // NOLINTNEXTLINE(readability-identifier-naming)
  friend Hash AbslHashValue(Hash hash, const SparseContent& content) {
    for (const auto& [offset, data] : content.extents_) {
      hash = Hash::combine(std::move(hash), offset, static_cast<const void*>(data.data()),
                           data.size());
    }
    return Hash::combine(std::move(hash), content.size_);
  }

 private:
  struct Extent {
    uint64_t offset = 0;
    Bytes data;
  };

  // Disjoint, and ordered by offset.
  std::vector<Extent> extents_;
  uint64_t size_ = 0;
};

}  // namespace reelfs::checker
