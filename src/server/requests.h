// The requests that a node serves for administrators and other nodes, and for no client.
#pragma once

#include <string>
#include <vector>

#include "controller/health/node_status.h"
#include "rpc/method.h"
#include "storage/row.h"
#include "storage/shard_image.h"

namespace reelfs::server {

// To lane 0.
struct GetNodeStatusRequest {
  static constexpr MethodId kMethod{120};
  using Response = controller::NodeStatus;

  ClusterId cluster;
  NodeId node;
};

// To the leader of a shard. The status is taken after the leadership was confirmed.
struct GetLeaderStatusRequest {
  static constexpr MethodId kMethod{121};
  using Response = raft::GroupStatus;
};

struct RowPage {
  std::vector<storage::Row> rows;
  // False if a limit may have cut the range short. `rows` is then not empty.
  bool is_last = true;
};

// To the leader of a shard. A linearizable read of the first rows with begin <= key < end.
struct ScanRowsRequest {
  static constexpr MethodId kMethod{122};
  using Response = RowPage;

  std::string begin;
  std::string end;
};

inline constexpr size_t kMaximumReadKeyCount = 256;

// To the leader of a shard. Returns a hash of each row's value, or nullopt for an absent row. Each
// read is linearizable by itself.
struct HashRowsRequest {
  static constexpr MethodId kMethod{126};
  using Response = std::vector<std::optional<uint64_t>>;

  std::vector<std::string> keys;
};

// To the leader of a shard. Returns the index at which every replica computes a digest.
struct ProposeDigestRequest {
  static constexpr MethodId kMethod{123};
  using Response = LogIndex;
};

// To the shard's lane of any replica. See storage::ReplicaSet::get_digest.
struct GetDigestRequest {
  static constexpr MethodId kMethod{124};
  using Response = storage::RowDigest;

  ShardId shard;
  LogIndex index;
  Duration wait_time{};
};

// A replica whose rows differed from those of the majority when they were last compared.
struct DivergentReplica {
  ShardId shard;
  NodeId node;
};

// To lane 0. Returns what the node has found, which may concern any node.
struct ListDivergentReplicasRequest {
  static constexpr MethodId kMethod{127};
  using Response = std::vector<DivergentReplica>;
};

// To the shard's lane of a divergent replica, which stores that finding.
struct AvoidLeadershipRequest {
  static constexpr MethodId kMethod{128};
  using Response = rpc::Empty;

  ShardId shard;
};

// To the shard's lane of the replica that is to survive. See raft::Group::force_recovery.
struct ForceRecoveryRequest {
  static constexpr MethodId kMethod{125};
  using Response = rpc::Empty;

  ShardId shard;
};

// To the shard's lane. See raft::Host::enter_recovery_epoch. From feature version 5.
struct EnterRecoveryEpochRequest {
  static constexpr MethodId kMethod{686};
  using Response = rpc::Empty;

  ShardId shard;
  uint64_t recovery_epoch = 0;
};

// To the shard's lane of any node. See raft::Host::restart_empty_group. From feature version 4.
struct RestartEmptyShardRequest {
  static constexpr MethodId kMethod{685};
  using Response = rpc::Empty;

  ShardId shard;
  // Must equal the receiver's ClusterMap::maximum_recovery_epoch. For the controller, from feature
  // version 5, it must exceed the epoch of the receiver's map instead.
  uint64_t recovery_epoch = 0;
};

}  // namespace reelfs::server
