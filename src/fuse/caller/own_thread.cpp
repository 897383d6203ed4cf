#include "fuse/caller/own_thread.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <string>

namespace reelfs::fuse {

pid_t read_own_proc_thread_id() {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::read_symlink("/proc/thread-self", error);
  return error ? 0 : std::stoi(path.filename());
}

std::optional<bool> is_own_thread_blocked(pid_t proc_thread_id) {
  std::string fields;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", proc_thread_id)), fields);
  if (fields.empty()) return std::nullopt;
  return absl::StrContains(fields, ") D ");
}

}  // namespace reelfs::fuse
