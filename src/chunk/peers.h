#pragma once

#include <map>
#include <span>
#include <vector>

#include "chunk/chunk_reference.h"
#include "rpc/endpoint.h"
#include "topology/cluster_map.h"

namespace reelfs::chunk {

// The lane that runs ChunkMaintenance.
inline LaneIndex get_maintenance_lane(const ClusterMap& map) {
  return LaneIndex(map.metadata_lane_count);
}

rpc::Channel& get_maintenance_channel(rpc::Endpoint& endpoint, const ClusterMap& map, NodeId node);

// An idle connection to a node that has rebooted fails at its next use. The second call, after the
// channel's reconnection delay, tells whether the node is reachable.
template <typename Request>
Task<Result<typename Request::Response>> call_with_one_retry(rpc::Channel& channel, Request request,
                                                             Duration timeout) {
  constexpr Duration kReconnectionDelay = 150ms;
  auto response = co_await channel.call(request, timeout);
  if (!has_error(response, ErrorCode::kUnavailable)) co_return response;
  co_await sleep_for(kReconnectionDelay);
  co_return co_await channel.call(std::move(request), timeout);
}

// A copy or a fragment on one disk.
struct StoredChunk {
  ChunkReference chunk;
  StorageTarget target;
};

// In the following functions `group` may be a fragment group, which has one member.

// Returns nullptr for a group that `map` lacks.
const ChunkGroupInfo* find_chunk_group(const ClusterMap& map, ChunkGroupId group);
// Returns no members for a group that `map` lacks.
std::vector<StorageTarget> list_member_targets(const ClusterMap& map, ChunkGroupId group);
// Returns the members and then the leaving members. A leaving member has the only copy of a chunk
// that was written to a majority, if the other copy has since been lost.
std::vector<StorageTarget> list_holder_targets(const ClusterMap& map, ChunkGroupId group);
bool is_group_member(const ClusterMap& map, ChunkGroupId group, StorageTarget target);
// True if `target` is a member that may lack the chunks from before it joined.
bool is_receiving_member(const ClusterMap& map, ChunkGroupId group, StorageTarget target);
// Returns the group under which member `index` stores its chunks: `group`, or a fragment group.
ChunkGroupId get_stored_group(const ChunkGroupInfo& group, size_t index);
// Returns the different results of get_stored_group for the map's entry of `group`.
std::vector<ChunkGroupId> list_stored_groups(const ClusterMap& map, ChunkGroupId group);
// Returns replicated groups and fragment groups.
std::vector<ChunkGroupId> list_groups_of_target(const ClusterMap& map, StorageTarget target);
// Returns what each member stores of `chunk`, in the order of the members.
std::vector<StoredChunk> list_stored_chunks(const ClusterMap& map, const ChunkReference& chunk);
// Replaces each stripe with the member's fragments.
std::map<StorageTarget, std::vector<ChunkReference>> group_chunks_by_member(
    const ClusterMap& map, std::span<const ChunkReference> chunks);

// The channels from one lane to the chunk servers of the cluster.
class Peers {
 public:
  Peers(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder, NodeId own_node,
        LaneIndex own_lane)
      : endpoint_(endpoint), map_holder_(map_holder), own_node_(own_node), own_lane_(own_lane) {}

  [[nodiscard]] const ClusterMap& get_map() const { return map_holder_.get_map(); }
  [[nodiscard]] NodeId get_own_node() const { return own_node_; }
  [[nodiscard]] DiskCondition get_disk_condition(StorageTarget target) const {
    return map_holder_.get_disk_condition(target);
  }

  // A data lane talks to the lane of the same index, so that its local copy needs no encoding and
  // it has one connection per peer.
  [[nodiscard]] rpc::Channel& get_data_channel(NodeId node) const;
  [[nodiscard]] rpc::Channel& get_maintenance_channel(NodeId node) const;
  // One data lane handles the repair traffic of a disk. That of twelve disks would saturate a core.
  [[nodiscard]] rpc::Channel& get_repair_channel(StorageTarget target) const;

 private:
  rpc::Endpoint& endpoint_;
  const ClusterMapHolder& map_holder_;
  const NodeId own_node_;
  const LaneIndex own_lane_;
};

}  // namespace reelfs::chunk
