#pragma once

#include "chunk/maintenance/context.h"

namespace reelfs::chunk {

// Reads every local chunk slowly, in the order of the segments, and resumes after a restart. The
// store reports the damaged ones to the CopyRepairer.
Task<> scrub_forever(const MaintenanceContext& context);

}  // namespace reelfs::chunk
