#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "bench/agents.h"
#include "bench/options.h"

namespace reelfs::bench {

inline constexpr std::array kWorkloadNames = {
    "farm", "render",      "peak",  "hot-create", "hot-publish", "hot-read", "move", "verify",
    "fill", "random-stat", "storm", "recall",     "stream",      "playback", "task"};

// A number of sessions with the same behavior.
struct Load {
  // Times the whole operation.
  Metric metric = Metric::kOperation;
  size_t session_count = 0;
  // Operations per second, or 0 for a closed loop.
  double rate = 0;
  // Called on the agent's event loop, after the dataset exists.
  std::function<std::unique_ptr<Agent>(const AgentContext&)> make_agent;
  // Each session has its own arrivals, so no other session takes over while it waits.
  bool has_independent_sessions = false;
  // Otherwise its agents only prepare and verify the run.
  bool runs_operations = true;
};

// The definition of a run, and the state that its agents share.
struct Workload {
  DatasetShape shape;
  std::vector<Load> loads;
  // False for a workload that has no dataset and runs no operations.
  bool is_timed = true;
  // Set for `verify`.
  std::optional<std::vector<Frame>> recorded_frames;
  std::unique_ptr<ManifestWriter> manifest;
  std::vector<ShotLocation> shot_locations;
  // 0 if the workload publishes no frames.
  uint64_t frame_size = 0;
};

Result<std::unique_ptr<Workload>> make_workload(const Options& options);

}  // namespace reelfs::bench
