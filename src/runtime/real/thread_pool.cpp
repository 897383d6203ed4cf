#include "runtime/real/thread_pool.h"

#include <utility>

#include "runtime/real/named_thread.h"

namespace reelfs {

ThreadPool::ThreadPool(std::string name, size_t thread_count, std::optional<Duration> idle_timeout)
    : name_(std::move(name)), idle_timeout_(idle_timeout), threads_(thread_count) {
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; index < thread_count; ++index) {
    if (idle_timeout) {
      unused_thread_indexes_.push_back(index);
    } else {
      threads_[index] = start_named_thread(name_, [this, index] { run_jobs(index); });
    }
  }
}

void ThreadPool::start_needed_threads(size_t maximum_count) {
  constexpr Duration kStartRetryDelay = 20ms;
  for (size_t count = 0; count < maximum_count && jobs_.size() > waiting_thread_count_ + count &&
                         !unused_thread_indexes_.empty() && !is_stopping_;
       ++count) {
    const size_t index = unused_thread_indexes_.back();
    if (threads_[index].joinable()) threads_[index].join();
    threads_[index] = try_start_named_thread(name_, [this, index] { run_jobs(index); });
    if (threads_[index].joinable()) {
      unused_thread_indexes_.pop_back();
      continue;
    }
    if (std::exchange(is_start_retry_scheduled_, true)) return;
    get_loop().start_timer(kStartRetryDelay, [this] {
      const std::scoped_lock lock(mutex_);
      is_start_retry_scheduled_ = false;
      start_needed_threads(jobs_.size());
    });
    return;
  }
}

void ThreadPool::submit_work(Callback work, Callback completion) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back({std::move(work), std::move(completion), current_event_loop});
    start_needed_threads(1);
  }
  state_changed_.notify_one();
}

void ThreadPool::stop_threads() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_all();
  for (std::thread& thread : threads_) {
    if (thread.joinable()) thread.join();
  }
  threads_.clear();
}

bool ThreadPool::discard_jobs() { return !std::exchange(jobs_, {}).empty(); }

std::optional<ThreadPool::Job> ThreadPool::wait_for_job(size_t thread_index) {
  std::unique_lock lock(mutex_);
  const auto should_wake = [this] { return is_stopping_ || !jobs_.empty(); };
  ++waiting_thread_count_;
  if (idle_timeout_) {
    state_changed_.wait_for(lock, *idle_timeout_, should_wake);
  } else {
    state_changed_.wait(lock, should_wake);
  }
  --waiting_thread_count_;
  if (is_stopping_ || jobs_.empty()) {
    unused_thread_indexes_.push_back(thread_index);
    return std::nullopt;
  }
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

void ThreadPool::run_jobs(size_t thread_index) {
  while (std::optional<Job> job = wait_for_job(thread_index)) {
    job->work();
    EventLoop& loop = *job->loop;
    loop.post_from_any_thread([job = std::move(*job)]() mutable { job.completion(); });
  }
}

}  // namespace reelfs
