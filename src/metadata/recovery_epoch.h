// A forced recovery discards committed entries. Clients and other shards still use the identifiers
// that those entries issued, so the shard must not issue them again.
#pragma once

#include "base/result.h"
#include "runtime/task.h"

namespace reelfs::metadata {

class LeaderContext;

// The most identifiers of one kind that the discarded entries of one shard may have issued.
inline constexpr uint64_t kMaximumDiscardedIdentifierCount = uint64_t{1} << 32;

// Advances the inode numbers, session ids and write epochs once per recovery epoch. A new leader
// calls it before it reads them.
Task<Status> skip_discarded_identifiers(LeaderContext& leader);

}  // namespace reelfs::metadata
