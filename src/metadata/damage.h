// Violated invariants of stored rows. Unlike a failed REELFS_CHECK they do not abort the process,
// because every replica has the same rows and would abort again after each restart.
#pragma once

#include <string_view>

#include "base/result.h"

namespace reelfs::metadata {

// The simulation fails a seed that reaches this coverage site.
inline constexpr std::string_view kDamageCoverageName = "metadata.damage_reported";

// Logs `description` with the remedy, and returns both as kCorruptData.
tl::unexpected<Error> report_damage(std::string_view description);

}  // namespace reelfs::metadata
