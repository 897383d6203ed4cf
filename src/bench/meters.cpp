#include "bench/meters.h"

#include <ctime>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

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

std::vector<pid_t> list_cluster_processes(const std::string& cluster_file) {
  std::vector<pid_t> process_ids;
  std::ifstream stream(cluster_file);
  const auto cluster = nlohmann::json::parse(stream, nullptr, false);
  if (!cluster.contains("nodes")) return process_ids;
  for (const nlohmann::json& node : cluster["nodes"]) {
    if (!node.contains("pid") || !node["pid"].is_number_integer() || node["pid"] <= 0) continue;
    process_ids.push_back(node["pid"].get<pid_t>());
  }
  return process_ids;
}

}  // namespace

Meter make_cpu_meter(std::function<std::vector<pid_t>()> list_processes) {
  return [list_processes = std::move(list_processes),
          samples = std::map<pid_t, Duration>()]() mutable {
    for (const pid_t process_id : list_processes()) {
      if (const auto cpu = read_process_cpu(process_id)) samples[process_id] = *cpu;
    }
    Duration total{};
    for (const auto& [process_id, cpu] : samples) total += cpu;
    return static_cast<uint64_t>(total / 1us);
  };
}

Meter make_cluster_cpu_meter(const std::string& cluster_file) {
  Meter meter = make_cpu_meter([cluster_file] { return list_cluster_processes(cluster_file); });
  return meter() > 0 ? meter : Meter();
}

// The file has a line of names and a line of values for each protocol.
uint64_t count_sent_packets() {
  std::ifstream stream("/proc/net/snmp");
  for (std::string names, values; std::getline(stream, names) && std::getline(stream, values);) {
    std::istringstream name_stream(names);
    std::istringstream value_stream(values);
    for (std::string name, value; name_stream >> name && value_stream >> value;) {
      if (name == "OutSegs") return std::stoull(value);
    }
  }
  return 0;
}

}  // namespace reelfs::bench
