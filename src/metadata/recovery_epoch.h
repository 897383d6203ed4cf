// A forced recovery discards committed entries. Clients and other shards still use the identifiers
// that those entries issued, so the shard must not issue them again.
#pragma once

#include "base/result.h"
#include "runtime/task.h"

namespace reelfs::metadata {

class LeaderContext;

// Advances the inode numbers, session ids and write epochs once per recovery epoch. A new leader
// calls it before it reads them.
Task<Status> skip_discarded_identifiers(LeaderContext& leader);

}  // namespace reelfs::metadata
