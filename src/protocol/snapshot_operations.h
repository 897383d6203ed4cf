#pragma once

#include "base/ids.h"
#include "rpc/method.h"
#include "topology/snapshots.h"

namespace reelfs {

// Returns the epoch of the snapshot that now has `tag` on `shard`, or 0 if there is none.
struct GetSnapshotEpochRequest {
  static constexpr MethodId kMethod{348};
  using Response = SnapshotEpoch;

  ShardId shard;
  SnapshotTag tag;
};

}  // namespace reelfs
