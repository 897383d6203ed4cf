#pragma once

#include <optional>
#include <vector>

#include "metadata/session/interval_set.h"
#include "protocol/session_operations.h"
#include "runtime/task.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::session {

// The reports that a cycle still needs from one home shard.
struct AwaitedReports {
  ShardId home_shard;
  // Absent until the home shard has begun a round for the cycle.
  std::optional<ReportRound> round;
  IntervalSet sessions;

  friend bool operator==(const AwaitedReports&, const AwaitedReports&) = default;
};

struct ReclamationCycle {
  // Unlinked before any of the rounds began, and held by no session that has reported.
  std::vector<InodeId> orphans;
  std::vector<AwaitedReports> awaited_reports;
};

// Carries the current cycle of an OrphanReclaimer from one leader to the next. A cycle that waits
// for the expiry of a session would otherwise finish only in a term of more than 70 s.
class ReclamationCycleLog {
 public:
  explicit ReclamationCycleLog(LeaderContext& leader) : leader_(leader) {}

  // Returns the cycle of an earlier leader, or one without orphans. Called first.
  Task<Result<ReclamationCycle>> load_cycle();
  // Does not wait for the commit. Until erase_cycle, `cycle.orphans` may only shrink.
  Task<Status> store_cycle(const ReclamationCycle& cycle);
  Task<Status> erase_cycle();

 private:
  Task<Status> store_orphans(const std::vector<InodeId>& orphans);

  LeaderContext& leader_;
  // The orphan pages that exist. They exist whenever the cycle's row does.
  uint64_t page_count_ = 0;
  size_t stored_orphan_count_ = 0;
};

}  // namespace reelfs::metadata::session
