#pragma once

#include <vector>

#include "chunk/chunk_reference.h"
#include "topology/shard_router.h"

namespace reelfs::chunk {

// Repeats the garbage hint to the members that store one of `chunks`. Returns, for each chunk in
// order, whether every member has deleted it durably. Dead members that do not answer are exempt if
// another has answered. If they return, the others hint them when they compare their chunks.
Task<std::vector<bool>> check_chunk_deletions(ShardRouter& router,
                                              std::vector<ChunkReference> chunks);

}  // namespace reelfs::chunk
