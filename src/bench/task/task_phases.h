// The system calls of a render task. journal/design/task-workload.md has the traces behind them.
#pragma once

#include "bench/distributions.h"
#include "bench/task/task_calls.h"

namespace reelfs::bench {

inline constexpr size_t kFramesPerTask = 4;

// The log and the frames of one task.
struct TaskOutput {
  size_t shot = 0;
  std::string name_prefix;
  uint64_t content_seed = 0;
  uint64_t frame_size = 0;
};

// Searches all packages as the dynamic loader, Python and an image tool do.
Status launch_programs(TaskCalls& calls);
Status read_texture_tiles(TaskCalls& calls, Random random);
// Replaces the files of an earlier output with the same shot and name_prefix.
Status write_task_output(TaskCalls& calls, const TaskOutput& output);
Status delete_task_output(TaskCalls& calls, const TaskOutput& output);

}  // namespace reelfs::bench
