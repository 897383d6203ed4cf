#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "bench/options.h"
#include "bench/process_group.h"
#include "bench/protocol.h"
#include "bench/recorder.h"
#include "runtime/event_loop.h"

namespace reelfs::bench {

// Returns the CPU time consumed so far. It is called every second of the run.
using CpuMeter = std::function<Duration()>;

struct Environment {
  std::vector<EventLoop*> loops;
  ConnectorFactory make_connector;
  // May be empty.
  CpuMeter read_server_cpu;
  CpuMeter read_client_cpu;
  // Required if Options::process_count is above 1. Called on the loop of run_benchmark.
  std::function<std::unique_ptr<ProcessGroup>()> make_process_group;
};

struct RunResult {
  Measurements measurements;
  // The directory below the root that holds the run's files. Empty for an untimed workload.
  std::string top_directory;
  // The start of the measurement on the wall clock, since the Unix epoch.
  Duration start_time{};
  // Including the sessions of the loads beside the main one.
  size_t total_session_count = 0;
  uint64_t frame_size = 0;
  // Set for `verify`.
  std::optional<size_t> recorded_frame_count;
  std::optional<Duration> server_cpu;
  std::optional<Duration> client_cpu;
};

// Sets up, runs and verifies a workload. Returns an error only for invalid options or a failure of
// the process group. The result covers all processes. The caller may be on any loop, and may cancel
// the task only after all loops have stopped.
Task<Result<RunResult>> run_benchmark(Options options, Environment environment);

}  // namespace reelfs::bench
