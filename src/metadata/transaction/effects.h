#pragma once

#include "metadata/leader_context.h"
#include "metadata/transaction/steps.h"

namespace reelfs::metadata {

struct EntryChange {
  const HashedName& entry;
  // Of the partition, after the change.
  uint64_t entry_count = 0;
  // 1 for a new name, -1 for a removed one, and otherwise 0.
  int entry_increment = 0;
};

// Is called inside the step that applies effects, also if that step is never committed.
class EffectObserver {
 public:
  virtual ~EffectObserver() = default;

  virtual void record_entry_change(const EntryChange& change) = 0;
  virtual void record_orphan() = 0;
};

// Ends the reads of `view`. Skips an effect whose row is missing, applies the others and returns
// kConflict. The checks exclude that, except with damaged rows, or on a deposed leader, whose plan
// can name rows that its successor has created.
Status apply_effects(LeaderContext& leader, EffectObserver& observer, storage::View& view,
                     const ParticipantPlan& steps, WallTime commit_time);

}  // namespace reelfs::metadata
