#pragma once

#include "chunk/chunk_store.h"

namespace reelfs::chunk {

// Periodically moves the live chunks out of sparse segments, and removes the empty segments.
Task<> compact_forever(ChunkStore& store, MaintenanceOptions options);

}  // namespace reelfs::chunk
