#pragma once

#include <string>

#include "bench/benchmark.h"

namespace reelfs::bench {

// The CPU meters count microseconds. A process that has ended keeps its last value.
Meter make_cpu_meter(std::function<std::vector<pid_t>()> list_processes);
// Returns a meter of the processes that `cluster_file` (a cluster.json) lists, restarted ones
// included, or an empty meter if it lists none that run on this machine.
Meter make_cluster_cpu_meter(const std::string& cluster_file);
// Returns the TCP segments that all processes of this network namespace have sent.
uint64_t count_sent_packets();

}  // namespace reelfs::bench
