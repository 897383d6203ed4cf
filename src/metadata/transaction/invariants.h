#pragma once

#include <span>

#include "metadata/transaction/rows.h"

namespace reelfs::metadata {

// Aborts the process if the steps of one transaction would damage a consistent tree:
// - Each remote shard with effects has logged exactly one of `intents`.
// - Each SetEntry has a CheckEntry.
// - The link count of each inode changes by as much as the number of its entries, unless it is
//   being repaired.
// - A split moves its whole range, and as many entries as it erases, to the shards that the new
//   layout names.
// The result depends only on the steps, so damaged rows cannot cause an abort. Requires that all
// checks have been validated, because the reads of a plan can contradict each other.
void check_transaction_invariants(const ParticipantPlan& local_steps,
                                  std::span<const ParticipantPlan> remote_steps,
                                  std::span<const IntentId> intents);

}  // namespace reelfs::metadata
