#pragma once

#include "metadata/operations/planner.h"

namespace reelfs::metadata::repair {

// Returns /lost+found, and adds checks that it stays there and that only root can enter it. If
// that name is anything else, returns the first such directory of lost+found.1, lost+found.2 and so
// on. Creates a missing one in a transaction of its own, and then returns kConflict.
Task<Result<InodeId>> find_lost_and_found(Planner& planner);

}  // namespace reelfs::metadata::repair
