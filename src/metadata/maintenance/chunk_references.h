#pragma once

#include "chunk/reference_query.h"
#include "metadata/shard_leader.h"

namespace reelfs::metadata::file {

Task<Result<chunk::ChunkReferencePage>> list_chunk_references(
    ShardLeader& leader, chunk::ListChunkReferencesRequest request);

}  // namespace reelfs::metadata::file
