#include "bench/thread_limits.h"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <vector>

#include "runtime/real/system_limits.h"

namespace reelfs::bench {
namespace {

constexpr uint64_t kThreadsPerMount = 16;

struct ThreadLimit {
  std::string name;
  uint64_t maximum = 0;
  uint64_t used_count = 0;

  [[nodiscard]] uint64_t get_available_count() const {
    return (maximum - std::min(maximum, used_count)) / 10 * 9;
  }
};

void add_cgroup_limits(const std::filesystem::path& system_root, std::vector<ThreadLimit>& limits) {
  for (const std::filesystem::path& directory : list_cgroup_directories(system_root, "pids")) {
    if (const auto maximum = read_number_file(directory / "pids.max")) {
      limits.push_back({directory / "pids.max", *maximum,
                        read_number_file(directory / "pids.current").value_or(0)});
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
    if (const auto maximum = read_number_file(system_root / "proc/sys/kernel" / name))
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
