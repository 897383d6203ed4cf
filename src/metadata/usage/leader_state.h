#pragma once

#include "metadata/usage/auditor.h"
#include "metadata/usage/quota_enforcer.h"
#include "metadata/usage/reporter.h"
#include "metadata/usage/tracker.h"

namespace reelfs::metadata::usage {

// The usage and quota components of a shard leader.
struct LeaderState {
  explicit LeaderState(LeaderContext& leader)
      : tracker(leader), reporter(leader, tracker), auditor(leader, tracker), quotas(leader) {}

  Tracker tracker;
  Reporter reporter;
  Auditor auditor;
  QuotaEnforcer quotas;
};

}  // namespace reelfs::metadata::usage
