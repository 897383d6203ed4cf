#pragma once

#include <sys/uio.h>

#include <span>

namespace reelfs {

// Returns `vectors` without their first `byte_count` bytes.
inline std::span<iovec> skip_written_bytes(std::span<iovec> vectors, size_t byte_count) {
  while (!vectors.empty() && byte_count >= vectors.front().iov_len) {
    byte_count -= vectors.front().iov_len;
    vectors = vectors.subspan(1);
  }
  if (!vectors.empty()) {
    vectors.front().iov_base = static_cast<char*>(vectors.front().iov_base) + byte_count;
    vectors.front().iov_len -= byte_count;
  }
  return vectors;
}

}  // namespace reelfs
