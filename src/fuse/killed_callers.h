// Once the daemon has read a request, the kernel waits for its reply even after SIGKILL. Without
// this, a program that used the mount during an outage could not be ended until the outage was
// over.
#pragma once

#include <sys/types.h>

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <optional>

#include "base/result.h"
#include "runtime/task_scope.h"

namespace reelfs::fuse {

// Cancels the operations of threads that have received a fatal signal. It polls for that signal,
// because the kernel sends INTERRUPT only once per request, and also for a signal with a handler.
class KilledCallerMonitor {
 public:
  // The result of watch_operation. Awaiting it returns the operation's status, or kInterrupted.
  class WatchedOperation : public boost::intrusive::list_base_hook<
                               boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    static bool await_ready() { return false; }
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
      continuation_ = continuation;
      return task_->await_suspend(continuation);
    }
    Status await_resume() {
      if (!task_) return make_error(ErrorCode::kInterrupted);
      return task_->await_resume();
    }

   private:
    friend class KilledCallerMonitor;

    WatchedOperation(KilledCallerMonitor& monitor, std::optional<pid_t> thread_id,
                     Task<Status> task)
        : thread_id_(thread_id.value_or(0)), task_(std::move(task)) {
      if (thread_id) monitor.operations_.push_back(*this);
    }

    pid_t thread_id_;
    bool was_pending_at_last_poll_ = false;
    std::optional<Task<Status>> task_;
    std::coroutine_handle<> continuation_;
  };

  KilledCallerMonitor() { scope_.spawn_task(cancel_killed_operations()); }

  // The result must be awaited at once. Without a `thread_id`, `task` is never cancelled.
  WatchedOperation watch_operation(std::optional<pid_t> thread_id, Task<Status> task) {
    return {*this, thread_id, std::move(task)};
  }

 private:
  Task<> cancel_killed_operations();

  boost::intrusive::list<WatchedOperation, boost::intrusive::constant_time_size<false>> operations_;
  TaskScope scope_;
};

// Returns the calling thread if the kernel's `request` may be cancelled. A change may not: it could
// take effect after its process has exited, and after the changes of that process's successor.
[[nodiscard]] std::optional<pid_t> find_cancellable_caller(const char* request);

}  // namespace reelfs::fuse
