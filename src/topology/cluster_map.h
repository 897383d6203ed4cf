// The controller's description of the cluster. Every node holds a recent copy.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/ids.h"

namespace reelfs {

using MapVersion = StrongId<struct MapVersionTag, uint64_t>;

struct NodeInfo {
  NodeId id;
  std::string address;
  std::string failure_domain;
};

struct ShardInfo {
  ShardId id;
  // The first replica is the preferred leader.
  std::vector<NodeId> replicas;
  bool accepts_directories = true;
};

struct ChunkGroupInfo {
  ChunkGroupId id;
  std::vector<NodeId> members;
};

struct ClusterMap {
  MapVersion version;
  // Keys of the directory name hash and of open tokens. They are never sent to clients.
  HashKey name_hash_key{};
  HashKey token_key{};
  uint16_t metadata_lane_count = 1;
  uint16_t data_lane_count = 1;
  // Shards 0 to session_shard_count - 1 are the home shards of sessions.
  uint32_t session_shard_count = 1;
  // Each vector is indexed by id.
  std::vector<NodeInfo> nodes;
  std::vector<ShardInfo> shards;
  std::vector<ChunkGroupInfo> chunk_groups;
  ShardInfo controller;

  // Returns nullptr for an unknown shard.
  [[nodiscard]] const ShardInfo* find_shard(ShardId shard) const {
    if (shard == kControllerShard) return &controller;
    return shard.value < shards.size() ? &shards[shard.value] : nullptr;
  }
  [[nodiscard]] LaneIndex get_lane(ShardId shard) const {
    return LaneIndex(shard.value % metadata_lane_count);
  }
};

// One lane's current map. Do not keep the reference across a suspension.
class ClusterMapHolder {
 public:
  explicit ClusterMapHolder(std::shared_ptr<const ClusterMap> map) : map_(std::move(map)) {}

  [[nodiscard]] const ClusterMap& get_map() const { return *map_; }
  void set_map(std::shared_ptr<const ClusterMap> map) { map_ = std::move(map); }

 private:
  std::shared_ptr<const ClusterMap> map_;
};

}  // namespace reelfs
