// The faults of data disks. Each does nothing in a cluster without them.
#pragma once

#include "simulation/faults.h"

namespace reelfs::simulation {

// Makes a disk slow, hung or full, or fails its next sync.
void degrade_data_disk(FaultContext& context);
void unmount_data_disk(FaultContext& context);
void add_data_disk(FaultContext& context);
// The following affect one disk of each node of a minority.
void restore_data_disks(FaultContext& context);
void lose_data_disks(FaultContext& context);
void replace_data_disks(FaultContext& context);

// Undoes those faults, and replaces the lost disks.
void heal_data_disks(SimulatedCluster& cluster, NodeId node);

}  // namespace reelfs::simulation
