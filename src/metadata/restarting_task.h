#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "runtime/event_loop.h"
#include "runtime/task.h"
#include "storage/leadership.h"

namespace reelfs::metadata {

// The simulation's coverage site for a background task that has failed.
inline constexpr std::string_view kTaskRestartCoverageName = "metadata.task_restarted";

// The last failure of a task that had also failed shortly before.
struct RepeatedTaskFailure {
  // Returns an empty string if no failure has repeated recently.
  [[nodiscard]] std::string get_recent_description() const {
    return get_loop().get_time() < expiry_time ? description : std::string();
  }

  std::string description;
  TimePoint expiry_time = TimePoint::min();
};

// Runs the tasks that `create_task` returns, one after the other, until one succeeds or
// `leadership` ends. Logs each failure under `name`, and delays the next task with backoff.
// Records repeated failures in `failure`.
Task<> run_with_restarts(const storage::Leadership& leadership, std::string_view name,
                         std::function<Task<Status>()> create_task, RepeatedTaskFailure& failure);

}  // namespace reelfs::metadata
