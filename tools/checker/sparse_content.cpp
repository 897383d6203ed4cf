#include "checker/sparse_content.h"

#include <algorithm>
#include <bit>

namespace reelfs::checker {

std::string SparseContent::read_bytes(uint64_t offset, uint64_t length) const {
  std::string result(std::min(length, size_ - std::min(offset, size_)), '\0');
  for (const Extent& extent : extents_) {
    const uint64_t begin = std::max(offset, extent.offset);
    const uint64_t end = std::min(offset + result.size(), extent.offset + extent.data.size());
    if (begin >= end) continue;
    extent.data.get_view().copy(result.data() + (begin - offset), end - begin,
                                begin - extent.offset);
  }
  return result;
}

uint64_t SparseContent::compute_digest() const {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t digest = size_;
  for (const auto& [first_offset, data] : extents_) {
    for (uint64_t offset = first_offset; const char byte : data.get_view()) {
      if (byte != 0)
        digest = std::rotl(digest * kMultiplier, 29) + (offset << 8 | static_cast<uint8_t>(byte));
      ++offset;
    }
  }
  return digest;
}

void SparseContent::write_bytes(uint64_t offset, const Bytes& data) {
  if (data.empty()) return;
  erase_bytes(offset, data.size());
  extents_.insert(std::ranges::lower_bound(extents_, offset, {}, &Extent::offset), {offset, data});
  size_ = std::max(size_, offset + data.size());
}

void SparseContent::erase_bytes(uint64_t offset, uint64_t length) {
  const uint64_t end = offset + length;
  for (const Extent& extent : std::exchange(extents_, {})) {
    if (extent.offset < offset) {
      extents_.push_back({extent.offset, extent.data.get_slice(0, offset - extent.offset)});
    }
    if (extent.offset + extent.data.size() > end) {
      const uint64_t begin = std::max(extent.offset, end);
      extents_.push_back({begin, extent.data.get_slice(begin - extent.offset)});
    }
  }
}

void SparseContent::set_size(uint64_t size) {
  if (size < size_) erase_bytes(size, size_ - size);
  size_ = size;
}

}  // namespace reelfs::checker
