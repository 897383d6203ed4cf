#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "controller/options.h"
#include "storage/key_value_store.h"
#include "storage/memory_budget.h"
#include "topology/cluster_map.h"

namespace reelfs::server {

// The fields down to open_store are required.
struct NodeOptions {
  // ClusterMap::cluster_id. The node refuses a data directory or a seed of another cluster.
  ClusterId cluster_id;
  NodeId node;
  // The node's address in the cluster map.
  std::string address;
  // Nodes from which a node with an empty data directory fetches the map. May include `address`.
  std::vector<std::string> seed_addresses;
  // Calls storage::open_rocksdb_store, for the subdirectory kStoreDirectory of the data directory,
  // or storage::open_simulated_store.
  std::function<Result<std::unique_ptr<storage::KeyValueStore>>()> open_store;

  // Empty: listen on `address`.
  std::string listen_address;
  // Pass the same value to open_rocksdb_store.
  size_t cache_bytes = storage::kDefaultCacheBytes;
  // The unit of Raft's timeouts. A leader is replaced after 10 ticks of silence.
  Duration tick_interval = 50ms;
  // A shard's preferred replica gets the leadership back after it has kept up for this long.
  Duration leadership_return_delay = 5s;
  controller::ControllerOptions controller;
};

inline constexpr const char* kStoreDirectory = "store";

}  // namespace reelfs::server
