// The messages between the replicas of one group. They may be lost, duplicated and reordered.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "raft/types.h"

namespace reelfs::raft {

// Chosen at random whenever a replica is opened. A rollback of the disk always changes it.
using Incarnation = StrongId<struct IncarnationTag, uint64_t>;
// Chosen at random for each round of votes or pre-votes.
using ElectionId = StrongId<struct ElectionIdTag, uint64_t>;
// Counts within a term. A replica leads a term once, so (term, round) is never reused.
using ReadRound = StrongId<struct ReadRoundTag, uint64_t>;

// A pre-vote asks about the term after the message's term, and changes no state.
struct VoteRequest {
  ElectionId election;
  bool is_pre_vote = false;
  LogPosition last_position;
};

struct VoteResponse {
  ElectionId election;
  bool is_granted = false;
  Incarnation incarnation;
  // An unverified vote counts only in a joint election.
  bool is_verified = false;
  // See Core::had_long_downtime.
  bool had_long_downtime = false;
};

// Allows `incarnation` to become verified once its log matches the leader's up to `index`.
struct Verification {
  Incarnation incarnation;
  LogIndex index;
};

// Without entries it is a heartbeat, which also detects the loss of earlier requests.
struct AppendRequest {
  LogPosition previous;
  std::vector<Entry> entries;
  LogIndex commit_index;
  std::optional<Verification> verification;
};

struct AppendRejection {
  // AppendRequest::previous.index of the rejected request.
  LogIndex index;
  // The follower's last entry that may match the leader's log.
  LogPosition hint;
};

struct AppendResponse {
  Incarnation incarnation;
  bool is_verified = false;
  bool can_lead = false;
  // The follower's log matches up to `received_index`, and is synced up to `durable_index`.
  LogIndex received_index;
  LogIndex durable_index;
  LogIndex commit_index;
  std::optional<AppendRejection> rejection;
};

struct ReadRequest {
  ReadRound round;
};

// Sent only by verified replicas. It does not wait for the disk.
struct ReadResponse {
  ReadRound round;
};

// The leader has stepped down in favor of the recipient.
struct TransferRequest {
  LogPosition last_position;
};

// Sent by a replica that has no leader and is not a voter, in case it has been removed.
struct MembershipQuery {};

// The configuration at `committed_position` does not contain the recipient.
struct RemovalNotice {
  LogPosition committed_position;
};

using MessageBody =
    std::variant<AppendRequest, AppendResponse, ReadRequest, ReadResponse, VoteRequest,
                 VoteResponse, TransferRequest, MembershipQuery, RemovalNotice>;

struct Message {
  // The sender's current term.
  Term term;
  MessageBody body;
};

}  // namespace reelfs::raft
