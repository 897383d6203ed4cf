#include "bench/report.h"

#include <cmath>
#include <nlohmann/json.hpp>

namespace reelfs::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kFaultWindowSeconds = 10;
constexpr double kMebibyte = 1 << 20;

double round_figure(double value) { return std::round(value * 1000) / 1000; }

double convert_to_milliseconds(Duration duration) {
  return round_figure(std::chrono::duration<double, std::milli>(duration).count());
}

double compute_rate(uint64_t count, const Options& options) {
  return static_cast<double>(count) / std::chrono::duration<double>(options.duration).count();
}

Duration compute_window_p999(const std::vector<TimelineSecond>& timeline,
                             Histogram TimelineSecond::* series, size_t first_index) {
  Histogram window;
  const size_t end_index = std::min(first_index + kFaultWindowSeconds, timeline.size());
  for (size_t index = first_index; index < end_index; ++index) {
    window.merge_from(timeline[index].*series);
  }
  return window.get_quantile(0.999);
}

// Returns the highest p99.9 of any ten consecutive seconds, which is that of the worst fault.
Duration compute_worst_window_p999(const std::vector<TimelineSecond>& timeline,
                                   Histogram TimelineSecond::* series) {
  Duration worst{};
  for (size_t index = 0; index == 0 || index + kFaultWindowSeconds <= timeline.size(); ++index) {
    worst = std::max(worst, compute_window_p999(timeline, series, index));
  }
  return worst;
}

Json describe_metric(const MetricSamples& samples, const Options& options) {
  return {{"operations_per_second", round_figure(compute_rate(samples.count_within_run, options))},
          {"p50_ms", convert_to_milliseconds(samples.latency.get_quantile(0.5))},
          {"p99_ms", convert_to_milliseconds(samples.latency.get_quantile(0.99))},
          {"p999_ms", convert_to_milliseconds(samples.latency.get_quantile(0.999))},
          {"max_ms", convert_to_milliseconds(samples.latency.get_maximum())},
          {"operation_count", samples.latency.get_count()}};
}

Json describe_timeline(const std::vector<TimelineSecond>& timeline) {
  Json seconds = Json::array();
  for (const auto& [operations, publishes, longest_stall] : timeline) {
    const auto describe_window = [&, index = seconds.size()](Histogram TimelineSecond::* series) {
      return convert_to_milliseconds(compute_window_p999(timeline, series, index));
    };
    Json& second = seconds.emplace_back(
        Json{{"operation_count", operations.get_count()},
             {"p99_ms", convert_to_milliseconds(operations.get_quantile(0.99))},
             {"max_ms", convert_to_milliseconds(operations.get_maximum())},
             {"longest_stall_ms", convert_to_milliseconds(longest_stall)},
             {"next_10s_p999_ms", describe_window(&TimelineSecond::operations)}});
    if (publishes.get_count() == 0) continue;
    second["publish_p99_ms"] = convert_to_milliseconds(publishes.get_quantile(0.99));
    second["publish_next_10s_p999_ms"] = describe_window(&TimelineSecond::publishes);
  }
  return seconds;
}

Json describe_summary(const Options& options, const RunResult& result) {
  const Measurements& measured = result.measurements;
  Json summary = {{"violation_count", measured.violations.count},
                  {"error_count", measured.errors.count}};
  if (result.recorded_frame_count) summary["recorded_frame_count"] = *result.recorded_frame_count;
  if (result.top_directory.empty()) return summary;
  if (options.workload == "task") summary["stale_task_count"] = measured.stale_task_count;
  summary["unissued_count"] = measured.unissued_count;
  summary["longest_stall_ms"] = convert_to_milliseconds(measured.longest_stall);
  summary["worst_10s_p999_ms"] = convert_to_milliseconds(
      compute_worst_window_p999(measured.timeline, &TimelineSecond::operations));
  if (measured.get_metric(Metric::kPublish).latency.get_count() > 0) {
    summary["publish_worst_10s_p999_ms"] = convert_to_milliseconds(
        compute_worst_window_p999(measured.timeline, &TimelineSecond::publishes));
  }
  summary["read_mib_per_second"] =
      round_figure(compute_rate(measured.read_bytes, options) / kMebibyte);
  summary["written_mib_per_second"] =
      round_figure(compute_rate(measured.written_bytes, options) / kMebibyte);
  const auto count = static_cast<double>(measured.get_metric(Metric::kOperation).count_within_run);
  for (const auto& [name, amount] : result.consumption) {
    if (count > 0)
      summary[name + "_per_operation"] = round_figure(static_cast<double>(amount) / count);
  }
  if (measured.system_call_count > 0 && count > 0) {
    const auto call_count = static_cast<double>(measured.system_call_count);
    summary["calls_per_operation"] = round_figure(call_count / count);
    if (const auto cpu = result.consumption.find("mount_cpu_us"); cpu != result.consumption.end())
      summary["mount_cpu_us_per_call"] =
          round_figure(static_cast<double>(cpu->second) / call_count);
  }
  for (const auto& [name, amount] : result.request_counts) {
    if (count > 0)
      summary["requests_per_operation"][name] = round_figure(static_cast<double>(amount) / count);
  }
  return summary;
}

Json describe_configuration(const Options& options, const ClientLayout& layout,
                            const RunResult& result) {
  return {{"workload", options.workload},
          {"protocol", layout.protocol},
          {"sessions", options.session_count},
          {"total_sessions", result.total_session_count},
          {"sessions_per_connection", layout.sessions_per_connection},
          {"sessions_per_mount", options.sessions_per_mount},
          {"is_headline", layout.is_headline},
          {"event_loops", layout.loop_count},
          {"duration_seconds", std::chrono::duration<double>(options.duration).count()},
          {"warm_up_seconds", std::chrono::duration<double>(options.warm_up).count()},
          {"rate", options.rate},
          {"seed", options.seed},
          {"frame_size", result.frame_size},
          {"directory", result.top_directory}};
}

std::string format_fields(const Json& fields) {
  std::string text;
  for (const auto& [name, value] : fields.items()) {
    text += fmt::format("{:<30}{}\n", name,
                        value.is_string() ? value.get<std::string>() : value.dump());
  }
  return text;
}

}  // namespace

std::string format_json_report(const Options& options, const ClientLayout& layout,
                               const RunResult& result) {
  const Measurements& measured = result.measurements;
  Json report = describe_metric(measured.get_metric(Metric::kOperation), options);
  report.update(describe_summary(options, result));
  report.update(describe_configuration(options, layout, result));
  for (size_t index = 1; index < kMetricNames.size(); ++index) {
    if (measured.metrics[index].latency.get_count() == 0) continue;
    report["phases"][kMetricNames[index]] = describe_metric(measured.metrics[index], options);
  }
  report["violations"] = measured.violations.messages;
  report["errors"] = measured.errors.messages;
  report["start_unix_seconds"] =
      round_figure(std::chrono::duration<double>(result.start_time).count());
  report["timeline"] = describe_timeline(measured.timeline);
  return report.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string format_text_report(const Options& options, const ClientLayout& layout,
                               const RunResult& result) {
  const Measurements& measured = result.measurements;
  std::string text = format_fields(describe_configuration(options, layout, result));
  text += fmt::format("\n{:<24}{:>12}{:>11}{:>11}{:>11}{:>11}{:>12}\n", "", "per second", "p50 ms",
                      "p99 ms", "p99.9 ms", "max ms", "count");
  for (size_t index = 0; index < kMetricNames.size(); ++index) {
    const auto& [latency, count_within_run] = measured.metrics[index];
    if (latency.get_count() == 0) continue;
    text += fmt::format("{:<24}{:>12.1f}", kMetricNames[index],
                        compute_rate(count_within_run, options));
    for (const double fraction : {0.5, 0.99, 0.999, 1.0}) {
      text += fmt::format("{:>11.2f}", convert_to_milliseconds(latency.get_quantile(fraction)));
    }
    text += fmt::format("{:>12}\n", latency.get_count());
  }
  text += '\n' + format_fields(describe_summary(options, result));
  for (const std::string& message : measured.violations.messages) {
    text += fmt::format("violation: {}\n", message);
  }
  for (const std::string& message : measured.errors.messages) {
    text += fmt::format("error: {}\n", message);
  }
  return text;
}

std::string format_publish_trace(const Measurements& measurements) {
  std::string text =
      "due_us,process,directory,shard,is_name_derived,start_delay_us,create_us,write_us,rename_"
      "us\n";
  for (const PublishSample& sample : measurements.publish_trace) {
    text +=
        fmt::format("{},{},{},{},{:d},{},{},{},{}\n", sample.due_time / 1us, sample.process_index,
                    sample.directory, get_home_shard(sample.inode), sample.is_name_derived,
                    sample.start_delay / 1us, sample.create_duration / 1us,
                    sample.write_duration / 1us, sample.rename_duration / 1us);
  }
  return text;
}

}  // namespace reelfs::bench
