// Leases between shard leaders and gateways, which hold them on behalf of their clients.
#pragma once

#include <optional>
#include <vector>

#include "protocol/lease_operations.h"

namespace reelfs::metadata {

// One run of one gateway. A restarted gateway does not know its former clients.
struct LeaseBrokerAddress {
  NodeId node;
  LaneIndex lane;
  uint64_t incarnation = 0;

  friend auto operator<=>(const LeaseBrokerAddress&, const LeaseBrokerAddress&) = default;
};

struct PartitionLease {
  LeaseEpoch epoch;
  std::optional<Permissions> permissions;
  // From the home shard: the shards of the other partitions.
  std::vector<ShardId> other_shards;
};

template <LeaseScope kScope>
struct LeasePartitionRequest {
  static constexpr MethodId kMethod{kScope == LeaseScope::kContent ? 420 : 422};
  using Response = std::optional<PartitionLease>;

  InodeId directory;
  LeaseBrokerAddress broker;
};

// Succeeds when no client of the gateway uses a lease on `directory` that it requested earlier.
template <LeaseScope kScope>
struct RecallLeaseRequest {
  static constexpr MethodId kMethod{kScope == LeaseScope::kContent ? 421 : 423};
  using Response = rpc::Empty;

  InodeId directory;
  uint64_t incarnation = 0;
};

}  // namespace reelfs::metadata
