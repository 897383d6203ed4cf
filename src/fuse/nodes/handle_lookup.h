// A handle of name_to_handle_at contains a node id and a generation. If the kernel has forgotten
// that node, it looks up "." in it, and then ".." in each directory that lacks a path. The id of an
// inode's node is therefore its inode number; see NodeTable.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

[[nodiscard]] inline bool is_handle_lookup(std::string_view name) {
  return name == "." || name == "..";
}

// `name.parent` comes from a program, so it can be any number.
Task<Status> serve_handle_lookup(Request& request, KernelName name);

}  // namespace reelfs::fuse
