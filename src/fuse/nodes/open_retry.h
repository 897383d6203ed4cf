// The kernel opens the inode that its lookup has found. If another client replaces that name in
// between, and the file keeps a link outside the export, the servers refuse the open. The kernel
// repeats the call only once, so the lookup of that attempt obtains an open token, which admits the
// open whatever happens to the name.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// `found` is the result of a lookup of `name`. Returns that of a later one if the caller is
// repeating an open, and the file has left the export meanwhile.
Task<Result<Attributes>> admit_repeated_open(Request& request, const KernelName& name,
                                             Result<Attributes> found);

// Opens the file `id` for the kernel's request.
Task<Result<std::unique_ptr<client::OpenFile>>> open_found_file(Request& request, KernelNodeId id,
                                                                Credentials credentials,
                                                                client::OpenOptions options);

}  // namespace reelfs::fuse
