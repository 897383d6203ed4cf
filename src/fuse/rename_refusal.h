// The kernel refuses a rename with EEXIST, EISDIR or ENOTDIR by what its two lookups have found,
// and sends no request. If another client changes the names between the lookups, they may never
// have had those entries at one instant.
#pragma once

#include "fuse/request.h"

namespace reelfs::fuse {

// Precedes the reply to a lookup of `name` by the rename `call`, and may update its result
// `destination`. If the refusal is out of date, it either returns kStaleInode, after which the
// kernel repeats the call, or sets `destination` to kNotFound, after which the cluster decides.
Task<Status> confirm_rename_refusal(Request& request, const SystemCall& call,
                                    const KernelName& name, Result<Attributes>& destination);

}  // namespace reelfs::fuse
