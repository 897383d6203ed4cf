// RENAME between two exports. Linux deletes an open destination before it sends RENAME, so the
// server refuses as few as it can. See journal/design/authorizer.md.
#pragma once

#include "nfs/compound.h"

namespace reelfs::nfs {

// Sends `request`, whose source is in the saved directory, with the restrictions of both exports.
// Fails with NFS4ERR_XDEV if those or the permissions forbid it, because a copy may still succeed.
Task<Status> rename_between_exports(Compound& compound, RenameRequest request);

}  // namespace reelfs::nfs
