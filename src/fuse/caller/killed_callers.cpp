#include "fuse/caller/killed_callers.h"

#include <fcntl.h>

#include <algorithm>

#include "fuse/caller/calling_thread.h"
#include "fuse/kernel/kernel_request.h"
#include "fuse/kernel/request.h"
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
    const std::vector<KilledThread> threads =
        co_await select_killed_threads(inspection_pool, std::move(thread_ids));
    for (const KilledThread& thread : threads) end_requests(thread);
  }
}

void KilledCallerMonitor::end_requests(const KilledThread& thread) {
  for (auto position = operations_.begin(); position != operations_.end();) {
    // The continuation destroys the operation.
    WatchedOperation& operation = *position++;
    Request& request = operation.request_;
    if (request.is_answered() || request.get_thread_id() != thread.id ||
        !operation.was_pending_at_last_poll_) {
      continue;
    }
    // The kernel interrupts the request of the thread that it has chosen for the signal.
    // It repeats a failed read-ahead as such a request.
    if (thread.may_return_first && !thread.waits_for_page &&
        fuse_req_interrupted(request.get_handle()) == 0)
      continue;
    operation.task_.reset();
    operation.continuation_.resume();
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
                 : KillAction::kCancelPreparation;
    case FUSE_OPEN:
      return (parse_request_body<fuse_open_in>(request).flags & O_TRUNC) != 0
                 ? KillAction::kCancelPreparation
                 : KillAction::kCancel;
    // The flush that follows an fsync waits for the same writes.
    case FUSE_FSYNC:
    case FUSE_GETATTR:
    case FUSE_GETLK:
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
    case FUSE_LOOKUP:
    case FUSE_LSEEK:
    case FUSE_OPENDIR:
    case FUSE_READ:
    case FUSE_READDIR:
    case FUSE_READLINK:
    case FUSE_STATFS:
      return KillAction::kCancel;
    default:
      return KillAction::kCancelPreparation;
  }
}

}  // namespace reelfs::fuse
