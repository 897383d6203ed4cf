#pragma once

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
  ThreadPool(const std::string& name, size_t thread_count);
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
  void run_jobs();

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Job> jobs_;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace reelfs
