#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "chunk/options.h"
#include "controller/options.h"
#include "failover/options.h"
#include "gateway/access/group_resolver.h"
#include "metadata/options.h"
#include "nfs/owner_names.h"
#include "rpc/endpoint.h"
#include "runtime/process_memory.h"
#include "runtime/record_network.h"
#include "storage/node_storage.h"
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
  std::function<Result<std::unique_ptr<storage::KeyValueStore>>(DiskMonitor&)> open_store;

  // The directories of the data disks; see format_data_disk.
  std::vector<std::string> data_disks;
  // Like open_store, for kIndexDirectory. Required with data disks, whose indexes it holds.
  std::function<Result<std::unique_ptr<storage::KeyValueStore>>(DiskMonitor&)> open_index_store;
  // Like open_store, for an element of data_disks that is the former data directory of a node.
  std::function<Result<std::unique_ptr<storage::KeyValueStore>>(const std::string&, Disk&)>
      open_former_store;
  // The node's memory. Pass the same value to open_rocksdb_store.
  size_t cache_bytes = storage::kDefaultCacheBytes;
  // If set, the caches are resized to keep the whole process within cache_bytes. That requires a
  // store with a block cache, and a process that runs nothing else.
  std::shared_ptr<ProcessMemory> process_memory;
  Duration write_back_delay = storage::StorageOptions().write_back_delay;
  raft::LogOptions log;
  chunk::ChunkOptions chunks;
  metadata::Options metadata;
  // An RPC fails when its peer has been silent for this long.
  Duration silence_timeout = rpc::Endpoint::Options().silence_timeout;
  // The unit of Raft's timeouts. A leader is replaced after 10 ticks of silence.
  Duration tick_interval = 50ms;
  // A shard's preferred replica gets the leadership back after it has kept up for this long.
  Duration leadership_return_delay = 5s;
  controller::ControllerOptions controller;
  // Where the node listens for NFS clients. Unless it is empty, create_record_network is required.
  std::vector<std::string> nfs_addresses;
  std::function<std::unique_ptr<RecordNetwork>()> create_record_network;
  gateway::GroupLookup look_up_groups = gateway::look_up_system_groups;
  nfs::OwnerLookup look_up_owner = nfs::look_up_system_owner;
  failover::Options failover;
};

inline constexpr const char* kStoreDirectory = "store";
inline constexpr const char* kIndexDirectory = "index";

// Fails with kInvalidArgument, naming the field.
Status check_node_options(const NodeOptions& options);
// Checks that `map` contains the node that `options` describe. Fails with kNotFound if the node may
// be in a later version, and otherwise with kInvalidArgument.
Status check_membership(const ClusterMap& map, const NodeOptions& options);

}  // namespace reelfs::server
