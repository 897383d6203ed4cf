#pragma once

#include <vector>

#include "chunk/chunk_reference.h"
#include "topology/shard_router.h"

namespace reelfs::chunk {

// Repeats the garbage hint to the members that store one of `chunks`. Returns, for each chunk in
// order, whether some member has answered and all that have answered have deleted it durably. A
// member that returns with a copy is hinted by the others, when they compare their chunks.
Task<std::vector<bool>> check_chunk_deletions(ShardRouter& router,
                                              std::vector<ChunkReference> chunks);

}  // namespace reelfs::chunk
