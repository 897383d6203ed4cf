#pragma once

#include "chunk/chunk_client.h"
#include "metadata/content/content_rows.h"

namespace reelfs::metadata::file {

// Returns the bytes of `range`, whose content `layout` describes, with zeros for holes. Fails with
// the error of ChunkClient::read_chunk. `layout` must outlive the task.
Task<Result<Bytes>> read_range(chunk::ChunkClient& chunk_client, ByteRange range,
                               const RangeLayout& layout);

}  // namespace reelfs::metadata::file
