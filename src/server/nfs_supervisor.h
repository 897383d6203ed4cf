#pragma once

#include <optional>
#include <span>

#include "failover/address_manager.h"
#include "server/lane.h"

namespace reelfs::server {

// Sends the NFS clients elsewhere while the node has no quorum, and holds floating addresses while
// it has one. It runs on lane 0 of a node that already listens for NFS.
class NfsSupervisor {
 public:
  NfsSupervisor(NodeContext& context, std::span<LaneSlot> lanes);
  ~NfsSupervisor() { router_.get_endpoint().cancel_handlers(); }

 private:
  Task<> run_checks();
  Task<> check_quorum();
  Task<> run_leader_probes();
  // Returns true as soon as the leaders of `required_count` sampled shards have answered.
  Task<bool> probe_leaders(size_t required_count);
  Task<> update_address_manager();
  // Without `address` it closes those to the addresses that do not float.
  Task<> close_connections(std::optional<failover::Ipv4Address> address);

  NodeContext& context_;
  std::span<LaneSlot> lanes_;
  ShardRouter& router_;
  MapVersion map_version_;
  int failed_check_count_ = 0;
  bool reaches_leaders_ = true;
  std::optional<failover::AddressManager> address_manager_;
  TaskScope tasks_;
};

}  // namespace reelfs::server
