// Changes that delete a directory only if its name still refers to it. Otherwise they fail with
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

}  // namespace reelfs
