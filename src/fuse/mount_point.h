#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/result.h"

namespace reelfs::fuse {

// Returns the first line of /proc/self/mountinfo for the file system `device`.
[[nodiscard]] std::optional<std::string> find_mount_table_line(dev_t device);

// Returns the canonical path of the directory `mount_point`. Detaches a mount of reelfs there whose
// daemon has ended, and fails if there is a live one. Requires a process with one thread.
Result<std::string> prepare_mount_point(const std::string& mount_point);

// Unmounts lazily. Returns false if that fails.
bool detach_mount(const std::string& path);

}  // namespace reelfs::fuse
