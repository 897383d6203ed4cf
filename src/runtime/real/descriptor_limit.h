#pragma once

#include <sys/resource.h>

#include <cstdint>

#include "runtime/real/file_descriptor.h"

namespace reelfs {

// The eighths of RLIMIT_NOFILE that may be in use when a descriptor is kept for each purpose. The
// rest is left to the log, the key-value stores and outgoing connections.
enum class DescriptorShare : uint8_t { kCachedFile = 4, kClientConnection = 5, kConnection = 6 };

// The kernel returns the lowest free number, so a new `descriptor` shows how many are in use.
inline bool exceeds_share(const FileDescriptor& descriptor, DescriptorShare share) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
         static_cast<rlim_t>(descriptor.get_value()) >=
             limit.rlim_cur / 8 * static_cast<rlim_t>(share);
}

}  // namespace reelfs
