#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <utility>

#include "runtime/task.h"

namespace reelfs {

// Owns concurrent tasks on one event loop, and cancels the unfinished ones when it is destroyed.
// Declare it as the last member of its owner, so that tasks end before the state that they use. A
// task must not destroy or cancel its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_tasks(); }

  // Runs `task` until its first suspension before returning. Its result is discarded.
  void spawn_task(Task<> task) {
    const Handle handle = std::exchange(task.handle_, nullptr);
    tasks_.push_back(handle.promise());
    handle.resume();
  }
  template <typename T>
  void spawn_task(Task<T> task) {
    spawn_task(discard_result(std::move(task)));
  }

  void cancel_tasks() {
    while (!tasks_.empty()) Handle::from_promise(tasks_.back()).destroy();
  }

  [[nodiscard]] bool is_empty() const { return tasks_.empty(); }

 private:
  using Promise = task_detail::Promise<void>;
  using Handle = std::coroutine_handle<Promise>;

  template <typename T>
  static Task<> discard_result(Task<T> task) {
    static_cast<void>(co_await task);
  }

  boost::intrusive::list<Promise, boost::intrusive::constant_time_size<false>> tasks_;
};

}  // namespace reelfs
