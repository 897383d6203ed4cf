#pragma once

#include <string>
#include <vector>

#include "cli/config/server_config.h"

namespace reelfs::cli {

// Whether a data disk may be on the file system of "/", of the data directory or of another data
// disk. That is a sign of a disk that is not mounted.
enum class SharedFileSystems : uint8_t { kRefuse, kAllow };

// Formats those of `paths` that are missing or empty, and returns them. Leaves the others alone,
// and formats nothing if a path is refused. Each must be one of config.node.data_disks.
Result<std::vector<std::string>> format_empty_data_disks(const ServerConfig& config,
                                                         std::vector<std::string> paths,
                                                         SharedFileSystems sharing);

}  // namespace reelfs::cli
