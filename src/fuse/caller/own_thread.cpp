#include "fuse/caller/own_thread.h"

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

std::optional<char> read_own_thread_state(pid_t proc_thread_id) {
  std::string fields;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", proc_thread_id)), fields);
  const size_t name_end = fields.rfind(") ");
  if (name_end == std::string::npos) return std::nullopt;
  return fields[name_end + 2];
}

std::optional<bool> is_own_thread_blocked(pid_t proc_thread_id) {
  const std::optional<char> state = read_own_thread_state(proc_thread_id);
  if (!state) return std::nullopt;
  return *state == 'D';
}

}  // namespace reelfs::fuse
