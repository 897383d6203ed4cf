// Gives an inode the attributes of a source inode. Each function sends only what differs.
#pragma once

#include "transfer/import_context.h"

namespace reelfs::transfer {

[[nodiscard]] FileTime get_modification_time(const SourceInode& source);

// Sets the owner, the mode and the ACLs, and with `includes_times` the times.
Task<Status> copy_attributes(client::Session& session, const SourceInode& source, Attributes copy,
                             bool includes_times);
// Also removes those that the source lacks, unless `is_new` says that there are none.
Task<Status> copy_extended_attributes(client::Session& session, const SourceInode& source,
                                      InodeId copy, bool is_new);

}  // namespace reelfs::transfer
