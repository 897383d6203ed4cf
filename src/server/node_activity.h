// The counters of a node, for monitoring. Unlike its status, they are collected only on request.
#pragma once

#include "chunk/client_counters.h"
#include "chunk/maintenance_counters.h"
#include "gateway/activity.h"

namespace reelfs::server {

struct NodeActivity {
  // The time at which the counters were read.
  Duration uptime{};
  gateway::Activity requests;
  chunk::MaintenanceCounters maintenance;
  uint64_t won_election_count = 0;
  // From any peer.
  std::map<MethodId, uint64_t> method_call_counts;
  chunk::ClientCounters chunk_client;
};

// To lane 0, from an administrator.
struct GetNodeActivityRequest {
  static constexpr MethodId kMethod{160};
  using Response = NodeActivity;
};

}  // namespace reelfs::server
