#pragma once

#include <string>
#include <vector>

#include "checker/history.h"

namespace reelfs::checker {

// A client that is absent for at most this long keeps its session.
inline constexpr Duration kSafeAbsence = 59s;
// An isolated node refuses a request within this time.
inline constexpr Duration kRefusalTimeout = 5s;

struct CheckOptions {
  // The longest time for which a call may be pending without an outage or an absence of its client.
  Duration call_timeout = 10s;
};

// Checks `history` against the promises, and describes the first violation in each scope.
//
// Namespace, file and frame scopes must be linearizable against their sequential models. That
// covers lost acknowledged changes (P1), namespace atomicity (P2), requests that ran twice (P3) and
// conflicting or lost locks and handles (P4). Listings, session expiry, kNoSpace, the durations of
// calls and refusals by isolated nodes (P5) have checks of their own.
[[nodiscard]] std::vector<std::string> check_history(const History& history,
                                                     const CheckOptions& options = {});

}  // namespace reelfs::checker
