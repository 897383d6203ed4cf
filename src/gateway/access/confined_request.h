#pragma once

#include "base/ids.h"
#include "base/result.h"
#include "protocol/types.h"
#include "runtime/task.h"

namespace reelfs::gateway {

// A lookup in, or a listing of, a `.snapshot` directory through an export. It omits the snapshots
// in which the directory was not below `export_root`.
template <typename Request>
struct ConfinedRequest : Request {
  InodeId export_root;
};

// True if `directory` is `export_root` or below it, in the live tree or in the snapshot to which it
// refers. `read_attributes` is a function Task<Result<Attributes>>(InodeId).
template <typename ReadAttributes>
Task<Result<bool>> is_inside_export(InodeId directory, InodeId export_root,
                                    ReadAttributes read_attributes) {
  // Bounds a walk that concurrent moves keep extending.
  constexpr int kMaximumAncestorCount = 4096;
  if (export_root == kRootInode) co_return true;
  for (int count = 0; count < kMaximumAncestorCount && get_live_inode(directory) != kRootInode;
       ++count) {
    if (get_live_inode(directory) == export_root) co_return true;
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await read_attributes(directory));
    directory = attributes.parent;
  }
  co_return false;
}

}  // namespace reelfs::gateway
