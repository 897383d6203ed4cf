// Suspension of tasks until a notification or a timeout.
#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <optional>

#include "runtime/event_loop.h"

namespace reelfs {

// The awaitable behind WaitList and sleep_for. `co_await` yields false after a timeout. The task
// resumes from the event loop, never inside the notifying call, and may be cancelled at any time.
class [[nodiscard]] Waiter : public boost::intrusive::list_base_hook<
                                 boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  using List = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

  Waiter(List* list, std::optional<Duration> timeout) : list_(list), timeout_(timeout) {}
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  ~Waiter();

  static bool await_ready() { return false; }
  void await_suspend(std::coroutine_handle<> handle);
  bool await_resume() const { return is_notified_; }  // NOLINT(modernize-use-nodiscard)

  void schedule_resumption();

 private:
  class Resumption;

  List* list_;
  std::optional<Duration> timeout_;
  EventLoop* loop_ = nullptr;
  std::coroutine_handle<> handle_;
  TimerId timer_;
  Resumption* resumption_ = nullptr;
  bool is_notified_ = false;
};

// A condition variable for the tasks of one event loop. Waiters resume in FIFO order. Waiters of a
// destroyed list resume only by their timeouts.
class WaitList {
 public:
  Waiter wait() { return {&waiters_, std::nullopt}; }
  Waiter wait_for(Duration timeout) { return {&waiters_, timeout}; }

  void notify_one() {
    if (!waiters_.empty()) waiters_.front().schedule_resumption();
  }
  void notify_all() {
    while (!waiters_.empty()) notify_one();
  }
  [[nodiscard]] bool is_empty() const { return waiters_.empty(); }

 private:
  Waiter::List waiters_;
};

inline Waiter sleep_for(Duration delay) { return {nullptr, delay}; }

}  // namespace reelfs
