#pragma once

#include <sys/utsname.h>

#include <cstring>

namespace reelfs::fuse {

inline bool is_kernel_older_than(const char* release) {
  utsname system = {};
  return uname(&system) != 0 || strverscmp(system.release, release) < 0;
}

}  // namespace reelfs::fuse
