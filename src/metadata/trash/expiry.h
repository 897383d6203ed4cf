#pragma once

#include "metadata/shard_leader.h"
#include "metadata/transaction/effects.h"

namespace reelfs::metadata::trash {

// Advances the clock of the trash, and makes its expired files orphans. Runs for the whole term.
Task<> run_expiry(ShardLeader& leader, EffectObserver& observer);

}  // namespace reelfs::metadata::trash
