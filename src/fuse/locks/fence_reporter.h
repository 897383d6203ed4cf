#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/types.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace reelfs::fuse {

struct MountState;

struct LostLockDescription {
  InodeId inode;
  // Empty if the mount does not know it.
  std::string path;
  // The opener of the locked file.
  UserId user;
  // 0 for a process outside the daemon's PID namespace.
  pid_t requesting_process = 0;
};

// Tells users which process must close which file to end a LostLockFence. It reads /proc only for
// the text of its messages.
class FenceReporter {
 public:
  static constexpr size_t kMaximumLockCount = 10;

  explicit FenceReporter(MountState& state);

  Task<> log_locks(std::vector<LostLockDescription> locks);
  // EIO carries no reason. So this writes one to the standard error of the refused caller, if that
  // is a terminal of `user` which has had no such message recently.
  Task<> notify_caller(std::vector<LostLockDescription> locks, pid_t thread_id, UserId user);

 private:
  class NotifiedTerminals;

  Task<> run_inspection(Callback inspection);

  MountState& state_;
  std::shared_ptr<NotifiedTerminals> terminals_;
};

}  // namespace reelfs::fuse
