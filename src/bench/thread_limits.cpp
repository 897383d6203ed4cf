#include "bench/thread_limits.h"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <vector>

namespace reelfs::bench {
namespace {

constexpr uint64_t kThreadsPerMount = 27;

struct ThreadLimit {
  std::string name;
  uint64_t maximum = 0;
  uint64_t used_count = 0;

  [[nodiscard]] uint64_t get_available_count() const {
    return (maximum - std::min(maximum, used_count)) / 10 * 9;
  }
};

std::optional<uint64_t> read_number(const std::filesystem::path& path) {
  uint64_t number = 0;
  if (std::ifstream(path) >> number) return number;
  return std::nullopt;
}

// Lines of /proc/self/cgroup are "ID:CONTROLLERS:/PATH". Version 2 names no controllers.
void add_cgroup_limits(const std::filesystem::path& system_root, std::vector<ThreadLimit>& limits) {
  std::ifstream stream(system_root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(stream, id, ':') &&
                                          std::getline(stream, controllers, ':') &&
                                          std::getline(stream, path);) {
    if (!controllers.empty() && controllers != "pids") continue;
    std::filesystem::path directory = system_root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& component : std::filesystem::path(path)) {
      directory /= component.relative_path();
      if (const auto maximum = read_number(directory / "pids.max")) {
        limits.push_back({directory / "pids.max", *maximum,
                          read_number(directory / "pids.current").value_or(0)});
      }
    }
  }
}

std::vector<ThreadLimit> list_thread_limits(const std::filesystem::path& system_root) {
  rlimit user_limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_NPROC, &user_limit);
  std::vector<ThreadLimit> limits = {{"ulimit -u", user_limit.rlim_cur}};
  // The number of threads follows the only slash.
  uint64_t thread_count = 0;
  std::ifstream load(system_root / "proc/loadavg");
  load.ignore(std::numeric_limits<std::streamsize>::max(), '/') >> thread_count;
  for (const std::string name : {"pid_max", "threads-max"}) {
    if (const auto maximum = read_number(system_root / "proc/sys/kernel" / name))
      limits.push_back({"kernel." + name, *maximum, thread_count});
  }
  add_cgroup_limits(system_root, limits);
  return limits;
}

}  // namespace

Status check_thread_limits(size_t mount_count, size_t session_count,
                           const std::filesystem::path& system_root) {
  const uint64_t thread_count = (mount_count * kThreadsPerMount) + session_count;
  const ThreadLimit limit =
      std::ranges::min(list_thread_limits(system_root), {}, &ThreadLimit::get_available_count);
  if (thread_count <= limit.get_available_count()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} sessions on {} new mounts need {} threads, but {} is {}, which leaves {}; "
                    "lower --sessions or --move-rate, raise that limit, or use several machines",
                    session_count, mount_count, thread_count, limit.name, limit.maximum,
                    limit.get_available_count());
}

}  // namespace reelfs::bench
