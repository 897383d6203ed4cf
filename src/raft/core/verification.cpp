// The part of Leader that decides when an unverified replica starts to count.
#include <algorithm>

#include "raft/core/leader.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {

bool Leader::can_verify(const Progress& follower) const {
  if (follower.is_verified || follower.verification_index == LogIndex()) return false;
  return follower.is_elector ? !restored_elector_limit_
                             : follower.verification_index <= log_.get_commit_index();
}

void Leader::await_electors(const Electors& electors, size_t restored_disk_limit) {
  restored_elector_limit_ = restored_disk_limit;
  for (const auto& [voter, incarnation] : electors) {
    Progress* follower = find_mutable_follower(voter);
    if (follower == nullptr) continue;
    follower->incarnation = incarnation;
    follower->verification_index = first_index_;
    follower->is_elector = true;
  }
  if (is_bug_planted("raft.trust_joint_votes")) verify_electors();
}

template <typename Predicate>
bool Leader::has_elector_quorum(Predicate is_counted) const {
  return is_joint_quorum(log_.get_configuration(), restored_elector_limit_.value_or(0),
                         [&](Member voter) {
                           const Progress* follower = find_follower(voter);
                           return voter == self_ || (follower->is_elector && is_counted(*follower));
                         });
}

// A restored elector may have forgotten its vote for an absent candidate of a later term. Electors
// that hold the first entry refuse that candidate. A unanimous election has no absent candidate, so
// it does not wait for a snapshot transfer.
void Leader::confirm_joint_election() {
  if (!restored_elector_limit_ || log_.get_acknowledged_index() < first_index_) return;
  const bool is_unanimous = std::ranges::all_of(followers_, [](const Progress& follower) {
    return follower.is_elector || !follower.is_voter;
  });
  const auto has_first_entry = [&](const Progress& follower) {
    return follower.match_index >= first_index_ || (is_unanimous && follower.needs_snapshot);
  };
  if (has_elector_quorum(has_first_entry)) verify_electors();
}

// True if so many electors are silent or have restarted that only another election can succeed.
bool Leader::has_lost_electors() const {
  return restored_elector_limit_ && !has_elector_quorum([](const Progress& follower) {
           return follower.silent_ticks < kCheckQuorumTicks;
         });
}

void Leader::verify_electors() {
  restored_elector_limit_.reset();
  hard_state_.is_verified = true;
  for (Progress& follower : followers_) follower.needs_heartbeat |= can_verify(follower);
  advance_confirmed_round();
}

}  // namespace reelfs::raft
