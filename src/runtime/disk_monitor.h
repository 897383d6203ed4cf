#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "base/ids.h"
#include "runtime/disk_condition.h"
#include "runtime/task.h"

namespace reelfs {

enum class DiskOperationKind : uint8_t { kRead, kWrite };

// Derives the condition of one disk from the durations and errors of its operations. Timeouts count
// ticks, so a paused process does not attribute the pause to its disk. Thread-safe. See
// journal/design/disk-condition.md.
class DiskMonitor {
 public:
  using Tick = StrongId<struct DiskTickTag, uint64_t>;

  static constexpr Duration kTickInterval = 100ms;
  // How long the disk stays slow or failing after the last evidence.
  static constexpr Duration kHoldTime = 20s;
  // How long the disk stays slow after a stall.
  static constexpr Duration kStallHoldTime = 2s;

  // Returns the `start_tick` for finish_operation.
  [[nodiscard]] Tick begin_operation();
  void finish_operation(Tick start_tick, DiskOperationKind kind, Duration duration);
  // Makes the disk failing for kHoldTime.
  void record_error(std::string message);
  // Makes the disk failing until the process ends.
  void record_permanent_error(std::string message);
  void set_full(bool is_full);
  // The typical latencies of the other disks. If they are as slow, no disk is a better choice, and
  // this one counts as healthy.
  void set_peer_latencies(DiskLatencies latencies);
  // Called once per kTickInterval.
  void advance_tick();

  [[nodiscard]] DiskCondition get_condition() const { return condition_; }
  // Also true while the condition is kFailing and an operation is overdue.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // True if an operation has just taken a good part of the time that makes a stall. When all disks
  // become slow together, those that are not stalled yet are no better than the first.
  [[nodiscard]] bool has_recent_delay() const { return has_recent_delay_; }
  [[nodiscard]] DiskReport get_report() const;

 private:
  // The latency of one DiskOperationKind.
  struct LatencyMeter {
    void finish_window(Duration minimum_slow_latency);

    // Of the current window, in seconds.
    double duration_sum = 0;
    double squared_duration_sum = 0;
    Duration latency{};
    Duration peer_latency{};
    int idle_window_count = 0;
    int slow_window_count = 0;
    // The remaining time for which the disk is slow, and the latency that caused it.
    Duration hold_time{};
    Duration slow_latency{};
  };

  // Both require mutex_.
  [[nodiscard]] DiskReport evaluate_report() const;
  void update_condition();

  mutable std::mutex mutex_;
  Tick tick_;
  // The number of unfinished operations by their start tick.
  std::map<Tick, size_t> operation_counts_;
  LatencyMeter reads_;
  LatencyMeter writes_;
  std::atomic<bool> is_stalled_ = false;
  Duration delay_hold_time_{};
  Duration stall_hold_time_{};
  Duration error_hold_time_{};
  std::string error_message_;
  bool is_full_ = false;
  std::atomic<bool> has_recent_delay_ = false;
  std::atomic<DiskCondition> condition_ = DiskCondition::kHealthy;
};

// Calls advance_tick on the current event loop, and logs each change of the condition.
Task<> run_disk_monitor(DiskMonitor& monitor,
                        std::string disk_name = "the disk of the data directory");

}  // namespace reelfs
