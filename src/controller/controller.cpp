#include "controller/controller.h"

#include "controller/capacity/space_probe.h"
#include "controller/leader.h"
#include "topology/space_query.h"

namespace reelfs::controller {

template <typename Request>
Task<Result<typename Request::Response>> Controller::pass_to_leader(Request request) {
  CO_RETURN_IF_ERROR(replicas_.get_leadership(kControllerShard));
  const std::shared_ptr<Leader> leader = leader_;
  co_return co_await leader->handle_request(std::move(request));
}

template <typename Request>
void Controller::register_handler(PeerRole minimum_role) {
  router_.get_endpoint().register_handler<ShardRequest<Request>>(
      minimum_role, [this](ShardRequest<Request> message, rpc::CallContext /*context*/) {
        return pass_to_leader(std::move(message.request));
      });
}

Controller::Controller(storage::ReplicaSet& replicas, ShardRouter& router,
                       const ControllerOptions& options)
    : replicas_(replicas),
      router_(router),
      options_(options),
      full_cluster_checks_([&router](std::monostate) { return confirm_full_cluster(router); }) {
  router.get_endpoint().register_handler<ShardRequest<ConfirmFullClusterRequest>>(
      PeerRole::kNode, [this](const auto& /*message*/, rpc::CallContext /*context*/) {
        return full_cluster_checks_.read_value({});
      });
  register_handler<ReportNodeRequest>(PeerRole::kNode);
  register_handler<ReportRequestRatesRequest>(PeerRole::kNode);
  register_handler<ReportLatencyRequest>(PeerRole::kNode);
  register_handler<ReportSilentPeerRequest>(PeerRole::kNode);
  register_handler<GetShardCountRequest>(PeerRole::kAdministrator);
  register_handler<RevokeCredentialRequest>(PeerRole::kAdministrator);
  register_handler<IssueCommandIdRequest>(PeerRole::kAdministrator);
  register_handler<AddNodeRequest>(PeerRole::kAdministrator);
  register_handler<SetNodeStateRequest>(PeerRole::kAdministrator);
  register_handler<SetDiskStateRequest>(PeerRole::kAdministrator);
  register_handler<MergeNodeRequest>(PeerRole::kAdministrator);
  register_handler<ChangeExportsRequest>(PeerRole::kAdministrator);
  register_handler<ChangeQuotasRequest>(PeerRole::kAdministrator);
  register_handler<RecountUsageRequest>(PeerRole::kAdministrator);
  register_handler<SetTrashRetentionRequest>(PeerRole::kAdministrator);
  register_handler<CreateSnapshotRequest>(PeerRole::kAdministrator);
  register_handler<ChangeSnapshotsRequest>(PeerRole::kAdministrator);
  register_handler<AnnounceRecoveryRequest>(PeerRole::kAdministrator);
  register_handler<FinishRecoveryRequest>(PeerRole::kAdministrator);
  const auto on_change = [this](const auto& leadership) { update_leader(leadership); };
  replicas.add_observer({on_change, on_change});
}

void Controller::update_leader(const std::shared_ptr<storage::Leadership>& leadership) {
  if (leadership->get_shard_id() != kControllerShard) return;
  if (leader_ != nullptr) leader_->stop_tasks();
  leader_ =
      leadership->is_active() ? std::make_shared<Leader>(leadership, router_, options_) : nullptr;
}

}  // namespace reelfs::controller
