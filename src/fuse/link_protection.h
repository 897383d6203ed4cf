// The kernel applies fs.protected_hardlinks only to file systems whose permissions it checks
// itself.
#pragma once

#include "client/session.h"

namespace reelfs::fuse {

// Returns kNotPermitted if that setting is on and forbids a new link to `inode`.
Task<Status> check_link_protection(client::Session& session, const Credentials& credentials,
                                   InodeId inode);

// True for the owner, and for others if they can read and write the file and it grants no rights.
[[nodiscard]] bool is_safe_link_source(const Credentials& credentials,
                                       const Attributes& attributes);

}  // namespace reelfs::fuse
