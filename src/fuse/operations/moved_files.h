// Another client can have moved an open file into a directory that this mount renames. No request
// returns the parent of a file, so the mount checks that each such file still has its last known
// path, and commits the others. That can wait for unrelated shards and uploads, so a search of the
// directory runs beside it, and the first result counts.
#pragma once

#include <map>
#include <vector>

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

struct UncommittedFile {
  // KernelNodeId() if the kernel has forgotten the file.
  KernelNodeId node;
  // For the lookups of its path.
  Credentials credentials;
};
using UncommittedFiles = std::map<InodeId, UncommittedFile>;

// Returns the last known path of the file `id` from the root, or no entry if there is none.
[[nodiscard]] std::vector<EntryName> list_path_entries(NodeTable& nodes, KernelNodeId id);

// Returns some of `files` that are below `directory`. Each of the others is elsewhere, or has been
// committed. If the search fails, a file that has lost a write counts as being below it.
Task<UncommittedFiles> locate_or_commit_files(Request& request, InodeId directory,
                                              UncommittedFiles files);

// For a file that was last seen below `directory`. False if it is known to have no link there now.
Task<bool> may_still_be_below(Request& request, InodeId directory, InodeId inode);

}  // namespace reelfs::fuse
