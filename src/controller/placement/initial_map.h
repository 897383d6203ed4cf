#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "topology/cluster_map.h"

namespace reelfs::controller {

inline constexpr uint32_t kMaximumNodeCount = 4096;
// Between these counts, each node leads one home shard, which logs the opens of NFS clients.
inline constexpr uint32_t kMinimumSessionShardCount = 16;
inline constexpr uint32_t kMaximumSessionShardCount = 64;

struct NodeSpecification {
  // "host:port", as the other nodes and the clients reach it.
  std::string address;
  // Nodes that can fail together, as "rack" or "rack/host". Empty: the node is its own domain.
  std::string failure_domain;
};

// What an administrator decides when creating a cluster.
struct ClusterSpecification {
  // From Process::generate_secret. The cluster's identity and keys derive from it.
  HashKey secret{};
  // The index is the NodeId.
  std::vector<NodeSpecification> nodes;
  // 1, 3 or 5, and at most the number of nodes.
  uint16_t replica_count = 3;
  uint16_t metadata_lane_count = 2;
  uint16_t data_lane_count = 1;
  // The number of shards that each node leads.
  uint32_t shards_per_node = 8;
  // The cluster has this many chunk groups of a storage class for each disk of that class.
  uint32_t chunk_groups_per_node = 8;
  std::vector<Export> exports;
  // Tests start with a lower version, which the controller then raises.
  FeatureVersion feature_version = kNewestFeatureVersion;
  // Tests use it for narrow codes on few nodes.
  std::optional<ErasureCode> erasure_code;
};

// Fails with kInvalidArgument unless `address` has the form host:port.
Status check_node_address(const std::string& address);

// Returns the first map of a cluster, or kInvalidArgument naming the field. The result depends only
// on `specification`, so each machine can compute it for itself.
Result<ClusterMap> create_initial_map(const ClusterSpecification& specification);

}  // namespace reelfs::controller
