#pragma once

#include "fuse/kernel_cache/output_paths.h"
#include "fuse/kernel_cache/usage_scores.h"
#include "runtime/task_scope.h"

namespace reelfs::fuse {

struct MountState;

// Requests new fills of the paths of directories in steady use as soon as their timeouts have
// ended. It changes when KernelCache fills, but not what it may fill. See
// journal/performance/mount-cpu.md.
class RefillScheduler {
 public:
  explicit RefillScheduler(MountState& state) : state_(state) {}

  // A walk sends no request for cached ancestors, so only the lookups at its end show their use.
  void record_lookup(KernelNodeId directory);
  // Shortens a timeout that would outlast the next refill, which skips what the kernel still has.
  [[nodiscard]] Duration limit_timeout(Duration timeout) const;
  // The path of `directory` is refilled for as long as any other is.
  void record_publish(KernelNodeId directory) { output_paths_.record_publish(directory); }
  void stop_refills() {
    tasks_.cancel_tasks();
    output_paths_.cancel_requests();
  }

 private:
  Task<> run_periods();

  MountState& state_;
  UsageScores scores_;
  OutputPaths output_paths_{state_};
  bool is_running_ = false;
  // Of the last refill.
  TimePoint timeout_end_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace reelfs::fuse
