#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "bench/histogram.h"
#include "bench/options.h"

namespace reelfs::bench {

// What is timed. kOperation is the unit of the workload; the others are its phases, or the loads
// beside it.
enum class Metric : uint8_t {
  kOperation,
  kPublish,
  kPublishDerivedName,
  kPublishUnrelatedName,
  kPublishStartDelay,
  kPublishCalls,
  kPublishCreate,
  kPublishWrite,
  kPublishRename,
  kMove,
  kRejectedMove,
  kLaunch,
  kTextureReads,
  kGetAttributes,
  kLookup,
  kReadDirectory,
  kReadSymlink,
  kCreate,
  kWarmStat,
  kColdStat,
  kEchoChain,
  kTileReads,
  kStreamFrame,
  kVersions,
  kLibraries,
  kImports,
  kPlugins,
  kLog,
  kFrames,
  kFirstTask,
  kLaterTask,
  kRelease,
  kDelete,
};
inline constexpr std::array kMetricNames = {"operation",
                                            "publish",
                                            "publish_derived_name",
                                            "publish_unrelated_name",
                                            "publish_start_delay",
                                            "publish_calls",
                                            "publish_create",
                                            "publish_write",
                                            "publish_rename",
                                            "move",
                                            "rejected_move",
                                            "launch",
                                            "texture_reads",
                                            "getattr",
                                            "lookup",
                                            "readdir",
                                            "readlink",
                                            "create",
                                            "warm_stat",
                                            "cold_stat",
                                            "echo_chain",
                                            "tile_reads",
                                            "stream_frame",
                                            "versions",
                                            "libraries",
                                            "imports",
                                            "plugins",
                                            "log",
                                            "frames",
                                            "first_task",
                                            "later_task",
                                            "release",
                                            "delete"};

struct MetricSamples {
  // Includes the operations that finished after the end of the run.
  Histogram latency;
  uint64_t count_within_run = 0;
};

// The operations that finished in one second of the run.
struct TimelineSecond {
  Histogram operations;
  Histogram publishes;
  // Of the calls that finished in this second.
  Duration longest_stall{};
};

// One publish, with the durations of its steps.
struct PublishSample {
  InodeId directory;
  InodeId inode;
  bool is_name_derived = false;
  // The time for which the load generator was late, or had no free session.
  Duration start_delay{};
  Duration create_duration{};
  // Includes the close.
  Duration write_duration{};
  Duration rename_duration{};
  // The recorder assigns these two. The time counts from the start of the run.
  Duration due_time{};
  uint64_t process_index = 0;
};

// A count of failures with the messages of the first ones.
struct FailureLog {
  void add_failure(std::string message);
  void merge_from(const FailureLog& other);

  uint64_t count = 0;
  std::vector<std::string> messages;
};

struct Measurements {
  void merge_from(const Measurements& other);
  [[nodiscard]] const MetricSamples& get_metric(Metric metric) const {
    return metrics[static_cast<size_t>(metric)];
  }

  std::array<MetricSamples, kMetricNames.size()> metrics;
  std::vector<TimelineSecond> timeline;
  // Empty unless Options::publish_trace_path is set.
  std::vector<PublishSample> publish_trace;
  // The longest wait for one ProtocolSession call.
  Duration longest_stall{};
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  // Open loop: the estimated number of operations that were due but never started.
  uint64_t unissued_count = 0;
  // Of the tasks of `task` that finished within the run.
  uint64_t system_call_count = 0;
  // The tasks that missed a release or a move, including those of the warm-up.
  uint64_t stale_task_count = 0;
  // Wrong answers.
  FailureLog violations;
  // Calls that failed or never finished.
  FailureLog errors;
};

// Collects the measurements of one event loop. Outside the run it records only failures.
class Recorder {
 public:
  explicit Recorder(const Options& options) : options_(options) {}

  void start_run(TimePoint start, TimePoint end);
  void stop_run() { is_running_ = false; }

  // Records an operation that was due at `due_time` and has finished now.
  void record_latency(Metric metric, TimePoint due_time);
  // Records the steps of a publish that was due at `due_time` and has finished now.
  void record_publish(PublishSample sample, TimePoint due_time);
  // Records a ProtocolSession call that has finished now.
  void record_call(TimePoint start_time, uint64_t read_bytes = 0, uint64_t written_bytes = 0);
  void record_system_calls(uint64_t count);
  void record_progress() { ++progress_count_; }
  [[nodiscard]] uint64_t get_progress_count() const { return progress_count_; }
  Measurements& get_measurements() { return measurements_; }

 private:
  TimelineSecond& get_timeline_second(TimePoint time);

  const Options& options_;
  Measurements measurements_;
  TimePoint start_;
  TimePoint end_;
  uint64_t progress_count_ = 0;
  bool is_running_ = false;
};

}  // namespace reelfs::bench
