#pragma once

#include "runtime/disk.h"
#include "runtime/worker_pool.h"

namespace reelfs::server {

// Reads and syncs on `disk` while it is faulty. Requests avoid such a disk, so its monitor would
// otherwise learn that the fault persists only by delaying clients again.
Task<> probe_faulty_disk_forever(Disk& disk, WorkerPool& pool);

}  // namespace reelfs::server
