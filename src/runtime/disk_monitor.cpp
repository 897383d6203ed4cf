#include "runtime/disk_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "runtime/wait_list.h"

namespace reelfs {
namespace {

using FractionalSeconds = std::chrono::duration<double>;

constexpr Duration kLatencyWindow = 1s;
// A disk is slow or stalled above this multiple of its peers' latency, and above the minimum.
constexpr int kPeerLatencyFactor = 4;
constexpr Duration kMinimumSlowReadLatency = 100ms;
constexpr Duration kMinimumSlowWriteLatency = 30ms;
constexpr Duration kMinimumStallTime = 500ms;
// The fraction of the stall time that counts for has_recent_delay.
constexpr int kDelayDivisor = 5;
// The number of consecutive slow windows. It exceeds the delay of the peers' latencies.
constexpr int kSlowWindowLimit = 4;
// A window with less total duration is not slow: one preemption of a thread can explain it.
constexpr Duration kMinimumSlowWindowDuration = 100ms;
// A latency is discarded after this many windows without an operation.
constexpr int kIdleWindowLimit = 10;

void reduce_hold_time(Duration& hold_time, Duration elapsed_time) {
  hold_time -= std::min(hold_time, elapsed_time);
}

}  // namespace

void DiskMonitor::LatencyMeter::finish_window(Duration minimum_slow_latency) {
  reduce_hold_time(hold_time, kLatencyWindow);
  // The peers have become about as slow.
  if (slow_latency < peer_latency * kPeerLatencyFactor / 2) hold_time = {};
  const FractionalSeconds total_duration(std::exchange(duration_sum, 0));
  if (total_duration <= 0s) {
    idle_window_count = std::min(idle_window_count + 1, kIdleWindowLimit);
    if (idle_window_count == kIdleWindowLimit) {
      latency = {};
      slow_window_count = 0;
    }
    return;
  }
  idle_window_count = 0;
  latency = std::chrono::round<Duration>(
      FractionalSeconds(std::exchange(squared_duration_sum, 0) / total_duration.count()));
  const bool is_slow =
      latency > std::max(minimum_slow_latency, kPeerLatencyFactor * peer_latency) &&
      total_duration >= kMinimumSlowWindowDuration;
  slow_window_count = is_slow ? std::min(slow_window_count + 1, kSlowWindowLimit) : 0;
  if (slow_window_count < kSlowWindowLimit) return;
  hold_time = kHoldTime;
  slow_latency = latency;
}

DiskMonitor::Tick DiskMonitor::begin_operation() {
  const std::lock_guard lock(mutex_);
  ++operation_counts_[tick_];
  return tick_;
}

void DiskMonitor::finish_operation(Tick start_tick, DiskOperationKind kind, Duration duration) {
  const double seconds = FractionalSeconds(duration).count();
  const std::lock_guard lock(mutex_);
  --operation_counts_.at(start_tick);
  LatencyMeter& meter = kind == DiskOperationKind::kRead ? reads_ : writes_;
  meter.duration_sum += seconds;
  meter.squared_duration_sum += seconds * seconds;
}

void DiskMonitor::record_error(std::string message) {
  const std::lock_guard lock(mutex_);
  if (error_hold_time_ > kHoldTime) return;
  error_hold_time_ = kHoldTime;
  error_message_ = std::move(message);
  update_condition();
}

void DiskMonitor::record_permanent_error(std::string message) {
  const std::lock_guard lock(mutex_);
  error_hold_time_ = Duration::max();
  error_message_ = std::move(message);
  update_condition();
}

void DiskMonitor::set_full(bool is_full) {
  const std::lock_guard lock(mutex_);
  is_full_ = is_full;
  update_condition();
}

void DiskMonitor::set_peer_latencies(DiskLatencies latencies) {
  const std::lock_guard lock(mutex_);
  reads_.peer_latency = latencies.read;
  writes_.peer_latency = latencies.write;
}

void DiskMonitor::advance_tick() {
  const std::lock_guard lock(mutex_);
  std::erase_if(operation_counts_, [](const auto& entry) { return entry.second == 0; });
  const Tick oldest_tick = operation_counts_.empty() ? tick_ : operation_counts_.begin()->first;
  const Duration peer_latency = std::max(reads_.peer_latency, writes_.peer_latency);
  const Duration oldest_age = static_cast<int64_t>(tick_.value - oldest_tick.value) * kTickInterval;
  const Duration stall_time = std::max(kMinimumStallTime, kPeerLatencyFactor * peer_latency);
  is_stalled_ = oldest_age >= stall_time;
  reduce_hold_time(delay_hold_time_, kTickInterval);
  // The hold time lasts until the next operation of an equally slow disk is as old. It also
  // outlasts the hold time of a stall, which ends slightly later on disks that stalled together
  // with this one.
  if (oldest_age >= stall_time / kDelayDivisor || stall_hold_time_ > 0s)
    delay_hold_time_ = kLatencyWindow + peer_latency;
  has_recent_delay_ = delay_hold_time_ > 0s;
  tick_ = tick_.get_next();
  reduce_hold_time(error_hold_time_, kTickInterval);
  reduce_hold_time(stall_hold_time_, kTickInterval);
  if (is_stalled_) stall_hold_time_ = kStallHoldTime;
  if (tick_.value % (kLatencyWindow / kTickInterval) == 0) {
    reads_.finish_window(kMinimumSlowReadLatency);
    writes_.finish_window(kMinimumSlowWriteLatency);
  }
  update_condition();
}

DiskReport DiskMonitor::get_report() const {
  const std::lock_guard lock(mutex_);
  return evaluate_report();
}

DiskReport DiskMonitor::evaluate_report() const {
  const DiskLatencies latencies{reads_.latency, writes_.latency};
  if (error_hold_time_ > 0s) return {DiskCondition::kFailing, latencies, error_message_};
  if (is_stalled_) return {DiskCondition::kStalled, latencies};
  for (const LatencyMeter* meter : {&writes_, &reads_}) {
    if (meter->hold_time == 0s) continue;
    return {DiskCondition::kSlow, latencies,
            fmt::format("{} took {} ms", meter == &reads_ ? "reads" : "writes",
                        meter->slow_latency / 1ms)};
  }
  if (stall_hold_time_ > 0s) return {DiskCondition::kSlow, latencies, "an operation was overdue"};
  return {is_full_ ? DiskCondition::kFull : DiskCondition::kHealthy, latencies};
}

void DiskMonitor::update_condition() { condition_ = evaluate_report().condition; }

Task<> run_disk_monitor(DiskMonitor& monitor, std::string disk_name) {
  DiskCondition logged_condition = DiskCondition::kHealthy;
  while (true) {
    co_await sleep_for(DiskMonitor::kTickInterval);
    monitor.advance_tick();
    const DiskReport report = monitor.get_report();
    // A very slow disk alternates between these two with each operation.
    if (report.condition == DiskCondition::kSlow && logged_condition == DiskCondition::kStalled) {
      continue;
    }
    if (std::exchange(logged_condition, report.condition) == report.condition) continue;
    spdlog::warn("{} is {}{}{}", disk_name, get_condition_name(report.condition),
                 report.cause.empty() ? "" : ": ", report.cause);
  }
}

}  // namespace reelfs
