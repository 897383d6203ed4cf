#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace reelfs {

// The concatenation of the first `splice_offset` bytes of `text`, `spliced` and the rest of `text`.
// It lets a message carry file data without a copy.
struct SplicedString {
  SplicedString() = default;
  // Implicit, because a string is the case without spliced data.
  SplicedString(std::string content) : text(std::move(content)) {}
  SplicedString(const char* content) : text(content) {}

  [[nodiscard]] size_t size() const { return text.size() + spliced.size(); }
  // Returns the contiguous bytes that start at `offset`. Requires offset <= size().
  [[nodiscard]] std::string_view get_run(size_t offset) const {
    const std::string_view view = text;
    if (offset < splice_offset) return view.substr(offset, splice_offset - offset);
    if (offset - splice_offset < spliced.size())
      return spliced.get_view().substr(offset - splice_offset);
    return view.substr(offset - spliced.size());
  }
  // Copies `spliced` into `text`, and returns `text`.
  std::string& flatten_text() {
    if (!spliced.empty())
      text.insert(std::exchange(splice_offset, 0), std::exchange(spliced, {}).get_view());
    return text;
  }

  std::string text;
  Bytes spliced;
  size_t splice_offset = 0;
};

}  // namespace reelfs
