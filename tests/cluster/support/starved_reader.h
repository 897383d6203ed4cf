#pragma once

#include <future>

#include "base/time.h"
#include "cluster/support/mount_semantics_fixture.h"
#include "cluster/support/starved_threads.h"

namespace reelfs::cluster_test {

// Creates `path`, which a starved job reads before it only computes. Returns true if the job has
// used at least 1 ms of CPU time during each of `attempt_count` appends, as when the mount waits
// for it.
inline bool do_appends_wait_for_reader(const std::filesystem::path& path, int attempt_count) {
  const FileDescriptor log(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  EXPECT_TRUE(write_file_text(log, "line\n"));
  std::promise<clockid_t> job_clock;
  StarvedThreads threads;
  threads.start_thread([&](const std::stop_token& stop) {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    EXPECT_EQ(read_file_text(file), "line\n");
    threads.starve_current_thread();
    clockid_t clock = 0;
    pthread_getcpuclockid(pthread_self(), &clock);
    job_clock.set_value(clock);
    StarvedThreads::spin_until_stopped(stop);
  });
  const auto read_cpu_time = [clock = job_clock.get_future().get()] {
    timespec time = {};
    clock_gettime(clock, &time);
    return time.tv_sec * 1s + std::chrono::nanoseconds(time.tv_nsec);
  };
  bool has_waited = true;
  for (int attempt = 0; attempt < attempt_count && has_waited; ++attempt) {
    const auto start_time = read_cpu_time();
    EXPECT_TRUE(write_file_text(log, "line\n"));
    has_waited = read_cpu_time() - start_time >= 1ms;
  }
  return has_waited;
}

}  // namespace reelfs::cluster_test
