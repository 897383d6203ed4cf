#pragma once

#include "metadata/file/messages.h"
#include "runtime/task.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::file {

// Delays a small append, in the order of arrival, while its file's tail is full. Otherwise each
// would store a chunk, and add an extent that slows the following ones down. Returns kConflict
// after kLockTimeout in the queue. The caller's step must follow without a suspension.
Task<Status> wait_for_tail_space(ShardLeader& leader, const CommitWriteRequest& request);

}  // namespace reelfs::metadata::file
