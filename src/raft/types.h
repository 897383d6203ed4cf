// The values that Raft stores and sends. A Raft group is identified by its ShardId.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace reelfs::raft {

// Each forced recovery starts a new epoch of this many terms.
inline constexpr uint64_t kTermsPerEpoch = uint64_t{1} << 24;

constexpr uint64_t get_recovery_epoch(Term term) { return term.value / kTermsPerEpoch; }

// A replica whose process was stopped for longer may have missed a forced recovery.
inline constexpr Duration kMaximumShortDowntime = 20s;

// The identity of a replica. A node with a new disk is a different member.
struct Member {
  NodeId node;
  DiskId disk;

  friend auto operator<=>(const Member&, const Member&) = default;
};

struct Configuration {
  std::vector<Member> voters;
  // Members that receive the log, and are promoted when they have caught up.
  std::vector<Member> learners;
  // The leader changes the members until the voters are the current disks of these nodes. Sorted.
  std::vector<NodeId> target_nodes;
  // Subsets of `voters` while several voters change at once (joint consensus). A quorum then needs
  // a quorum of the old voters, which exclude incoming_voters, and one of the new voters, which
  // exclude outgoing_voters.
  std::vector<Member> incoming_voters;
  std::vector<Member> outgoing_voters;

  [[nodiscard]] bool is_transitional() const {
    return !incoming_voters.empty() || !outgoing_voters.empty();
  }
  [[nodiscard]] bool has_voter(Member member) const {
    return std::ranges::find(voters, member) != voters.end();
  }
  [[nodiscard]] bool has_member(Member member) const {
    return has_voter(member) || std::ranges::find(learners, member) != learners.end();
  }
  friend bool operator==(const Configuration&, const Configuration&) = default;
};

enum class EntryType : uint8_t { kData, kNoOp, kConfiguration };

struct Entry {
  LogIndex index;
  Term term;
  EntryType type = EntryType::kData;
  // Opaque for kData, and an encoded Configuration for kConfiguration.
  Bytes payload;
};

// The limit on Entry::payload, so that an entry fits in a network frame.
inline constexpr size_t kMaximumPayloadSize = size_t{12} << 20;

// Identifies an entry. The greater position belongs to the more up-to-date log.
struct LogPosition {
  Term term;
  LogIndex index;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

// Describes a log prefix that exists only as state machine content.
struct SnapshotMetadata {
  // The last entry of the prefix. Zero for an empty prefix.
  LogPosition position;
  Configuration configuration;
};

struct HardState {
  Term term;
  // DiskId() if the replica has not voted in `term`.
  Member vote;
  // False while the disk may have been rolled back. Such a replica counts toward no quorum.
  bool is_verified = false;
  // Marks a tombstone: the replica left the group at the position of its log's base.
  bool is_removed = false;
  // A committed position at which the replica once discarded its log. It supports no candidate
  // whose log is less up to date, because it may have acknowledged entries up to there.
  LogPosition vote_floor;

  friend bool operator==(const HardState&, const HardState&) = default;
};

}  // namespace reelfs::raft
