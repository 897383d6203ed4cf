#pragma once

#include <string>
#include <vector>

#include "client/session/session.h"
#include "fuse/nodes/node_table.h"

namespace reelfs::fuse {

// Returns the components of the directory's path in the cluster, which are read one after another.
// An inode records its parent but not its name. So this tries the name that `nodes` has, and
// otherwise lists the parent.
Task<Result<std::vector<std::string>>> read_directory_path(client::Session& session,
                                                           const NodeTable& nodes,
                                                           Credentials credentials, InodeId inode);

}  // namespace reelfs::fuse
