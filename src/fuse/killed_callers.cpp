#include "fuse/killed_callers.h"

#include <algorithm>

#include "fuse/calling_thread.h"
#include "fuse/kernel_request.h"
#include "fuse/request.h"
#include "runtime/wait_list.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kKilledCallerPollInterval = 250ms;

}  // namespace

Task<> KilledCallerMonitor::poll_callers(WorkerPool& inspection_pool) {
  while (true) {
    co_await sleep_for(kKilledCallerPollInterval);
    std::vector<pid_t> thread_ids;
    for (WatchedOperation& operation : operations_) {
      if (std::exchange(operation.was_pending_at_last_poll_, true) &&
          !operation.request_.is_answered()) {
        thread_ids.push_back(operation.request_.get_thread_id());
      }
    }
    if (thread_ids.empty()) continue;
    thread_ids = co_await select_killed_threads(inspection_pool, std::move(thread_ids));
    for (const pid_t thread_id : thread_ids) end_requests(thread_id);
  }
}

void KilledCallerMonitor::end_requests(pid_t thread_id) {
  for (auto position = operations_.begin(); position != operations_.end();) {
    // The continuation destroys the operation.
    WatchedOperation& operation = *position++;
    Request& request = operation.request_;
    if (request.is_answered() || request.get_thread_id() != thread_id ||
        !operation.was_pending_at_last_poll_) {
      continue;
    }
    if (operation.action_ == KillAction::kDetach) {
      fuse_reply_err(request.take_handle(), EINTR);
    } else {
      operation.task_.reset();
      operation.continuation_.resume();
    }
  }
}

KillAction choose_kill_action(const char* request) {
  switch (parse_request_header(request).opcode) {
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return KillAction::kNone;
    case FUSE_WRITE:
      return (parse_request_body<fuse_write_in>(request).write_flags & FUSE_WRITE_CACHE) != 0
                 ? KillAction::kNone
                 : KillAction::kCancel;
    // It must still release the locks of the process.
    case FUSE_FLUSH:
      return KillAction::kDetach;
    default:
      return KillAction::kCancel;
  }
}

}  // namespace reelfs::fuse
