#pragma once

#include <string>

#include "controller/node_status.h"

namespace reelfs::cli {

// Returns the Prometheus text format.
[[nodiscard]] std::string format_metrics(const controller::NodeStatus& status);

}  // namespace reelfs::cli
