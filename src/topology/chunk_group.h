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

struct ChunkGroupInfo {
  static constexpr size_t kMinimumEncodedFieldCount = 3;

  ChunkGroupId id;
  // In an encoded group, member i stores fragment i, and a node can occur with several disks.
  std::vector<NodeId> members;
  // The former members, until the last of `members` has received the chunks.
  std::vector<NodeId> leaving_members;
  // The following fields are from feature version 2.
  // The disks of `members` and `leaving_members`. Empty if all of them are kMetadataDisk.
  std::vector<DiskIndex> member_disks;
  std::vector<DiskIndex> leaving_member_disks;
  // Neither changes after the creation of the group.
  StorageClass storage_class = StorageClass::kFlashReplicated;
  // Zero unless the group is encoded. The other members store parity.
  uint8_t data_fragment_count = 0;

  [[nodiscard]] StorageTarget get_member_target(size_t index) const {
    return {members[index], member_disks.empty() ? kMetadataDisk : member_disks[index]};
  }
  [[nodiscard]] StorageTarget get_leaving_target(size_t index) const {
    return {leaving_members[index],
            leaving_member_disks.empty() ? kMetadataDisk : leaving_member_disks[index]};
  }

  friend bool operator==(const ChunkGroupInfo&, const ChunkGroupInfo&) = default;
};

}  // namespace reelfs
