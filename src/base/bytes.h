#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace reelfs {

// An immutable, reference-counted byte string. Copies and slices share storage, and may be passed
// between threads. A slice keeps its whole buffer allocated, so caches store copy_from(slice).
class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(std::string content) {
    auto buffer = std::make_shared<const std::string>(std::move(content));
    view_ = *buffer;
    owner_ = std::move(buffer);
  }
  // `view` must remain valid and unchanged while `owner` exists.
  Bytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  static Bytes copy_from(std::string_view content) {
    if (content.empty()) return {};
    auto buffer = std::make_shared_for_overwrite<char[]>(content.size());
    content.copy(buffer.get(), content.size());
    const std::string_view view(buffer.get(), content.size());
    return {std::move(buffer), view};
  }

  [[nodiscard]] std::string_view get_view() const { return view_; }
  [[nodiscard]] const char* data() const { return view_.data(); }
  [[nodiscard]] size_t size() const { return view_.size(); }
  [[nodiscard]] bool empty() const { return view_.empty(); }
  // Requires offset <= size(). `length` is limited to the remaining bytes.
  [[nodiscard]] Bytes get_slice(size_t offset, size_t length = std::string_view::npos) const {
    return {owner_, view_.substr(offset, length)};
  }

  friend bool operator==(const Bytes& left, const Bytes& right) {
    return left.view_ == right.view_;
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace reelfs
