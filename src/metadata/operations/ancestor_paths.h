#pragma once

#include <array>
#include <vector>

#include "metadata/operations/planner.h"

namespace reelfs::metadata {

// A directory and its ancestors, upward.
using AncestorPath = std::vector<InodeId>;

// Returns the paths from both `directories` up to, and excluding, their lowest common ancestor, and
// adds a check of each parent pointer on them to the plan. While the checks hold, a directory
// that is on neither path can move between the two without forming a loop.
Task<Result<std::array<AncestorPath, 2>>> read_ancestor_paths(Planner& planner,
                                                              std::array<InodeId, 2> directories);

// Adds a check of each parent pointer from `directory` up to the root, a loop or a missing
// directory. A repair thereby recalls the keys of all subtrees that contain `directory`.
Task<Status> check_all_ancestors(Planner& planner, InodeId directory);

}  // namespace reelfs::metadata
