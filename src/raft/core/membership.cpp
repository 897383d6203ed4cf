#include "raft/core/membership.h"

#include <algorithm>
#include <utility>

#include "raft/core/election.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

bool is_member_healthy(const MembershipView& view, Member member) {
  return std::ranges::find(view.healthy_members, member) != view.healthy_members.end();
}

bool is_member_obsolete(const Configuration& configuration, const MembershipView& view,
                        Member member) {
  if (!std::ranges::binary_search(configuration.target_nodes, member.node)) return true;
  const auto current = view.current_disks.find(member.node);
  return current != view.current_disks.end() && current->second != member.disk;
}

Configuration update_learners(const Configuration& configuration, const MembershipView& view) {
  Configuration next = configuration;
  std::erase_if(next.learners,
                [&](Member learner) { return is_member_obsolete(configuration, view, learner); });
  for (const auto& [node, disk] : view.current_disks) {
    const Member member{node, disk};
    if (!next.has_member(member) && !is_member_obsolete(configuration, view, member)) {
      next.learners.push_back(member);
    }
  }
  return next;
}

// Prefers unhealthy voters, and takes the leader last.
std::optional<Member> find_removable_voter(const Configuration& configuration,
                                           const MembershipView& view) {
  const std::vector<Member>& voters = configuration.voters;
  if (voters.size() <= configuration.target_nodes.size()) return std::nullopt;
  const auto is_healthy = [&](Member voter) { return is_member_healthy(view, voter); };
  const size_t healthy_count = std::ranges::count_if(voters, is_healthy);
  std::optional<Member> removable;
  for (const Member voter : voters) {
    if (!is_member_obsolete(configuration, view, voter)) continue;
    if (!is_healthy(voter)) return voter;
    const bool keeps_quorum = healthy_count - 1 >= get_quorum_size(voters.size() - 1);
    if (keeps_quorum && (!removable || *removable == view.leader)) removable = voter;
  }
  return removable;
}

// Prefers a voter that is not obsolete.
std::optional<Member> find_successor(const Configuration& configuration,
                                     const MembershipView& view) {
  std::optional<Member> successor;
  for (const Member voter : configuration.voters) {
    if (!is_member_healthy(view, voter) ||
        std::ranges::count(configuration.outgoing_voters, voter) > 0)
      continue;
    if (!is_member_obsolete(configuration, view, voter)) return voter;
    if (configuration.is_transitional()) successor = voter;
  }
  return successor;
}

void promote_learner(Configuration& configuration, Member learner) {
  std::erase(configuration.learners, learner);
  configuration.voters.push_back(learner);
}

Configuration begin_transition(Configuration configuration, std::vector<Member> incoming_voters,
                               std::vector<Member> outgoing_voters) {
  for (const Member learner : incoming_voters) promote_learner(configuration, learner);
  configuration.incoming_voters = std::move(incoming_voters);
  configuration.outgoing_voters = std::move(outgoing_voters);
  return configuration;
}

// Every quorum of a transition is a quorum of its new voters, so it ends whatever has failed.
MembershipStep end_transition(Configuration configuration, const MembershipView& view) {
  if (std::ranges::count(configuration.outgoing_voters, view.leader) > 0) {
    return {.successor = find_successor(configuration, view)};
  }
  for (const Member voter : configuration.outgoing_voters) std::erase(configuration.voters, voter);
  configuration.incoming_voters.clear();
  configuration.outgoing_voters.clear();
  return {.configuration = std::move(configuration)};
}

// Returns the former disk of the learner's node, or else a voter outside the target nodes. Prefers
// unhealthy voters, and takes the leader last.
std::optional<Member> find_replaced_voter(const Configuration& configuration,
                                          const MembershipView& view, Member learner) {
  std::vector<Member> voters = configuration.voters;
  const auto former_disk = std::ranges::find(voters, learner.node, &Member::node);
  if (former_disk != voters.end()) return *former_disk;
  if (voters.size() < configuration.target_nodes.size()) return std::nullopt;
  std::erase_if(voters, [&](Member voter) {
    return std::ranges::binary_search(configuration.target_nodes, voter.node);
  });
  return std::ranges::min(voters, {}, [&](Member voter) {
    return std::pair(is_member_healthy(view, voter), voter == view.leader);
  });
}

// Returns nullopt if single steps pass through no even number of voters but the target's. Requires
// voters on distinct nodes.
std::optional<MembershipStep> plan_transition(const Configuration& configuration,
                                              const MembershipView& view) {
  std::vector<Member> learners = configuration.learners;
  std::erase_if(learners, [&](Member learner) { return !is_member_healthy(view, learner); });
  // Only the controller knows which learner is in the rack of which voter, so overlapping moves
  // finish together. A failed voter is replaced without waiting for that.
  std::vector<Member> obsolete_voters = configuration.voters;
  std::erase_if(obsolete_voters,
                [&](Member voter) { return !is_member_obsolete(configuration, view, voter); });
  if (obsolete_voters.size() > 1 &&
      configuration.voters.size() == configuration.target_nodes.size()) {
    if (learners.size() == obsolete_voters.size())
      return MembershipStep{begin_transition(configuration, learners, obsolete_voters)};
    if (std::ranges::all_of(obsolete_voters,
                            [&](Member voter) { return is_member_healthy(view, voter); }))
      return MembershipStep();
  }
  for (const Member learner : learners) {
    if (const std::optional<Member> voter = find_replaced_voter(configuration, view, learner)) {
      return MembershipStep{begin_transition(configuration, {learner}, {*voter})};
    }
  }
  const size_t voter_count = configuration.voters.size();
  const size_t target_count = configuration.target_nodes.size();
  // A sole voter tolerates no failure either, and a second one stores a second copy.
  if (voter_count % 2 == 0 || voter_count == 1) return std::nullopt;
  if (target_count >= voter_count + 2) {
    if (learners.size() < 2) return MembershipStep();
    return MembershipStep{begin_transition(configuration, {learners[0], learners[1]}, {})};
  }
  if (target_count + 2 > voter_count) return std::nullopt;
  Configuration remaining = configuration;
  std::vector<Member> outgoing_voters;
  while (outgoing_voters.size() < 2) {
    const std::optional<Member> voter = find_removable_voter(remaining, view);
    if (!voter) return MembershipStep();
    std::erase(remaining.voters, *voter);
    outgoing_voters.push_back(*voter);
  }
  return MembershipStep{begin_transition(configuration, {}, std::move(outgoing_voters))};
}

}  // namespace

MembershipStep plan_membership_step(const Configuration& configuration,
                                    const MembershipView& view) {
  Configuration next = update_learners(configuration, view);
  if (next != configuration) return {.configuration = std::move(next)};
  if (configuration.is_transitional()) return end_transition(std::move(next), view);

  // A log of release 0.3.0 can have two disks of one node as voters.
  // Election::lacks_only_replaced_disk requires that no other voter changes meanwhile.
  const auto shares_node = [&](Member voter) {
    return std::ranges::count(configuration.voters, voter.node, &Member::node) > 1;
  };
  if (std::ranges::any_of(configuration.voters, shares_node)) {
    const auto replaced = std::ranges::find_if(next.voters, [&](Member voter) {
      return shares_node(voter) && is_member_obsolete(configuration, view, voter) &&
             !is_member_healthy(view, voter);
    });
    if (replaced == next.voters.end()) return {};
    next.voters.erase(replaced);
    return {.configuration = std::move(next)};
  }

  if (!is_bug_planted("raft.skip_transitions")) {
    if (auto step = plan_transition(configuration, view)) return std::move(*step);
  }
  const std::optional<Member> removable = find_removable_voter(configuration, view);
  if (removable && *removable != view.leader) {
    std::erase(next.voters, *removable);
    return {.configuration = std::move(next)};
  }
  for (const Member learner : configuration.learners) {
    if (!is_member_healthy(view, learner)) continue;
    promote_learner(next, learner);
    return {.configuration = std::move(next)};
  }
  if (removable) return {.successor = find_successor(configuration, view)};
  return {};
}

}  // namespace reelfs::raft
