// Translation between POSIX ACLs and those of NFSv4 (RFC 8881, section 6).
#pragma once

#include <vector>

#include "nfs/wire/attribute_types.h"
#include "protocol/acl.h"

namespace reelfs::nfs {

struct PosixAcls {
  Acl access_acl;
  Acl default_acl;
};

// True for the name of a user or a group, which convert_to_posix_acls needs as a number.
[[nodiscard]] bool has_named_principal(const Ace& ace);

// Each single right is the same for every user. The masks are applied to the entries.
[[nodiscard]] std::vector<Ace> convert_to_nfs_acl(const Permissions& permissions, FileType type);
// Fails with NFS4ERR_INVAL unless POSIX ACLs give every user the same rights to read, write and
// execute, and enforce each denial.
Result<PosixAcls> convert_to_posix_acls(const std::vector<Ace>& aces, FileType type);

}  // namespace reelfs::nfs
