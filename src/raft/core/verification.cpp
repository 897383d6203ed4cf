// The part of Leader that decides when an unverified replica starts to count.
#include <algorithm>

#include "raft/core/leader.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {

bool Leader::can_verify(const Progress& follower) const {
  if (follower.is_verified || follower.verification_index == LogIndex()) return false;
  return follower.is_elector ? !awaited_elector_count_
                             : follower.verification_index <= log_.get_commit_index();
}

void Leader::await_electors(const Electors& electors, size_t joint_quorum_size) {
  awaited_elector_count_ = joint_quorum_size;
  for (const auto& [voter, incarnation] : electors) {
    Progress* follower = find_mutable_follower(voter);
    if (follower == nullptr) continue;
    follower->incarnation = incarnation;
    follower->verification_index = first_index_;
    follower->is_elector = true;
  }
  if (is_bug_planted("raft.trust_joint_votes")) verify_electors();
}

// A restored elector may have forgotten its vote for an absent candidate of a later term. Electors
// that hold the first entry refuse that candidate. A unanimous election has no absent candidate, so
// it does not wait for a snapshot transfer.
void Leader::confirm_joint_election() {
  if (!awaited_elector_count_ || log_.get_acknowledged_index() < first_index_) return;
  const bool is_unanimous = std::ranges::all_of(followers_, [](const Progress& follower) {
    return follower.is_elector || !follower.is_voter;
  });
  const size_t follower_count = std::ranges::count_if(followers_, [&](const Progress& follower) {
    return follower.is_elector &&
           (follower.match_index >= first_index_ || (is_unanimous && follower.needs_snapshot));
  });
  if (follower_count + 1 >= *awaited_elector_count_) verify_electors();
}

// True if so many electors are silent or have restarted that only another election can succeed.
bool Leader::has_lost_electors() const {
  if (!awaited_elector_count_) return false;
  const size_t follower_count = std::ranges::count_if(followers_, [](const Progress& follower) {
    return follower.is_elector && follower.silent_ticks < kCheckQuorumTicks;
  });
  return follower_count + 1 < *awaited_elector_count_;
}

void Leader::verify_electors() {
  awaited_elector_count_.reset();
  hard_state_.is_verified = true;
  for (Progress& follower : followers_) follower.needs_heartbeat |= can_verify(follower);
  advance_confirmed_round();
}

}  // namespace reelfs::raft
