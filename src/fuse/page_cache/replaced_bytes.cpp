#include "fuse/page_cache/replaced_bytes.h"

#include <algorithm>
#include <utility>

namespace reelfs::fuse {

ReplacedBytes::ReplacedBytes(ByteSpan span, std::string_view old_content)
    : spans_{span},
      old_content_offset_(span.begin),
      old_content_(std::make_unique<std::string>(old_content)) {
  old_content_->resize(span.get_length());
}

void ReplacedBytes::remove_span(ByteSpan span) {
  for (const ByteSpan old_span : std::exchange(spans_, {})) {
    for (const ByteSpan part : {ByteSpan{old_span.begin, std::min(old_span.end, span.begin)},
                                ByteSpan{std::max(old_span.begin, span.end), old_span.end}}) {
      if (!part.is_empty()) spans_.push_back(part);
    }
  }
}

ByteSpan ReplacedBytes::find_first_range(uint64_t offset, std::string_view data) const {
  const uint64_t end = offset + data.size();
  const auto is_replaced = [&](uint64_t position) {
    return !old_content_ ||
           (*old_content_)[position - old_content_offset_] == data[position - offset];
  };
  for (const ByteSpan span : spans_) {
    ByteSpan part = span.compute_intersection({offset, end});
    while (!part.is_empty() && !is_replaced(part.begin)) ++part.begin;
    if (part.is_empty()) continue;
    ByteSpan range{part.begin, part.begin};
    while (range.end < part.end && is_replaced(range.end)) ++range.end;
    return range;
  }
  return {end, end};
}

}  // namespace reelfs::fuse
