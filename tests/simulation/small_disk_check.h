#pragma once

#include "checker/recorder.h"
#include "simulation/simulated_cluster.h"

namespace reelfs::simulation {

// Shrinks the metadata disks of a healthy cluster. While the workloads continue, another client
// fills the cluster and then rewrites its rows. Fails if a disk reaches 0 bytes, or if that client
// hangs. The disks have their default capacity afterwards.
Status check_small_disks(SimulatedCluster& cluster, checker::Recorder& recorder);

}  // namespace reelfs::simulation
