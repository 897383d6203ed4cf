// Chooses the steps that lead from a configuration to its target nodes. They avoid an even number
// of voters, of which one node or one rack could have half.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "raft/types.h"

namespace reelfs::raft {

struct MembershipView {
  Member leader;
  // The disks of the target nodes that are reachable now.
  std::map<NodeId, DiskId> current_disks;
  // The members, the leader included, that are reachable, verified and nearly up to date.
  std::vector<Member> healthy_members;
};

struct MembershipStep {
  // Begins or ends a transition, or differs from the current configuration in at most one voter.
  std::optional<Configuration> configuration;
  // Set if the leader is the next voter to be removed. A leader never removes itself.
  std::optional<Member> successor;
};

[[nodiscard]] MembershipStep plan_membership_step(const Configuration& configuration,
                                                  const MembershipView& view);

}  // namespace reelfs::raft
