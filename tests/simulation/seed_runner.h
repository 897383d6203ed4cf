#pragma once

#include <functional>

#include "simulation/scenario.h"

namespace reelfs::simulation {

// Returns false to start no further seed.
using ReportHandler = std::function<bool(uint64_t seed, const ScenarioReport& report)>;

// Runs `seed_count` seeds from options.seed, each in a child process, so that a failed check or an
// endless loop is a violation of that seed only.
void run_seeds(ScenarioOptions options, uint64_t seed_count, size_t job_count,
               const ReportHandler& handle_report);

}  // namespace reelfs::simulation
