#pragma once

#include <string>
#include <vector>

#include "admin/fsck/context.h"

namespace reelfs::admin::fsck {

// Fails, with the remedy, if the findings of `context` may rest on rows that are wrong or
// incomplete.
Status check_can_repair(const Context& context);
// Sends the repairs that the checks have planned, and describes each one that changed a row.
Task<std::vector<std::string>> apply_repairs(Context& context);

}  // namespace reelfs::admin::fsck
