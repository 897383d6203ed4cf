#include "raft/host/leadership_policy.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

// The time in which only voters with a healthy disk campaign.
constexpr TickCount kHealthyCampaignTicks = 2 * kElectionTicks;
// A stalled leader yields to unhealthy followers only if it trails them for this long without
// progress.
constexpr TickCount kTrailingLeaderTicks = 60;
// The time in which a leader tries a transfer, which is faster than an election.
constexpr TickCount kAbandonedLeadershipTicks = 5;

}  // namespace

void LeadershipPolicy::advance_tick(DiskCondition condition, bool has_recent_delay) {
  const bool is_stalled = condition == DiskCondition::kStalled;
  leaderless_ticks_ = core_.get_leader_member() ? 0 : leaderless_ticks_ + 1;
  const LogIndex durable_index = core_.get_log().get_durable_index();
  const bool has_progressed = std::exchange(durable_index_, durable_index) != durable_index;
  trailing_ticks_ =
      is_stalled && !has_progressed && is_quorum_ahead_of_leader() ? trailing_ticks_ + 1 : 0;
  abandoned_ticks_ = abandoned_term_ == core_.get_term() ? abandoned_ticks_ + 1 : 0;
  const bool is_delayed_follower =
      has_recent_delay && core_.get_leader_member() && core_.get_leader() == nullptr;
  // Without a leader it campaigns at once, because it may have the only complete log.
  const bool yields_for_backlog = has_apply_backlog_ && core_.get_leader_member();
  core_.set_can_lead((condition == DiskCondition::kHealthy && !is_delayed_follower &&
                      !yields_for_backlog && !is_partly_connected_ && !avoids_leadership_) ||
                     (!is_stalled && leaderless_ticks_ >= kHealthyCampaignTicks));
  if (core_.get_leader() == nullptr) return;
  if (abandoned_ticks_ >= kAbandonedLeadershipTicks || trailing_ticks_ >= kTrailingLeaderTicks) {
    record_coverage("raft.step_down_without_successor");
    core_.step_down();
  }
}

bool LeadershipPolicy::is_quorum_ahead_of_leader() const {
  if (core_.get_leader() == nullptr) return false;
  const LogState& log = core_.get_log();
  return is_quorum(log.get_configuration(), [&](Member voter) {
    const Progress* follower = core_.get_leader()->find_follower(voter);
    return follower != nullptr && follower->is_verified && follower->is_reachable() &&
           follower->match_index > log.get_durable_index();
  });
}

}  // namespace reelfs::raft
