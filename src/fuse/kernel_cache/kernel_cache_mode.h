#pragma once

#include <cstdint>

namespace reelfs::fuse {

// What the kernel may use without a request. See journal/design/kernel-cache.md.
enum class KernelCacheMode : uint8_t {
  kOff,
  // The names of directories and symbolic links.
  kNames,
  // Also the attributes of directories. Each search of a private directory still sends a request.
  kChecked,
  // Only the search of the first private directory of a path does, which halves the time of a
  // render task. Off by default, because privileged callers then reach more
  // (docs/linux-limits.md). Turn it on for a machine whose privileged processes are trusted.
  kFull,
};

inline bool caches_attributes(KernelCacheMode mode) { return mode >= KernelCacheMode::kChecked; }

}  // namespace reelfs::fuse
