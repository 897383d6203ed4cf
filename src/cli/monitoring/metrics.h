#pragma once

#include <optional>
#include <string>

#include "admin/usage.h"
#include "controller/health/node_status.h"
#include "server/node_activity.h"

namespace reelfs::cli {

// Returns the Prometheus text format.
[[nodiscard]] std::string format_metrics(const controller::NodeStatus& status,
                                         const std::optional<server::NodeActivity>& activity,
                                         size_t divergent_replica_count,
                                         const std::optional<admin::UsageReport>& usage = {});

}  // namespace reelfs::cli
