// The extended attributes through which the kernel reads and sets POSIX ACLs. It reads the access
// ACL after the getattr of each permission check, unless the caller is the owner.
#pragma once

#include <optional>
#include <string>

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

enum class AclKind : uint8_t { kAccess, kDefault };

[[nodiscard]] std::optional<AclKind> find_acl_kind(std::string_view attribute_name);

// Returns the reply to a getxattr if the attributes that preceded it decide that.
[[nodiscard]] std::optional<Result<std::string>> find_known_acl(MountState& state, KernelNodeId id,
                                                                AclKind kind);
// For the other cases. Fails with kNoAttribute if there is no such ACL.
Task<Result<std::string>> read_current_acl(Request& request, KernelNodeId id, AclKind kind);
// Returns the names of the ACLs that exist, each followed by NUL.
Task<Result<std::string>> list_acl_names(Request& request, KernelNodeId id);
// Removes the ACL if `value` is absent.
Task<Status> serve_set_acl(Request& request, KernelNodeId id, AclKind kind,
                           std::optional<std::string> value);

}  // namespace reelfs::fuse
