#pragma once

#include <gtest/gtest.h>
#include <pthread.h>
#include <sched.h>

#include <functional>
#include <thread>
#include <vector>

namespace reelfs::cluster_test {

// Threads with SCHED_IDLE that share one CPU with a spinning thread, so they stay runnable for
// milliseconds after each wake-up.
class StarvedThreads {
 public:
  using Function = std::function<void(const std::stop_token&)>;

  StarvedThreads() {
    threads_.emplace_back([this](const std::stop_token& stop) {
      pin_current_thread();
      spin_until_stopped(stop);
    });
  }
  StarvedThreads(const StarvedThreads&) = delete;
  StarvedThreads& operator=(const StarvedThreads&) = delete;
  ~StarvedThreads() {
    for (std::jthread& thread : threads_) {
      pthread_setschedparam(thread.native_handle(), SCHED_OTHER, &kSchedulingParameters);
      thread.request_stop();
    }
  }

  // `function` has the normal priority until it calls starve_current_thread.
  void start_thread(Function function) { threads_.emplace_back(std::move(function)); }

  void starve_current_thread() const {
    pin_current_thread();
    EXPECT_EQ(sched_setscheduler(0, SCHED_IDLE, &kSchedulingParameters), 0);
  }

  static void spin_until_stopped(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
    }
  }

 private:
  static constexpr sched_param kSchedulingParameters = {};

  void pin_current_thread() const {
    cpu_set_t cpus = {};
    CPU_SET(cpu_index_, &cpus);
    EXPECT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
  }

  const int cpu_index_ = sched_getcpu();
  std::vector<std::jthread> threads_;
};

}  // namespace reelfs::cluster_test
