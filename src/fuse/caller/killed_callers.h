// Once the daemon has read a request, the kernel waits for its reply even after SIGKILL. Without
// this, a program that used the mount during an outage could not be ended until the outage was
// over.
//
// An operation that changes the cluster is never ended. A copy of its request could otherwise run
// after the process has been reaped, and destroy what its successor has saved.
#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <optional>

#include "base/result.h"
#include "fuse/caller/calling_thread.h"
#include "runtime/task_scope.h"
#include "runtime/worker_pool.h"

namespace reelfs::fuse {

class Request;

// What happens to an operation when its caller is killed. No program sees the reply.
enum class KillAction : uint8_t {
  // No thread waits for the reply.
  kNone,
  // Only the waits that precede the operation end.
  kCancelPreparation,
  kCancel,
};

// `request` is in the kernel's format.
[[nodiscard]] KillAction choose_kill_action(const char* request);

// Ends the requests of threads that have received a fatal signal. It polls for that signal,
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

    WatchedOperation(KilledCallerMonitor& monitor, Request& request, bool is_cancellable,
                     Task<Status> task)
        : request_(request), task_(std::move(task)) {
      if (is_cancellable) monitor.operations_.push_back(*this);
    }

    Request& request_;
    bool was_pending_at_last_poll_ = false;
    std::optional<Task<Status>> task_;
    std::coroutine_handle<> continuation_;
  };

  explicit KilledCallerMonitor(WorkerPool& inspection_pool) {
    scope_.spawn_task(poll_callers(inspection_pool));
  }

  // The result must be awaited at once.
  WatchedOperation watch_operation(Request& request, bool is_cancellable, Task<Status> task) {
    return {*this, request, is_cancellable, std::move(task)};
  }

 private:
  Task<> poll_callers(WorkerPool& inspection_pool);
  void end_requests(const KilledThread& thread);

  boost::intrusive::list<WatchedOperation, boost::intrusive::constant_time_size<false>> operations_;
  TaskScope scope_;
};

}  // namespace reelfs::fuse
