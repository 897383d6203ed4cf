#include "raft/core/election.h"

#include <algorithm>

namespace reelfs::raft {

Election::Election(ElectionId id, std::vector<Member> voters, Member candidate, bool is_verified)
    : id_(id), voters_(std::move(voters)), is_candidate_verified_(is_verified) {
  record_vote(candidate, {.election = id, .is_granted = true, .is_verified = is_verified});
}

void Election::record_vote(Member voter, const VoteResponse& response) {
  if (std::ranges::find(voters_, voter) == voters_.end()) return;
  VoteResponse& vote = votes_[voter];
  if (!vote.is_granted) vote = response;
}

bool Election::is_won() const {
  const size_t verified_grant_count = std::ranges::count_if(
      votes_, [](const auto& vote) { return vote.second.is_granted && vote.second.is_verified; });
  return (is_candidate_verified_ && verified_grant_count >= get_quorum_size(voters_.size())) ||
         is_unanimous();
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
