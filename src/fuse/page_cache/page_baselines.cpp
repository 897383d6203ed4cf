#include "fuse/page_cache/page_baselines.h"

#include <algorithm>
#include <utility>

namespace reelfs::fuse {
namespace {

ByteSpan get_part_in_page(ByteSpan span, uint64_t offset_in_page) {
  const uint64_t page_offset = round_down_to_page(offset_in_page);
  return span.compute_intersection({page_offset, page_offset + get_page_size()});
}

}  // namespace

void PageBaselines::add_pages(const std::vector<uint64_t>& lock_boundaries) {
  for (const uint64_t offset : lock_boundaries) {
    if (offset != round_down_to_page(offset)) pages_.try_emplace(round_down_to_page(offset));
  }
}

bool PageBaselines::needs_read(uint64_t lock_boundary) const {
  const auto page = pages_.find(round_down_to_page(lock_boundary));
  return page != pages_.end() && page->first != lock_boundary && page->second.empty();
}

void PageBaselines::retain_pages(const std::vector<uint64_t>& lock_boundaries) {
  PageBaselines retained;
  retained.add_pages(lock_boundaries);
  for (const ByteSpan span : pending_unlocks_) retained.add_pages({span.begin, span.end});
  std::erase_if(pages_, [&](const auto& page) { return !retained.pages_.contains(page.first); });
}

void PageBaselines::record_content(ByteSpan span, std::string_view data) {
  if (padding_offset_ && !get_part_in_page(span, *padding_offset_).is_empty())
    padding_offset_.reset();
  update_pages(span, data);
}

void PageBaselines::update_pages(ByteSpan span, std::string_view data) {
  for (auto page = pages_.lower_bound(round_down_to_page(span.begin));
       page != pages_.end() && page->first < span.end; ++page) {
    auto& [page_offset, content] = *page;
    const ByteSpan part = get_part_in_page(span, page_offset);
    if (content.empty() && part.get_length() < get_page_size()) continue;
    std::string bytes(
        data.substr(std::min(part.begin - span.begin, data.size()), part.get_length()));
    bytes.resize(part.get_length());
    content.replace(part.begin - page_offset, bytes.size(), bytes);
  }
}

std::vector<ByteSpan> PageBaselines::list_changed_spans(uint64_t offset,
                                                        std::string_view data) const {
  std::vector<ByteSpan> spans;
  const auto add_span = [&spans](ByteSpan span) {
    if (spans.empty() || spans.back().end != span.begin) spans.push_back(span);
    spans.back().end = span.end;
  };
  for (uint64_t position = offset; position < offset + data.size();) {
    const uint64_t page_offset = round_down_to_page(position);
    const uint64_t page_end = std::min(page_offset + get_page_size(), offset + data.size());
    const auto page = pages_.find(page_offset);
    const bool has_baseline = page != pages_.end() && !page->second.empty();
    const uint64_t padding_offset =
        padding_offset_ && *padding_offset_ > page_offset ? *padding_offset_ : page_end;
    if (!has_baseline && padding_offset >= page_end) {
      add_span({std::exchange(position, page_end), page_end});
    }
    for (; position < page_end; ++position) {
      const char byte = data[position - offset];
      if ((position < padding_offset || byte != '\0') &&
          (!has_baseline || byte != page->second[position - page_offset])) {
        add_span({position, position + 1});
      }
    }
  }
  return spans;
}

}  // namespace reelfs::fuse
