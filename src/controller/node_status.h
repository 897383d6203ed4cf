// What a node reports about itself, to the controller and to administrators.
#pragma once

#include <cstdint>
#include <vector>

#include "raft/status.h"
#include "runtime/disk.h"
#include "topology/cluster_map.h"

namespace reelfs::controller {

struct ReplicaStatus {
  raft::GroupStatus group;
  // True if the replica leads and serves requests.
  bool is_serving = false;
  // Estimates.
  uint64_t byte_count = 0;
  uint64_t inode_count = 0;
};

struct ChunkCopyStatus {
  ChunkGroupId group;
  // The group's epoch to which `is_complete` refers.
  uint64_t epoch = 0;
  // False until the node has every chunk of the group.
  bool is_complete = false;
  uint64_t byte_count = 0;
};

struct NodeStatus {
  NodeId node;
  DiskId disk;
  MapVersion map_version;
  Duration uptime{};
  DiskUsage disk_usage;
  bool is_disk_stalled = false;
  bool is_low_on_space = false;
  // Ordered by shard.
  std::vector<ReplicaStatus> replicas;
  // Ordered by group.
  std::vector<ChunkCopyStatus> chunk_copies;
  // The requests that the node has handled since it started.
  uint64_t request_count = 0;
};

}  // namespace reelfs::controller
