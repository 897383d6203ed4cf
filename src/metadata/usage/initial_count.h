// The count of a shard's existing inodes: after an upgrade, a forced recovery or a repair.
#pragma once

#include "metadata/usage/tracker.h"

namespace reelfs::metadata::usage {

// Returns the charges of the next inodes from `first_inode` on.
[[nodiscard]] PartialCount count_inode_page(storage::View& view, InodeId first_inode);

// Counts for `generation`, or the shard's later one, until `deadline`.
Task<Status> continue_initial_count(LeaderContext& leader, const Tracker& tracker,
                                    uint64_t generation, TimePoint deadline);

}  // namespace reelfs::metadata::usage
