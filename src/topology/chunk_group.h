// The sets of disks that store file data.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace reelfs {

// One disk of one node.
struct StorageTarget {
  NodeId node;
  DiskIndex disk;

  friend auto operator<=>(const StorageTarget&, const StorageTarget&) = default;
};

// The values are stored.
enum class StorageClass : uint8_t {
  // Copies on the metadata disks.
  kFlashReplicated,
  // The others use a node's data disks, or its metadata disk if it has none.
  kBulkReplicated,
  kBulkEncoded,
};

struct ErasureCode {
  uint8_t data_count = 0;
  uint8_t parity_count = 0;

  [[nodiscard]] size_t get_fragment_count() const { return size_t{data_count} + parity_count; }

  friend bool operator==(const ErasureCode&, const ErasureCode&) = default;
};

// The replacement of one member of a group.
struct Handover {
  ChunkGroupId group;
  size_t member_index = 0;
  StorageTarget successor;
  // The leaving members of that index, the oldest first.
  std::vector<StorageTarget> predecessors;

  friend auto operator<=>(const Handover&, const Handover&) = default;
};

struct ChunkGroupInfo {
  static constexpr size_t kMinimumEncodedFieldCount = 3;

  ChunkGroupId id;
  // In an encoded group, member i stores fragment i, and a node can occur with several disks.
  std::vector<NodeId> members;
  // The former members, until their successors have received the chunks.
  std::vector<NodeId> leaving_members;
  // The disks of `members` and `leaving_members`. Empty if all of them are kMetadataDisk.
  std::vector<DiskIndex> member_disks;
  std::vector<DiskIndex> leaving_member_disks;
  // Changes only when a member becomes a data disk; see controller/commands/node_merge.h.
  StorageClass storage_class = StorageClass::kFlashReplicated;
  // Zero unless the group is encoded. The other members store parity.
  uint8_t data_fragment_count = 0;
  // For each leaving member, the index of its successor in `members`, which in an encoded group is
  // the fragment that both store. Empty if every successor is the last of `members`.
  std::vector<uint8_t> successor_indexes;
  // True if the group must not get new chunks: its code is obsolete, its members are in too few
  // failure domains for the code, or a node with data disks needs its flash for metadata.
  bool is_closed = false;

  [[nodiscard]] bool is_encoded() const { return storage_class == StorageClass::kBulkEncoded; }
  // Requires is_encoded().
  [[nodiscard]] ErasureCode get_code() const {
    return {data_fragment_count, static_cast<uint8_t>(members.size() - data_fragment_count)};
  }
  // The number of members that a read needs.
  [[nodiscard]] size_t get_required_member_count() const {
    return is_encoded() ? data_fragment_count : 1;
  }
  [[nodiscard]] size_t get_successor_index(size_t leaving_index) const {
    return successor_indexes.empty() ? members.size() - 1 : successor_indexes[leaving_index];
  }
  // True while member `index` may lack chunks that were written before it joined.
  [[nodiscard]] bool is_member_receiving(size_t index) const {
    for (size_t leaving_index = 0; leaving_index < leaving_members.size(); ++leaving_index) {
      if (get_successor_index(leaving_index) == index) return true;
    }
    return false;
  }
  [[nodiscard]] StorageTarget get_member_target(size_t index) const {
    return {members[index], member_disks.empty() ? kMetadataDisk : member_disks[index]};
  }
  [[nodiscard]] StorageTarget get_leaving_target(size_t index) const {
    return {leaving_members[index],
            leaving_member_disks.empty() ? kMetadataDisk : leaving_member_disks[index]};
  }
  [[nodiscard]] std::vector<StorageTarget> list_member_targets() const {
    std::vector<StorageTarget> targets(members.size());
    for (size_t index = 0; index < targets.size(); ++index)
      targets[index] = get_member_target(index);
    return targets;
  }
  [[nodiscard]] std::vector<StorageTarget> list_leaving_targets() const {
    std::vector<StorageTarget> targets(leaving_members.size());
    for (size_t index = 0; index < targets.size(); ++index)
      targets[index] = get_leaving_target(index);
    return targets;
  }
  // Returns the leaving members whose successor is member `index`.
  [[nodiscard]] std::vector<StorageTarget> list_predecessors(size_t index) const {
    std::vector<StorageTarget> targets;
    for (size_t leaving_index = 0; leaving_index < leaving_members.size(); ++leaving_index) {
      if (get_successor_index(leaving_index) == index)
        targets.push_back(get_leaving_target(leaving_index));
    }
    return targets;
  }
  [[nodiscard]] std::vector<Handover> list_handovers() const {
    std::vector<Handover> handovers;
    for (size_t index = 0; index < members.size(); ++index) {
      if (is_member_receiving(index))
        handovers.push_back({id, index, get_member_target(index), list_predecessors(index)});
    }
    return handovers;
  }

  friend bool operator==(const ChunkGroupInfo&, const ChunkGroupInfo&) = default;
};

}  // namespace reelfs
