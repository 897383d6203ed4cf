#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "raft/core/messages.h"
#include "raft/quorum.h"

namespace reelfs::raft {

// The voters that elect a candidate, with the incarnations that granted the votes.
using Electors = std::map<Member, Incarnation>;

// The tally of one round of votes or pre-votes.
//
// A verified candidate wins with a majority of verified voters. Otherwise it needs a joint
// election, which also counts unverified voters; see get_joint_quorum_size.
class Election {
 public:
  // `pre_vote_electors` is absent in a pre-vote.
  Election(ElectionId id, Configuration configuration, Member candidate,
           std::optional<Electors> pre_vote_electors);

  [[nodiscard]] ElectionId get_id() const { return id_; }
  [[nodiscard]] size_t get_voter_count() const { return configuration_.voters.size(); }
  void record_vote(Member voter, const VoteResponse& response);

  [[nodiscard]] bool has_answer(Member voter) const { return votes_.contains(voter); }
  [[nodiscard]] bool has_verified_majority() const;
  // Like has_verified_majority, but requires a joint quorum if all of it has had a long downtime.
  [[nodiscard]] bool has_current_majority(size_t restored_disk_limit) const;
  [[nodiscard]] bool has_elector_quorum(size_t restored_disk_limit) const;
  // True if verified voters, the candidate among them, have granted half of the votes, and the
  // other half are the former and the new disk of one node, of which one is an elector.
  [[nodiscard]] bool lacks_only_replaced_disk() const;
  [[nodiscard]] Electors list_electors() const;
  [[nodiscard]] std::vector<Member> list_missing_grants() const;
  [[nodiscard]] std::vector<Member> list_silent_voters() const;

 private:
  [[nodiscard]] bool has_verified_grant(Member voter) const;
  [[nodiscard]] bool is_elector(Member voter, const VoteResponse& vote) const;

  ElectionId id_;
  Configuration configuration_;
  Member candidate_;
  std::optional<Electors> pre_vote_electors_;
  std::map<Member, VoteResponse> votes_;
};

}  // namespace reelfs::raft
