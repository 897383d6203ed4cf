#include "client/file/dirty_ranges.h"

namespace reelfs::client {
namespace {

// A run that grows beyond this fraction of a piece will probably fill it, so it is allocated once.
constexpr uint64_t kStreamingRunDivisor = 8;

}  // namespace

void PackedRanges::remove_prefix(size_t range_count) {
  const auto end = ranges.begin() + static_cast<ptrdiff_t>(range_count);
  size_t byte_count = 0;
  for (auto range = ranges.begin(); range != end; ++range) byte_count += range->length;
  data = data.get_slice(byte_count);
  ranges.erase(ranges.begin(), end);
}

void DirtyRanges::add_write(uint64_t offset, std::string_view data, uint64_t piece_size) {
  while (!data.empty()) {
    const auto next = runs_.upper_bound(offset);
    const auto previous = next == runs_.begin() ? runs_.end() : std::prev(next);
    const uint64_t previous_end = previous == runs_.end() ? 0 : get_run_end(*previous);
    std::string_view part = next == runs_.end() ? data : data.substr(0, next->first - offset);
    if (previous_end > offset) {
      part = data.substr(0, previous_end - offset);
      part.copy(&previous->second[offset - previous->first], part.size());
    } else if (previous_end == offset && offset % piece_size != 0) {
      std::string& content = previous->second;
      if (content.size() + part.size() > piece_size / kStreamingRunDivisor) {
        content.reserve(content.size() + piece_size - offset % piece_size);
      }
      content.append(part);
      byte_count_ += part.size();
    } else {
      runs_.emplace_hint(next, offset, part);
      byte_count_ += part.size();
    }
    offset += part.size();
    data.remove_prefix(part.size());
  }
}

PackedRanges DirtyRanges::take_ranges(uint64_t begin, uint64_t end) {
  PackedRanges packed;
  const auto first = runs_.lower_bound(begin);
  auto last = first;
  size_t byte_count = 0;
  for (; last != runs_.end() && last->first < end; ++last) {
    if (packed.ranges.empty() || packed.get_end() != last->first) {
      if (packed.ranges.size() == UploadRequest::kMaximumRangeCount) break;
      packed.ranges.push_back({last->first, 0});
    }
    packed.ranges.back().length += last->second.size();
    byte_count += last->second.size();
  }
  if (first == last) return packed;
  std::string content = std::move(first->second);
  content.reserve(byte_count);
  for (auto run = std::next(first); run != last; ++run) content.append(run->second);
  packed.data = Bytes(std::move(content));
  runs_.erase(first, last);
  byte_count_ -= byte_count;
  return packed;
}

size_t DirtyRanges::get_run_size_before(uint64_t offset) const {
  const auto next = runs_.lower_bound(offset);
  if (next == runs_.begin() || get_run_end(*std::prev(next)) != offset) return 0;
  return std::prev(next)->second.size();
}

}  // namespace reelfs::client
