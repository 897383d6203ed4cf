// POSIX ACLs, with the rules of Linux. protocol/permissions.h evaluates them.
#pragma once

#include <string>
#include <string_view>

#include "protocol/permissions.h"

namespace reelfs {

// As many as Linux passes to a FUSE daemon in 4 KiB, which is more than ext4 stores.
inline constexpr size_t kMaximumAclEntryCount = 511;

// Accepts an empty ACL. Fails with kValueTooLarge or kInvalidArgument.
Status check_acl(const Acl& acl);
// Returns all entries of the access ACL. These are three if the mode says everything.
[[nodiscard]] Acl get_access_acl(const Permissions& permissions);
// Also sets the mode's permission bits, unless `acl` is empty. Requires that check_acl accepts it.
void set_access_acl(Permissions& permissions, const Acl& acl);
// `permissions` are those of a new inode, with the mode before the umask. Requires a default ACL.
void inherit_default_acl(Permissions& permissions, FileType type, const Acl& default_acl);
// Takes the right to write from everybody, and removes the default ACL.
void remove_write_rights(Permissions& permissions);

// Returns the mode with the rights of the owning group in place of the mask.
[[nodiscard]] uint16_t compute_base_mode(const Permissions& permissions);
// Returns the highest mode that, without an ACL, gives nobody more rights than `permissions`.
[[nodiscard]] uint16_t compute_restrictive_mode(const Permissions& permissions);

// The value of Linux's extended attributes system.posix_acl_access and system.posix_acl_default.
[[nodiscard]] std::string encode_linux_acl(const Acl& acl);
// Sorts the entries, and applies check_acl.
Result<Acl> decode_linux_acl(std::string_view value);

}  // namespace reelfs
