#pragma once

#include "client/session/session.h"

namespace reelfs::history {

// Creates and removes names that start with a dot in `directory`, so many at once that it splits.
// The workloads alone are far below the servers' thresholds. `client` must be allowed to act as
// root.
Task<Status> provoke_split(client::Client& client, InodeId directory);

}  // namespace reelfs::history
