#include "controller/placement/initial_map.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "controller/placement/group_placement.h"
#include "controller/placement/placement.h"
#include "controller/placement/voter_count.h"

namespace reelfs::controller {
namespace {

constexpr uint32_t kMaximumLaneCount = 64;
constexpr uint32_t kMaximumSetsPerNode = 64;

Status check_range(std::string_view name, uint64_t value, uint64_t maximum) {
  if (value >= 1 && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {}, but must be from 1 to {}", name, value,
                    maximum);
}

Status check_specification(const ClusterSpecification& specification) {
  const size_t node_count = specification.nodes.size();
  RETURN_IF_ERROR(check_range("the number of nodes", node_count, kMaximumNodeCount));
  RETURN_IF_ERROR(
      check_range("metadata_lane_count", specification.metadata_lane_count, kMaximumLaneCount));
  RETURN_IF_ERROR(check_range("data_lane_count", specification.data_lane_count, kMaximumLaneCount));
  RETURN_IF_ERROR(
      check_range("shards_per_node", specification.shards_per_node, kMaximumSetsPerNode));
  RETURN_IF_ERROR(check_range("chunk_groups_per_node", specification.chunk_groups_per_node,
                              kMaximumSetsPerNode));
  const uint16_t replica_count = specification.replica_count;
  if ((replica_count != 1 && replica_count != 3 && replica_count != 5) ||
      replica_count > node_count) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "replica_count is {}, but must be 1, 3 or 5 and at most the number of nodes, {}",
        replica_count, node_count);
  }
  if (specification.secret == HashKey{}) {
    return make_error(ErrorCode::kInvalidArgument, "secret is not set");
  }
  std::set<std::string_view> addresses;
  for (const NodeSpecification& node : specification.nodes) {
    RETURN_IF_ERROR(check_node_address(node.address));
    if (!addresses.insert(node.address).second) {
      return make_error(ErrorCode::kInvalidArgument, "two nodes have the address {}", node.address);
    }
  }
  return {};
}

// Never returns 0, which means "none" in ids.
uint64_t derive_number(const HashKey& secret, std::string_view purpose, uint64_t index = 0) {
  return std::max<uint64_t>(compute_keyed_hash(secret, fmt::format("{} {}", purpose, index)), 1);
}

HashKey derive_key(const HashKey& secret, std::string_view purpose) {
  HashKey key;
  for (size_t index = 0; index < key.size(); ++index) {
    key[index] = static_cast<uint8_t>(derive_number(secret, purpose, index));
  }
  return key;
}

// Orders the nodes so that those of each failure domain are evenly spaced.
std::vector<NodeId> arrange_ring(const std::vector<NodeInfo>& nodes) {
  const std::vector<uint32_t> domains = number_failure_domains(nodes, DomainLevel::kOuter);
  std::map<uint32_t, std::vector<NodeId>> nodes_by_domain;
  for (const NodeInfo& node : nodes) nodes_by_domain[domains[node.id.value]].push_back(node.id);
  std::multimap<double, NodeId> positions;
  for (const auto& [domain, members] : nodes_by_domain) {
    for (size_t index = 0; index < members.size(); ++index) {
      positions.emplace(static_cast<double>(2 * index + 1) / static_cast<double>(members.size()),
                        members[index]);
    }
  }
  std::vector<NodeId> ring;
  ring.reserve(nodes.size());
  for (const auto& [position, node] : positions) ring.push_back(node);
  return ring;
}

// Returns one copyset per node: the node, then its nearest successors in other failure domains.
std::vector<std::vector<NodeId>> create_copysets(const ClusterMap& map) {
  const std::vector<NodeId> ring = arrange_ring(map.nodes);
  const Placement placement(map.nodes);
  const size_t voter_count = choose_voter_count(map);
  std::vector<std::vector<NodeId>> copysets(ring.size());
  for (size_t first = 0; first < ring.size(); ++first) {
    std::vector<NodeId>& copyset = copysets[first];
    for (size_t conflict_limit = 0; copyset.size() < voter_count; ++conflict_limit) {
      for (size_t step = 0; step < ring.size() && copyset.size() < voter_count; ++step) {
        const NodeId node = ring[(first + step) % ring.size()];
        if (std::ranges::count(copyset, node) == 0 &&
            placement.count_domain_conflicts(node, copyset) <= conflict_limit) {
          copyset.push_back(node);
        }
      }
    }
  }
  return copysets;
}

void place_shards(const HashKey& secret, ClusterMap& map) {
  const std::vector<std::vector<NodeId>> copysets = create_copysets(map);
  const auto create_shard = [&](ShardId id, const std::vector<NodeId>& replicas) {
    ShardInfo shard{.id = id, .replicas = replicas, .accepts_directories = id != kControllerShard};
    for (const NodeId node : replicas) {
      shard.initial_disks.emplace_back(derive_number(secret, "disk", node.value));
    }
    return shard;
  };
  // Consecutive shards have different leaders and lanes. The pairs of leader and lane would repeat
  // after `period` shards, so each period shifts the leaders by one.
  const size_t node_count = map.nodes.size();
  const size_t period = std::lcm(node_count, size_t{map.metadata_lane_count});
  for (uint32_t id = 0; id < node_count * map.shards_per_node; ++id) {
    map.shards.push_back(create_shard(ShardId(id), copysets[(id + id / period) % node_count]));
  }
  map.controller = create_shard(kControllerShard, copysets.back());
  map.session_shard_count = std::min<uint32_t>(
      map.shards.size(),
      std::clamp<uint32_t>(node_count, kMinimumSessionShardCount, kMaximumSessionShardCount));
}

void place_chunk_groups(ClusterMap& map) {
  // The sizes of the disks are unknown until the nodes report them.
  constexpr uint64_t kAssumedDiskBytes = uint64_t{1} << 40;
  const NodeStatus status{.disk_usage = {kAssumedDiskBytes, kAssumedDiskBytes}};
  const TargetTable targets(map, std::vector(map.nodes.size(), &status));
  const ErasurePolicy policy(map);
  for (const StorageClass storage_class :
       {StorageClass::kFlashReplicated, StorageClass::kBulkEncoded}) {
    GroupPlacement placement(map, targets, policy, storage_class, {});
    for (size_t count = placement.count_missing_groups(); count > 0; --count) placement.add_group();
  }
}

}  // namespace

Status check_node_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos || colon == 0 || colon + 1 == address.size() ||
      address.find_first_not_of("0123456789", colon + 1) != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "node address '{}' is not of the form host:port",
                      address);
  }
  return {};
}

Result<ClusterMap> create_initial_map(const ClusterSpecification& specification) {
  RETURN_IF_ERROR(check_specification(specification));
  ClusterMap map;
  map.version = MapVersion(1);
  map.cluster_id = ClusterId(derive_number(specification.secret, "cluster"));
  map.name_hash_key = derive_key(specification.secret, "name hash key");
  map.token_key = derive_key(specification.secret, "token key");
  map.metadata_lane_count = specification.metadata_lane_count;
  map.data_lane_count = specification.data_lane_count;
  map.feature_version = specification.feature_version;
  map.has_link_directories = map.feature_version >= kFeatureVersion4;
  if (map.feature_version >= kFeatureVersion5) {
    map.usage_generation = map.counted_usage_generation = 1;
    map.name_hash_version = NameHashVersion::kCaseFolded;
  }
  map.erasure_code = specification.erasure_code;
  map.replica_count = specification.replica_count;
  map.shards_per_node = specification.shards_per_node;
  map.chunk_groups_per_node = specification.chunk_groups_per_node;
  for (const NodeSpecification& node : specification.nodes) {
    map.nodes.push_back({NodeId(map.nodes.size()), node.address, node.failure_domain});
  }
  for (const Export& entry : specification.exports) RETURN_IF_ERROR(add_export(map.exports, entry));
  place_shards(specification.secret, map);
  place_chunk_groups(map);
  return map;
}

}  // namespace reelfs::controller
