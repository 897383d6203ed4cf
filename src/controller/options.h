#pragma once

#include <cstdint>

#include "base/time.h"

namespace reelfs::controller {

struct ControllerOptions {
  // The period of node reports and of the controller's planning.
  Duration report_interval = 1s;
  // A node that is silent for this long has its replicas and chunks rebuilt on other nodes.
  Duration dead_node_timeout = 5min;
  // The number of shards that one node, and of large chunk groups that one disk, may receive at a
  // time.
  uint32_t maximum_moves_per_node = 2;
  // The period of request rate measurements.
  Duration load_interval = 10s;
  // The period of the latency measurements by which slow nodes are found.
  Duration latency_interval = 4s;
  // Shard requests per second and node. The weight of requests fades below this mean rate.
  uint64_t busy_node_request_rate = 2000;
  // New request rates are balanced only if the shards that one node leads, without the busiest,
  // have more requests per second than this. One lane saturates at 20,000 to 50,000.
  uint64_t overloaded_node_request_rate = 10'000;
  // A larger shard gets no new directories, and a new shard is added in its stead.
  uint64_t maximum_shard_bytes = uint64_t{16} << 30;
};

}  // namespace reelfs::controller
