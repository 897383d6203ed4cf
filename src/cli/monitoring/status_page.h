#pragma once

#include <string>

#include "controller/node_status.h"

namespace reelfs::cli {

// Returns an HTML document. `map` is null for a node that is still fetching it.
[[nodiscard]] std::string format_status_page(const controller::NodeStatus& status,
                                             const ClusterMap* map);

}  // namespace reelfs::cli
