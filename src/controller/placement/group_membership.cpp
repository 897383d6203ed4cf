#include "controller/placement/group_membership.h"

namespace reelfs::controller {
namespace {

void append_target(std::vector<NodeId>& nodes, std::vector<DiskIndex>& disks,
                   StorageTarget target) {
  if (target.disk != kMetadataDisk || !disks.empty()) {
    disks.resize(nodes.size(), kMetadataDisk);
    disks.push_back(target.disk);
  }
  nodes.push_back(target.node);
}

// Forgets the leaving members of member `index`, or only `predecessor` if it is set.
void erase_predecessors(ChunkGroupInfo& group, size_t index,
                        std::optional<StorageTarget> predecessor) {
  const ChunkGroupInfo previous = group;
  group.leaving_members.clear();
  group.leaving_member_disks.clear();
  group.successor_indexes.clear();
  for (size_t leaving_index = 0; leaving_index < previous.leaving_members.size(); ++leaving_index) {
    const StorageTarget target = previous.get_leaving_target(leaving_index);
    const size_t successor_index = previous.get_successor_index(leaving_index);
    if (target != predecessor.value_or(target) || successor_index != index)
      append_leaving_member(group, target, successor_index);
  }
}

}  // namespace

void append_leaving_member(ChunkGroupInfo& group, StorageTarget target, size_t successor_index) {
  group.successor_indexes.resize(group.leaving_members.size(), group.members.size() - 1);
  append_target(group.leaving_members, group.leaving_member_disks, target);
  group.successor_indexes.push_back(static_cast<uint8_t>(successor_index));
}

void rename_target(ChunkGroupInfo& group, StorageTarget old_target, StorageTarget new_target) {
  const auto assign_targets = [&](const std::vector<StorageTarget>& targets,
                                  std::vector<NodeId>& nodes, std::vector<DiskIndex>& disks) {
    nodes.clear();
    disks.clear();
    for (const StorageTarget target : targets)
      append_target(nodes, disks, target == old_target ? new_target : target);
  };
  assign_targets(group.list_member_targets(), group.members, group.member_disks);
  assign_targets(group.list_leaving_targets(), group.leaving_members, group.leaving_member_disks);
}

void append_member(ChunkGroupInfo& group, StorageTarget target) {
  append_target(group.members, group.member_disks, target);
}

void replace_member(ChunkGroupInfo& group, size_t index, StorageTarget successor) {
  const ChunkGroupInfo previous = group;
  erase_predecessors(group, index, successor);
  append_leaving_member(group, previous.get_member_target(index), index);
  group.members.clear();
  group.member_disks.clear();
  for (size_t member_index = 0; member_index < previous.members.size(); ++member_index) {
    append_member(group,
                  member_index == index ? successor : previous.get_member_target(member_index));
  }
}

void finish_handover(ChunkGroupInfo& group, size_t index) {
  erase_predecessors(group, index, std::nullopt);
}

}  // namespace reelfs::controller
