#pragma once

#include <functional>
#include <variant>

#include "base/result.h"
#include "chunk/chunk_reference.h"

namespace reelfs::chunk {

// A write's epoch exceeds the shard's by at most this, because an overwritten chunk is collected
// only after its epoch.
inline constexpr int64_t kMaximumEpochLead = 32;

// The shard's write epoch at the start of a write, or a function that returns it when the write
// leaves the lane's queue. An error of the function ends the write. All chunks of a write get the
// same epoch, which is a later one if writes are slow.
using EpochSource = std::variant<WriteEpoch, std::function<Result<WriteEpoch>()>>;

}  // namespace reelfs::chunk
