#include "raft/core/membership.h"

#include <algorithm>

#include "raft/core/election.h"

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

std::optional<Member> find_remaining_voter(const Configuration& configuration,
                                           const MembershipView& view) {
  for (const Member voter : configuration.voters) {
    if (is_member_healthy(view, voter) && !is_member_obsolete(configuration, view, voter)) {
      return voter;
    }
  }
  return std::nullopt;
}

}  // namespace

MembershipStep plan_membership_step(const Configuration& configuration,
                                    const MembershipView& view) {
  Configuration next = update_learners(configuration, view);
  if (next != configuration) return {.configuration = std::move(next)};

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

  const std::optional<Member> removable = find_removable_voter(configuration, view);
  if (removable && *removable != view.leader) {
    std::erase(next.voters, *removable);
    return {.configuration = std::move(next)};
  }
  for (const Member learner : configuration.learners) {
    if (!is_member_healthy(view, learner)) continue;
    std::erase(next.learners, learner);
    next.voters.push_back(learner);
    return {.configuration = std::move(next)};
  }
  if (removable) return {.successor = find_remaining_voter(configuration, view)};
  return {};
}

}  // namespace reelfs::raft
