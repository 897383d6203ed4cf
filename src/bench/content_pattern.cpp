#include "bench/content_pattern.h"

#include <boost/endian/conversion.hpp>

#include "bench/distributions.h"

namespace reelfs::bench {
namespace {

// Two seeds give the same block with a probability of 1 / kWindowCount.
constexpr uint64_t kWindowCount = 4 << 20;

}  // namespace

ContentPattern::ContentPattern() {
  std::string buffer(kWindowCount + kBlockSize, '\0');
  Random random(0);
  for (size_t offset = 0; offset < buffer.size(); offset += sizeof(uint64_t)) {
    boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&buffer[offset]), random());
  }
  buffer_ = Bytes(std::move(buffer));
}

std::string_view ContentPattern::get_window(FileContent content, uint64_t offset) const {
  const uint64_t window_start = mix_seeds(content.seed, offset / kBlockSize) % kWindowCount;
  return buffer_.get_view()
      .substr(window_start, kBlockSize)
      .substr(offset % kBlockSize, content.size - offset);
}

Bytes ContentPattern::get_block(FileContent content, uint64_t offset) const {
  const std::string_view window = get_window(content, offset);
  return buffer_.get_slice(window.data() - buffer_.data(), window.size());
}

bool ContentPattern::matches_content(FileContent content, uint64_t offset,
                                     std::string_view data) const {
  if (offset + data.size() > content.size) return false;
  while (!data.empty()) {
    const std::string_view expected = get_window(content, offset).substr(0, data.size());
    if (!data.starts_with(expected)) return false;
    data.remove_prefix(expected.size());
    offset += expected.size();
  }
  return true;
}

}  // namespace reelfs::bench
