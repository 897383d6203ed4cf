#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <exception>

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
  template <typename T>
  void spawn_task(Task<T> task) {
    run_root(*this, std::move(task));
  }

  void cancel_tasks() {
    while (!roots_.empty()) {
      std::coroutine_handle<RootPromise>::from_promise(roots_.back()).destroy();
    }
  }

  [[nodiscard]] bool is_empty() const { return roots_.empty(); }

 private:
  struct RootPromise;
  struct Root {
    using promise_type = RootPromise;  // NOLINT(readability-identifier-naming)
  };
  struct RootPromise : boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    template <typename T>
    RootPromise(TaskScope& scope, Task<T>& /*task*/) {
      scope.roots_.push_back(*this);
    }
    static Root get_return_object() { return {}; }
    static std::suspend_never initial_suspend() noexcept { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    static void return_void() {}
    static void unhandled_exception() noexcept { std::terminate(); }
  };

  template <typename T>
  static Root run_root(TaskScope& /*scope*/, Task<T> task) {
    static_cast<void>(co_await task);
  }

  boost::intrusive::list<RootPromise, boost::intrusive::constant_time_size<false>> roots_;
};

}  // namespace reelfs
