// A forced recovery discards committed entries. Clients and other shards still use the identifiers
// that those entries issued, so the shard must not issue them again.
#pragma once

#include <cstdint>

#include "base/result.h"
#include "raft/types.h"
#include "runtime/task.h"

namespace reelfs::metadata {

class LeaderContext;

// Counts the forced recoveries of a shard until `term`.
constexpr uint64_t get_recovery_epoch(Term term) { return term.value / raft::kTermsPerEpoch; }

// Exceeds every change counter of the earlier recovery epochs.
constexpr uint64_t get_minimum_change_counter(Term term) {
  constexpr int kChangeCounterBitsPerEpoch = 44;
  return get_recovery_epoch(term) << kChangeCounterBitsPerEpoch;
}

// Advances the inode numbers, session ids and write epochs once per recovery epoch. A new leader
// calls it before it reads them.
Task<Status> skip_discarded_identifiers(LeaderContext& leader);

}  // namespace reelfs::metadata
