#include "runtime/real/thread_pool.h"

#include <utility>

#include "runtime/real/busy_poll_policy.h"
#include "runtime/real/named_thread.h"

namespace reelfs {

ThreadPool::ThreadPool(const std::string& name, size_t thread_count, Duration busy_poll_limit) {
  if (thread_count > 1) busy_poll_limit = {};
  threads_.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(
        start_named_thread(name, [this, busy_poll_limit] { run_jobs(busy_poll_limit); }));
  }
}

void ThreadPool::submit_work(Callback work, Callback completion) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back({std::move(work), std::move(completion), current_event_loop});
    has_jobs_.store(true, std::memory_order_relaxed);
  }
  state_changed_.notify_one();
}

void ThreadPool::stop_threads() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

bool ThreadPool::discard_jobs() { return !std::exchange(jobs_, {}).empty(); }

std::optional<ThreadPool::Job> ThreadPool::wait_for_job() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
  if (is_stopping_) return std::nullopt;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  has_jobs_.store(!jobs_.empty(), std::memory_order_relaxed);
  return job;
}

void ThreadPool::run_jobs(Duration busy_poll_limit) {
  BusyPollPolicy policy(busy_poll_limit);
  while (true) {
    policy.poll_until_ready(read_boot_clock(), TimePoint::max(),
                            [this] { return has_jobs_.load(std::memory_order_relaxed); });
    std::optional<Job> job = wait_for_job();
    if (!job) return;
    policy.end_wait(read_boot_clock());
    job->work();
    EventLoop& loop = *job->loop;
    loop.post_from_any_thread([job = std::move(*job)]() mutable { job.completion(); });
  }
}

}  // namespace reelfs
