#include "fuse/stat_callers.h"

#include <csignal>

#include "fuse/calling_thread.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kCallerInspectionInterval = 1s;
// Bounds the memory that exited threads occupy.
constexpr size_t kMaximumUninspectedCallerCount = 1024;

bool has_left_call(pid_t thread_id, size_t call_hash) {
  if (!is_thread_visible(thread_id)) return false;
  const SystemCall call(read_blocked_system_call(thread_id));
  if (call.is_known()) return call.compute_hash() != call_hash;
  return kill(thread_id, 0) != 0 && errno == ESRCH;
}

}  // namespace

void StatCallers::record_call(pid_t thread_id, const SystemCall& call) {
  if (call.needs_only_permissions()) {
    callers_.erase(thread_id);
  } else {
    callers_[thread_id] = {call.compute_hash(), ++call_count_};
    if (callers_.size() <= kMaximumUninspectedCallerCount) return;
  }
  if (callers_.empty() || get_loop().get_time() < next_inspection_time_) return;
  next_inspection_time_ = TimePoint::max();
  scope_.spawn_task(remove_finished_callers());
}

Task<> StatCallers::remove_finished_callers() {
  const auto select_finished = [callers = callers_] {
    auto finished = callers;
    absl::erase_if(finished, [](const auto& caller) {
      return !has_left_call(caller.first, caller.second.call_hash);
    });
    return finished;
  };
  const auto finished = co_await run_blocking(inspection_pool_, select_finished);
  for (const auto& [thread_id, caller] : finished) {
    const auto current = callers_.find(thread_id);
    if (current != callers_.end() && current->second.sequence == caller.sequence)
      callers_.erase(current);
  }
  next_inspection_time_ = get_loop().get_time() + kCallerInspectionInterval;
}

}  // namespace reelfs::fuse
