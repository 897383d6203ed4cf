// Requests about sessions between shards, and from administrators. Each is sent as a ShardRequest.
// To evict a session, an administrator sends CloseSessionRequest to its home shard.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/session/interval_set.h"
#include "protocol/session_operations.h"

namespace reelfs::metadata::session {

// From a home shard to every shard, itself included, and from the controller to an added shard.
// Answered when the fence is committed.
struct FenceSessionsRequest {
  static constexpr MethodId kMethod{450};
  using Response = rpc::Empty;

  ShardId home_shard;
  // All ids that the home shard has issued and ended.
  IntervalSet expired_sessions;
};

// From a home shard to the FenceRelay. Returns the ids of the shards that have committed `fence`,
// which may have only some of the ended ids. From feature version 5.
struct RelayFenceRequest {
  static constexpr MethodId kMethod{725};
  using Response = IntervalSet;

  FenceSessionsRequest fence;
};

// From the FenceRelay to every shard. Answered when all of `fences` are committed.
struct FenceBatchRequest {
  static constexpr MethodId kMethod{726};
  using Response = rpc::Empty;

  std::vector<FenceSessionsRequest> fences;
};

// To a home shard, from a shard on which its expired `sessions` have locks. Returns those of them
// whose fence every shard has committed. From feature version 4.
struct ConfirmFencesRequest {
  static constexpr MethodId kMethod{640};
  using Response = IntervalSet;

  IntervalSet sessions;
};

// From the controller to a home shard, for the shards that it has added. Returns every session that
// had ended when the request was sent. From feature version 5.
struct ListExpiredSessionsRequest {
  static constexpr MethodId kMethod{727};
  using Response = IntervalSet;
};

// Method 456 is reserved.

// From a shard to every home shard after its forced recovery, which can discard the locks of any
// session. Ends all sessions, and returns the expired ones.
struct EndSessionsRequest {
  static constexpr MethodId kMethod{457};
  using Response = IntervalSet;

  // ClusterMap::recovery_nonce, so that the shards of one recovery end the sessions only once.
  uint64_t recovery_nonce = 0;
};

// A home shard with NFS clients answers for a round only after this long. Nodes up to release 0.3.0
// send no RetainInodeRequest for an open that they log sooner after its lookup.
inline constexpr Duration kLoggedHoldDelay = 5s;

// Returns a round of the home shard that began after this request was sent.
struct BeginReportRoundRequest {
  static constexpr MethodId kMethod{451};
  using Response = ReportRound;
};

struct CollectedReports {
  // The inodes of the caller's shard that the sessions which have reported hold. Sorted.
  std::vector<InodeId> held_inodes;
  // The sessions that have neither reported nor ended. May include ended ones.
  IntervalSet awaited_sessions;
  // See KeepAliveRequest::held_directories. Sorted.
  std::vector<InodeId> held_directories;
};

// Returns the reports of `round` or a later one by those of `awaited_sessions` that have sent one,
// or nothing if too few have. The caller combines the answers, so a report stays valid although
// the home shard's next leader does not know it.
struct CollectReportsRequest {
  static constexpr MethodId kMethod{455};
  using Response = std::optional<CollectedReports>;

  ReportRound round;
  ShardId inode_shard;
  IntervalSet awaited_sessions;
};

// To the shard of `inode`, after a hold on it was logged. Fails with kStaleInode if the inode has
// been reclaimed. Otherwise it is not reclaimed by a cycle that may have missed the hold.
struct RetainInodeRequest {
  static constexpr MethodId kMethod{454};
  using Response = rpc::Empty;

  InodeId inode;
};

struct SessionSummary {
  SessionId session;
  std::string client_name;
  WallTime creation_time;
  // Since the last keep-alive. A leader change resets it while it is below the contact timeout.
  Duration idle_time{};
  uint64_t held_inode_count = 0;
};

// Returns the home shard's next sessions in id order, and none at the end.
struct ListSessionsRequest {
  static constexpr MethodId kMethod{453};
  using Response = std::vector<SessionSummary>;

  SessionId after;
};

}  // namespace reelfs::metadata::session
