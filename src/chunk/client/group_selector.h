#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "chunk/options.h"
#include "chunk/peers.h"

namespace reelfs::chunk {

constexpr size_t get_majority(size_t member_count) { return member_count / 2 + 1; }

// What one lane has learned about a node from its own writes.
struct WriteTargetState {
  // Large until the node has answered, so that every node is tried.
  uint64_t available_bytes = uint64_t{1} << 50;
  size_t outstanding_bytes = 0;
  // Calls that are still outstanding after their writer stopped waiting for them.
  size_t overdue_call_count = 0;
  TimePoint avoidance_end_time = TimePoint::min();
  TimePoint full_end_time = TimePoint::min();
};

// The failures that one write has met, which it remembers for longer than the avoidance period.
struct WriteExclusions {
  std::set<NodeId> failed_nodes;
  std::set<NodeId> full_nodes;
};

// Chooses the chunk group of each write.
class GroupSelector {
 public:
  explicit GroupSelector(const Peers& peers) : peers_(peers) {}

  // The reference stays valid.
  WriteTargetState& get_state(NodeId node) { return states_[node]; }
  // False if the node is unreachable or slow, or its disk is not healthy.
  bool is_responsive(NodeId node, const WriteExclusions& exclusions);

  // Returns a random group whose members are all responsive, preferring groups with a local member
  // and with free space.
  std::optional<ChunkGroupId> select_complete_group(const WriteExclusions& exclusions);
  // Returns a group without a full member in which a majority is reachable, and as many members as
  // possible are responsive. Fails with kNoSpace if every group has a full member.
  Result<ChunkGroupId> select_degraded_group(const WriteExclusions& exclusions);

 private:
  bool is_full(NodeId node, const WriteExclusions& exclusions);
  bool is_complete(ChunkGroupId group, const WriteExclusions& exclusions);
  std::optional<ChunkGroupId> find_complete_group(const std::vector<ChunkGroupId>& groups,
                                                  const WriteExclusions& exclusions);
  uint64_t compute_weight(ChunkGroupId group);
  void refresh_group_lists();

  const Peers& peers_;
  std::map<NodeId, WriteTargetState> states_;
  std::optional<MapVersion> listed_version_;
  std::vector<ChunkGroupId> local_groups_;
  std::vector<ChunkGroupId> all_groups_;
};

}  // namespace reelfs::chunk
