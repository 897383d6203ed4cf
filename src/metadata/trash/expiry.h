#pragma once

#include "metadata/leader_context.h"
#include "metadata/transaction/effects.h"
#include "topology/map_lease.h"

namespace reelfs::metadata::trash {

// Advances the clock of the trash, and makes its expired files orphans. Runs for the whole term.
Task<> run_expiry(LeaderContext& leader, EffectObserver& observer, MapLease& map_lease);

}  // namespace reelfs::metadata::trash
