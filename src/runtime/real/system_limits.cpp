#include "runtime/real/system_limits.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace reelfs {

std::optional<uint64_t> read_number_file(const std::filesystem::path& path) {
  uint64_t number = 0;
  if (std::ifstream(path) >> number) return number;
  return std::nullopt;
}

// Lines of /proc/self/cgroup are "ID:CONTROLLERS:/PATH". Version 2 names no controllers.
std::vector<std::filesystem::path> list_cgroup_directories(const std::filesystem::path& system_root,
                                                           std::string_view controller) {
  std::vector<std::filesystem::path> directories;
  std::ifstream stream(system_root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(stream, id, ':') &&
                                          std::getline(stream, controllers, ':') &&
                                          std::getline(stream, path);) {
    if (!controllers.empty() && controllers != controller) continue;
    std::filesystem::path directory = system_root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& component : std::filesystem::path(path))
      directories.push_back(directory /= component.relative_path());
  }
  return directories;
}

uint64_t read_memory_limit_bytes(const std::filesystem::path& system_root) {
  uint64_t limit_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const std::filesystem::path& directory : list_cgroup_directories(system_root, "memory")) {
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"})
      limit_bytes = std::min(limit_bytes, read_number_file(directory / name).value_or(UINT64_MAX));
  }
  return limit_bytes;
}

}  // namespace reelfs
