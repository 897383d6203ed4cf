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
  // With `idle_timeout`, a thread starts when there is work for it, and ends after that time
  // without work. Work waits while no thread can start.
  ThreadPool(std::string name, size_t thread_count,
             std::optional<Duration> idle_timeout = std::nullopt);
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

  // Requires mutex_.
  void start_needed_threads(size_t maximum_count);
  // Returns nullopt when the thread has to end.
  std::optional<Job> wait_for_job(size_t thread_index);
  void run_jobs(size_t thread_index);

  const std::string name_;
  const std::optional<Duration> idle_timeout_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Job> jobs_;
  bool is_stopping_ = false;
  bool is_start_retry_scheduled_ = false;
  size_t waiting_thread_count_ = 0;
  // The elements of threads_ that have not started, or have ended.
  std::vector<size_t> unused_thread_indexes_;
  std::vector<std::thread> threads_;
};

}  // namespace reelfs
