// The part of Leader that changes the map at the request of an administrator.
#include "controller/commands/node_merge.h"
#include "controller/health/disk_states.h"
#include "controller/leader.h"
#include "controller/placement/planner.h"

namespace reelfs::controller {

Task<Result<CommandId>> Leader::handle_request(IssueCommandIdRequest /*request*/) {
  co_return CommandId{leadership_->get_term(), ++issued_command_count_};
}

std::optional<Status> Leader::find_command_outcome(CommandId command) const {
  return command == CommandId() ? std::nullopt : command_log_.find_outcome(command);
}

Task<Status> Leader::run_command(CommandId command, std::function<Status(ClusterMap&)> change,
                                 CommandStage stage) {
  if (command == CommandId()) co_return co_await change_map(std::move(change));
  const Semaphore::Permit permit = co_await command_mutex_.acquire();
  if (stage == CommandStage::kReceived) {
    if (const std::optional<Status> outcome = find_command_outcome(command)) co_return *outcome;
  }
  Status outcome;
  std::optional<CommandLog> new_log;
  const auto store_outcome = [&](storage::View& view) {
    new_log = command_log_;
    new_log->record_outcome(command, outcome);
    view.put_row(kCommandLogKey, *new_log);
    return Status();
  };
  outcome = co_await change_map_and_rows(std::move(change), store_outcome);
  if (!outcome && is_transient(outcome.error().code)) co_return outcome;
  // A late copy must not do what the first one refused or found to be unnecessary.
  if (!new_log || !outcome) CO_RETURN_IF_ERROR(co_await leadership_->execute_step(store_outcome));
  command_log_ = std::move(*new_log);
  co_return outcome;
}

Task<Result<NodeId>> Leader::handle_request(AddNodeRequest request) {
  CO_RETURN_IF_ERROR(co_await wait_for_map());
  CO_RETURN_IF_ERROR(co_await run_command(request.command, [&](ClusterMap& map) -> Status {
    RETURN_IF_ERROR(add_node(map, request.address, request.failure_domain));
    return {};
  }));
  const std::vector<NodeInfo>& nodes = get_map().nodes;
  const auto node =
      std::ranges::find(nodes.rbegin(), nodes.rend(), request.address, &NodeInfo::address);
  // After a forced recovery, the controller can adopt a map without the node.
  if (node == nodes.rend()) co_return make_error(ErrorCode::kSupersededRequest);
  co_return node->id;
}

Task<Result<rpc::Empty>> Leader::handle_request(SetNodeStateRequest request) {
  return change_membership(request.command, [request](ClusterMap& map,
                                                      const Observation& observation) {
    return set_node_state(map, observation, request.node, request.state, request.accepts_data_loss);
  });
}

Task<Result<rpc::Empty>> Leader::handle_request(SetDiskStateRequest request) {
  return change_membership(request.command,
                           [request](ClusterMap& map, const Observation& observation) {
                             return set_disk_state(map, observation, request.target, request.state,
                                                   request.accepts_data_loss);
                           });
}

Task<Result<rpc::Empty>> Leader::handle_request(MergeNodeRequest request) {
  return change_membership(
      request.command, [request](ClusterMap& map, const Observation& observation) {
        return (request.should_finish ? finish_node_merge : prepare_node_merge)(
            map, observation, request.node, request.target);
      });
}

Task<Result<rpc::Empty>> Leader::change_membership(
    CommandId command, std::function<Status(ClusterMap&, const Observation&)> change) {
  CO_RETURN_IF_ERROR(co_await wait_for_map());
  if (!has_awaited_node_reports()) {
    co_return make_error(ErrorCode::kUnavailable, "the controller is waiting for node reports");
  }
  CO_RETURN_IF_ERROR(co_await run_command(
      command, [&](ClusterMap& map) { return change(map, observe_cluster()); }));
  co_return rpc::Empty{};
}

Task<Result<MapVersion>> Leader::handle_request(ChangeExportsRequest request) {
  co_return co_await confirm_map_change(run_command(request.command, [&](ClusterMap& map) {
    const std::vector<Export> previous_exports = map.exports;
    std::erase_if(map.exports,
                  [&](const Export& entry) { return entry.path == request.removed_path; });
    Status status = request.added ? add_export(map.exports, *request.added) : Status();
    if (map.exports != previous_exports) {
      ++map.export_change_count;
      record_former_exports(map.former_exports, previous_exports, map.exports);
    }
    return status;
  }));
}

Task<Result<MapVersion>> Leader::handle_request(ChangeQuotasRequest request) {
  co_return co_await confirm_map_change(
      run_command(request.command, [&](ClusterMap& map) { return change_quotas(map, request); }));
}

Task<Result<MapVersion>> Leader::handle_request(RecountUsageRequest request) {
  co_return co_await confirm_map_change(change_map([&request](ClusterMap& map) {
    if (map.usage_generation != 0 && map.usage_generation == request.generation)
      ++map.usage_generation;
    return Status();
  }));
}

Task<Result<MapVersion>> Leader::handle_request(SetTrashRetentionRequest request) {
  const auto set_retention = [&request](ClusterMap& map) -> Status {
    if (map.feature_version < kFeatureVersion5)
      return make_error(ErrorCode::kNotSupported,
                        "the trash needs feature version 5; finish the upgrade");
    if (request.retention < Duration())
      return make_error(ErrorCode::kInvalidArgument, "the retention must not be negative");
    map.trash_retention = request.retention;
    return {};
  };
  co_return co_await confirm_map_change(run_command(request.command, set_retention));
}

Task<Result<MapVersion>> Leader::handle_request(CreateSnapshotRequest request) {
  return confirm_map_change(snapshots_.create_snapshot(std::move(request)));
}

Task<Result<MapVersion>> Leader::handle_request(ChangeSnapshotsRequest request) {
  return confirm_map_change(snapshots_.change_catalog(std::move(request)));
}

Task<Result<MapVersion>> Leader::handle_request(AnnounceRecoveryRequest request) {
  CO_RETURN_IF_ERROR(co_await wait_for_map());
  // An adopted map would replace this change, and those of the administrator's next commands.
  while (leadership_->is_active() && !has_map_of_epoch()) co_await map_changed_.wait();
  co_return co_await confirm_map_change(change_map([&request](ClusterMap& map) {
    if (map.feature_version >= kFeatureVersion4) {
      // Earlier releases did not count their recoveries.
      constexpr uint64_t kAssumedUncountedRecoveryCount = 8;
      if (map.maximum_recovery_epoch == 0 && map.recovery_nonce != 0)
        map.maximum_recovery_epoch =
            request.highest_recovery_epoch + kAssumedUncountedRecoveryCount;
      map.maximum_recovery_epoch =
          std::max(map.maximum_recovery_epoch, request.highest_recovery_epoch) + 1;
      map.awaits_link_repair = true;
      for (ShardInfo& shard : map.shards) {
        const auto survivor = request.survivors.find(shard.id);
        if (survivor == request.survivors.end() || map.find_node(survivor->second) == nullptr ||
            std::ranges::count(shard.replicas, survivor->second) > 0) {
          continue;
        }
        std::erase(shard.leaving_replicas, survivor->second);
        shard.replicas.front() = survivor->second;
        shard.initial_disks.clear();
      }
    }
    map.recovery_nonce = get_loop().generate_random();
    map.lost_shards.clear();
    return Status();
  }));
}

Task<Result<MapVersion>> Leader::handle_request(FinishRecoveryRequest request) {
  co_return co_await confirm_map_change(change_map([&request](ClusterMap& map) -> Status {
    if (map.recovery_nonce != request.recovery_nonce)
      return make_error(ErrorCode::kInvalidArgument,
                        "another forced recovery began during the repair");
    // A recovered shard has lost contributions, and has forgotten some that it has made.
    if (map.awaits_link_repair && map.usage_generation != 0) ++map.usage_generation;
    map.awaits_link_repair = false;
    return {};
  }));
}

Task<Result<MapVersion>> Leader::confirm_map_change(Task<Status> change) {
  CO_RETURN_IF_ERROR(co_await wait_for_map());
  CO_RETURN_IF_ERROR(co_await change);
  // A request that changes nothing commits nothing, and a deposed leader would not notice.
  CO_RETURN_IF_ERROR(co_await leadership_->confirm_step({}));
  co_return get_map().version;
}

Task<Result<rpc::Empty>> Leader::handle_request(RevokeCredentialRequest request) {
  CO_RETURN_IF_ERROR(co_await wait_for_map());
  CO_RETURN_IF_ERROR(co_await change_map(
      [&](ClusterMap& map) { return add_revocation(map.revocations, request.revocation); }));
  co_return rpc::Empty{};
}

}  // namespace reelfs::controller
