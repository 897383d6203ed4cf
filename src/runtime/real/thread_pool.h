#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "runtime/worker_pool.h"

namespace reelfs {

class ThreadPool final : public WorkerPool {
 public:
  // A pool of one thread polls for its next job as an event loop does, for up to `busy_poll_limit`.
  ThreadPool(const std::string& name, size_t thread_count, Duration busy_poll_limit = {});
  ~ThreadPool() override { stop_threads(); }

  void submit_work(Callback work, Callback completion) override;
  // Waits for the running work. Queued work never runs.
  void stop_threads();
  // Destroys the queued work of a stopped pool. Returns whether there was any.
  bool discard_jobs();

 private:
  struct Job {
    Callback work;
    Callback completion;
    EventLoop* loop = nullptr;
  };

  // Returns nullopt when the pool stops.
  std::optional<Job> wait_for_job();
  void run_jobs(Duration busy_poll_limit);

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Job> jobs_;
  // Lets a thread poll without the mutex.
  std::atomic<bool> has_jobs_ = false;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace reelfs
