// Changes to the NFS exports. Each returns when the nodes that answer have the new map.
#pragma once

#include <string>

#include "admin/cluster_connection.h"

namespace reelfs::admin {

// Sets added.root to the directory that added.path names. Symbolic links are not followed.
Task<Status> add_export(ClusterConnection& connection, Export added);
// Removes every export of `path`. Fails with kNotFound if there is none.
Task<Status> remove_export(ClusterConnection& connection, std::string path);

}  // namespace reelfs::admin
