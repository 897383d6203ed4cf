#pragma once

#include <cstdint>

namespace reelfs::fuse {

// What the kernel may use without a request. The first two modes make a launch several times
// slower, and suit a machine that cannot meet the assumptions of kFull in docs/guarantees.md. See
// journal/design/kernel-cache.md.
enum class KernelCacheMode : uint8_t {
  kOff,
  // The names of directories and symbolic links.
  kNames,
  // Also the attributes of directories.
  kFull,
};

}  // namespace reelfs::fuse
