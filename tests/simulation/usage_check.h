#pragma once

#include "simulation/simulated_cluster.h"

namespace reelfs::simulation {

// Waits until the total of every directory equals the sum over the inode rows of its tree. Requires
// that no client changes the tree.
Status wait_for_correct_usage(SimulatedCluster& cluster, Duration timeout = 1min);

}  // namespace reelfs::simulation
