#include "raft/core/election.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::raft {

Election::Election(ElectionId id, Configuration configuration, Member candidate,
                   std::optional<Electors> pre_vote_electors)
    : id_(id),
      configuration_(std::move(configuration)),
      candidate_(candidate),
      pre_vote_electors_(std::move(pre_vote_electors)) {}

void Election::record_vote(Member voter, const VoteResponse& response) {
  if (!configuration_.has_voter(voter)) return;
  VoteResponse& vote = votes_[voter];
  if (!vote.is_granted) vote = response;
}

bool Election::has_verified_grant(Member voter) const {
  const auto vote = votes_.find(voter);
  return vote != votes_.end() && vote->second.is_granted && vote->second.is_verified;
}

bool Election::has_verified_majority() const {
  return has_verified_grant(candidate_) &&
         is_quorum(configuration_, [this](Member voter) { return has_verified_grant(voter); });
}

bool Election::has_current_majority(size_t restored_disk_limit) const {
  const auto is_current = [this](Member voter) {
    return has_verified_grant(voter) && !votes_.at(voter).had_long_downtime;
  };
  return has_verified_majority() && (std::ranges::any_of(configuration_.voters, is_current) ||
                                     has_elector_quorum(restored_disk_limit));
}

bool Election::has_elector_quorum(size_t restored_disk_limit) const {
  const Electors electors = list_electors();
  return is_joint_quorum(configuration_, restored_disk_limit,
                         [&](Member voter) { return electors.contains(voter); });
}

// A verified voter is then in every majority of this configuration, and of those before and after
// it, which differ by one of the two disks; see plan_membership_step.
bool Election::lacks_only_replaced_disk() const {
  const std::vector<Member>& voters = configuration_.voters;
  std::vector<Member> others = voters;
  std::erase_if(others, [this](Member voter) { return has_verified_grant(voter); });
  return others.size() == 2 && voters.size() == 2 * others.size() &&
         others.front().node == others.back().node && has_verified_grant(candidate_) &&
         has_elector_quorum(/*restored_disk_limit=*/0);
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
  std::vector<Member> missing = configuration_.voters;
  std::erase_if(missing, [this](Member voter) {
    const auto vote = votes_.find(voter);
    return vote != votes_.end() && vote->second.is_granted;
  });
  return missing;
}

std::vector<Member> Election::list_silent_voters() const {
  std::vector<Member> silent = configuration_.voters;
  std::erase_if(silent, [this](Member voter) { return votes_.contains(voter); });
  return silent;
}

}  // namespace reelfs::raft
