// Changes that delete an inode only if its name still refers to it. Otherwise they fail with
// kAlreadyExists and have no effect.
#pragma once

#include "protocol/namespace_operations.h"

namespace reelfs {

// A RemoveRequest with RemoveKind::kDirectory. A missing name gives kNotFound.
struct RemoveExpectedDirectoryRequest {
  static constexpr MethodId kMethod{318};
  using Response = rpc::Empty;

  RequestId id;
  Credentials credentials;
  EntryName entry;
  InodeId expected_directory;
  RequestCapabilities capabilities;
};

// A RenameRequest with RenameMode::kReplace.
struct ReplaceExpectedDirectoryRequest {
  static constexpr MethodId kMethod{319};
  using Response = rpc::Empty;

  RequestId id;
  Credentials credentials;
  // The destination.
  EntryName entry;
  EntryName source;
  InodeId expected_directory;
  RequestCapabilities capabilities;
};

// The same for any other type, whose modification time must be unchanged too.
// Requires feature version 5.
struct ReplaceExpectedFileRequest {
  static constexpr MethodId kMethod{329};
  using Response = rpc::Empty;

  RequestId id;
  Credentials credentials;
  // The destination.
  EntryName entry;
  EntryName source;
  InodeId expected_file;
  FileTime expected_modification_time;
  RequestCapabilities capabilities;
};

}  // namespace reelfs
