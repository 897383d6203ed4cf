#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

namespace reelfs {

// In these functions, `system_root` is the directory that contains proc and sys.

// Returns nothing if the file is absent or does not start with a number.
std::optional<uint64_t> read_number_file(const std::filesystem::path& path);
// Returns the directories of the process's cgroup of `controller`, and of its ancestors.
std::vector<std::filesystem::path> list_cgroup_directories(const std::filesystem::path& system_root,
                                                           std::string_view controller);
// Returns the machine's memory, or the limit of a cgroup if that is lower.
uint64_t read_memory_limit_bytes(const std::filesystem::path& system_root = "/");

}  // namespace reelfs
