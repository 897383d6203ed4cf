// Strongly typed identifiers that several layers share.
#pragma once

#include <fmt/core.h>

#include <compare>
#include <cstdint>
#include <utility>

namespace reelfs {

// An integer that does not convert to or from other integers implicitly.
template <typename Tag, typename Integer>
struct StrongId {
  using ValueType = Integer;

  constexpr StrongId() = default;
  constexpr explicit StrongId(Integer initial_value) : value(initial_value) {}

  [[nodiscard]] constexpr StrongId get_next() const { return StrongId(value + 1); }
  friend constexpr auto operator<=>(StrongId, StrongId) = default;

  template <typename State>
  friend State AbslHashValue(State state, StrongId id) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), id.value);
  }

  Integer value = 0;
};

using NodeId = StrongId<struct NodeIdTag, uint32_t>;
// Index of an event loop within a node.
using LaneIndex = StrongId<struct LaneIndexTag, uint16_t>;
// Random identity of a data directory. An emptied directory gets a new one.
using DiskId = StrongId<struct DiskIdTag, uint64_t>;
// Index of a disk within a node. It is never reused, so a replacement has a new one.
using DiskIndex = StrongId<struct DiskIndexTag, uint16_t>;
using ShardId = StrongId<struct ShardIdTag, uint32_t>;
using Term = StrongId<struct TermTag, uint64_t>;
using LogIndex = StrongId<struct LogIndexTag, uint64_t>;
using ChunkGroupId = StrongId<struct ChunkGroupIdTag, uint32_t>;
using WriteEpoch = StrongId<struct WriteEpochTag, uint64_t>;
// The top 20 bits of an InodeId or SessionId name the shard that stores it.
using InodeId = StrongId<struct InodeIdTag, uint64_t>;
using SessionId = StrongId<struct SessionIdTag, uint64_t>;
// Which snapshot an InodeId refers to. 0 is the live tree. A tag is reused after all others were.
using SnapshotTag = StrongId<struct SnapshotTagTag, uint16_t>;

inline constexpr int kIdCounterBits = 44;
// An InodeId has its SnapshotTag in the top 5 bits of its shard and the top 6 bits of its counter.
inline constexpr int kInodeCounterBits = 38;
inline constexpr int kInodeShardBits = 15;
inline constexpr ShardId kRootShard{0};
inline constexpr ShardId kControllerShard{(1U << (64 - kIdCounterBits)) - 1};
inline constexpr InodeId kRootInode{1};
// The node's data directory, which has the log and the metadata. The others are its data disks.
inline constexpr DiskIndex kMetadataDisk{0};

template <typename Id>
constexpr Id make_shard_scoped_id(ShardId shard, uint64_t counter) {
  return Id((uint64_t{shard.value} << kIdCounterBits) | counter);
}
constexpr InodeId assign_snapshot_tag(InodeId inode, SnapshotTag tag) {
  constexpr int kLowTagBits = kIdCounterBits - kInodeCounterBits;
  const auto spread_tag = [](uint64_t value) {
    return (value >> kLowTagBits << (kIdCounterBits + kInodeShardBits)) |
           (value % (1U << kLowTagBits) << kInodeCounterBits);
  };
  return InodeId((inode.value & ~spread_tag(UINT16_MAX)) | spread_tag(tag.value));
}
constexpr SnapshotTag get_snapshot_tag(InodeId inode) {
  constexpr int kLowTagBits = kIdCounterBits - kInodeCounterBits;
  return SnapshotTag((inode.value >> (kIdCounterBits + kInodeShardBits) << kLowTagBits) |
                     ((inode.value >> kInodeCounterBits) % (1U << kLowTagBits)));
}
constexpr InodeId get_live_inode(InodeId inode) {
  return assign_snapshot_tag(inode, SnapshotTag());
}
constexpr bool is_snapshot_inode(InodeId inode) { return get_live_inode(inode) != inode; }
constexpr ShardId get_home_shard(InodeId inode) {
  return ShardId(get_live_inode(inode).value >> kIdCounterBits);
}
constexpr ShardId get_home_shard(SessionId session) {
  return ShardId(session.value >> kIdCounterBits);
}

}  // namespace reelfs

template <typename Tag, typename Integer>
struct fmt::formatter<reelfs::StrongId<Tag, Integer>> : fmt::formatter<uint64_t> {
  template <typename Context>
  auto format(reelfs::StrongId<Tag, Integer> id, Context& context) const {
    return fmt::formatter<uint64_t>::format(id.value, context);
  }
};
