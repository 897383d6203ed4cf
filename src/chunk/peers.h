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

// Calls one lane of a node, through a third node while the direct connection fails. Only nodes may
// relay, so there is no relay if `own_node` is kNoNode. `map_holder` must outlive the calls.
class PeerPath {
 public:
  PeerPath(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder, NodeId own_node,
           NodeId node, LaneIndex lane)
      : endpoint_(endpoint),
        map_holder_(map_holder),
        own_node_(own_node),
        node_(node),
        lane_(lane) {}

  // `request` must be safe to repeat.
  template <typename Request>
  Task<Result<typename Request::Response>> call(Request request, Duration timeout) const {
    return call_or_relay(*this, std::move(request), timeout);
  }

 private:
  template <typename Request>
  static Task<Result<typename Request::Response>> call_or_relay(PeerPath path, Request request,
                                                                Duration timeout) {
    rpc::Channel& channel = path.get_channel(path.node_);
    rpc::Channel* relay = channel.is_healthy() ? nullptr : path.choose_relay();
    if (relay != nullptr) {
      auto relayed_response = co_await relay->relay_call(channel, request, timeout);
      if (!has_error(relayed_response, ErrorCode::kUnavailable)) co_return relayed_response;
    }
    co_return co_await channel.call(std::move(request), timeout);
  }

  [[nodiscard]] rpc::Channel& get_channel(NodeId node) const;
  // Returns a working channel to a random other node, or nullptr.
  [[nodiscard]] rpc::Channel* choose_relay() const;

  rpc::Endpoint& endpoint_;
  const ClusterMapHolder& map_holder_;
  NodeId own_node_;
  NodeId node_;
  LaneIndex lane_;
};

// An idle connection to a node that has rebooted fails at its next use. The second call, after the
// channel's reconnection delay, tells whether the node is reachable. `channel` is an rpc::Channel
// or a PeerPath.
template <typename Channel, typename Request>
Task<Result<typename Request::Response>> call_with_one_retry(Channel& channel, Request request,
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
  // Like the channels, for the calls without which a read or a repair cannot finish.
  [[nodiscard]] PeerPath get_data_path(NodeId node) const {
    return {endpoint_, map_holder_, own_node_, node, get_data_lane()};
  }
  [[nodiscard]] PeerPath get_maintenance_path(NodeId node) const {
    return {endpoint_, map_holder_, own_node_, node, get_maintenance_lane(get_map())};
  }
  [[nodiscard]] PeerPath get_repair_path(StorageTarget target) const {
    return {endpoint_, map_holder_, own_node_, target.node, get_repair_lane(target)};
  }
  // True if `target` has been removed, or its node is dead and does not report. A dead disk may
  // otherwise still be readable.
  [[nodiscard]] bool is_target_absent(StorageTarget target) const;

 private:
  [[nodiscard]] LaneIndex get_data_lane() const;
  [[nodiscard]] LaneIndex get_repair_lane(StorageTarget target) const;

  rpc::Endpoint& endpoint_;
  const ClusterMapHolder& map_holder_;
  const NodeId own_node_;
  const LaneIndex own_lane_;
};

}  // namespace reelfs::chunk
