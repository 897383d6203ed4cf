#pragma once

#include "checker/workloads/worker.h"

namespace reelfs::checker {

// Opens `entry`, whose directory was seen over NFS, through the NFS session of `worker`. The file
// supports every call of a file scope except appends and PunchHoleCall. It must be closed
// explicitly.
Task<Result<std::unique_ptr<WorkloadFile>>> open_nfs_file(Worker& worker, EntryName entry,
                                                          uint8_t access_mask);

}  // namespace reelfs::checker
