// The barrier that makes a snapshot consistent. No shard leaves it before all have entered, so
// there is an instant at which every shard has its logged state.
#pragma once

#include <optional>

#include "rpc/method.h"
#include "topology/snapshots.h"

namespace reelfs::metadata::snapshot {

// A shard resumes its changes by itself after this time, and the attempt then fails.
inline constexpr Duration kMaximumSuspension = 200ms;

// The shard suspends new changes, waits until it has no intent, and proposes the snapshot's entry.
struct EnterBarrierRequest {
  static constexpr MethodId kMethod{560};
  using Response = rpc::Empty;

  SnapshotEpoch epoch;
  SnapshotTag tag;
  // If set, the shard only suspends new intents, and waits this long for the end of the others. The
  // request without it must follow within kMaximumSuspension more. Requires feature version 5.
  std::optional<Duration> drain_timeout;
};

// Resumes changes. Succeeds only if the snapshot's entry commits, and no leader of the shard has
// made a change since it entered the barrier.
struct LeaveBarrierRequest {
  static constexpr MethodId kMethod{561};
  using Response = rpc::Empty;

  SnapshotEpoch epoch;
};

}  // namespace reelfs::metadata::snapshot
