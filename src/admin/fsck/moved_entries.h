// The copies that splits keep of the entries that they have moved.
#pragma once

#include <set>
#include <vector>

#include "admin/fsck/context.h"
#include "metadata/directory_rows.h"

namespace reelfs::admin::fsck {

// Returns each name hash as its latest split has moved it. Reads the shards of the directory's
// layout, and `other_shards`.
Task<Result<std::vector<metadata::HashedBucket>>> read_moved_buckets(
    Context& context, InodeId directory, std::set<ShardId> other_shards = {});

// Adds the names that a forced recovery has discarded with a split of one of `directories` to the
// planned repairs of their partitions. Only `unnamed_inodes` get one. Their link repairs, which
// would move them to lost+found, are left to the next round.
Task<Status> plan_name_restoration(Context& context, const std::set<InodeId>& directories,
                                   const std::set<InodeId>& unnamed_inodes);

}  // namespace reelfs::admin::fsck
