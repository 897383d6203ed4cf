#pragma once

#include <memory>
#include <string>

#include "checker/workloads/mount_access.h"
#include "runtime/worker_pool.h"

namespace reelfs::history {

// Accesses `scope_path`, a directory in a mount, with system calls on the threads of `pool`.
std::unique_ptr<checker::MountAccess> create_mount_access(WorkerPool& pool, std::string scope_path);

}  // namespace reelfs::history
