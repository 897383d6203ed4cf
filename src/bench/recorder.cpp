#include "bench/recorder.h"

#include <algorithm>

#include "runtime/event_loop.h"

namespace reelfs::bench {
namespace {

constexpr size_t kMaximumFailureMessageCount = 10;

}  // namespace

void FailureLog::add_failure(std::string message) {
  ++count;
  if (messages.size() < kMaximumFailureMessageCount) messages.push_back(std::move(message));
}

void FailureLog::merge_from(const FailureLog& other) {
  for (const std::string& message : other.messages) add_failure(message);
  count += other.count - other.messages.size();
}

void Measurements::merge_from(const Measurements& other) {
  for (size_t index = 0; index < metrics.size(); ++index) {
    metrics[index].latency.merge_from(other.metrics[index].latency);
    metrics[index].count_within_run += other.metrics[index].count_within_run;
  }
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (size_t index = 0; index < other.timeline.size(); ++index) {
    timeline[index].operations.merge_from(other.timeline[index].operations);
    timeline[index].publishes.merge_from(other.timeline[index].publishes);
    timeline[index].longest_stall =
        std::max(timeline[index].longest_stall, other.timeline[index].longest_stall);
  }
  publish_trace.insert(publish_trace.end(), other.publish_trace.begin(), other.publish_trace.end());
  longest_stall = std::max(longest_stall, other.longest_stall);
  read_bytes += other.read_bytes;
  written_bytes += other.written_bytes;
  unissued_count += other.unissued_count;
  system_call_count += other.system_call_count;
  stale_task_count += other.stale_task_count;
  violations.merge_from(other.violations);
  errors.merge_from(other.errors);
}

void Recorder::start_run(TimePoint start, TimePoint end) {
  start_ = start;
  end_ = end;
  is_running_ = true;
}

TimelineSecond& Recorder::get_timeline_second(TimePoint time) {
  const auto index = static_cast<size_t>((time - start_) / 1s);
  if (index >= measurements_.timeline.size()) measurements_.timeline.resize(index + 1);
  return measurements_.timeline[index];
}

void Recorder::record_latency(Metric metric, TimePoint due_time) {
  const TimePoint now = get_loop().get_time();
  if (!is_running_ || now < start_) return;
  MetricSamples& samples = measurements_.metrics[static_cast<size_t>(metric)];
  samples.latency.add_sample(now - due_time);
  if (now < end_) ++samples.count_within_run;
  if (metric != Metric::kOperation && metric != Metric::kPublish) return;

  TimelineSecond& second = get_timeline_second(now);
  (metric == Metric::kOperation ? second.operations : second.publishes).add_sample(now - due_time);
}

void Recorder::record_publish(PublishSample sample, TimePoint due_time) {
  const TimePoint now = get_loop().get_time();
  if (!is_running_ || now < start_) return;
  record_latency(
      sample.is_name_derived ? Metric::kPublishDerivedName : Metric::kPublishUnrelatedName,
      due_time);
  record_latency(Metric::kPublishStartDelay, now - sample.start_delay);
  record_latency(Metric::kPublishCalls, due_time + sample.start_delay);
  record_latency(Metric::kPublishCreate, now - sample.create_duration);
  record_latency(Metric::kPublishWrite, now - sample.write_duration);
  record_latency(Metric::kPublishRename, now - sample.rename_duration);
  if (options_.publish_trace_path.empty()) return;
  sample.due_time = due_time - start_;
  sample.process_index = options_.process_index;
  measurements_.publish_trace.push_back(sample);
}

void Recorder::record_system_calls(uint64_t count) {
  const TimePoint now = get_loop().get_time();
  if (is_running_ && now >= start_ && now < end_) measurements_.system_call_count += count;
}

void Recorder::record_call(TimePoint start_time, uint64_t read_bytes, uint64_t written_bytes) {
  record_progress();
  const TimePoint now = get_loop().get_time();
  if (!is_running_ || now < start_) return;
  measurements_.longest_stall = std::max(measurements_.longest_stall, now - start_time);
  Duration& longest_stall = get_timeline_second(now).longest_stall;
  longest_stall = std::max(longest_stall, now - start_time);
  if (now >= end_) return;
  measurements_.read_bytes += read_bytes;
  measurements_.written_bytes += written_bytes;
}

}  // namespace reelfs::bench
