#pragma once

#include "simulation/simulated_cluster.h"

namespace reelfs::simulation {

// Draws the shape of a cluster, and thresholds so small that a short run reaches snapshots, log
// compaction, directory splits, chunk compaction and repair.
ClusterOptions generate_cluster_options(Random& random);

}  // namespace reelfs::simulation
