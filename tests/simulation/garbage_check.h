#pragma once

#include "simulation/simulated_cluster.h"

namespace reelfs::simulation {

// Lists the chunks of every disk that serves, and asks their shards about them.
class GarbageCheck {
 public:
  explicit GarbageCheck(SimulatedCluster& cluster);

  // Fails if a stored chunk is not referenced, or if that could not be determined.
  Status check_chunks_are_referenced();

 private:
  SimulatedCluster& cluster_;
  SimulatedProcess& process_;
  rpc::Endpoint& endpoint_;
};

}  // namespace reelfs::simulation
