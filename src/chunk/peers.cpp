#include "chunk/peers.h"

#include <algorithm>

namespace reelfs::chunk {

rpc::Channel& get_maintenance_channel(rpc::Endpoint& endpoint, const ClusterMap& map, NodeId node) {
  return endpoint.get_channel(map.nodes.at(node.value).address, get_maintenance_lane(map),
                              rpc::TrafficClass::kBulk);
}

const std::vector<NodeId>& get_group_members(const ClusterMap& map, ChunkGroupId group) {
  static const std::vector<NodeId> kNoMembers;
  return group.value < map.chunk_groups.size() ? map.chunk_groups[group.value].members : kNoMembers;
}

std::vector<NodeId> list_group_holders(const ClusterMap& map, ChunkGroupId group) {
  std::vector<NodeId> holders = get_group_members(map, group);
  if (holders.empty()) return holders;
  const std::vector<NodeId>& leaving_members = map.chunk_groups[group.value].leaving_members;
  holders.insert(holders.end(), leaving_members.begin(), leaving_members.end());
  return holders;
}

bool is_group_member(const ClusterMap& map, ChunkGroupId group, NodeId node) {
  const std::vector<NodeId>& members = get_group_members(map, group);
  return std::ranges::find(members, node) != members.end();
}

std::vector<ChunkGroupId> list_groups_of_node(const ClusterMap& map, NodeId node) {
  std::vector<ChunkGroupId> groups;
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    if (is_group_member(map, group.id, node)) groups.push_back(group.id);
  }
  return groups;
}

std::vector<StorageTarget> list_member_targets(const ClusterMap& map, ChunkGroupId group) {
  if (group.value >= map.chunk_groups.size()) return {};
  return map.chunk_groups[group.value].list_member_targets();
}

std::vector<StorageTarget> list_holder_targets(const ClusterMap& map, ChunkGroupId group) {
  std::vector<StorageTarget> holders = list_member_targets(map, group);
  if (holders.empty()) return holders;
  const ChunkGroupInfo& info = map.chunk_groups[group.value];
  for (size_t index = 0; index < info.leaving_members.size(); ++index)
    holders.push_back(info.get_leaving_target(index));
  return holders;
}

bool is_group_member(const ClusterMap& map, ChunkGroupId group, StorageTarget target) {
  if (group.value >= map.chunk_groups.size()) return false;
  const ChunkGroupInfo& info = map.chunk_groups[group.value];
  for (size_t index = 0; index < info.members.size(); ++index) {
    if (info.get_member_target(index) == target) return true;
  }
  return false;
}

std::vector<ChunkGroupId> list_groups_of_target(const ClusterMap& map, StorageTarget target) {
  std::vector<ChunkGroupId> groups;
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    if (is_group_member(map, group.id, target)) groups.push_back(group.id);
  }
  return groups;
}

std::map<StorageTarget, std::vector<ChunkReference>> group_chunks_by_member(
    const ClusterMap& map, std::span<const ChunkReference> chunks) {
  std::map<StorageTarget, std::vector<ChunkReference>> chunks_by_member;
  for (const ChunkReference& chunk : chunks) {
    for (const StorageTarget member : list_member_targets(map, chunk.group)) {
      chunks_by_member[member].push_back(chunk);
    }
  }
  return chunks_by_member;
}

rpc::Channel& Peers::get_data_channel(NodeId node) const {
  const ClusterMap& map = get_map();
  const uint16_t first_lane = map.metadata_lane_count;
  const LaneIndex lane = own_lane_.value >= first_lane
                             ? own_lane_
                             : LaneIndex(first_lane + own_lane_.value % map.data_lane_count);
  return endpoint_.get_channel(map.nodes.at(node.value).address, lane, rpc::TrafficClass::kBulk);
}

rpc::Channel& Peers::get_maintenance_channel(NodeId node) const {
  return chunk::get_maintenance_channel(endpoint_, get_map(), node);
}

}  // namespace reelfs::chunk
