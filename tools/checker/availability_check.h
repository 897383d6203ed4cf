// Checks that the cluster serves whenever the history records no fault that prevents it.
#pragma once

#include <optional>
#include <string>

#include "checker/linearizability.h"

namespace reelfs::checker {

// Describes the first kNoSpace outside a FaultKind::kFullCluster, or of a call that adds nothing.
[[nodiscard]] std::optional<std::string> find_wrong_space_error(const History& history,
                                                                const OperationList& operations);
// False for blocking lock calls, and for the reads that stand for a snapshot.
[[nodiscard]] bool has_call_timeout(const Operation& operation);
// Describes the first call that was pending for more than `call_timeout` without an interruption by
// an outage or by an absence of its client.
[[nodiscard]] std::optional<std::string> find_slow_call(const History& history,
                                                        const OperationList& operations,
                                                        Duration call_timeout);

}  // namespace reelfs::checker
