#include "controller/capacity/capacity.h"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <set>

#include "controller/placement/placement.h"
#include "topology/erasure_policy.h"

namespace reelfs::controller {
namespace {

// Nodes that share a file system get equal parts of it. Each has already divided it among its own
// data disks. If all share one, it also needs space for the copies of the absent nodes.
std::map<NodeId, uint64_t> sum_node_bytes(const TargetTable& targets, StorageClass storage_class,
                                          uint64_t TargetStatus::* byte_count,
                                          size_t replica_count) {
  std::map<uint64_t, std::map<NodeId, uint64_t>> bytes_by_file_system;
  for (const TargetStatus& status : targets.list_targets()) {
    if (status.is_alive && status.state == NodeState::kActive && status.stores_class(storage_class))
      bytes_by_file_system[status.file_system_id][status.target.node] += status.*byte_count;
  }
  std::map<NodeId, uint64_t> node_bytes;
  for (const auto& [file_system_id, nodes] : bytes_by_file_system) {
    const bool is_shared_by_all = bytes_by_file_system.size() == 1 && nodes.size() > 1;
    const size_t part_count = std::max(nodes.size(), is_shared_by_all ? replica_count : 1);
    for (const auto& [node, bytes] : nodes)
      node_bytes[node] += file_system_id == 0 ? bytes : bytes / part_count;
  }
  return node_bytes;
}

// The space of each node, by outer and inner failure domain. Placement spreads the copies of a
// chunk as evenly as possible over the domains of both levels, and gives a node at most one. The
// fragments of a stripe are limited by the failures that it must survive.
class DomainSpace {
 public:
  // Counts `byte_count` of the active disks of `storage_class`. Without `code`, they store copies.
  DomainSpace(const ClusterMap& map, const TargetTable& targets, StorageClass storage_class,
              uint64_t TargetStatus::* byte_count, std::optional<ErasureCode> code = std::nullopt,
              std::optional<uint32_t> omitted_rack = std::nullopt) {
    const std::vector<uint32_t> outer = number_failure_domains(map.nodes, DomainLevel::kOuter);
    const std::vector<uint32_t> inner = number_failure_domains(map.nodes, DomainLevel::kInner);
    std::map<NodeId, uint64_t> node_bytes =
        sum_node_bytes(targets, storage_class, byte_count, map.replica_count);
    std::erase_if(node_bytes,
                  [&](const auto& entry) { return outer[entry.first.value] == omitted_rack; });
    uint64_t inner_domain_count = 0;
    for (const auto& [node, bytes] : node_bytes) {
      std::vector<uint64_t>& nodes = domains_[outer[node.value]][inner[node.value]];
      if (nodes.empty()) ++inner_domain_count;
      nodes.push_back(bytes);
      byte_count_ += bytes;
    }
    if (domains_.empty()) return;
    // With fewer nodes than replica_count, a majority of the copies is written.
    member_count_ = code ? code->get_fragment_count()
                         : std::min<uint64_t>(map.replica_count, node_bytes.size());
    outer_limit_ = (member_count_ + domains_.size() - 1) / domains_.size();
    inner_limit_ = (member_count_ + inner_domain_count - 1) / inner_domain_count;
    if (!code) {
      raise_copy_limits();
      return;
    }
    data_member_count_ = code->data_count;
    if (domains_.size() > 1) outer_limit_ = code->parity_count;
    inner_limit_ = std::min<uint64_t>(inner_limit_, code->parity_count / (map.replica_count - 1));
    node_limit_ = inner_limit_;
  }

  // True if `copy_count` copies can be on different machines, and in more than one rack.
  [[nodiscard]] bool can_spread_copies(size_t copy_count) const {
    return domains_.size() > 1 && member_count_ == copy_count && inner_limit_ == 1;
  }

  // Returns the largest size of files that fit.
  [[nodiscard]] uint64_t find_storable_bytes() const {
    return find_member_bytes() * data_member_count_;
  }

  // Returns the outer domains that cannot take their largest share of more than the storable bytes.
  [[nodiscard]] std::vector<uint32_t> list_limiting_domains() const {
    const uint64_t member_bytes = find_member_bytes() + 1;
    std::vector<uint32_t> limiting_domains;
    for (const auto& [domain, inner_domains] : domains_) {
      if (sum_usable_bytes(inner_domains, member_bytes) < outer_limit_ * member_bytes)
        limiting_domains.push_back(domain);
    }
    return limiting_domains;
  }

 private:
  using InnerDomains = std::map<uint32_t, std::vector<uint64_t>>;

  // A domain with too few nodes for its share of the copies leaves the rest to the others.
  void raise_copy_limits() {
    while (count_placeable_copies(member_count_) < member_count_) ++inner_limit_;
    while (count_placeable_copies(outer_limit_) < member_count_) ++outer_limit_;
  }

  [[nodiscard]] uint64_t count_placeable_copies(uint64_t outer_limit) const {
    uint64_t copy_count = 0;
    for (const auto& [outer_domain, inner_domains] : domains_) {
      uint64_t domain_copy_count = 0;
      for (const auto& [inner_domain, nodes] : inner_domains)
        domain_copy_count += std::min<uint64_t>(nodes.size(), inner_limit_);
      copy_count += std::min(domain_copy_count, outer_limit);
    }
    return copy_count;
  }

  // Returns the most bytes that fit for each member index.
  [[nodiscard]] uint64_t find_member_bytes() const {
    uint64_t lower_bound = 0;
    uint64_t upper_bound = byte_count_ / member_count_;
    while (lower_bound < upper_bound) {
      const uint64_t member_bytes = std::midpoint(upper_bound, lower_bound);
      uint64_t usable_bytes = 0;
      for (const auto& [domain, inner_domains] : domains_) {
        usable_bytes +=
            std::min(sum_usable_bytes(inner_domains, member_bytes), outer_limit_ * member_bytes);
      }
      if (usable_bytes >= member_count_ * member_bytes) {
        lower_bound = member_bytes;
      } else {
        upper_bound = member_bytes - 1;
      }
    }
    return lower_bound;
  }

  [[nodiscard]] uint64_t sum_usable_bytes(const InnerDomains& inner_domains,
                                          uint64_t member_bytes) const {
    uint64_t sum = 0;
    for (const auto& [domain, nodes] : inner_domains) {
      uint64_t domain_bytes = 0;
      for (const uint64_t node_bytes : nodes)
        domain_bytes += std::min(node_bytes, node_limit_ * member_bytes);
      sum += std::min(domain_bytes, inner_limit_ * member_bytes);
    }
    return sum;
  }

  std::map<uint32_t, InnerDomains> domains_;
  uint64_t byte_count_ = 0;
  uint64_t member_count_ = 1;
  uint64_t data_member_count_ = 1;
  // The most members of one group in a domain and on a node.
  uint64_t outer_limit_ = 1;
  uint64_t inner_limit_ = 1;
  uint64_t node_limit_ = 1;
};

// Returns the space of the layout that stores most. Writers use copies when no stripe fits.
DomainSpace find_bulk_space(const ClusterMap& map, const TargetTable& targets,
                            uint64_t TargetStatus::* byte_count) {
  const bool has_bulk_disk = std::ranges::any_of(targets.list_targets(), [](const auto& status) {
    return status.is_alive && status.state == NodeState::kActive && status.stores_bulk_data;
  });
  if (!has_bulk_disk) return {map, targets, StorageClass::kFlashReplicated, byte_count};
  const DomainSpace copies(map, targets, StorageClass::kBulkReplicated, byte_count);
  const DomainSpace stripes(map, targets, StorageClass::kBulkEncoded, byte_count,
                            ErasurePolicy(map).get_code());
  return std::ranges::max(copies, stripes, {}, &DomainSpace::find_storable_bytes);
}

// Returns the size of the files whose copies fit without a rack in which a data disk is absent.
// Otherwise the loss of a part of a rack could stop the writes that survive the loss of all of it.
uint64_t find_bytes_without_incomplete_rack(const ClusterMap& map, const TargetTable& targets,
                                            uint64_t TargetStatus::* byte_count) {
  const std::vector<uint32_t> racks = number_failure_domains(map.nodes, DomainLevel::kOuter);
  std::set<uint32_t> serving_racks;
  std::set<uint32_t> incomplete_racks;
  for (const TargetStatus& status : targets.list_targets()) {
    if (status.is_alive && status.state == NodeState::kActive)
      serving_racks.insert(racks[status.target.node.value]);
    if (status.target.disk != kMetadataDisk && status.state != NodeState::kRemoved &&
        (!status.is_alive || status.is_lost())) {
      incomplete_racks.insert(racks[status.target.node.value]);
    }
  }
  // With more racks than copies, no single rack is required.
  if (serving_racks.size() > map.replica_count) return 0;
  uint64_t storable_bytes = 0;
  for (const uint32_t rack : incomplete_racks) {
    const DomainSpace space(map, targets, StorageClass::kBulkReplicated, byte_count, std::nullopt,
                            rack);
    if (space.can_spread_copies(map.replica_count))
      storable_bytes = std::max(storable_bytes, space.find_storable_bytes());
  }
  return storable_bytes;
}

// Returns the most that one group of copies with a failed data disk still takes. Writers store
// those on a majority, as they do while the whole machine is down.
uint64_t find_bytes_of_degraded_group(const ClusterMap& map, const TargetTable& targets) {
  uint64_t largest_bytes = 0;
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    if (group.storage_class != StorageClass::kBulkReplicated || group.is_closed) continue;
    size_t alive_count = 0;
    uint64_t writable_bytes = UINT64_MAX;
    for (size_t index = 0; index < group.members.size(); ++index) {
      const TargetStatus& status = targets.get_status(group.get_member_target(index));
      if (status.has_failed()) continue;
      ++alive_count;
      writable_bytes = std::min(writable_bytes, status.writable_bytes);
    }
    if (alive_count < group.members.size() && 2 * alive_count > group.members.size())
      largest_bytes = std::max(largest_bytes, writable_bytes);
  }
  return largest_bytes;
}

// True if a disk that is low on space has a voter that can be neither dropped nor moved. New data
// would then use that disk's margin, however much space the other disks have together.
bool has_immovable_voter(const ClusterMap& map, const TargetTable& targets) {
  const auto must_leave = [&](NodeId node) {
    const TargetStatus& status = targets.get_status({node, kMetadataDisk});
    return status.is_full() && !status.evacuated_replicas.empty();
  };
  const auto is_immovable = [&](NodeId source, const ReplicaStatus& replica) {
    const ShardInfo* shard = map.find_shard(replica.group.shard);
    if (shard == nullptr || std::ranges::count(shard->replicas, source) == 0 ||
        std::ranges::count_if(shard->replicas, std::not_fn(must_leave)) >= map.replica_count) {
      return false;
    }
    return std::ranges::none_of(map.nodes, [&](const NodeInfo& node) {
      const TargetStatus& status = targets.get_status({node.id, kMetadataDisk});
      return status.state == NodeState::kActive &&
             (!status.is_alive || status.writable_bytes > replica.byte_count) &&
             std::ranges::count(shard->replicas, node.id) == 0;
    });
  };
  return std::ranges::any_of(map.nodes, [&](const NodeInfo& node) {
    return must_leave(node.id) &&
           std::ranges::any_of(targets.get_status({node.id, kMetadataDisk}).evacuated_replicas,
                               std::bind_front(is_immovable, node.id));
  });
}

// Returns the limit at which the space of a full node lasts until its voters are moved or dropped.
// It refuses no change. The node's own rates apply below its margin, where dropping begins. They
// end when it is out of space, so that a disk that another program has filled stalls nothing.
WriteLimit compute_evacuation_limit(const NodeStatus& status) {
  constexpr uint64_t kDiskFillSeconds = 128;
  constexpr uint64_t kMinimumBytesPerSecond = uint64_t{256} << 10;
  const uint64_t rate =
      std::max(status.disk_usage.total_bytes / kDiskFillSeconds, kMinimumBytesPerSecond) /
      status.replicas.size();
  WriteLimit limit{.shard_bytes_per_second = rate, .active_shard_bytes_per_second = rate};
  if (status.write_limit.is_below_margin && !status.is_out_of_space) {
    limit.restrict_to(
        {.shard_bytes_per_second = status.write_limit.shard_bytes_per_second,
         .active_shard_bytes_per_second = status.write_limit.active_shard_bytes_per_second});
  }
  return limit;
}

uint64_t compute_uniform_capacity(ClusterMap map) {
  const NodeStatus status{.disk_usage = {.total_bytes = uint64_t{1} << 30}};
  for (NodeInfo& node : map.nodes) node.data_disks.clear();
  map.chunk_groups.clear();
  return compute_capacity(map, std::vector(map.nodes.size(), &status)).total_bytes;
}

}  // namespace

bool is_nearly_full(const NodeStatus& status) {
  return get_writable_bytes(status) <= status.disk_usage.total_bytes / kNearlyFullDivisor;
}

bool has_space_for_copies(const ClusterMap& map, const TargetTable& targets,
                          StorageClass storage_class) {
  return DomainSpace(map, targets, storage_class, &TargetStatus::writable_bytes)
                 .find_storable_bytes() > 0 ||
         (storage_class == StorageClass::kBulkReplicated &&
          find_bytes_without_incomplete_rack(map, targets, &TargetStatus::writable_bytes) > 0);
}

ClusterCapacity compute_capacity(const ClusterMap& map,
                                 std::span<const NodeStatus* const> statuses) {
  return compute_capacity(map, TargetTable(map, statuses));
}

ClusterCapacity compute_capacity(const ClusterMap& map, const TargetTable& targets) {
  const DomainSpace flash(map, targets, StorageClass::kFlashReplicated,
                          &TargetStatus::writable_bytes);
  const DomainSpace available = flash.find_storable_bytes() == 0
                                    ? flash
                                    : find_bulk_space(map, targets, &TargetStatus::writable_bytes);
  ClusterCapacity capacity{
      find_bulk_space(map, targets, &TargetStatus::total_bytes).find_storable_bytes(),
      available.find_storable_bytes()};
  const uint64_t degraded_bytes =
      std::max(find_bytes_without_incomplete_rack(map, targets, &TargetStatus::writable_bytes),
               find_bytes_of_degraded_group(map, targets));
  if (degraded_bytes > capacity.available_bytes && flash.find_storable_bytes() > 0) {
    capacity.available_bytes = degraded_bytes;
    capacity.total_bytes =
        std::max({capacity.total_bytes, degraded_bytes,
                  find_bytes_without_incomplete_rack(map, targets, &TargetStatus::total_bytes)});
  }
  if (has_immovable_voter(map, targets)) capacity.available_bytes = 0;
  // The number of a domain is the id of its first node.
  for (const uint32_t domain : available.list_limiting_domains()) {
    const std::string& name = map.nodes[domain].failure_domain;
    if (!name.empty())
      capacity.limiting_domains.push_back(name.substr(0, name.find(kDomainSeparator)));
  }
  std::ranges::sort(capacity.limiting_domains);
  return capacity;
}

ClusterCapacity compute_metadata_capacity(const ClusterMap& map, const TargetTable& targets) {
  const auto count_bytes = [&](uint64_t TargetStatus::* byte_count) {
    return DomainSpace(map, targets, StorageClass::kFlashReplicated, byte_count)
        .find_storable_bytes();
  };
  return {count_bytes(&TargetStatus::total_bytes), count_bytes(&TargetStatus::writable_bytes)};
}

WriteLimit compute_write_limit(const ClusterMap& map, const TargetTable& targets,
                               std::span<const NodeStatus* const> statuses) {
  const bool can_move_replicas = has_space_for_copies(map, targets, StorageClass::kFlashReplicated);
  WriteLimit limit;
  for (const NodeStatus* status : statuses) {
    if (status == nullptr || status->replicas.empty()) continue;
    limit.restrict_to(can_move_replicas && get_writable_bytes(*status) == 0
                          ? compute_evacuation_limit(*status)
                          : status->write_limit);
  }
  return limit;
}

bool leaves_space_for_writes(const ClusterMap& map, const TargetTable& current,
                             const TargetTable& forecast) {
  using ByteCount = uint64_t TargetStatus::*;
  const auto leaves_space = [&](const auto& count_bytes) {
    return count_bytes(forecast, &TargetStatus::writable_bytes) >=
           std::min(2 * count_bytes(forecast, &TargetStatus::total_bytes) / kNearlyFullDivisor,
                    count_bytes(current, &TargetStatus::writable_bytes) / 2);
  };
  const auto count_flash_bytes = [&](const TargetTable& targets, ByteCount byte_count) {
    return DomainSpace(map, targets, StorageClass::kFlashReplicated, byte_count)
        .find_storable_bytes();
  };
  const auto count_spread_bytes = [&](const TargetTable& targets, ByteCount byte_count) {
    return find_bulk_space(map, targets, byte_count).find_storable_bytes();
  };
  const auto count_bulk_bytes = [&](const TargetTable& targets, ByteCount byte_count) {
    return std::max(count_spread_bytes(targets, byte_count),
                    find_bytes_without_incomplete_rack(map, targets, byte_count));
  };
  return leaves_space(count_flash_bytes) && leaves_space(count_spread_bytes) &&
         leaves_space(count_bulk_bytes);
}

Status check_capacity_with_node(ClusterMap map, const std::string& failure_domain) {
  constexpr uint64_t kMinimumPercent = 90;
  const uint64_t old_capacity = compute_uniform_capacity(map);
  const NodeId node(map.nodes.size());
  map.nodes.push_back({.id = node, .failure_domain = failure_domain});
  const uint64_t new_capacity = compute_uniform_capacity(map);
  const std::vector<uint32_t> racks = number_failure_domains(map.nodes, DomainLevel::kOuter);
  const bool has_rack = std::ranges::any_of(map.nodes, [&](const NodeInfo& other) {
    return other.id != node && racks[other.id.value] == racks.back() &&
           (other.state == NodeState::kActive || other.state == NodeState::kDead);
  });
  if (has_rack || 100 * new_capacity >= kMinimumPercent * old_capacity) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the failure domain '{}' starts a new rack, which limits the cluster to about "
                    "{}% of its present capacity; name an existing rack, or pass --new-rack and "
                    "add the rack's other machines at once",
                    failure_domain, 100 * new_capacity / old_capacity);
}

}  // namespace reelfs::controller
