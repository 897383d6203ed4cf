#include "controller/placement/voter_count.h"

#include <map>
#include <set>

#include "controller/placement/placement.h"

namespace reelfs::controller {

size_t choose_voter_count(const ClusterMap& map) {
  constexpr size_t kDefaultReplicaCount = 3;
  constexpr size_t kPreferredVoterCount = 5;
  if (map.replica_count != kDefaultReplicaCount) return map.replica_count;
  const std::vector<uint32_t> racks = number_failure_domains(map.nodes, DomainLevel::kOuter);
  const std::vector<uint32_t> machines = number_failure_domains(map.nodes, DomainLevel::kInner);
  std::map<uint32_t, std::set<uint32_t>> machines_by_rack;
  for (const NodeInfo& node : map.nodes) {
    if (node.state != NodeState::kActive) continue;
    machines_by_rack[racks[node.id.value]].insert(machines[node.id.value]);
  }
  const size_t rack_limit = get_rack_limit(kPreferredVoterCount, machines_by_rack.size());
  size_t usable_machine_count = 0;
  for (const auto& [rack, rack_machines] : machines_by_rack) {
    usable_machine_count += std::min(rack_machines.size(), rack_limit);
  }
  return usable_machine_count >= kPreferredVoterCount ? kPreferredVoterCount : map.replica_count;
}

}  // namespace reelfs::controller
