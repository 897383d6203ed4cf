#pragma once

#include <functional>
#include <span>

#include "controller/requests.h"
#include "runtime/semaphore.h"
#include "server/data_disk_set.h"
#include "server/lane.h"
#include "server/map_confirmer.h"
#include "server/write_limiter.h"

namespace reelfs::server {

// Represents a whole node, from lane 0: it reports to the controller, stores each new map and
// passes it to the lanes, and answers for the node's status and map.
class NodeAgent {
 public:
  // The constructor registers the handlers and starts to report.
  NodeAgent(NodeContext& context, std::span<LaneSlot> lanes, DataDiskSet& data_disks);
  ~NodeAgent() { router_.get_endpoint().cancel_handlers(); }

  // See Node::hand_over_leaderships.
  Task<> hand_over_leaderships();
  Task<Result<NodeActivity>> collect_activity();

 private:
  Task<controller::NodeStatus> collect_status();
  Task<Result<controller::NodeStatus>> measure_space();
  Task<Result<controller::NodeStatus>> get_status(GetNodeStatusRequest request, bool omits_health);
  Task<Result<std::optional<ClusterMap>>> get_map(MapVersion known_version, PeerRole role);

  Task<Result<std::vector<DivergentReplica>>> list_divergent_replicas();
  Task<> refresh_statistics();
  Task<> update_write_limits();
  Task<> update_health();
  // See Lane::set_demotion.
  Task<> demote_lanes(Duration remaining_time);
  Task<> run_reports();
  // Returns the newer map that the controller, or else another node, has.
  Task<std::optional<ClusterMap>> send_report();
  Task<Result<controller::ClusterSummary>> call_controller(controller::NodeReport report);
  Task<std::optional<ClusterMap>> fetch_map_from_peer();
  Task<> install_disk_summary(controller::DiskSummary summary);
  [[nodiscard]] bool is_newer_map(const std::optional<ClusterMap>& map) const;
  // See MapConfirmer::MapInstaller.
  Task<> install_map(std::optional<ClusterMap> map);
  Task<> store_maps();
  Task<> install_usage(FileSystemUsage usage);
  Task<> exit_after_removal(std::string message);

  NodeContext& context_;
  std::span<LaneSlot> lanes_;
  DataDiskSet& data_disks_;
  ShardRouter& router_;
  WorkerPool& manifest_pool_;
  TimePoint start_time_;
  WriteLimiter write_limiter_{start_time_};
  controller::NodeHealthClassifier health_;
  bool is_stopping_ = false;
  // The map that the data directory should have, until it has been stored.
  std::shared_ptr<const ClusterMap> unstored_map_;
  // Of the last write of the manifest, whether it succeeded or not.
  MapVersion attempted_map_version_;
  WaitList manifest_written_;
  std::vector<NodeId> silent_nodes_;
  UnhealthyDisks unhealthy_disks_;
  bool needs_whole_map_ = false;
  Semaphore installation_mutex_{1};
  // Every lane has at least this version.
  MapVersion installed_map_version_ = router_.get_map().version;
  TaskScope manifest_task_;
  TaskScope tasks_;
  MapConfirmer map_confirmer_{
      router_, [this](std::optional<ClusterMap> map) { return install_map(std::move(map)); }};
};

}  // namespace reelfs::server
