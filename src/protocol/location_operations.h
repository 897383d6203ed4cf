#pragma once

#include <string>

#include "protocol/namespace_operations.h"

namespace reelfs {

struct FindDirectoryNameResponse {
  // Of the directory's parent.
  Attributes attributes;
  // Empty if the search must continue after `cookie`.
  std::string name;
  DirectoryCookie cookie;
};

// Searches the parent of the directory `inode` for its name. Like getcwd, it checks no permission.
// Fails with kStaleInode if the directory has been removed or its parent is outside the export, and
// with kNotFound if it moves during the search. Requires feature version 4.
// A squashed client of the whole tree gets kAccessDenied, because it can name any inode.
struct FindDirectoryNameRequest {
  static constexpr MethodId kMethod{361};
  using Response = FindDirectoryNameResponse;

  InodeId inode;
  // Tried before the parent is listed, unless it is empty.
  std::string expected_name;
  DirectoryCookie cookie;
  RequestCapabilities capabilities;
};

}  // namespace reelfs
