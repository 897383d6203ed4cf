#pragma once

#include "controller/requests.h"
#include "server/requests.h"
#include "server/row_summaries.h"
#include "storage/replica_set.h"
#include "topology/shard_router.h"

namespace reelfs::server {

// Serves the requests that concern the replicas of one lane rather than their content: leader
// search, moves, inspection and recovery. The constructor registers the handlers.
class ReplicaService {
 public:
  ReplicaService(ShardRouter& router, storage::ReplicaSet& replicas);

 private:
  template <typename Request>
  void register_handler(PeerRole minimum_role);

  Task<Result<rpc::Empty>> handle_request(AwaitLeadershipRequest request);
  Task<Result<rpc::Empty>> handle_request(ShardRequest<controller::SetShardNodesRequest> message);
  Task<Result<raft::GroupStatus>> handle_request(ShardRequest<GetLeaderStatusRequest> message);
  Task<Result<RowPage>> handle_request(ShardRequest<ScanRowsRequest> message);
  Task<Result<std::vector<InodeSummary>>> handle_request(
      ShardRequest<SummarizeInodesRequest> message);
  Task<Result<std::vector<EntrySummary>>> handle_request(
      ShardRequest<SummarizeEntriesRequest> message);
  Task<Result<std::vector<BlockComparison>>> handle_request(
      ShardRequest<CompareBlocksRequest> message);
  Task<Result<HashRowsRequest::Response>> handle_request(ShardRequest<HashRowsRequest> message);
  Task<Result<LogIndex>> handle_request(ShardRequest<ProposeDigestRequest> message);
  Task<Result<storage::RowDigest>> handle_request(GetDigestRequest request);
  Task<Result<rpc::Empty>> handle_request(AvoidLeadershipRequest request);
  Task<Result<rpc::Empty>> handle_request(ForceRecoveryRequest request);
  Task<Result<rpc::Empty>> handle_request(EnterRecoveryEpochRequest request);
  Task<Result<rpc::Empty>> handle_request(RestartEmptyShardRequest request);

  ShardRouter& router_;
  storage::ReplicaSet& replicas_;
  WaitList leadership_gained_;
};

}  // namespace reelfs::server
