#include "server/lane.h"

#include "controller/health/load_reporter.h"
#include "gateway/access/client_access.h"
#include "gateway/native/native_front_end.h"
#include "gateway/quota_view.h"
#include "metadata/handlers.h"
#include "server/peer_versions.h"

namespace reelfs::server {
namespace {

// See rpc/method.h and ShardRequest.
constexpr MethodId kFirstFileSystemMethod{300};
constexpr MethodId kFirstShardMethod{400};
constexpr MethodId kFirstRoutedMethod{1300};
constexpr MethodId kRoutedMethodEnd{2000};
// A busy lane delays its timers by less than this.
constexpr Duration kMinimumLoopLag = 20ms;

Status check_not_revoked(const ClusterMap& map, const PeerIdentity& identity) {
  if (!is_revoked(map.revocations, identity)) return {};
  // A node passes the error on to its clients, which must try another node.
  return make_error(
      identity.role == PeerRole::kNode ? ErrorCode::kUnavailable : ErrorCode::kUnauthenticated,
      "credential '{}' with serial number {:016x} is revoked", identity.name,
      identity.serial_number);
}

}  // namespace

Lane::Lane(NodeContext& context, LaneIndex index)
    : context_(context),
      index_(index),
      endpoint_(context.process.get_network(),
                {.lane = index,
                 .own_address = context.options.address,
                 .silence_timeout = context.options.silence_timeout}),
      map_holder_(context.map.get_value()),
      router_(endpoint_, map_holder_, context.options.node),
      chunk_client_(endpoint_, map_holder_, context.options.node, index, context.chunk_cache,
                    context.options.chunks.client),
      directory_router_(router_),
      gateway_(router_, directory_router_, chunk_client_, context.options.metadata) {
  if (index.value < map_holder_.get_map().metadata_lane_count) {
    start_metadata_services();
  } else {
    start_data_services();
  }
  refuse_revoked_and_outdated_peers();
  gateway::register_native_front_end(router_, gateway_);
  if (context.record_network) {
    nfs_server_.emplace(*context.record_network, *context.nfs_services, gateway_, router_,
                        [this] { return get_usage(); });
  }
  endpoint_.register_handler<GetUsageRequest>(
      PeerRole::kClient,
      [this](GetUsageRequest, rpc::CallContext call) { return get_export_usage(call); });
  endpoint_.register_handler<ListNodesRequest>(
      PeerRole::kClient,
      [this](ListNodesRequest, rpc::CallContext call) { return list_nodes(call); });
}

void Lane::install_map(std::shared_ptr<const ClusterMap> map) {
  const bool has_admission_changed = map->revocations != map_holder_.get_map().revocations ||
                                     map->feature_version != map_holder_.get_map().feature_version;
  map_holder_.set_map(std::move(map));
  if (has_admission_changed) refuse_revoked_and_outdated_peers();
  if (replica_supervisor_) replica_supervisor_->bootstrap_shards();
}

controller::NodeStatus Lane::get_status() const {
  controller::NodeStatus status;
  status.map_version = map_holder_.get_map().version;
  status.request_count = endpoint_.count_calls(kFirstFileSystemMethod, kFirstShardMethod);
  status.shard_request_count = endpoint_.count_calls(kFirstRoutedMethod, kRoutedMethodEnd);
  status.connection_count = endpoint_.get_accepted_connection_count();
  if (nfs_server_) {
    status.request_count += nfs_server_->get_call_count();
    status.connection_count += nfs_server_->get_connection_count();
  }
  if (replica_supervisor_) status.replicas = replica_supervisor_->get_replica_statuses();
  for (controller::ReplicaStatus& replica : status.replicas) {
    replica.trash = metadata_service_->get_trash_size(replica.group.shard);
    if (map_holder_.get_map().has_complete_usage())
      replica.tree_inode_count = metadata_service_->get_tree_inode_count(replica.group.shard);
    if (map_holder_.get_map().feature_version >= kFeatureVersion5)
      replica.task_failure = metadata_service_->describe_task_failure(replica.group.shard);
  }
  return status;
}

NodeActivity Lane::get_activity() {
  NodeActivity activity{.requests = gateway_.get_meter().get_activity(),
                        .won_election_count = won_election_count_,
                        .method_call_counts = endpoint_.count_calls_by_method(),
                        .chunk_client = chunk_client_.get_counters()};
  if (chunk_maintenance_) activity.maintenance = chunk_maintenance_->get_counters();
  return activity;
}

std::vector<DivergentReplica> Lane::list_divergent_replicas() const {
  return replica_scrubber_ ? replica_scrubber_->list_divergent_replicas()
                           : std::vector<DivergentReplica>();
}

size_t Lane::transfer_leaderships() {
  return replica_supervisor_ ? replica_supervisor_->transfer_leaderships() : 0;
}

bool Lane::poll_lease_release() {
  if (!std::exchange(has_started_lease_release_, true))
    lease_release_.spawn_task(gateway_.get_broker().release_registration());
  return lease_release_.is_empty();
}

void Lane::set_demotion(Duration remaining_time) {
  is_demoted_ = remaining_time > Duration();
  gateway_.set_avoidance_duration(remaining_time);
}

// A lane learns of broken links only from its own calls, but they affect every lane of the node.
bool Lane::is_node_partly_connected() {
  const bool is_partly_connected = router_.is_partly_connected();
  if (std::exchange(is_partly_connected_, is_partly_connected) != is_partly_connected)
    context_.partly_connected_lane_count += is_partly_connected ? 1 : -1;
  return context_.partly_connected_lane_count > 0;
}

void Lane::refuse_revoked_and_outdated_peers() {
  endpoint_.set_admission_check([this](const Connection& connection) -> Status {
    RETURN_IF_ERROR(check_not_revoked(map_holder_.get_map(), connection.get_peer_identity()));
    return check_peer_version(map_holder_.get_map(), connection);
  });
}

void Lane::start_metadata_services() {
  const NodeOptions& options = context_.options;
  const auto resolve_address = [this](NodeId node) -> std::optional<std::string> {
    const NodeInfo* info = map_holder_.get_map().find_node(node);
    return info == nullptr ? std::nullopt : std::optional(info->address);
  };
  const auto report_silent_peer = [this](NodeId peer) {
    tasks_.spawn_task(router_.call_leader(
        kControllerShard, controller::ReportSilentPeerRequest{context_.options.node, peer}));
  };
  const auto record_tick_delay = [this](Duration delay) {
    if (delay >= kMinimumLoopLag) loop_lag_ += delay;
  };
  const auto may_send_heartbeat_times = [this] {
    return map_holder_.get_map().feature_version >= kFeatureVersion5;
  };
  storage::ReplicaSet& replicas = replicas_.emplace(
      *context_.storage, endpoint_,
      raft::HostOptions{.node = options.node,
                        .lane = index_,
                        .lane_count = map_holder_.get_map().metadata_lane_count,
                        .resolve_address = resolve_address,
                        .own_address = options.address,
                        .tick_interval = options.tick_interval,
                        .on_silent_peer = report_silent_peer,
                        .restored_disk_limit = map_holder_.get_map().get_restored_disk_limit(),
                        .disk_monitor = &context_.get_disk_monitor(),
                        .is_partly_connected = [this] { return is_node_partly_connected(); },
                        .is_demoted = [this] { return is_demoted_; },
                        .on_tick_delay = record_tick_delay,
                        .may_send_heartbeat_times = may_send_heartbeat_times,
                        .volatile_disk = &context_.process.get_volatile_disk()});
  replicas.add_observer({.on_gained = [this](const auto&) { ++won_election_count_; }});
  metadata_service_.emplace(replicas, router_, directory_router_, chunk_client_, options.metadata);
  metadata::register_handlers(*metadata_service_);
  if (index_ == map_holder_.get_map().get_lane(kControllerShard)) {
    controller_.emplace(replicas, router_, options.controller);
  }
  replica_service_.emplace(router_, replicas);
  replica_supervisor_.emplace(options, index_, context_.storage->get_disk_id(), router_, replicas);
  replica_supervisor_->bootstrap_shards();
  replica_scrubber_.emplace(router_, replicas, options.chunks.maintenance.scrub_period);
  tasks_.spawn_task(controller::report_request_rates_forever(
      router_, options.controller, [this] { return metadata_service_->take_request_counts(); }));
  tasks_.spawn_task(controller::report_latency_forever(router_, options.controller, options.node,
                                                       replicas.get_host()));
}

void Lane::start_data_services() {
  const NodeOptions& options = context_.options;
  chunk_service_.emplace(endpoint_, map_holder_, options.node, *context_.chunk_stores);
  if (index_.value == map_holder_.get_map().metadata_lane_count) {
    chunk_maintenance_.emplace(router_, map_holder_, options.node, *context_.chunk_stores,
                               options.chunks.maintenance);
  }
}

// Until the controller has sent a summary, the other nodes are assumed to resemble this one.
Task<Result<FileSystemUsage>> Lane::get_usage() {
  if (const std::optional<FileSystemUsage> usage = context_.usage.get_value()) co_return *usage;
  const ClusterMap& map = map_holder_.get_map();
  const uint64_t node_count = std::ranges::count(map.nodes, NodeState::kActive, &NodeInfo::state);
  chunk::ChunkUsage own_usage;
  const chunk::ChunkStoreSet::Stores stores = context_.chunk_stores->list_stores();
  for (const auto& [disk, store] : stores) {
    if (disk == kMetadataDisk && stores.size() > 1) continue;
    own_usage.total_bytes += store->get_usage().total_bytes;
    own_usage.available_bytes += store->get_available_bytes();
  }
  co_return FileSystemUsage{
      .total_bytes = own_usage.total_bytes / map.replica_count * node_count,
      .available_bytes = own_usage.available_bytes / map.replica_count * node_count};
}

Task<Result<FileSystemUsage>> Lane::get_export_usage(rpc::CallContext call) {
  const ClusterMap& map = map_holder_.get_map();
  const bool is_from_previous_release = call.is_from_previous_release();
  std::optional<InodeId> export_root = kRootInode;
  if (!map.quotas.empty() && call.identity->role == PeerRole::kClient) {
    const auto access =
        gateway::ClientAccess::create_access(map, *call.identity, *call.peer_address);
    export_root = access ? std::optional(access->get_export_root()) : std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(FileSystemUsage usage, co_await get_usage());
  if (!export_root) co_return usage;
  CO_ASSIGN_OR_RETURN(usage, co_await gateway::apply_export_quotas(
                                 router_, gateway_.get_namespace_reader(), *export_root, usage));
  if (is_from_previous_release) usage.free_inode_count.reset();
  co_return usage;
}

Task<Result<NodeDirectory>> Lane::list_nodes(rpc::CallContext call) {
  const ClusterMap& map = map_holder_.get_map();
  NodeDirectory directory{.metadata_lane_count = map.metadata_lane_count,
                          .data_lane_count = map.data_lane_count,
                          .name_hash_key = map.name_hash_key};
  if (!call.is_from_previous_release()) directory.name_hash_version = map.name_hash_version;
  std::vector<uint32_t> address_indexes;
  for (const NodeInfo& node : map.nodes) {
    address_indexes.push_back(directory.addresses.size());
    if (node.state != NodeState::kRemoved) directory.addresses.push_back(node.address);
  }
  for (const ShardInfo& shard : map.shards) {
    directory.leader_indexes.push_back(address_indexes[shard.replicas.front().value]);
  }
  co_return directory;
}

}  // namespace reelfs::server
