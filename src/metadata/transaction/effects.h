#pragma once

#include "metadata/leader_context.h"
#include "metadata/transaction/steps.h"

namespace reelfs::metadata {

// Is called inside the step that applies effects, also if that step is never committed.
class EffectObserver {
 public:
  virtual ~EffectObserver() = default;

  // `entry_count` is that of the partition after the change.
  virtual void record_entry_change(const HashedName& entry, uint64_t entry_count) = 0;
  virtual void record_orphan() = 0;
};

// Ends the reads of `view`. Skips an effect whose row is missing, applies the others and returns
// kConflict. The checks exclude that, except with damaged rows, or on a deposed leader, whose plan
// can name rows that its successor has created.
Status apply_effects(LeaderContext& leader, EffectObserver& observer, storage::View& view,
                     const ParticipantPlan& steps, WallTime commit_time);

}  // namespace reelfs::metadata
