// The barrier that makes a snapshot consistent. No shard leaves it before all have entered, so
// there is an instant at which every shard has its logged state.
#pragma once

#include "rpc/method.h"
#include "topology/snapshots.h"

namespace reelfs::metadata::snapshot {

// A shard resumes its changes by itself after this time, and the attempt then fails.
inline constexpr Duration kMaximumSuspension = 200ms;

// The shard suspends new changes, waits until it has no intent, and logs the snapshot.
struct EnterBarrierRequest {
  static constexpr MethodId kMethod{560};
  using Response = rpc::Empty;

  SnapshotEpoch epoch;
  SnapshotTag tag;
};

// Resumes changes. Succeeds only if no leader of the shard has made one since it entered the
// barrier.
struct LeaveBarrierRequest {
  static constexpr MethodId kMethod{561};
  using Response = rpc::Empty;

  SnapshotEpoch epoch;
};

}  // namespace reelfs::metadata::snapshot
