#include "server/replica_service.h"

#include <algorithm>

#include "controller/map_epoch.h"

namespace reelfs::server {
namespace {

constexpr Duration kMaximumRequestWaitTime = 10s;
constexpr Duration kRestartRetryDelay = 100ms;

bool may_restart_empty(const ClusterMap& map, const RestartEmptyShardRequest& request) {
  if (request.shard != kControllerShard)
    return map.awaits_link_repair && request.recovery_epoch == map.maximum_recovery_epoch;
  return map.feature_version >= kFeatureVersion5 &&
         request.recovery_epoch > map.version.value / controller::kMapVersionsPerEpoch;
}

}  // namespace

template <typename Request>
void ReplicaService::register_handler(PeerRole minimum_role) {
  router_.get_endpoint().register_handler<Request>(
      minimum_role, [this](Request request, rpc::CallContext /*context*/) {
        return handle_request(std::move(request));
      });
}

ReplicaService::ReplicaService(ShardRouter& router, storage::ReplicaSet& replicas)
    : router_(router), replicas_(replicas) {
  register_handler<ShardRequest<controller::SetShardNodesRequest>>(PeerRole::kNode);
  register_handler<AwaitLeadershipRequest>(PeerRole::kAdministrator);
  register_handler<ShardRequest<GetLeaderStatusRequest>>(PeerRole::kAdministrator);
  register_handler<ShardRequest<ScanRowsRequest>>(PeerRole::kAdministrator);
  register_handler<ShardRequest<SummarizeInodesRequest>>(PeerRole::kAdministrator);
  register_handler<ShardRequest<SummarizeEntriesRequest>>(PeerRole::kAdministrator);
  register_handler<ShardRequest<CompareBlocksRequest>>(PeerRole::kAdministrator);
  register_handler<ShardRequest<HashRowsRequest>>(PeerRole::kAdministrator);
  register_handler<ShardRequest<ProposeDigestRequest>>(PeerRole::kAdministrator);
  register_handler<GetDigestRequest>(PeerRole::kAdministrator);
  register_handler<AvoidLeadershipRequest>(PeerRole::kNode);
  register_handler<ForceRecoveryRequest>(PeerRole::kAdministrator);
  register_handler<EnterRecoveryEpochRequest>(PeerRole::kAdministrator);
  register_handler<RestartEmptyShardRequest>(PeerRole::kAdministrator);
  replicas_.add_observer({.on_gained = [this](const auto& leadership) {
    router_.set_leader(leadership->get_shard_id(), router_.get_own_node());
    leadership_gained_.notify_all();
  }});
}

// The confirmation keeps a deposed leader that has not noticed yet from attracting requests.
Task<Result<rpc::Empty>> ReplicaService::handle_request(AwaitLeadershipRequest request) {
  const TimePoint deadline =
      get_loop().get_time() + std::min(request.wait_time, kMaximumRequestWaitTime);
  while (!replicas_.get_leadership(request.shard) && get_loop().get_time() < deadline) {
    co_await leadership_gained_.wait_for(deadline - get_loop().get_time());
  }
  CO_ASSIGN_OR_RETURN(const auto leadership, replicas_.get_leadership(request.shard));
  CO_RETURN_IF_ERROR(co_await leadership->confirm_step({}));
  co_return rpc::Empty{};
}

Task<Result<rpc::Empty>> ReplicaService::handle_request(
    ShardRequest<controller::SetShardNodesRequest> message) {
  CO_RETURN_IF_ERROR(replicas_.get_leadership(message.shard));
  raft::Group& group = *replicas_.get_host().find_group(message.shard);
  CO_RETURN_IF_ERROR(group.set_target_nodes(std::move(message.request.nodes)));
  co_return rpc::Empty{};
}

Task<Result<raft::GroupStatus>> ReplicaService::handle_request(
    ShardRequest<GetLeaderStatusRequest> message) {
  CO_ASSIGN_OR_RETURN(const auto leadership, replicas_.get_leadership(message.shard));
  CO_RETURN_IF_ERROR(co_await leadership->confirm_step({}));
  if (!leadership->is_active()) co_return make_error(ErrorCode::kNotLeader);
  co_return replicas_.get_host().find_group(message.shard)->get_status();
}

Task<Result<RowPage>> ReplicaService::handle_request(ShardRequest<ScanRowsRequest> message) {
  CO_ASSIGN_OR_RETURN(const auto leadership, replicas_.get_leadership(message.shard));
  co_return co_await read_row_page(*leadership, std::move(message.request));
}

Task<Result<std::vector<InodeSummary>>> ReplicaService::handle_request(
    ShardRequest<SummarizeInodesRequest> message) {
  CO_ASSIGN_OR_RETURN(const auto leadership, replicas_.get_leadership(message.shard));
  co_return co_await summarize_inodes(*leadership, std::move(message.request.begin));
}

Task<Result<std::vector<EntrySummary>>> ReplicaService::handle_request(
    ShardRequest<SummarizeEntriesRequest> message) {
  CO_ASSIGN_OR_RETURN(const auto leadership, replicas_.get_leadership(message.shard));
  co_return co_await summarize_entries(*leadership, std::move(message.request.begin), router_);
}

Task<Result<std::vector<BlockComparison>>> ReplicaService::handle_request(
    ShardRequest<CompareBlocksRequest> message) {
  CO_ASSIGN_OR_RETURN(const auto leadership, replicas_.get_leadership(message.shard));
  co_return co_await compare_blocks(*leadership, message.request.first_inode);
}

Task<Result<HashRowsRequest::Response>> ReplicaService::handle_request(
    ShardRequest<HashRowsRequest> message) {
  if (message.request.keys.size() > kMaximumReadKeyCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} keys exceed the limit of {}",
                         message.request.keys.size(), kMaximumReadKeyCount);
  }
  CO_ASSIGN_OR_RETURN(const auto leadership, replicas_.get_leadership(message.shard));
  HashRowsRequest::Response hashes;
  storage::StepReceipt newest_receipt;
  for (const std::string& key : message.request.keys) {
    // Unlike get_value, a scan does not fill the row cache.
    const auto hash_row = [&](storage::View& view) -> Result<std::optional<uint64_t>> {
      const std::vector<storage::Row> rows =
          view.scan_rows(key, storage::get_successor_key(key), 1);
      if (rows.empty()) return std::nullopt;
      return compute_keyed_hash({}, rows.front().value.get_view());
    };
    storage::StepReceipt receipt;
    CO_ASSIGN_OR_RETURN(const auto hash, co_await leadership->evaluate_step(hash_row, &receipt));
    hashes.push_back(hash);
    newest_receipt.index = std::max(newest_receipt.index, receipt.index);
  }
  CO_RETURN_IF_ERROR(co_await leadership->confirm_step(newest_receipt));
  co_return hashes;
}

Task<Result<LogIndex>> ReplicaService::handle_request(ShardRequest<ProposeDigestRequest> message) {
  return replicas_.propose_digest(message.shard);
}

Task<Result<storage::RowDigest>> ReplicaService::handle_request(GetDigestRequest request) {
  return replicas_.get_digest(request.shard, request.index,
                              std::min(request.wait_time, kMaximumRequestWaitTime));
}

Task<Result<rpc::Empty>> ReplicaService::handle_request(AvoidLeadershipRequest request) {
  replicas_.set_divergent(request.shard, true);
  co_return rpc::Empty{};
}

Task<Result<rpc::Empty>> ReplicaService::handle_request(ForceRecoveryRequest request) {
  raft::Group* group = replicas_.get_host().find_group(request.shard);
  if (group == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "node {} has no replica of shard {}",
                         router_.get_own_node(), request.shard);
  }
  // The replica can have missed earlier recoveries of its shard, which the map has counted.
  const ClusterMap& map = router_.get_map();
  const bool uses_map =
      request.shard != kControllerShard && map.feature_version >= kFeatureVersion5;
  CO_RETURN_IF_ERROR(group->force_recovery(uses_map ? map.maximum_recovery_epoch : 0));
  co_return rpc::Empty{};
}

Task<Result<rpc::Empty>> ReplicaService::handle_request(EnterRecoveryEpochRequest request) {
  const TimePoint deadline = get_loop().get_time() + kMaximumRequestWaitTime / 2;
  while (!replicas_.get_host().enter_recovery_epoch(request.shard, request.recovery_epoch)) {
    if (get_loop().get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "node {} did not store recovery_epoch {} of shard {}",
                           router_.get_own_node(), request.recovery_epoch, request.shard);
    }
    co_await sleep_for(kRestartRetryDelay);
  }
  co_return rpc::Empty{};
}

Task<Result<rpc::Empty>> ReplicaService::handle_request(RestartEmptyShardRequest request) {
  const TimePoint deadline = get_loop().get_time() + kMaximumRequestWaitTime / 2;
  while (true) {
    const ClusterMap& map = router_.get_map();
    const ShardInfo* shard = map.find_shard(request.shard);
    if (shard == nullptr || !may_restart_empty(map, request)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "map version {} of node {} has no recovery_epoch {} for shard {}",
                           map.version, router_.get_own_node(), request.recovery_epoch,
                           request.shard);
    }
    const Status status = replicas_.get_host().restart_empty_group(
        request.shard, request.recovery_epoch, shard->replicas);
    if (status) co_return rpc::Empty{};
    if (!has_error(status, ErrorCode::kUnavailable) || get_loop().get_time() >= deadline)
      co_return make_error(status.error());
    co_await sleep_for(kRestartRetryDelay);
  }
}

}  // namespace reelfs::server
