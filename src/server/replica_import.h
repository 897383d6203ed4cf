// Moves the shard replicas of a node from its former data directory, which is now among its data
// disks, to its new one. The node remains the same voter, so the merge costs no redundancy.
#pragma once

#include "server/data_directory.h"
#include "server/node_options.h"

namespace reelfs::server {

// Requires a data directory without a manifest. Stores and returns the manifest, or nothing if no
// data disk is the node's former data directory. May be repeated after a crash. Blocks the loop.
// Waits while a data disk that may be that directory hangs or fails its reads.
Task<Result<std::optional<Manifest>>> import_former_replicas(Process& process,
                                                             const NodeOptions& options);

// Fails if `former_directory` has a log of which `data_directory` has no copy.
Status check_replicas_imported(Disk& former_directory, Disk& data_directory);

}  // namespace reelfs::server
