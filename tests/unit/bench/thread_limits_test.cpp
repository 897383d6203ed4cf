#include "bench/thread_limits.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace reelfs::bench {
namespace {

TEST(ThreadLimitsTest, NamesTheLimitThatTheMountsWouldExceed) {
  for (const std::filesystem::path limit_path :
       {"proc/sys/kernel/pid_max", "proc/sys/kernel/threads-max", "sys/fs/cgroup/pids.max",
        "sys/fs/cgroup/user/pids.max", "sys/fs/cgroup/pids/job/pids.max"}) {
    const TemporaryDirectory root;
    const auto write_line = [&](const std::filesystem::path& path, const char* line) {
      std::filesystem::create_directories(root.get_path() / path.parent_path());
      std::ofstream(root.get_path() / path) << line << '\n';
    };
    write_line("proc/loadavg", "0.10 0.20 0.30 2/500 9999");
    write_line("proc/self/cgroup", "8:pids:/job\n1:cpu:/\n0::/user/session");
    write_line("sys/fs/cgroup/user/session/pids.max", "max");
    write_line(limit_path, "1000");
    write_line(limit_path.parent_path() / "pids.current", "500");
    EXPECT_TRUE(check_thread_limits(26, 26, root.get_path())) << limit_path;
    const Status status = check_thread_limits(27, 27, root.get_path());
    ASSERT_FALSE(status) << limit_path;
    EXPECT_THAT(status.error().message,
                testing::HasSubstr(limit_path.filename().string() + " is 1000"));
  }
}

}  // namespace
}  // namespace reelfs::bench
