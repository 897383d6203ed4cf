#pragma once

#include <optional>
#include <string>

#include "checker/check_history.h"
#include "checker/linearizability.h"

namespace reelfs::checker {

// Checks the listings of a namespace scope, which are not atomic. An entry that exists during a
// whole listing appears, an entry that exists at no time during it does not, and no name or link
// appears twice. Returns a description of the first violation.
std::optional<std::string> find_listing_violation(const History& history,
                                                  const OperationList& operations);

}  // namespace reelfs::checker
