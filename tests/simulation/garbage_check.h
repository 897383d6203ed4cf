#pragma once

#include "simulation/simulated_cluster.h"

namespace reelfs::simulation {

// Lists the chunks of every disk that serves, and asks their shards about them.
class GarbageCheck {
 public:
  explicit GarbageCheck(SimulatedCluster& cluster);

  // Fails if a stored chunk is not referenced, or if that could not be determined.
  Status check_chunks_are_referenced();
  // When a check first found the oldest unreferenced chunk that may still be stored.
  [[nodiscard]] Duration get_oldest_discovery_time() const { return oldest_discovery_time_; }

 private:
  SimulatedCluster& cluster_;
  SimulatedProcess& process_;
  rpc::Endpoint& endpoint_;
  std::map<chunk::ChunkId, Duration> discovery_times_;
  Duration oldest_discovery_time_ = cluster_.get_simulator().get_time();
};

}  // namespace reelfs::simulation
