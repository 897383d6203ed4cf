#pragma once

#include <string>

namespace reelfs::fuse {

struct FileText {
  std::string text;
  // Of the failed open or read, or 0.
  int error_number = 0;
};

// Reads up to `size_limit` bytes of `path` on another thread, and waits for them. Fails with EAGAIN
// if that thread blocks for 2 ms, or if every thread is blocked and no further one can start.
FileText read_unless_blocked(const std::string& path, size_t size_limit);

}  // namespace reelfs::fuse
