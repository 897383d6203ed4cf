#pragma once

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <initializer_list>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace reelfs {

// Owns a POSIX file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) ::close(value_);
  }

  [[nodiscard]] int get_value() const { return value_; }
  // Makes the caller responsible for closing the descriptor.
  [[nodiscard]] int release_value() { return std::exchange(value_, -1); }
  [[nodiscard]] bool is_open() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

// Does not allocate. close_range needs Linux 5.9.
inline void close_other_descriptors(std::initializer_list<int> kept_descriptors) {
  const int last_descriptor = std::max(kept_descriptors);
  for (int descriptor = 0; descriptor < last_descriptor; ++descriptor) {
    if (std::ranges::count(kept_descriptors, descriptor) == 0) close(descriptor);
  }
  closefrom(last_descriptor + 1);
}

// Returns the error "cannot <action> <subject>: <description of error_number>".
inline tl::unexpected<Error> make_system_error(std::string_view action, std::string_view subject,
                                               int error_number = errno) {
  return make_error(convert_from_errno(error_number), "cannot {} {}: {}", action, subject,
                    std::generic_category().message(error_number));
}

}  // namespace reelfs
