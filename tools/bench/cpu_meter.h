#pragma once

#include <string>

#include "bench/benchmark.h"

namespace reelfs::bench {

// Returns a meter of this process.
CpuMeter make_own_cpu_meter();
// Returns a meter of the processes that `cluster_file` (a cluster.json) lists, restarted ones
// included, or an empty meter if it lists none that run on this machine.
CpuMeter make_cluster_cpu_meter(const std::string& cluster_file);

}  // namespace reelfs::bench
