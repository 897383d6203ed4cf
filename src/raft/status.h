// The state of a replica, for monitoring. The codec supports these types.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "raft/types.h"

namespace reelfs::raft {

enum class Role : uint8_t { kFollower, kPreCandidate, kCandidate, kLeader };

// What a leader knows about another member.
struct FollowerStatus {
  Member member;
  LogIndex match_index;
  bool is_reachable = false;
  bool is_verified = false;
  bool needs_snapshot = false;
};

struct GroupStatus {
  ShardId shard;
  Member self;
  Role role = Role::kFollower;
  Term term;
  std::optional<NodeId> leader;
  bool is_verified = false;
  // The newest configuration in the log.
  Configuration configuration;
  LogIndex configuration_index;
  // The last entry that was compacted away.
  LogIndex base_index;
  LogPosition last_position;
  LogIndex commit_index;
  LogIndex applied_index;
  // Filled at the leader.
  std::vector<FollowerStatus> followers;
  // Without a leader: the voters that do not answer this replica's election requests. If they are
  // gone for ever and the group stays without a leader, the remedy is Group::force_recovery.
  std::vector<Member> awaited_voters;
  // See Core::had_long_downtime.
  bool had_long_downtime = false;
};

}  // namespace reelfs::raft
