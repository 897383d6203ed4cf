#pragma once

#include <functional>
#include <string_view>

#include "runtime/task.h"
#include "storage/leadership.h"

namespace reelfs::metadata {

// The simulation's coverage site for a background task that has failed.
inline constexpr std::string_view kTaskRestartCoverageName = "metadata.task_restarted";

// Runs the tasks that `create_task` returns, one after the other, until one succeeds or
// `leadership` ends. Logs each failure under `name`, and delays the next task with backoff.
Task<> run_with_restarts(const storage::Leadership& leadership, std::string_view name,
                         std::function<Task<Status>()> create_task);

}  // namespace reelfs::metadata
