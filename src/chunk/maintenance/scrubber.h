#pragma once

#include "chunk/maintenance/context.h"
#include "chunk/maintenance/throttle.h"

namespace reelfs::chunk {

// Passes each chunk of `segment` to `verify_chunk`, and ends the suspicion of a segment without
// damage. Fails if a chunk could not be examined.
Task<Status> verify_segment(ChunkStore& store, Throttle& throttle, SegmentId segment,
                            std::function<Task<CopyState>(ChunkReference)> verify_chunk);

// Reads every local chunk slowly, in the order of the segments, and resumes after a restart. The
// store reports the damaged ones to the CopyRepairer.
Task<> scrub_forever(const MaintenanceContext& context);

}  // namespace reelfs::chunk
