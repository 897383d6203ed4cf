#pragma once

#include <map>
#include <utility>
#include <vector>

#include "raft/core/messages.h"

namespace reelfs::raft {

constexpr size_t get_quorum_size(size_t voter_count) { return (voter_count / 2) + 1; }

// The tally of one round of votes or pre-votes.
//
// A verified candidate wins with a majority of verified voters. Otherwise every voter must agree:
// the candidate then has the best log of all, which holds every committed entry as long as only a
// minority of the disks has really been rolled back.
class Election {
 public:
  Election(ElectionId id, std::vector<Member> voters, Member candidate, bool is_verified);

  [[nodiscard]] ElectionId get_id() const { return id_; }
  void record_vote(Member voter, const VoteResponse& response);

  [[nodiscard]] bool is_won() const;
  [[nodiscard]] bool is_unanimous() const { return list_missing_grants().empty(); }
  [[nodiscard]] std::vector<Member> list_missing_grants() const;
  [[nodiscard]] std::vector<Member> list_silent_voters() const;
  [[nodiscard]] const std::map<Member, VoteResponse>& get_votes() const { return votes_; }

 private:
  ElectionId id_;
  std::vector<Member> voters_;
  bool is_candidate_verified_;
  std::map<Member, VoteResponse> votes_;
};

}  // namespace reelfs::raft
