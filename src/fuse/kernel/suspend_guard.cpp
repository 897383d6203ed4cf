#include "fuse/kernel/suspend_guard.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <thread>

#include "protocol/lease_operations.h"
#include "runtime/event_loop.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {
namespace {

using std::filesystem::file_type;

constexpr Duration kSuspendCheckInterval = 100ms;
// The RuntimeDirectory of reelfs-suspend.service.
constexpr std::string_view kSuspendDirectory = "run/reelfs-suspend";

// Follows symbolic links.
file_type read_file_type(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::status(path, error).type();
}

bool has_sleep_states(const std::filesystem::path& root) {
  const std::filesystem::path path = root / "sys/power/state";
  // A kernel without power management lacks that file, but so does a container without sysfs.
  if (read_file_type(path) == file_type::not_found)
    return read_file_type(root / "sys/kernel") != file_type::directory;
  std::ifstream file(path);
  std::string first_state;
  return !file.is_open() || file >> first_state;
}

// Returns the type of the file that systemd uses. A masked one is a link to /dev/null.
file_type find_unit_file_type(const std::filesystem::path& root, std::string_view name) {
  for (const char* prefix : {"etc", "run", "usr/lib", "lib"}) {
    const file_type type = read_file_type(root / prefix / "systemd/system" / name);
    if (type != file_type::not_found) return type;
  }
  return file_type::not_found;
}

}  // namespace

SuspendState read_suspend_state(const std::filesystem::path& root) {
  if (read_file_type(root / kSuspendDirectory) != file_type::not_found)
    return SuspendState::kSuspending;
  if (!has_sleep_states(root)) return SuspendState::kImpossible;
  // The systemd of a container does not take part in a suspend.
  if (read_file_type(root / "run/systemd/system") != file_type::directory ||
      read_file_type(root / "run/systemd/container") != file_type::not_found) {
    return SuspendState::kUnguarded;
  }
  if (find_unit_file_type(root, "sleep.target") == file_type::character)
    return SuspendState::kImpossible;
  const bool has_unit = find_unit_file_type(root, "sleep.target.requires/reelfs-suspend.service") ==
                        file_type::regular;
  return has_unit ? SuspendState::kGuarded : SuspendState::kUnguarded;
}

Status prepare_suspend() {
  const std::filesystem::path directory = std::filesystem::path("/") / kSuspendDirectory;
  std::error_code error;
  std::filesystem::create_directory(directory, error);
  if (error) return make_system_error("create", directory.string(), error.value());
  // Each timeout ends within a lease that began before its mount's last check became too old.
  std::this_thread::sleep_for(kSuspendCheckInterval + kLeaseDuration);
  return {};
}

bool SuspendGuard::permits_attribute_timeouts() {
  if (const TimePoint now = get_loop().get_time(); now >= next_check_time_) {
    next_check_time_ = now + kSuspendCheckInterval;
    const SuspendState previous_state = std::exchange(state_, read_suspend_state("/"));
    if (state_ == SuspendState::kUnguarded && previous_state != state_) {
      spdlog::warn(
          "the kernel caches no attributes, so path lookups are slower: this machine can suspend, "
          "and its sleep.target does not require reelfs-suspend.service");
    }
  }
  return state_ == SuspendState::kImpossible || state_ == SuspendState::kGuarded;
}

}  // namespace reelfs::fuse
