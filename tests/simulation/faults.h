// The catalog of faults. They may run the simulation. FaultInjector::heal_faults undoes them.
#pragma once

#include <set>
#include <span>
#include <string_view>

#include "simulation/simulated_cluster.h"

namespace reelfs::simulation {

// What a fault does to the cluster's ability to survive further faults, until it is healthy again.
enum class FaultImpact : uint8_t {
  kNone,
  // Replicas become unverified.
  kReboot,
  // A minority of the copies may lack acknowledged data.
  kDiskRollback,
  // Voters may be gone for good. Together with a reboot, that leaves shards waiting by design,
  // unless they have more voters than the cluster's replica_count.
  kDiskLoss,
};

// What the faults of one cycle remember about a node.
struct NodeFaultState {
  std::optional<DiskImage> backup;
  // Each injected error allows one exit whose message contains it.
  std::multiset<std::string_view> injected_errors;
  // Failed syncs and unmounts of its data disks since the last reload.
  size_t data_disk_failure_count = 0;
  bool had_corrupt_chunks = false;
  // The node may refuse its data directory, which the administrator then empties.
  bool may_be_corrupt = false;
  bool had_corrupt_rows = false;
};

struct FaultContext {
  [[nodiscard]] Random& get_random() const { return cluster.get_simulator().get_random(); }
  [[nodiscard]] SimulatedNetwork& get_network() const {
    return cluster.get_simulator().get_network();
  }
  // Returns `count` distinct random nodes.
  [[nodiscard]] std::vector<NodeId> choose_nodes(size_t count) const;
  [[nodiscard]] NodeId choose_node() const { return choose_nodes(1).front(); }
  [[nodiscard]] SimulatedHost& choose_host() const { return cluster.get_host(choose_node()); }
  // Returns nodes that are a minority of every shard.
  [[nodiscard]] std::vector<NodeId> choose_minority() const;
  // Returns as many nodes as a majority of a shard has.
  [[nodiscard]] std::vector<NodeId> choose_majority() const;
  // Blocks the links between `nodes` and the other nodes. Clients reach both sides.
  void partition_nodes(const std::vector<NodeId>& nodes) const;

  // Leaves `free_bytes` on a metadata disk or data disk.
  void fill_disk(SimulatedDisk& disk, uint64_t free_bytes);

  void heal_partitions() const;
  void wait_randomly(Duration maximum) const;
  [[nodiscard]] bool is_node_host(const SimulatedHost& host) const;

  SimulatedCluster& cluster;
  std::vector<SimulatedHost*> client_hosts;
  // Indexed by NodeId.
  std::vector<NodeFaultState> nodes;
  // Of every shard, unless a membership change is under way; then the lower count.
  size_t voter_count = 0;
  // Stays cut off when partitions heal.
  SimulatedHost* absent_client = nullptr;
  std::vector<const SimulatedDisk*> full_disks;
  // The data disks whose reads have failed at any time.
  std::vector<SimulatedDisk*> disks_with_read_errors;
  bool has_lost_frames = false;
  // Until the cluster is healthy again, a node or disk other than `retired_node` may be draining.
  bool has_requested_drain = false;
  // The node whose drain is not cancelled.
  std::optional<NodeId> retired_node;
  // Only the scrub, or a read, finds a corrupt chunk.
  bool has_unscrubbed_damage = false;
};

struct Fault {
  std::string_view name;
  void (*inject_fault)(FaultContext& context);
  FaultImpact impact = FaultImpact::kNone;
  // Calls must return in time while this is the only fault.
  bool allows_service = false;
};

std::span<const Fault> get_faults();

}  // namespace reelfs::simulation
