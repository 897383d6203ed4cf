#include "runtime/real/thread_pool.h"

#include <utility>

#include "runtime/real/named_thread.h"

namespace reelfs {

ThreadPool::ThreadPool(const std::string& name, size_t thread_count) {
  threads_.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(start_named_thread(name, [this] { run_jobs(); }));
  }
}

void ThreadPool::submit_work(Callback work, Callback completion) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back({std::move(work), std::move(completion), current_event_loop});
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
  return job;
}

void ThreadPool::run_jobs() {
  while (std::optional<Job> job = wait_for_job()) {
    job->work();
    EventLoop& loop = *job->loop;
    loop.post_from_any_thread([job = std::move(*job)]() mutable { job.completion(); });
  }
}

}  // namespace reelfs
