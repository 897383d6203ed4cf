// The faults of data disks. Each does nothing in a cluster without them.
#pragma once

#include "simulation/faults.h"

namespace reelfs::simulation {

// Makes a disk slow or full, or fails its next sync.
void degrade_data_disk(FaultContext& context);
void hang_data_disk(FaultContext& context);
void fail_data_disk_reads(FaultContext& context);
void unmount_data_disk(FaultContext& context);
void add_data_disk(FaultContext& context);
// The following affect one disk of each node of a minority.
void restore_data_disks(FaultContext& context);
void lose_data_disks(FaultContext& context);
void replace_data_disks(FaultContext& context);
// Loses a disk while a disk of another node hangs or is unmounted.
void fail_two_data_disks(FaultContext& context);
// Loses a disk, and during its repair a second one as soon as check_safe_to_stop accepts that.
void lose_two_data_disks(FaultContext& context);

// Deletes the file that keeps a disk dead after read errors.
void accept_failed_data_disks(const FaultContext& context);
// Undoes those faults, and replaces the lost disks.
void heal_data_disks(FaultContext& context, NodeId node);

}  // namespace reelfs::simulation
