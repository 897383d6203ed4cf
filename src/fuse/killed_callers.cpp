#include "fuse/killed_callers.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include <cstring>

#include "fuse/calling_thread.h"
#include "runtime/wait_list.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kKilledCallerPollInterval = 500ms;

}  // namespace

Task<> KilledCallerMonitor::cancel_killed_operations() {
  while (true) {
    co_await sleep_for(kKilledCallerPollInterval);
    for (auto position = operations_.begin(); position != operations_.end();) {
      // The continuation destroys the operation.
      WatchedOperation& operation = *position++;
      if (!std::exchange(operation.was_pending_at_last_poll_, true)) continue;
      if (!is_thread_killed(operation.thread_id_)) continue;
      operation.task_.reset();
      operation.continuation_.resume();
    }
  }
}

std::optional<pid_t> find_cancellable_caller(const char* request) {
  fuse_in_header header = {};
  std::memcpy(&header, request, sizeof(header));
  switch (header.opcode) {
    case FUSE_OPEN: {
      fuse_open_in body = {};
      std::memcpy(&body, request + sizeof(header), sizeof(body));
      if ((body.flags & O_TRUNC) != 0) return std::nullopt;
      return header.pid;
    }
    // FUSE_READ is absent: it fills pages that other processes share, and the wait for one of those
    // is killable.
    case FUSE_ACCESS:
    case FUSE_GETATTR:
    case FUSE_GETLK:
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
    case FUSE_LOOKUP:
    case FUSE_LSEEK:
    case FUSE_OPENDIR:
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
    case FUSE_READLINK:
    case FUSE_STATFS:
      return header.pid;
    default:
      return std::nullopt;
  }
}

}  // namespace reelfs::fuse
