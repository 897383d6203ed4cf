#include "bench/cpu_meter.h"

#include <ctime>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

namespace reelfs::bench {
namespace {

std::optional<Duration> read_process_cpu(pid_t process_id) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Updates the CPU times of the listed processes. One that has ended keeps its last value.
void sample_cluster_cpu(const std::string& cluster_file, std::map<pid_t, Duration>& samples) {
  std::ifstream stream(cluster_file);
  const auto cluster = nlohmann::json::parse(stream, nullptr, false);
  if (!cluster.contains("nodes")) return;
  for (const nlohmann::json& node : cluster["nodes"]) {
    if (!node.contains("pid") || !node["pid"].is_number_integer() || node["pid"] <= 0) continue;
    const auto process_id = node["pid"].get<pid_t>();
    if (const auto cpu = read_process_cpu(process_id)) samples[process_id] = *cpu;
  }
}

}  // namespace

CpuMeter make_own_cpu_meter() {
  return [] { return read_process_cpu(0).value_or(Duration()); };
}

CpuMeter make_cluster_cpu_meter(const std::string& cluster_file) {
  auto samples = std::make_shared<std::map<pid_t, Duration>>();
  sample_cluster_cpu(cluster_file, *samples);
  if (samples->empty()) return {};
  return [cluster_file, samples] {
    sample_cluster_cpu(cluster_file, *samples);
    Duration total{};
    for (const auto& [process_id, cpu] : *samples) total += cpu;
    return total;
  };
}

}  // namespace reelfs::bench
