#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "failover/host_network.h"
#include "topology/cluster_map.h"

namespace reelfs::failover {

// Which nodes may hold which address. It is a function of the map alone, so nodes agree on it
// without communication. Adjacent nodes are in different failure domains where that is possible.
// Of several nodes on one host, only the first takes part, because it has the NFS port.
class Ring {
 public:
  static constexpr size_t kMaximumSuccessorCount = 4;

  explicit Ring(const ClusterMap& map);

  // In order of preference: the home node and its successors. Consecutive addresses have
  // consecutive homes, and the addresses of one home prefer different successors.
  [[nodiscard]] std::vector<NodeId> list_candidates(Ipv4Address address) const;
  // The first node from the home of `address` on that is not silent. It holds the address if no
  // candidate runs.
  [[nodiscard]] std::optional<NodeId> find_first_running_node(
      Ipv4Address address, const std::function<bool(NodeId)>& is_node_silent) const;
  // The other nodes that can be candidates together with `node`.
  [[nodiscard]] std::vector<NodeId> list_neighbors(NodeId node) const;

  friend bool operator==(const Ring&, const Ring&) = default;

 private:
  std::vector<NodeId> nodes_;
};

}  // namespace reelfs::failover
