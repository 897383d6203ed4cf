#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "chunk/chunk_client.h"
#include "chunk/chunk_maintenance.h"
#include "chunk/chunk_service.h"
#include "controller/controller.h"
#include "gateway/gateway.h"
#include "metadata/directory_router.h"
#include "metadata/service.h"
#include "nfs/server.h"
#include "protocol/session_operations.h"
#include "runtime/wait_for_all.h"
#include "server/call_on_loop.h"
#include "server/node_activity.h"
#include "server/node_context.h"
#include "server/replica_scrubber.h"
#include "server/replica_service.h"
#include "server/replica_supervisor.h"

namespace reelfs::server {

// The services of one event loop of a node. It is created and used on that loop.
class Lane {
 public:
  Lane(NodeContext& context, LaneIndex index);
  ~Lane() { endpoint_.cancel_handlers(); }

  [[nodiscard]] ShardRouter& get_router() { return router_; }
  // Returns nullptr if the node does not serve NFS.
  [[nodiscard]] nfs::Server* get_nfs_server() { return nfs_server_ ? &*nfs_server_ : nullptr; }
  void install_map(std::shared_ptr<const ClusterMap> map);
  void set_unhealthy_disks(UnhealthyDisks disks) {
    map_holder_.set_unhealthy_disks(std::move(disks));
  }
  // Returns the lane's part of the node's status: its replicas and counters.
  [[nodiscard]] controller::NodeStatus get_status() const;
  // Returns the lane's part of the node's activity.
  [[nodiscard]] NodeActivity get_activity();
  [[nodiscard]] std::vector<DivergentReplica> list_divergent_replicas() const;
  // See ReplicaSupervisor::transfer_leaderships.
  size_t transfer_leaderships();
  // The first call starts LeaseBroker::release_registration. Returns whether that has finished.
  bool poll_lease_release();
  // Returns the time that a metadata lane has lost since the previous call.
  Duration take_loop_lag() { return std::exchange(loop_lag_, {}); }
  // Unless `remaining_time` is zero, the lane avoids leaderships and redirects its mounts.
  void set_demotion(Duration remaining_time);

 private:
  bool is_node_partly_connected();
  void refuse_revoked_and_outdated_peers();
  void start_metadata_services();
  void start_data_services();
  Task<Result<FileSystemUsage>> get_usage();
  Task<Result<FileSystemUsage>> get_export_usage(rpc::CallContext call);
  Task<Result<NodeDirectory>> list_nodes(rpc::CallContext call);

  NodeContext& context_;
  LaneIndex index_;
  uint64_t won_election_count_ = 0;
  bool is_partly_connected_ = false;
  bool is_demoted_ = false;
  bool has_started_lease_release_ = false;
  Duration loop_lag_{};
  rpc::Endpoint endpoint_;
  ClusterMapHolder map_holder_;
  ShardRouter router_;
  // This and the other optional members exist on one kind of lane.
  std::optional<storage::ReplicaSet> replicas_;
  chunk::ChunkClient chunk_client_;
  metadata::DirectoryRouter directory_router_;
  std::optional<ReplicaService> replica_service_;
  std::optional<ReplicaSupervisor> replica_supervisor_;
  std::optional<ReplicaScrubber> replica_scrubber_;
  std::optional<metadata::MetadataService> metadata_service_;
  std::optional<controller::Controller> controller_;
  std::optional<chunk::ChunkService> chunk_service_;
  std::optional<chunk::ChunkMaintenance> chunk_maintenance_;
  gateway::Gateway gateway_;
  std::optional<nfs::Server> nfs_server_;
  TaskScope lease_release_;
  TaskScope tasks_;
};

// A lane with its loop. `lane` is set on that loop, before the node listens.
struct LaneSlot {
  EventLoop* loop = nullptr;
  std::unique_ptr<Lane> lane;
};

// Returns the results of `function(lane)`, called for every lane on its own loop.
template <typename Function, typename T = std::invoke_result_t<Function&, Lane&>>
Task<std::vector<T>> call_on_lanes(std::span<LaneSlot> lanes, Function function) {
  std::vector<Task<T>> calls;
  for (LaneSlot& slot : lanes) {
    calls.push_back(call_on_loop(*slot.loop, [&slot, function] { return function(*slot.lane); }));
  }
  return wait_for_all(std::move(calls));
}

}  // namespace reelfs::server
