#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "chunk/erasure/stripe.h"
#include "chunk/options.h"
#include "chunk/peers.h"

namespace reelfs::chunk {

constexpr size_t get_majority(size_t member_count) { return member_count / 2 + 1; }

// Which members of a group must store a chunk.
enum class WriteQuorum : uint8_t {
  // A client waits. Members may be left to repair, as far as the promises allow.
  kDurable,
  // The chunk replaces others, so it must have its full redundancy.
  kAllMembers,
};

// What one lane has learned about a disk from its own writes.
struct WriteTargetState {
  // Large until the disk has answered, so that every disk is tried.
  uint64_t available_bytes = uint64_t{1} << 50;
  size_t outstanding_bytes = 0;
  // Calls that are still outstanding after their writer stopped waiting for them.
  size_t overdue_call_count = 0;
  TimePoint avoidance_end_time = TimePoint::min();
  TimePoint full_end_time = TimePoint::min();
  bool has_last_write_failed = false;
  // The last write failed with kNoSpace.
  bool was_full = false;
};

// The failures that one write has met, which it remembers for longer than the avoidance period.
struct WriteExclusions {
  std::set<StorageTarget> failed_targets;
  std::set<StorageTarget> full_targets;
};

// Chooses the chunk group of each write.
class GroupSelector {
 public:
  explicit GroupSelector(const Peers& peers) : peers_(peers) {}

  // The reference stays valid.
  WriteTargetState& get_state(StorageTarget target) { return states_[target]; }
  // False if the node is unreachable, or the disk is slow or not healthy.
  bool is_responsive(StorageTarget target, const WriteExclusions& exclusions);

  // Returns a random group whose members are all responsive, of the first of `classes` that has
  // one. Prefers groups with a local member and with free space.
  std::optional<ChunkGroupId> select_complete_group(std::span<const StorageClass> classes,
                                                    const WriteExclusions& exclusions);
  // Returns a group without a full member in which a majority is reachable, and as many members as
  // possible are responsive. Fails with kNoSpace if every group has a full member.
  Result<ChunkGroupId> select_degraded_group(std::span<const StorageClass> classes,
                                             const WriteExclusions& exclusions);

  // Returns the members of `group` whose node and disk answer, even if the disk is full or slow.
  size_t count_readable_members(ChunkGroupId group);
  size_t count_responsive_members(ChunkGroupId group);

  // Returns nothing if the cluster has no open encoded group.
  std::optional<ErasureCode> get_erasure_code();
  // Returns a group of `code` without a full member that can probably reach `quorum`. Prefers
  // groups with more responsive members, and then with free space.
  std::optional<ChunkGroupId> select_encoded_group(ErasureCode code, WriteQuorum quorum,
                                                   const WriteExclusions& exclusions);

 private:
  // The groups of one class that accept new chunks.
  struct GroupLists {
    std::vector<ChunkGroupId> local_groups;
    std::vector<ChunkGroupId> all_groups;
  };

  bool is_full(StorageTarget target, const WriteExclusions& exclusions);
  // True if a write will probably succeed, although perhaps late.
  bool is_writable(StorageTarget target, const WriteExclusions& exclusions);
  bool has_full_member(ChunkGroupId group, const WriteExclusions& exclusions);
  size_t count_unresponsive_members(ChunkGroupId group, const WriteExclusions& exclusions);
  bool can_store_stripe(ChunkGroupId group, WriteQuorum quorum, const WriteExclusions& exclusions);
  // Returns up to `limit` groups that satisfy `is_suitable`, starting from a random one.
  static std::vector<ChunkGroupId> sample_groups(
      const std::vector<ChunkGroupId>& groups, size_t limit,
      const std::function<bool(ChunkGroupId)>& is_suitable);
  // Keeps the groups with the fewest unresponsive members.
  void keep_most_responsive(std::vector<ChunkGroupId>& groups, const WriteExclusions& exclusions);
  std::optional<ChunkGroupId> choose_by_weight(const std::vector<ChunkGroupId>& groups);
  uint64_t compute_weight(ChunkGroupId group);
  const GroupLists& get_group_lists(StorageClass storage_class);
  void refresh_group_lists();

  const Peers& peers_;
  std::map<StorageTarget, WriteTargetState> states_;
  std::optional<MapVersion> listed_version_;
  std::map<StorageClass, GroupLists> group_lists_;
  std::optional<ErasureCode> erasure_code_;
};

}  // namespace reelfs::chunk
