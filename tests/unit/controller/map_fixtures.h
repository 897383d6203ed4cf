#pragma once

#include <set>

#include "controller/placement/initial_map.h"

namespace reelfs::controller {

// Consecutive nodes share a rack. `rack_size` 0 gives no failure domains.
inline ClusterSpecification make_specification(size_t node_count, size_t rack_size = 0) {
  ClusterSpecification specification{.secret = {1}};
  for (size_t index = 0; index < node_count; ++index) {
    specification.nodes.push_back({fmt::format("node{}:7000", index),
                                   rack_size == 0 ? "" : fmt::format("rack{}", index / rack_size)});
  }
  return specification;
}

struct NodeCounts {
  explicit NodeCounts(const ClusterMap& map)
      : leaders(map.nodes.size()), replicas(leaders), chunk_groups(leaders) {
    for (const ShardInfo& shard : map.shards) {
      ++leaders[shard.replicas.front().value];
      for (const NodeId node : shard.replicas) ++replicas[node.value];
    }
    for (const ChunkGroupInfo& group : map.chunk_groups) {
      if (group.is_encoded()) continue;
      for (const NodeId node : group.members) ++chunk_groups[node.value];
    }
  }

  // Indexed by NodeId.
  std::vector<int> leaders;
  std::vector<int> replicas;
  // Only the replicated ones.
  std::vector<int> chunk_groups;
};

inline size_t count_domains(const ClusterMap& map, const std::vector<NodeId>& nodes) {
  std::set<std::string> domains;
  for (const NodeId node : nodes) domains.insert(map.nodes[node.value].failure_domain);
  return domains.size();
}

}  // namespace reelfs::controller
