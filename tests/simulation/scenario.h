// One seed: a random cluster, random workloads and random faults, followed by every check.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "checker/history.h"

namespace reelfs::simulation {

struct ScenarioOptions {
  uint64_t seed = 1;
  // The argument of an is_bug_planted call, or empty.
  std::string planted_bug;
  // Names from get_faults(). Empty lets the seed choose.
  std::vector<std::string> fault_names;
  // Names from checker::get_workload_factories(). Empty allows all.
  std::vector<std::string> workload_names;
  // Ends the run with a client that is absent for about a minute, for longer, or for ever.
  double absence_probability = 0.08;
  // Makes most workers use NFS for the calls that it can express.
  double nfs_probability = 0.3;
  bool may_fill_small_disks = true;
};

struct ScenarioReport {
  std::vector<std::string> violations;
  std::map<std::string, uint64_t> coverage;
  uint64_t trace_digest = 0;
  uint64_t event_count = 0;
  uint64_t operation_count = 0;
  Duration virtual_time{};
};

// Stores what the clients saw in `history`, if it is given.
ScenarioReport run_scenario(const ScenarioOptions& options, checker::History* history = nullptr);

}  // namespace reelfs::simulation
