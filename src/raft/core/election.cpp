#include "raft/core/election.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::raft {

Election::Election(ElectionId id, std::vector<Member> voters, Member candidate,
                   std::optional<Electors> pre_vote_electors)
    : id_(id),
      voters_(std::move(voters)),
      candidate_(candidate),
      pre_vote_electors_(std::move(pre_vote_electors)) {}

void Election::record_vote(Member voter, const VoteResponse& response) {
  if (std::ranges::find(voters_, voter) == voters_.end()) return;
  VoteResponse& vote = votes_[voter];
  if (!vote.is_granted) vote = response;
}

bool Election::has_verified_majority() const {
  const size_t verified_grant_count = std::ranges::count_if(
      votes_, [](const auto& vote) { return vote.second.is_granted && vote.second.is_verified; });
  return votes_.at(candidate_).is_verified &&
         verified_grant_count >= get_quorum_size(voters_.size());
}

// A verified voter is then in every majority of this configuration, and of those before and after
// it, which differ by one of the two disks; see plan_membership_step.
bool Election::lacks_only_replaced_disk() const {
  std::vector<Member> others = voters_;
  std::erase_if(others, [this](Member voter) {
    const auto vote = votes_.find(voter);
    return vote != votes_.end() && vote->second.is_granted && vote->second.is_verified;
  });
  return others.size() == 2 && voters_.size() == 2 * others.size() &&
         others.front().node == others.back().node && votes_.at(candidate_).is_verified &&
         list_electors().size() >= get_quorum_size(voters_.size());
}

Electors Election::list_electors() const {
  Electors electors;
  for (const auto& [voter, vote] : votes_) {
    if (is_elector(voter, vote)) electors.emplace(voter, vote.incarnation);
  }
  return electors;
}

// An unverified vote counts only from an incarnation that granted the pre-vote. All of those were
// unverified at one instant, so the limit on restored disks applies to them together, however long
// the candidate pauses between two votes.
bool Election::is_elector(Member voter, const VoteResponse& vote) const {
  if (!vote.is_granted) return false;
  if (vote.is_verified || !pre_vote_electors_ || is_bug_planted("raft.trust_joint_votes"))
    return true;
  const auto pre_vote = pre_vote_electors_->find(voter);
  return pre_vote != pre_vote_electors_->end() && pre_vote->second == vote.incarnation;
}

std::vector<Member> Election::list_missing_grants() const {
  std::vector<Member> missing = voters_;
  std::erase_if(missing, [this](Member voter) {
    const auto vote = votes_.find(voter);
    return vote != votes_.end() && vote->second.is_granted;
  });
  return missing;
}

std::vector<Member> Election::list_silent_voters() const {
  std::vector<Member> silent = voters_;
  std::erase_if(silent, [this](Member voter) { return votes_.contains(voter); });
  return silent;
}

}  // namespace reelfs::raft
