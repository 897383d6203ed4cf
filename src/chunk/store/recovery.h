#pragma once

#include "chunk/store/chunk_index.h"
#include "chunk/store/scrub_log.h"
#include "chunk/store/segment_files.h"

namespace reelfs::chunk {

// Loads `index`, makes it agree with `files`, and seals every segment. Reads the batch headers that
// the index lacks, and the data of at most one batch per segment. Returns the first unused id.
Result<SegmentId> recover_segments(SegmentFiles& files, ChunkIndex& index, ScrubLog& scrub_log);
// Indexes the batches of `range` that are readable now. Erases `range` from `index` and succeeds if
// that is all of them.
Status replay_unread_range(const UnreadRange& range, SegmentFiles& files, ChunkIndex& index,
                           ScrubLog& scrub_log);

}  // namespace reelfs::chunk
