#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include "fuse/system_call.h"
#include "runtime/task_scope.h"
#include "runtime/worker_pool.h"

namespace reelfs::fuse {

// The threads that may be in a call that returns a directory's times. The end of such a call sends
// no request, so a thread counts until it is seen in another call.
class StatCallers {
 public:
  explicit StatCallers(WorkerPool& inspection_pool) : inspection_pool_(inspection_pool) {}

  // Must be called at the start of each path walk.
  void record_call(pid_t thread_id, const SystemCall& call);
  [[nodiscard]] bool is_empty() const { return callers_.empty(); }

 private:
  struct Caller {
    size_t call_hash = 0;
    uint64_t sequence = 0;
  };

  Task<> remove_finished_callers();

  WorkerPool& inspection_pool_;
  absl::flat_hash_map<pid_t, Caller> callers_;
  uint64_t call_count_ = 0;
  TimePoint next_inspection_time_ = TimePoint::min();
  TaskScope scope_;
};

}  // namespace reelfs::fuse
