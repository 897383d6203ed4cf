// Requests of a client whose credential is limited to an export, or whose root is squashed.
#pragma once

#include "protocol/types.h"
#include "rpc/method.h"

namespace reelfs {

// Returns the parent of the directory `inode`, with its capability. Fails with kStaleInode if that
// is outside the export.
struct GetParentRequest {
  static constexpr MethodId kMethod{308};
  using Response = Attributes;

  InodeId inode;
  RequestCapabilities capabilities;
};

struct OpenDirectoryResponse {
  // For ReadDirectoryRequest::listing_capability. Capability() unless the sender has the role
  // kClient.
  Capability listing_capability;
};

// Checks the right to list `directory`.
struct OpenDirectoryRequest {
  static constexpr MethodId kMethod{307};
  using Response = OpenDirectoryResponse;

  Credentials credentials;
  InodeId directory;
  RequestCapabilities capabilities;
};

// For this long after a mount has sent a check that an export is writable, its kernel may answer
// access(2) from cached attributes. The command that makes it read-only outlasts that.
inline constexpr Duration kWriteAccessLifetime = 7s;

struct RootSquashing {
  // See CreateSessionResponse.
  bool squashes_root = false;
  // False for a credential without an export.
  bool may_change = false;
};

struct GetRootSquashingRequest {
  static constexpr MethodId kMethod{345};
  using Response = RootSquashing;
};

}  // namespace reelfs
