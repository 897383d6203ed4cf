// What the hosts of one lane index send to each other.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "raft/core/messages.h"
#include "rpc/method.h"

namespace reelfs::raft {

inline constexpr uint32_t kWireVersion = 1;

struct GroupMessage {
  ShardId shard;
  DiskId recipient_disk;
  Message message;
};

// Replaces the heartbeats of all groups between two lanes. Each digest is a sum of hashes over
// groups. If the sender's digest equals the recipient's opposite one, both agree on the term and on
// the follower's state in each of those groups. Otherwise the groups exchange their own heartbeats.
struct Heartbeat {
  // Over the groups that the sender leads and the recipient follows.
  uint64_t leader_digest = 0;
  // Over the groups that the recipient leads and the sender follows.
  uint64_t follower_digest = 0;
  // False if the sender only answers the recipient's heartbeats.
  bool requests_heartbeats = false;
  // True if the sender's metadata connection to the recipient has not worked for kCallFailureTicks.
  bool has_failed_calls = false;
  // In milliseconds of the sender's monotonic clock. Both are 0 below feature version 5.
  uint64_t send_time = 0;
  // The recipient's latest send_time plus the time for which the sender held it, or 0.
  uint64_t echoed_time = 0;
};

struct MessageBatch {
  static constexpr MethodId kMethod{1};

  uint32_t version = kWireVersion;
  Member sender;
  std::vector<GroupMessage> messages;
  std::optional<Heartbeat> heartbeat;
  // Empty if the recipient has probably learned it already.
  std::string sender_address;
};

using SnapshotTransferId = StrongId<struct SnapshotTransferIdTag, uint64_t>;

// One step of a snapshot transfer. It is resent after kUnavailable or kTimeout; any other error
// ends the transfer.
struct SnapshotChunk {
  static constexpr MethodId kMethod{2};
  using Response = rpc::Empty;

  uint32_t version = kWireVersion;
  ShardId shard;
  DiskId recipient_disk;
  Term term;
  SnapshotTransferId transfer;
  uint64_t sequence = 0;
  SnapshotMetadata metadata;
  // Absent in the last step, which commits the snapshot.
  std::optional<Bytes> content;
};

inline constexpr Duration kSnapshotChunkTimeout = 2s;

}  // namespace reelfs::raft
