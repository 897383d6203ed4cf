// Changes to the exports. After a success, no node applies the previous exports.
#pragma once

#include <string>

#include "admin/cluster_connection.h"

namespace reelfs::admin {

// Sets added.root to the directory that is already exported as added.path, or else to the one that
// this path names. Symbolic links are not followed.
Task<Status> add_export(ClusterConnection& connection, Export added);
// Removes every export of `path`. Fails with kNotFound if there is none.
Task<Status> remove_export(ClusterConnection& connection, std::string path);

}  // namespace reelfs::admin
