#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/options.h"
#include "bench/process_group.h"
#include "bench/protocol.h"
#include "bench/recorder.h"
#include "runtime/event_loop.h"
#include "runtime/record_network.h"

namespace reelfs::bench {

class Dataset;

// Returns how much of a resource has been consumed so far. It is called every second of the run.
using Meter = std::function<uint64_t()>;
// By the name of the counter.
using RequestCounts = std::map<std::string, uint64_t>;

struct Environment {
  std::vector<EventLoop*> loops;
  ConnectorFactory make_connector;
  // By the name of the resource. Empty meters are ignored.
  std::map<std::string, Meter> meters;
  // If set, it is called at the start and at the end of the measurement.
  std::function<Result<RequestCounts>()> read_request_counts;
  // If set, it can refuse this process's share of the run before any session is opened.
  std::function<Status(size_t mount_count, size_t session_count)> check_capacity;
  // If set, it gets the created dataset, and the sessions do not look up its nodes before the run.
  std::function<void(const Dataset&)> adopt_dataset;
  // See measure_echo_chains. The network is required if there are addresses.
  std::vector<std::string> echo_addresses;
  RecordNetwork* echo_network = nullptr;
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
  // What the meters of all processes counted during the measurement.
  std::map<std::string, uint64_t> consumption;
  // The request counters that grew during the measurement.
  RequestCounts request_counts;
};

// Sets up, runs and verifies a workload. Returns an error only for invalid options or a failure of
// the process group. The result covers all processes. The caller may be on any loop, and may cancel
// the task only after all loops have stopped.
Task<Result<RunResult>> run_benchmark(Options options, Environment environment);

}  // namespace reelfs::bench
