#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "controller/capacity/returning_space.h"
#include "controller/capacity/trash_monitor.h"
#include "controller/commands/snapshot_coordinator.h"
#include "controller/health/disk_states.h"
#include "controller/health/silent_nodes.h"
#include "controller/health/slow_nodes.h"
#include "controller/health/unreachable_nodes.h"
#include "controller/options.h"
#include "controller/placement/group_schedule.h"
#include "controller/placement/handover_monitor.h"
#include "controller/placement/observation.h"
#include "controller/requests.h"
#include "controller/usage_monitor.h"
#include "runtime/semaphore.h"
#include "storage/leadership.h"
#include "topology/shard_router.h"

namespace reelfs::controller {

// The controller during one term of kControllerShard. The map, the command log, the peak request
// rates and the slow nodes are the shard's rows; reports and timers are in memory and start afresh
// in each term.
class Leader {
 public:
  Leader(std::shared_ptr<storage::Leadership> leadership, ShardRouter& router,
         const ControllerOptions& options);

  // Ends the background tasks. Pending and later requests get kNotLeader.
  void stop_tasks();

  Task<Result<ReportNodeResponse>> handle_request(ReportNodeRequest request);
  Task<Result<rpc::Empty>> handle_request(ReportRequestRatesRequest request);
  Task<Result<rpc::Empty>> handle_request(ReportLatencyRequest request);
  Task<Result<rpc::Empty>> handle_request(ReportSilentPeerRequest request);
  Task<Result<CommandId>> handle_request(IssueCommandIdRequest request);
  Task<Result<NodeId>> handle_request(AddNodeRequest request);
  Task<Result<rpc::Empty>> handle_request(SetNodeStateRequest request);
  Task<Result<rpc::Empty>> handle_request(SetDiskStateRequest request);
  Task<Result<rpc::Empty>> handle_request(MergeNodeRequest request);
  Task<Result<MapVersion>> handle_request(ChangeExportsRequest request);
  Task<Result<MapVersion>> handle_request(ChangeQuotasRequest request);
  Task<Result<MapVersion>> handle_request(RecountUsageRequest request);
  Task<Result<MapVersion>> handle_request(SetTrashRetentionRequest request);
  Task<Result<MapVersion>> handle_request(CreateSnapshotRequest request);
  Task<Result<MapVersion>> handle_request(ChangeSnapshotsRequest request);
  Task<Result<MapVersion>> handle_request(AnnounceRecoveryRequest request);
  Task<Result<MapVersion>> handle_request(FinishRecoveryRequest request);
  Task<Result<rpc::Empty>> handle_request(RevokeCredentialRequest request);
  Task<Result<uint32_t>> handle_request(GetShardCountRequest request);

 private:
  static constexpr std::string_view kCommandLogKey = "commands";

  struct NodeRecord {
    std::optional<NodeStatus> status;
    // The time of `status`, or else when this leader learned of the node.
    TimePoint report_time;
    // The value of silent_nodes_version_ at the last answer to the node.
    uint64_t silent_nodes_version = 0;
    // See record_disk_failures.
    std::map<DiskId, DiskFailure> disk_failure_times;
    // True if the voter count has decreased since `report_time`. Planning waits for the next report
    // or the expiry of this one, because a shard would otherwise keep a voter that has just failed.
    bool is_report_awaited = false;
  };

  [[nodiscard]] const ClusterMap& get_map() const { return *recent_maps_.back(); }
  // Waits until the stored map is loaded.
  Task<Status> wait_for_map();
  // Commits the result of `change`, if it differs, as the next version.
  Task<Status> change_map(std::function<Status(ClusterMap&)> change) {
    return change_map_and_rows(std::move(change), [](storage::View& /*view*/) {});
  }
  // The same. The writes of `store_rows` are atomic with that commit, if there is one.
  Task<Status> change_map_and_rows(std::function<Status(ClusterMap&)> change,
                                   std::function<void(storage::View&)> store_rows);
  // Like change_map, unless the CommandLog has an outcome for `command`.
  Task<Status> run_command(CommandId command, std::function<Status(ClusterMap&)> change,
                           CommandStage stage = CommandStage::kReceived);
  [[nodiscard]] std::optional<Status> find_command_outcome(CommandId command) const;
  // Like run_command, for a change that depends on the reports of the nodes.
  Task<Result<rpc::Empty>> change_membership(
      CommandId command, std::function<Status(ClusterMap&, const Observation&)> change);
  // Runs `change` once the map is loaded, and returns a version that includes it.
  Task<Result<MapVersion>> confirm_map_change(Task<Status> change);
  void publish_map(ClusterMap map);
  MapUpdate get_update(MapVersion base_version);

  Task<> run_planning();
  Task<Status> load_rows();
  Task<> store_balanced_rates();
  Task<> watch_latencies();
  [[nodiscard]] MapVersion get_first_epoch_version() const;
  // False from a forced recovery of the controller shard until adopt_newer_map has succeeded.
  [[nodiscard]] bool has_map_of_epoch() const {
    return get_map().version >= get_first_epoch_version();
  }
  Task<std::optional<ClusterMap>> fetch_newer_map(NodeId node);
  Task<> adopt_newer_map();
  // Sets is_superseded_ if `map` is of a later epoch, and returns it.
  bool yield_to_recovered_map(const ClusterMap& map);
  Task<> watch_for_recovered_map();
  Task<> run_schedules();
  // Returns nothing if `node` does not answer.
  Task<std::optional<FeatureVersion>> fetch_supported_version(NodeId node);
  // Revokes the removed nodes that run again, with a release below the map's feature version.
  Task<> revoke_outdated_nodes();
  Task<> raise_feature_version();
  Task<> complete_link_directories();
  // Returns the unopened shards that are not in fenced_shards_.
  [[nodiscard]] std::set<ShardId> list_unfenced_shards() const;
  Task<> fence_added_shards();
  [[nodiscard]] bool has_recent_report(const NodeRecord& node) const;
  [[nodiscard]] bool has_awaited_node_reports() const;
  [[nodiscard]] Observation observe_cluster() const;
  [[nodiscard]] std::map<NodeId, NodeHealth> list_health_reports() const;
  void summarize_usage();
  // Returns nothing instead of 0 available bytes while the report of a full node is overdue.
  [[nodiscard]] std::optional<FileSystemUsage> get_current_usage() const;
  Task<> direct_shard_leaders();
  Task<> watch_chunk_moves();
  Task<> watch_silent_nodes();
  Task<> watch_unreachable_nodes();

  std::shared_ptr<storage::Leadership> leadership_;
  ShardRouter& router_;
  ControllerOptions options_;
  TimePoint start_time_;
  // A forced recovery has declared this controller lost. It then changes no map.
  bool is_superseded_ = false;
  DiskTable disks_;
  // Committed versions, the newest last.
  std::deque<std::shared_ptr<const ClusterMap>> recent_maps_;
  // A copy of the newest version, which spares change_map another in each round.
  std::optional<ClusterMap> unchanged_copy_;
  GroupSchedule group_schedule_;
  // The updates to the newest version, by base version.
  std::map<MapVersion, MapUpdate> updates_;
  WaitList map_changed_;
  WaitList held_reports_;
  Semaphore change_mutex_{1};
  Semaphore command_mutex_{1};
  // As committed.
  CommandLog command_log_;
  uint64_t issued_command_count_ = 0;
  // Indexed by NodeId.
  std::vector<NodeRecord> nodes_;
  SilentNodeDetector silence_detector_{options_.report_interval};
  UnreachableNodeDetector reachability_detector_{router_, options_};
  WaitList silence_reported_;
  std::vector<NodeId> silent_nodes_;
  uint64_t silent_nodes_version_ = 0;
  ReturningSpace returning_space_;
  TrashMonitor trash_monitor_{router_.get_trash_pressure(), get_loop().get_time()};
  WriteLimit write_limit_ = router_.get_write_limit();
  std::optional<FileSystemUsage> usage_;
  // The nodes that usage_ counts with 0 available bytes.
  std::vector<NodeId> full_nodes_;
  HandoverMonitor handovers_{router_};
  // The added shards for which copy_session_fences has succeeded in this term.
  std::set<ShardId> fenced_shards_;
  RequestRates peak_rates_;
  BalancedRates balanced_rates_;
  SlowNodeDetector slow_nodes_;
  SnapshotCoordinator snapshots_{router_, std::bind_front(&Leader::get_map, this),
                                 std::bind_front(&Leader::run_command, this),
                                 std::bind_front(&Leader::find_command_outcome, this)};
  UsageMonitor usage_monitor_{router_, std::bind_front(&Leader::get_map, this),
                              std::bind_front(&Leader::change_map, this)};
  TaskScope tasks_;
};

}  // namespace reelfs::controller
