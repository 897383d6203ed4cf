// Reads where the cluster has a directory. As in a local file system, `..` and getcwd follow a move
// whatever the permissions of the new path, so these functions need no caller's credentials.
#pragma once

#include <vector>

#include "client/session/session.h"
#include "fuse/nodes/node_table.h"

namespace reelfs::fuse {

struct DirectoryLink {
  EntryName entry;
  InodeId inode;
};

// From a child of the root downwards.
using DirectoryPath = std::vector<DirectoryLink>;

// Requires a directory other than the root.
[[nodiscard]] DirectoryLink get_known_link(const KernelDirectory& directory);

// Looks up `entry` as a user who may search its parent. Fails with kAccessDenied if only root may,
// and root is squashed.
Task<Result<Attributes>> look_up_as_reader(client::Session& session, EntryName entry);
// The same for `link.entry`. In place of that error, it finds `link.inode` or nothing.
Task<Result<Attributes>> look_up_link(client::Session& session, DirectoryLink link);

// Reads the components one after another, and fails with kNotFound if a move interferes. An inode
// records its parent but not its name. So this tries the name that `nodes` has, and otherwise lists
// the parent.
Task<Result<DirectoryPath>> read_directory_path(client::Session& session, const NodeTable& nodes,
                                                InodeId inode);

}  // namespace reelfs::fuse
