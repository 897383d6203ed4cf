#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "runtime/frame_pool.h"

namespace reelfs {

template <typename T>
class Task;

namespace task_detail {

struct PromiseBase : PooledFrame {
  struct FinalAwaiter : std::suspend_always {
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) const noexcept {
      if (const std::coroutine_handle<> next = handle.promise().continuation) return next;
      handle.destroy();
      return std::noop_coroutine();
    }
  };

  static std::suspend_always initial_suspend() noexcept { return {}; }
  static FinalAwaiter final_suspend() noexcept { return {}; }
  static void unhandled_exception() noexcept { std::terminate(); }

  // Null in a task that a TaskScope owns. Such a task destroys itself when it finishes.
  std::coroutine_handle<> continuation;
};

template <typename T>
struct Promise : PromiseBase {
  Task<T> get_return_object() { return Task<T>(*this); }
  template <typename Value = T>
  void return_value(Value&& new_value) {
    value.emplace(std::forward<Value>(new_value));
  }
  T take_value() { return std::move(*value); }

  std::optional<T> value;
};

template <>
struct Promise<void>
    : PromiseBase,
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  Task<void> get_return_object();
  static void return_void() {}
  static void take_value() {}
};

}  // namespace task_detail

// A coroutine that starts when it is awaited. Destroying a suspended Task cancels it: its locals
// are destroyed and it never resumes. A coroutine that can outlive the expression that calls it
// takes its parameters by value, and is not a capturing lambda.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  using promise_type = task_detail::Promise<T>;  // NOLINT(readability-identifier-naming)
  using ValueType = T;

  explicit Task(promise_type& promise)
      : handle_(std::coroutine_handle<promise_type>::from_promise(promise)) {}
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  static bool await_ready() { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  friend class TaskScope;

  std::coroutine_handle<promise_type> handle_;
};

inline Task<void> task_detail::Promise<void>::get_return_object() { return Task<void>(*this); }

}  // namespace reelfs
