#include "chunk/peers.h"

#include <algorithm>

#include "chunk/erasure/stripe.h"
#include "topology/repair_priority.h"
#include "topology/shard_router.h"

namespace reelfs::chunk {
namespace {

bool includes_member(ChunkGroupId group, size_t member_index) {
  return get_fragment_index(group).value_or(member_index) == member_index;
}

}  // namespace

rpc::Channel& get_maintenance_channel(rpc::Endpoint& endpoint, const ClusterMap& map, NodeId node) {
  return endpoint.get_channel(map.nodes.at(node.value).address, get_maintenance_lane(map),
                              rpc::TrafficClass::kBulk);
}

const ChunkGroupInfo* find_chunk_group(const ClusterMap& map, ChunkGroupId group) {
  const size_t index = get_map_group(group).value;
  return index < map.chunk_groups.size() ? &map.chunk_groups[index] : nullptr;
}

std::vector<StorageTarget> list_member_targets(const ClusterMap& map, ChunkGroupId group) {
  const ChunkGroupInfo* info = find_chunk_group(map, group);
  if (info == nullptr) return {};
  const std::optional<FragmentIndex> index = get_fragment_index(group);
  if (!index) return info->list_member_targets();
  if (*index >= info->members.size()) return {};
  return {info->get_member_target(*index)};
}

std::vector<StorageTarget> list_holder_targets(const ClusterMap& map, ChunkGroupId group) {
  std::vector<StorageTarget> holders = list_member_targets(map, group);
  if (holders.empty()) return holders;
  const ChunkGroupInfo& info = *find_chunk_group(map, group);
  for (size_t index = 0; index < info.leaving_members.size(); ++index) {
    if (includes_member(group, info.get_successor_index(index))) {
      holders.push_back(info.get_leaving_target(index));
    }
  }
  return holders;
}

bool is_group_member(const ClusterMap& map, ChunkGroupId group, StorageTarget target) {
  const ChunkGroupInfo* info = find_chunk_group(map, group);
  for (size_t index = 0; info != nullptr && index < info->members.size(); ++index) {
    if (info->get_member_target(index) == target && includes_member(group, index)) return true;
  }
  return false;
}

bool is_receiving_member(const ClusterMap& map, ChunkGroupId group, StorageTarget target) {
  const ChunkGroupInfo* info = find_chunk_group(map, group);
  for (size_t leaving = 0; info != nullptr && leaving < info->leaving_members.size(); ++leaving) {
    const size_t index = info->get_successor_index(leaving);
    if (info->get_member_target(index) == target && includes_member(group, index)) return true;
  }
  return false;
}

ChunkGroupId get_stored_group(const ChunkGroupInfo& group, size_t index) {
  return group.is_encoded() ? get_fragment_group(group.id, index) : group.id;
}

std::vector<ChunkGroupId> list_stored_groups(const ClusterMap& map, ChunkGroupId group) {
  const ChunkGroupInfo* info = find_chunk_group(map, group);
  if (info == nullptr) return {};
  std::vector<ChunkGroupId> groups(info->is_encoded() ? info->members.size() : 1);
  for (size_t index = 0; index < groups.size(); ++index)
    groups[index] = get_stored_group(*info, index);
  return groups;
}

std::vector<ChunkGroupId> list_groups_of_target(const ClusterMap& map, StorageTarget target) {
  std::vector<ChunkGroupId> groups;
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    for (size_t index = 0; index < group.members.size(); ++index) {
      // The first condition spares most groups the cache miss on their disks.
      if (group.members[index] == target.node && group.get_member_target(index) == target)
        groups.push_back(get_stored_group(group, index));
    }
  }
  return groups;
}

std::vector<StoredChunk> list_stored_chunks(const ClusterMap& map, const ChunkReference& chunk) {
  std::vector<StoredChunk> parts;
  for (const StorageTarget member : list_member_targets(map, chunk.group)) {
    parts.push_back({is_stripe(chunk) ? get_fragment(chunk, parts.size()) : chunk, member});
  }
  return parts;
}

std::map<StorageTarget, std::vector<ChunkReference>> group_chunks_by_member(
    const ClusterMap& map, std::span<const ChunkReference> chunks) {
  std::map<StorageTarget, std::vector<ChunkReference>> chunks_by_member;
  for (const ChunkReference& chunk : chunks) {
    for (const StoredChunk& part : list_stored_chunks(map, chunk)) {
      chunks_by_member[part.target].push_back(part.chunk);
    }
  }
  return chunks_by_member;
}

rpc::Channel& PeerPath::get_channel(NodeId node) const {
  return endpoint_.get_channel(map_holder_.get_map().nodes.at(node.value).address, lane_,
                               rpc::TrafficClass::kBulk);
}

rpc::Channel* PeerPath::choose_relay() const {
  const std::vector<NodeInfo>& nodes = map_holder_.get_map().nodes;
  if (own_node_ == kNoNode || nodes[node_.value].state >= NodeState::kDead) return nullptr;
  const size_t first_index = get_loop().generate_random() % nodes.size();
  for (size_t step = 0; step < nodes.size(); ++step) {
    const NodeInfo& relay = nodes[(first_index + step) % nodes.size()];
    if (relay.id != own_node_ && relay.id != node_ && relay.state < NodeState::kDead &&
        get_channel(relay.id).is_healthy()) {
      return &get_channel(relay.id);
    }
  }
  return nullptr;
}

LaneIndex Peers::get_data_lane() const {
  const uint16_t first_lane = get_map().metadata_lane_count;
  return own_lane_.value >= first_lane
             ? own_lane_
             : LaneIndex(first_lane + own_lane_.value % get_map().data_lane_count);
}

rpc::Channel& Peers::get_data_channel(NodeId node) const {
  return endpoint_.get_channel(get_map().nodes.at(node.value).address, get_data_lane(),
                               rpc::TrafficClass::kBulk);
}

LaneIndex Peers::get_repair_lane(StorageTarget target) const {
  return LaneIndex(get_map().metadata_lane_count + target.disk.value % get_map().data_lane_count);
}

rpc::Channel& Peers::get_repair_channel(StorageTarget target) const {
  return endpoint_.get_channel(get_map().nodes.at(target.node.value).address,
                               get_repair_lane(target), rpc::TrafficClass::kBulk);
}

bool Peers::is_target_absent(StorageTarget target) const {
  // A dead node that reports has a faulty metadata disk, or becomes active.
  return get_target_state(get_map(), target) == NodeState::kRemoved ||
         (get_map().nodes[target.node.value].state == NodeState::kDead &&
          !is_disk_faulty(get_disk_condition({target.node})));
}

rpc::Channel& Peers::get_maintenance_channel(NodeId node) const {
  return chunk::get_maintenance_channel(endpoint_, get_map(), node);
}

}  // namespace reelfs::chunk
