#pragma once

#include <filesystem>

#include "base/result.h"

namespace reelfs::bench {

// Fails, and names the limit, if the threads of the mounts and of their sessions would take more
// than nine tenths of the free process ids. /proc and /sys are read below `system_root`.
Status check_thread_limits(size_t mount_count, size_t session_count,
                           const std::filesystem::path& system_root = "/");

}  // namespace reelfs::bench
