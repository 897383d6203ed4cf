#include "server/node_agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/test_hooks.h"
#include "server/call_on_loop.h"
#include "server/data_directory.h"

namespace reelfs::server {
namespace {

using controller::NodeStatus;

constexpr Duration kHandOverTimeout = 2s;
constexpr Duration kHandOverPollInterval = 20ms;
// Beyond the report interval, for which the controller may hold a report.
constexpr Duration kReportTimeoutMargin = 1s;
constexpr Duration kManifestTimeout = 500ms;
constexpr Duration kPeerMapTimeout = 1s;
// A removed node serves as a gateway until every client has refreshed its list of nodes.
constexpr Duration kRemovedNodeLifetime = 2min;
// How long clients avoid a node that is stopping.
constexpr Duration kShutdownAvoidanceDuration = 5s;
constexpr Duration kLagSampleInterval = 1s;
// The log measures the disk this often.
constexpr Duration kWriteLimitInterval = 250ms;
// For a full cluster before feature version 4, in which no node reports its limit.
constexpr WriteLimit kUnreportedWriteLimit{.shard_bytes_per_second = uint64_t{64} << 10,
                                           .active_shard_bytes_per_second = uint64_t{64} << 10};

Task<Result<FeatureVersion>> get_supported_version() { co_return kNewestFeatureVersion; }

}  // namespace
NodeAgent::NodeAgent(NodeContext& context, std::span<LaneSlot> lanes, DataDiskSet& data_disks)
    : context_(context),
      lanes_(lanes),
      data_disks_(data_disks),
      router_(lanes.front().lane->get_router()),
      manifest_pool_(context.process.create_worker_pool("manifest", 1)),
      start_time_(get_loop().get_time()) {
  router_.get_endpoint().register_handler<GetNodeStatusRequest>(
      PeerRole::kAdministrator, [this](GetNodeStatusRequest request, rpc::CallContext call) {
        return get_status(request, call.is_from_previous_release());
      });
  router_.get_endpoint().register_handler<controller::GetClusterMapRequest>(
      PeerRole::kAdministrator,
      [this](controller::GetClusterMapRequest request, rpc::CallContext call) {
        return get_map(request.known_version, call.identity->role);
      });
  router_.get_endpoint().register_handler<GetNodeActivityRequest>(
      PeerRole::kAdministrator,
      [this](GetNodeActivityRequest, rpc::CallContext) { return collect_activity(); });
  router_.get_endpoint().register_handler<ListDivergentReplicasRequest>(
      PeerRole::kAdministrator,
      [this](ListDivergentReplicasRequest, rpc::CallContext) { return list_divergent_replicas(); });
  router_.get_endpoint().register_handler<controller::GetSupportedVersionRequest>(
      PeerRole::kNode, [](controller::GetSupportedVersionRequest, rpc::CallContext) {
        return get_supported_version();
      });
  router_.get_endpoint().register_handler<controller::MeasureSpaceRequest>(
      PeerRole::kNode,
      [this](controller::MeasureSpaceRequest, rpc::CallContext) { return measure_space(); });
  tasks_.spawn_task(refresh_statistics());
  tasks_.spawn_task(run_reports());
  tasks_.spawn_task(update_write_limits());
  tasks_.spawn_task(update_health());
}

Task<> NodeAgent::hand_over_leaderships() {
  is_stopping_ = true;
  co_await demote_lanes(kShutdownAvoidanceDuration);
  const TimePoint deadline = get_loop().get_time() + kHandOverTimeout;
  while (get_loop().get_time() < deadline) {
    const std::vector<size_t> counts =
        co_await call_on_lanes(lanes_, [](Lane& lane) { return lane.transfer_leaderships(); });
    if (std::ranges::max(counts) == 0) break;
    co_await sleep_for(kHandOverPollInterval);
  }
  // The new leaders first ask each broker for its keys, and a recall would delay the answer.
  std::vector<bool> completions;
  do {
    co_await sleep_for(kHandOverPollInterval);
    completions =
        co_await call_on_lanes(lanes_, [](Lane& lane) { return lane.poll_lease_release(); });
  } while (std::ranges::count(completions, false) > 0 && get_loop().get_time() < deadline);
}

Task<Result<NodeActivity>> NodeAgent::collect_activity() {
  const std::vector<NodeActivity> parts =
      co_await call_on_lanes(lanes_, [](Lane& lane) { return lane.get_activity(); });
  NodeActivity activity{.uptime = get_loop().get_time() - start_time_,
                        .maintenance = parts.at(router_.get_map().metadata_lane_count).maintenance};
  for (const NodeActivity& part : parts) {
    activity.requests.merge_activity(part.requests);
    activity.won_election_count += part.won_election_count;
    activity.chunk_client.rewritten_bytes += part.chunk_client.rewritten_bytes;
    activity.chunk_client.decoded_bytes += part.chunk_client.decoded_bytes;
    for (const auto& [method, count] : part.method_call_counts)
      activity.method_call_counts[method] += count;
  }
  co_return activity;
}

Task<NodeStatus> NodeAgent::collect_status() {
  const DiskReport disk_report = context_.get_disk_monitor().get_report();
  NodeStatus status{.node = context_.options.node,
                    .disk = context_.storage->get_disk_id(),
                    .map_version = router_.get_map().version,
                    .uptime = get_loop().get_time() - start_time_,
                    .disk_usage = context_.chunk_store->get_usage(),
                    .is_disk_stalled = is_disk_faulty(disk_report.condition),
                    .is_low_on_space = context_.storage->is_low_on_space()};
  for (NodeStatus& part :
       co_await call_on_lanes(lanes_, [](Lane& lane) { return lane.get_status(); })) {
    status.map_version = std::min(status.map_version, part.map_version);
    std::ranges::move(part.replicas, std::back_inserter(status.replicas));
    status.request_count += part.request_count;
    status.shard_request_count += part.shard_request_count;
    status.connection_count += part.connection_count;
  }
  std::ranges::sort(status.replicas, {}, [](const auto& replica) { return replica.group.shard; });
  for (const ChunkGroupId group : context_.chunk_store->list_groups()) {
    status.chunk_groups.push_back({group, context_.chunk_store->get_group_byte_count(group)});
  }
  status.floating_addresses = context_.floating_addresses.get_value();
  status.clock_error = router_.get_endpoint().get_clock().get_own_clock_error();
  status.is_out_of_space = context_.storage->is_out_of_space();
  status.data_disks = data_disks_.get_statuses();
  status.file_system_id = context_.file_system_id;
  status.disk_usage.has_unread_range = context_.chunk_store->has_unread_range();
  status.disk_usage.available_bytes =
      write_limiter_.update_reported_bytes(status.disk_usage.available_bytes);
  status.disk_report = disk_report;
  write_limiter_.record_replicas(status.replicas, get_loop().get_time());
  if (router_.get_map().feature_version >= kFeatureVersion4)
    status.write_limit = write_limiter_.get_own_limit();
  if (router_.get_map().feature_version >= kFeatureVersion5) {
    status.health = health_.get_health(get_loop().get_time());
  } else {
    status.write_limit.is_growth_suspended = false;
  }
  status.scrub = context_.chunk_store->get_scrub_log().get_status(get_loop().get_wall_time());
  context_.statistics.set_value(status);
  co_return status;
}

Task<Result<NodeStatus>> NodeAgent::measure_space() {
  for (const auto& [disk, store] : context_.chunk_stores->list_stores()) {
    if (is_disk_faulty(store->get_disk_monitor().get_condition())) {
      co_return make_error(ErrorCode::kUnavailable, "disk {} is faulty", disk);
    }
    CO_RETURN_IF_ERROR(co_await store->refresh_usage());
  }
  co_return co_await collect_status();
}

Task<Result<NodeStatus>> NodeAgent::get_status(GetNodeStatusRequest request, bool omits_health) {
  const NodeOptions& options = context_.options;
  if (request.cluster != options.cluster_id || request.node != options.node) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} is node {} of cluster {}",
                         options.address, options.node, options.cluster_id);
  }
  co_await data_disks_.wait_for_label_checks();
  NodeStatus status = co_await collect_status();
  if (omits_health) status.health = {};
  // Only the controller needs it, and earlier releases cannot decode it.
  status.write_limit.is_growth_suspended = false;
  co_return status;
}

Task<Result<std::optional<ClusterMap>>> NodeAgent::get_map(MapVersion known_version,
                                                           PeerRole role) {
  if (installed_map_version_ <= known_version) co_return std::nullopt;
  ClusterMap map = router_.get_map();
  if (role != PeerRole::kNode) map.token_key = {};
  co_return map;
}

Task<Result<std::vector<DivergentReplica>>> NodeAgent::list_divergent_replicas() {
  std::vector<DivergentReplica> replicas;
  for (const auto& part :
       co_await call_on_lanes(lanes_, [](Lane& lane) { return lane.list_divergent_replicas(); })) {
    replicas.insert(replicas.end(), part.begin(), part.end());
  }
  co_return replicas;
}

// Reports refresh the statistics too, but they pause while the controller is down.
Task<> NodeAgent::refresh_statistics() {
  while (true) {
    co_await sleep_for(context_.options.controller.report_interval);
    co_await collect_status();
    context_.divergent_replica_count = (co_await list_divergent_replicas())->size();
  }
}

Task<> NodeAgent::update_write_limits() {
  WriteLimit installed_limit;
  while (true) {
    co_await sleep_for(kWriteLimitInterval);
    const TimePoint now = get_loop().get_time();
    write_limiter_.record_space(context_.storage->get_space(), now);
    WriteLimit limit = write_limiter_.get_effective_limit(now);
    if (router_.get_map().feature_version < kFeatureVersion4 && router_.get_available_bytes() == 0)
      limit.restrict_to(kUnreportedWriteLimit);
    if (std::exchange(installed_limit, limit) == limit) continue;
    co_await call_on_lanes(lanes_, [limit](Lane& lane) {
      lane.get_router().set_write_limit(limit);
      return true;
    });
  }
}

Task<> NodeAgent::update_health() {
  bool was_demoted = false;
  while (true) {
    co_await sleep_for(kLagSampleInterval);
    const std::vector<Duration> lags =
        co_await call_on_lanes(lanes_.first(router_.get_map().metadata_lane_count),
                               [](Lane& lane) { return lane.take_loop_lag(); });
    const TimePoint now = get_loop().get_time();
    // One late lane has a hot shard, which would be as slow on another node.
    health_.record_lag(std::ranges::min(lags), now);
    health_.record_connectivity(context_.partly_connected_lane_count > 0, now);
    const controller::NodeHealth health = health_.get_health(now);
    if (!health.is_demoted && !was_demoted) continue;
    if (!was_demoted) {
      record_coverage("server.node_demoted");
      spdlog::warn("this node is demoted, because {}: loop_lag_ms={}",
                   describe_demotion_cause(health.cause), health.loop_lag / 1ms);
    } else if (!health.is_demoted) {
      spdlog::info("this node is no longer demoted");
    }
    was_demoted = health.is_demoted;
    if (!is_stopping_) co_await demote_lanes(health_.get_remaining_hold_time(now));
  }
}

Task<> NodeAgent::demote_lanes(Duration remaining_time) {
  co_await call_on_lanes(lanes_, [remaining_time](Lane& lane) {
    lane.set_demotion(remaining_time);
    return true;
  });
}

Task<> NodeAgent::run_reports() {
  while (true) {
    const TimePoint next_report_time =
        get_loop().get_time() + context_.options.controller.report_interval;
    const std::vector<NodeId> previous_silent_nodes = silent_nodes_;
    std::optional<ClusterMap> map = co_await send_report();
    if (is_newer_map(map)) {
      co_await install_map(std::move(map));
      continue;
    }
    // The nodes of a rack become silent one after another, so the next change may follow at once.
    if (silent_nodes_ == previous_silent_nodes && get_loop().get_time() < next_report_time)
      co_await sleep_for(next_report_time - get_loop().get_time());
  }
}

Task<std::optional<ClusterMap>> NodeAgent::send_report() {
  controller::NodeReport report{context_.options.cluster_id, co_await collect_status()};
  if (needs_whole_map_) report.status.map_version = MapVersion();
  auto response = co_await call_controller(std::move(report));
  if (!response) co_return co_await fetch_map_from_peer();
  if (response->usage) co_await install_usage(*response->usage);
  if (!response->update) co_return std::nullopt;
  Result<ClusterMap> map =
      controller::apply_map_update(router_.get_map(), std::move(*response->update));
  needs_whole_map_ = !map.has_value();
  if (!map) co_return std::nullopt;
  co_return std::move(*map);
}

Task<Result<controller::ClusterSummary>> NodeAgent::call_controller(controller::NodeReport report) {
  const Duration timeout = context_.options.controller.report_interval + kReportTimeoutMargin;
  auto response = co_await router_.call_leader(
      kControllerShard, controller::ReportNodeRequest{std::move(report)}, timeout);
  CO_RETURN_IF_ERROR(response);
  write_limiter_.record_cluster_limit(response->write_limit, get_loop().get_time());
  health_.record_peers(response->peer_health, get_loop().get_time());
  if (response->trash_pressure != router_.get_trash_pressure()) {
    co_await call_on_lanes(lanes_, [pressure = response->trash_pressure](Lane& lane) {
      lane.get_router().set_trash_pressure(pressure);
      return true;
    });
  }
  co_await install_disk_summary(std::move(response->disks));
  if (response->silent_nodes != silent_nodes_) {
    health_.record_silent_nodes(response->silent_nodes, silent_nodes_, get_loop().get_time());
    silent_nodes_ = std::move(response->silent_nodes);
    co_await call_on_lanes(lanes_, [nodes = silent_nodes_](Lane& lane) {
      lane.get_router().set_silent_nodes(nodes);
      return true;
    });
  }
  co_return std::move(response->summary);
}

Task<> NodeAgent::install_disk_summary(controller::DiskSummary summary) {
  context_.get_disk_monitor().set_peer_latencies(summary.peer_latencies);
  data_disks_.set_peer_latencies(summary.data_disk_peer_latencies);
  if (summary.unhealthy_disks == unhealthy_disks_) co_return;
  unhealthy_disks_ = std::move(summary.unhealthy_disks);
  co_await call_on_lanes(lanes_, [disks = unhealthy_disks_](Lane& lane) {
    lane.set_unhealthy_disks(disks);
    return true;
  });
}

// The controller may be down, or may have moved to nodes that the local map does not name. Asking
// only nodes that share a shard, and the seeds, keeps the connection count independent of the size
// of the cluster.
Task<std::optional<ClusterMap>> NodeAgent::fetch_map_from_peer() {
  record_coverage("server.fetch_map_from_peer");
  std::vector<std::string> addresses = context_.options.seed_addresses;
  const ClusterMap& map = router_.get_map();
  for (const ShardInfo& shard : map.shards) {
    if (std::ranges::count(shard.replicas, context_.options.node) == 0) continue;
    for (const NodeId node : shard.replicas) addresses.push_back(map.nodes[node.value].address);
  }
  std::erase(addresses, context_.options.address);
  if (addresses.empty()) co_return std::nullopt;
  rpc::Channel& channel =
      router_.get_endpoint().get_channel(addresses[get_loop().generate_random() % addresses.size()],
                                         LaneIndex(), rpc::TrafficClass::kMetadata);
  auto response =
      co_await channel.call(controller::GetClusterMapRequest{map.version}, kPeerMapTimeout);
  co_return std::move(response).value_or(std::nullopt);
}

bool NodeAgent::is_newer_map(const std::optional<ClusterMap>& map) const {
  return map && map->cluster_id == context_.options.cluster_id &&
         map->version > router_.get_map().version;
}

Task<> NodeAgent::install_map(std::optional<ClusterMap> map) {
  if (!is_newer_map(map) && installed_map_version_ == router_.get_map().version) co_return;
  const Semaphore::Permit permit = co_await installation_mutex_.acquire();
  if (!is_newer_map(map)) co_return;
  const auto shared_map = std::make_shared<const ClusterMap>(std::move(map).value());
  unstored_map_ = shared_map;
  if (manifest_task_.is_empty()) manifest_task_.spawn_task(store_maps());
  const DiskMonitor& disk = context_.get_disk_monitor();
  // An older release must find the new feature version in the manifest before any new format.
  if (shared_map->feature_version > router_.get_map().feature_version) {
    const MapVersion version = shared_map->version;
    while (attempted_map_version_ < version && disk.get_condition() < DiskCondition::kStalled)
      co_await manifest_written_.wait_for(kManifestTimeout);
  } else if (!is_disk_faulty(disk.get_condition())) {
    co_await manifest_written_.wait_for(kManifestTimeout);
  }
  if (const NodeInfo* node = shared_map->find_node(context_.options.node);
      node != nullptr && node->state == NodeState::kRemoved && node->merge_target) {
    // Its chunks are unavailable until the exit has unlocked the data directory.
    context_.process.exit_with_error(
        describe_error(check_membership(*shared_map, context_.options).error()));
    co_return;
  }
  context_.map.set_value(shared_map);
  data_disks_.apply_map();
  co_await call_on_lanes(lanes_, [shared_map](Lane& lane) {
    lane.install_map(shared_map);
    return true;
  });
  installed_map_version_ = shared_map->version;
  if (const Status membership = check_membership(*shared_map, context_.options); !membership) {
    tasks_.spawn_task(exit_after_removal(describe_error(membership.error())));
  }
}

Task<> NodeAgent::install_usage(FileSystemUsage usage) {
  context_.usage.set_value(usage);
  co_await call_on_lanes(lanes_, [usage](Lane& lane) {
    lane.get_router().set_available_bytes(usage.available_bytes, usage.total_bytes);
    return true;
  });
}

Task<> NodeAgent::exit_after_removal(std::string message) {
  co_await sleep_for(kRemovedNodeLifetime);
  context_.process.exit_with_error(message);
}

// A node whose disk is full or faulty uses a new map without having stored it.
Task<> NodeAgent::store_maps() {
  while (const std::shared_ptr<const ClusterMap> map = unstored_map_) {
    const Status status = co_await run_blocking(
        manifest_pool_, [&disk = context_.process.get_data_disk(), node = context_.options.node,
                         map] { return store_manifest(disk, {.node = node, .map = *map}); });
    if (status && unstored_map_ == map) unstored_map_ = nullptr;
    attempted_map_version_ = map->version;
    manifest_written_.notify_all();
    if (!status) co_await sleep_for(context_.options.controller.report_interval);
  }
}

}  // namespace reelfs::server
