#include "controller/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/capacity/capacity.h"
#include "controller/former_replica_sets.h"
#include "controller/health/disk_states.h"
#include "controller/link_backfill.h"
#include "controller/map_epoch.h"
#include "controller/placement/planner.h"
#include "controller/placement/voter_count.h"
#include "controller/session_fences.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::controller {
namespace {

constexpr std::string_view kMapKey = "map";
// The key is stored, so it keeps its original spelling.
constexpr std::string_view kBalancedRatesKey = "peak_rates";
constexpr std::string_view kSlowNodesKey = "slow_node_holds";
constexpr size_t kRecentMapCount = 8;
// The sender of a held report probes the connection seven times per second. A larger cluster
// therefore polls for the map, which also spreads the nodes' updates over a report interval.
constexpr size_t kMaximumHeldReportCount = 128;
// A report counts as recent for this many report intervals, plus the time of a failover.
constexpr int kRecentReportIntervals = 3;
constexpr Duration kFailoverAllowance = 1s;
constexpr int kSilenceChecksPerReportInterval = 4;
// Each change of the list makes every node report again.
constexpr Duration kMinimumSilentNodesLifetime = 50ms;
constexpr Duration kControllerCallTimeout = 1s;
// Applies until the first count of the usage has finished.
constexpr uint64_t kEstimatedBytesPerInode = 150;

uint64_t count_inodes(const ClusterMap& map, const Observation& observation,
                      const std::optional<FileSystemUsage>& previous_usage) {
  if (map.has_complete_usage()) {
    const ReplicaStatus* root_leader = observation.find_leader(get_home_shard(kRootInode));
    if (root_leader != nullptr && root_leader->tree_inode_count > 0)
      return root_leader->tree_inode_count;
    if (previous_usage) return previous_usage->inode_count;
  }
  uint64_t inode_count = 0;
  for (const auto& [shard, leader] : observation.leaders)
    inode_count += leader->byte_count / kEstimatedBytesPerInode;
  return inode_count;
}

Duration get_report_lifetime(const ControllerOptions& options) {
  return kRecentReportIntervals * options.report_interval + kFailoverAllowance;
}

}  // namespace

Leader::Leader(std::shared_ptr<storage::Leadership> leadership, ShardRouter& router,
               const ControllerOptions& options)
    : leadership_(std::move(leadership)),
      router_(router),
      options_(options),
      start_time_(get_loop().get_time()),
      disks_(get_report_lifetime(options)) {
  tasks_.spawn_task(run_planning());
}

void Leader::stop_tasks() {
  tasks_.cancel_tasks();
  held_reports_.notify_all();
  map_changed_.notify_all();
}

Task<Result<ReportNodeResponse>> Leader::handle_request(ReportNodeRequest request) {
  CO_RETURN_IF_ERROR(co_await wait_for_map());
  auto& [cluster, status] = request.report;
  const NodeId node = status.node;
  const MapVersion version = status.map_version;
  if (cluster != get_map().cluster_id || node.value >= nodes_.size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "node {} of cluster {} is not in cluster {}",
                         node, cluster, get_map().cluster_id);
  }
  NodeRecord& record = nodes_[node.value];
  const bool has_fullness_changed = record.status && (get_writable_bytes(*record.status) == 0) !=
                                                         (get_writable_bytes(status) == 0);
  record.status = std::move(status);
  record.report_time = get_loop().get_time();
  record.is_report_awaited = false;
  record_disk_failures(*record.status, record.report_time, record.disk_failure_times);
  silence_detector_.record_report(node, record.report_time);
  const bool has_disk_changed =
      disks_.record_report(*record.status, record.report_time) || has_fullness_changed;
  if (has_fullness_changed && usage_) summarize_usage();
  if (has_disk_changed) held_reports_.notify_all();
  if (version >= get_map().version && record.silent_nodes_version == silent_nodes_version_ &&
      !has_disk_changed && nodes_.size() <= kMaximumHeldReportCount &&
      !should_force_path("controller.answer_report_at_once")) {
    co_await held_reports_.wait_for(options_.report_interval);
  }
  nodes_[node.value].silent_nodes_version = silent_nodes_version_;
  if (!leadership_->is_active()) co_return make_error(ErrorCode::kNotLeader);
  ReportNodeResponse response{{.usage = get_current_usage()},
                              silent_nodes_,
                              disks_.summarize_disks(node, get_loop().get_time())};
  if (get_map().feature_version >= kFeatureVersion4) response.write_limit = write_limit_;
  if (get_map().feature_version >= kFeatureVersion5) {
    response.trash_pressure = trash_monitor_.get_pressure();
    response.peer_health = summarize_peer_health(
        list_health_reports(), node,
        std::ranges::count(get_map().nodes, NodeState::kActive, &NodeInfo::state));
  }
  if (version < get_map().version) response.summary.update = get_update(version);
  co_return response;
}

Task<Result<rpc::Empty>> Leader::handle_request(ReportRequestRatesRequest request) {
  CO_RETURN_IF_ERROR(co_await wait_for_map());
  raise_peak_rates(peak_rates_, request.rates);
  co_return rpc::Empty{};
}

Task<Result<rpc::Empty>> Leader::handle_request(ReportLatencyRequest request) {
  slow_nodes_.record_latency(request.node, request.latency);
  co_return rpc::Empty{};
}

Task<Result<rpc::Empty>> Leader::handle_request(ReportSilentPeerRequest request) {
  silence_detector_.record_silence(request.peer, request.observer, get_loop().get_time());
  silence_reported_.notify_all();
  co_return rpc::Empty{};
}

Task<Result<uint32_t>> Leader::handle_request(GetShardCountRequest /*request*/) {
  CO_RETURN_IF_ERROR(co_await wait_for_map());
  CO_RETURN_IF_ERROR(co_await leadership_->confirm_step({}));
  co_return get_map().shards.size();
}

Task<Status> Leader::wait_for_map() {
  while (leadership_->is_active() && recent_maps_.empty()) co_await map_changed_.wait();
  if (!leadership_->is_active()) co_return make_error(ErrorCode::kNotLeader);
  co_return Status();
}

Task<Status> Leader::change_map_and_rows(std::function<Status(ClusterMap&)> change,
                                         std::function<void(storage::View&)> store_rows) {
  const Semaphore::Permit permit = co_await change_mutex_.acquire();
  // A change without an effect commits nothing, so a caller that retries would not notice
  // otherwise.
  if (!leadership_->is_active() || is_superseded_)
    co_return tl::unexpected(storage::make_not_leader_error(kControllerShard, std::nullopt));
  ClusterMap map = unchanged_copy_ ? std::move(*unchanged_copy_) : ClusterMap(get_map());
  unchanged_copy_.reset();
  CO_RETURN_IF_ERROR(change(map));
  if (map == get_map()) {
    unchanged_copy_ = std::move(map);
    co_return Status();
  }
  map.version = map.version.get_next();
  update_former_replica_sets(get_map(), map, [this](NodeId node) {
    return node.value < nodes_.size() && nodes_[node.value].status ? &*nodes_[node.value].status
                                                                   : nullptr;
  });
  CO_RETURN_IF_ERROR(co_await leadership_->execute_step([&](storage::View& view) {
    view.put_row(kMapKey, map);
    store_rows(view);
    return Status();
  }));
  reach_crash_point("controller.map_committed");
  publish_map(std::move(map));
  co_return Status();
}

void Leader::publish_map(ClusterMap map) {
  if (!recent_maps_.empty() && choose_voter_count(map) < choose_voter_count(get_map())) {
    for (NodeRecord& node : nodes_) node.is_report_awaited = true;
  }
  nodes_.resize(std::max(nodes_.size(), map.nodes.size()), {.report_time = get_loop().get_time()});
  recent_maps_.push_back(std::make_shared<const ClusterMap>(std::move(map)));
  if (recent_maps_.size() > kRecentMapCount) recent_maps_.pop_front();
  updates_.clear();
  held_reports_.notify_all();
  map_changed_.notify_all();
}

MapUpdate Leader::get_update(MapVersion base_version) {
  const auto base = std::ranges::find(recent_maps_, base_version, &ClusterMap::version);
  const bool has_base = base != recent_maps_.end();
  const auto [update, is_new] = updates_.try_emplace(has_base ? base_version : MapVersion());
  if (is_new) update->second = make_map_update(has_base ? **base : ClusterMap(), get_map());
  return update->second;
}

Task<> Leader::run_planning() {
  while (!(co_await load_rows()).has_value()) co_await sleep_for(options_.report_interval);
  tasks_.spawn_task(watch_chunk_moves());
  tasks_.spawn_task(handovers_.run_audits_forever());
  tasks_.spawn_task(watch_silent_nodes());
  tasks_.spawn_task(watch_unreachable_nodes());
  tasks_.spawn_task(store_balanced_rates());
  tasks_.spawn_task(watch_latencies());
  tasks_.spawn_task(raise_feature_version());
  tasks_.spawn_task(complete_link_directories());
  tasks_.spawn_task(usage_monitor_.watch_counts());
  tasks_.spawn_task(usage_monitor_.watch_quotas());
  tasks_.spawn_task(revoke_outdated_nodes());
  tasks_.spawn_task(watch_for_recovered_map());
  tasks_.spawn_task(run_schedules());
  tasks_.spawn_task(fence_added_shards());
  const auto may_have_failed = [this](const NodeRecord& node) {
    return node.is_report_awaited && has_recent_report(node);
  };
  for (uint64_t round = 0;; ++round) {
    co_await sleep_for(options_.report_interval);
    if (!has_awaited_node_reports()) continue;
    summarize_usage();
    co_await adopt_newer_map();
    if (is_superseded_) co_return;
    const Status status = co_await change_map([&](ClusterMap& map) {
      if (std::ranges::any_of(nodes_, may_have_failed)) return Status();
      Observation observation = observe_cluster();
      observation.is_group_planning_due = group_schedule_.is_planning_due(map, observation);
      plan_map_changes(map, observation, options_, round);
      return Status();
    });
    if (!status) group_schedule_ = {};
    co_await direct_shard_leaders();
  }
}

Task<> Leader::run_schedules() {
  // adopt_newer_map first sets SnapshotCatalog::recovery_time.
  while (!has_map_of_epoch()) co_await map_changed_.wait();
  co_await snapshots_.run_schedules();
}

// The map is absent until the first change, while every node has the initial map.
Task<Status> Leader::load_rows() {
  std::optional<ClusterMap> map;
  CO_RETURN_IF_ERROR(co_await leadership_->execute_step([&](storage::View& view) {
    map = view.get_row<ClusterMap>(kMapKey);
    command_log_ = view.get_row<CommandLog>(kCommandLogKey).value_or(CommandLog());
    peak_rates_ = view.get_row<RequestRates>(kBalancedRatesKey).value_or(RequestRates());
    if (const auto holds = view.get_row<SlowNodeDetector::Holds>(kSlowNodesKey)) {
      slow_nodes_.restore_holds(*holds, get_loop().get_time());
    }
    return Status();
  }));
  publish_map(std::move(map).value_or(router_.get_map()));
  balanced_rates_ = {peak_rates_, get_map().nodes.size(), get_loop().get_time()};
  co_return Status();
}

// Without the rates, the next leader would undo the moves that they have caused.
Task<> Leader::store_balanced_rates() {
  while (true) {
    co_await sleep_for(options_.load_interval);
    decay_peak_rates(peak_rates_);
    const bool is_node_overloaded =
        find_highest_movable_rate(get_map(), peak_rates_) > options_.overloaded_node_request_rate;
    if (!balanced_rates_.update_rates(peak_rates_, get_map().nodes.size(), is_node_overloaded,
                                      get_loop().get_time())) {
      continue;
    }
    static_cast<void>(co_await leadership_->execute_step([&](storage::View& view) {
      view.put_row(kBalancedRatesKey, balanced_rates_.get_rates());
      return Status();
    }));
  }
}

Task<> Leader::watch_latencies() {
  SlowNodeDetector::Holds stored_holds = slow_nodes_.list_holds(get_loop().get_time());
  while (true) {
    co_await sleep_for(options_.latency_interval);
    slow_nodes_.update_nodes(
        std::ranges::count(get_map().nodes, NodeState::kActive, &NodeInfo::state),
        get_loop().get_time());
    const SlowNodeDetector::Holds holds = slow_nodes_.list_holds(get_loop().get_time());
    if (std::exchange(stored_holds, holds) == holds) continue;
    // Without the row, the next leader would give the slow nodes their leaderships back.
    static_cast<void>(co_await leadership_->execute_step([&](storage::View& view) {
      view.put_row(kSlowNodesKey, holds);
      return Status();
    }));
  }
}

MapVersion Leader::get_first_epoch_version() const {
  return MapVersion(raft::get_recovery_epoch(leadership_->get_term()) * kMapVersionsPerEpoch);
}

Task<std::optional<ClusterMap>> Leader::fetch_newer_map(NodeId node) {
  rpc::Channel& channel = router_.get_endpoint().get_channel(
      get_map().nodes[node.value].address, LaneIndex(), rpc::TrafficClass::kMetadata);
  auto map = co_await channel.call(GetClusterMapRequest{get_map().version}, kControllerCallTimeout);
  if (!map || !*map || (*map)->cluster_id != get_map().cluster_id) co_return std::nullopt;
  co_return std::move(*map);
}

// A forced recovery of the controller shard can lose versions that nodes already use. Once they are
// adopted, the version rises above all that the lost nodes have or can still commit.
Task<> Leader::adopt_newer_map() {
  const auto get_version = [this](const NodeInfo& node) {
    const NodeRecord& record = nodes_[node.id.value];
    return has_recent_report(record) ? record.status->map_version : MapVersion();
  };
  std::optional<ClusterMap> newer_map;
  if (const auto newest = std::ranges::max_element(get_map().nodes, {}, get_version);
      get_version(*newest) > get_map().version) {
    newer_map = co_await fetch_newer_map(newest->id);
    if (!newer_map || yield_to_recovered_map(*newer_map)) co_return;
    record_coverage("controller.adopt_newer_map");
  } else if (has_map_of_epoch()) {
    co_return;
  }
  static_cast<void>(co_await change_map([&](ClusterMap& map) {
    if (newer_map && newer_map->version > map.version) map = std::move(*newer_map);
    if (map.version < get_first_epoch_version()) snapshots_.record_recovery_time(map);
    map.version = std::max(map.version, get_first_epoch_version());
    return Status();
  }));
}

// The nodes that report here learn from `map` where their shards continue.
bool Leader::yield_to_recovered_map(const ClusterMap& map) {
  if (!is_superseded_ && has_map_of_epoch() &&
      map.version.value / kMapVersionsPerEpoch > get_map().version.value / kMapVersionsPerEpoch) {
    spdlog::warn("forced recovery: map version {} of another controller supersedes version {}",
                 map.version, get_map().version);
    is_superseded_ = true;
  }
  if (is_superseded_ && map.version > get_map().version) publish_map(map);
  return is_superseded_;
}

// A node that does not report here may report to the controller of a forced recovery.
Task<> Leader::watch_for_recovered_map() {
  while (true) {
    co_await sleep_for(get_report_lifetime(options_));
    for (NodeId node; node.value < get_map().nodes.size(); node = node.get_next()) {
      if (has_recent_report(nodes_[node.value]) ||
          get_map().nodes[node.value].state == NodeState::kRemoved)
        continue;
      if (const auto map = co_await fetch_newer_map(node)) yield_to_recovered_map(*map);
    }
  }
}

Task<std::optional<FeatureVersion>> Leader::fetch_supported_version(NodeId node) {
  rpc::Channel& channel = router_.get_endpoint().get_channel(
      get_map().nodes[node.value].address, LaneIndex(), rpc::TrafficClass::kMetadata);
  const Result<FeatureVersion> version =
      co_await channel.call(GetSupportedVersionRequest{}, kControllerCallTimeout);
  if (!version && version.error().code != ErrorCode::kNotSupported) co_return std::nullopt;
  co_return version.value_or(kFeatureVersion1);
}

// Such a node cannot decode the map that has its removal, and would serve data that it cannot read.
Task<> Leader::revoke_outdated_nodes() {
  while (true) {
    co_await sleep_for(options_.report_interval);
    for (NodeId node; node.value < get_map().nodes.size(); node = node.get_next()) {
      if (get_map().nodes[node.value].state != NodeState::kRemoved ||
          !has_recent_report(nodes_[node.value])) {
        continue;
      }
      const std::optional<FeatureVersion> version = co_await fetch_supported_version(node);
      if (!version || *version >= get_map().feature_version) continue;
      static_cast<void>(co_await change_map([&](ClusterMap& map) {
        return add_revocation(map.revocations, {make_node_credential_name(node)});
      }));
    }
  }
}

// Each attempt asks every node again, because a node may return to the older release until then.
Task<> Leader::raise_feature_version() {
  while (get_map().feature_version < kNewestFeatureVersion) {
    co_await sleep_for(options_.report_interval);
    const std::vector<NodeInfo> nodes = get_map().nodes;
    FeatureVersion version = kNewestFeatureVersion;
    for (const NodeInfo& node : nodes) {
      if (version <= get_map().feature_version) break;
      const std::optional<FeatureVersion> supported_version =
          co_await fetch_supported_version(node.id);
      // A removed node is a gateway until it exits.
      if (supported_version || node.state != NodeState::kRemoved)
        version = std::min(version, supported_version.value_or(kFeatureVersion1));
    }
    static_cast<void>(co_await change_map([&](ClusterMap& map) {
      if (map.nodes == nodes) map.feature_version = std::max(map.feature_version, version);
      return Status();
    }));
  }
}

// A shard leader with a map of feature version 3 still changes links without recording them.
// A forced recovery can return inodes to their state before the scan, so it repeats the scan.
Task<> Leader::complete_link_directories() {
  while (get_map().feature_version < kFeatureVersion4) co_await map_changed_.wait();
  while (get_map().has_link_directories && get_map().recovery_nonce == 0)
    co_await map_changed_.wait();
  const auto has_older_map = [this, version = get_map().version](const NodeRecord& node) {
    return has_recent_report(node) && node.status->map_version < version;
  };
  while (!has_awaited_node_reports() || std::ranges::any_of(nodes_, has_older_map))
    co_await sleep_for(options_.report_interval);
  while (true) {
    const uint64_t recovery_nonce = get_map().recovery_nonce;
    // The scan cannot finish without every shard.
    if (!get_map().has_link_directories || get_map().lost_shards.empty())
      co_await backfill_link_directories(router_, recovery_nonce);
    if (!get_map().has_link_directories) {
      static_cast<void>(co_await change_map([](ClusterMap& map) {
        map.has_link_directories = true;
        return Status();
      }));
    }
    while (get_map().recovery_nonce == recovery_nonce) co_await map_changed_.wait();
  }
}

std::set<ShardId> Leader::list_unfenced_shards() const {
  std::set<ShardId> shards;
  if (get_map().feature_version < kFeatureVersion5) return shards;
  for (const ShardInfo& shard : get_map().shards) {
    if (!shard.accepts_directories && !shard.initial_disks.empty() &&
        !fenced_shards_.contains(shard.id))
      shards.insert(shard.id);
  }
  return shards;
}

Task<> Leader::fence_added_shards() {
  while (true) {
    while (list_unfenced_shards().empty()) co_await map_changed_.wait();
    fenced_shards_.merge(co_await copy_session_fences(router_, list_unfenced_shards()));
    if (!list_unfenced_shards().empty()) co_await sleep_for(options_.report_interval);
  }
}

bool Leader::has_awaited_node_reports() const {
  return get_loop().get_time() - start_time_ >= get_report_lifetime(options_) ||
         std::ranges::all_of(get_map().nodes, [&](const NodeInfo& node) {
           return nodes_[node.id.value].status || node.state == NodeState::kDead ||
                  node.state == NodeState::kRemoved;
         });
}

bool Leader::has_recent_report(const NodeRecord& node) const {
  return node.status && get_loop().get_time() - node.report_time < get_report_lifetime(options_);
}

std::map<NodeId, NodeHealth> Leader::list_health_reports() const {
  std::map<NodeId, NodeHealth> reports;
  for (const NodeRecord& node : nodes_) {
    if (node.status && has_recent_report(node))
      reports.emplace_hint(reports.end(), node.status->node, node.status->health);
  }
  return reports;
}

Observation Leader::observe_cluster() const {
  Observation observation{.balanced_rates = balanced_rates_.get_rates(),
                          .slow_nodes = slow_nodes_.list_slow_nodes(),
                          .unfenced_shards = list_unfenced_shards()};
  for (const auto& [node, health] : list_health_reports()) {
    if (health.is_demoted) observation.slow_nodes.insert(node);
  }
  for (const NodeRecord& node : nodes_) {
    const Duration silence = get_loop().get_time() - node.report_time;
    if (has_recent_report(node) && reachability_detector_.is_unreachable(node.status->node)) {
      observation.add_node(nullptr, options_.dead_node_timeout);
      continue;
    }
    observation.add_node(has_recent_report(node) ? &*node.status : nullptr, silence);
    for (const auto& [disk, failure] : node.disk_failure_times)
      observation.nodes.back().disk_failure_durations[disk] =
          get_loop().get_time() - failure.start_time;
  }
  observation.finished_handovers = handovers_.list_finished_handovers(get_map());
  return observation;
}

void Leader::summarize_usage() {
  const Observation observation = observe_cluster();
  std::vector<const NodeStatus*> statuses;
  std::vector<NodeId> full_nodes;
  for (const NodeInfo& node : get_map().nodes) {
    const std::optional<NodeStatus>& status = nodes_[node.id.value].status;
    // A silent node's space returns with it. If it is full, it refuses no write until then.
    const bool is_counted =
        status && (observation.is_alive(node.id) || get_writable_bytes(*status) > 0);
    statuses.push_back(is_counted ? &*status : nullptr);
    if (is_counted && get_writable_bytes(*status) == 0) full_nodes.push_back(node.id);
  }
  const TargetTable targets(get_map(), statuses);
  returning_space_.record_targets(get_map(), targets, get_loop().get_time());
  write_limit_ = compute_write_limit(get_map(), returning_space_.add_absent_disks(targets),
                                     observation.list_statuses());
  trash_monitor_.update_pressure(get_map(), targets, observation, write_limit_,
                                 get_loop().get_time());
  const ClusterCapacity capacity = compute_capacity(get_map(), targets);
  if (capacity.total_bytes == 0) return;
  FileSystemUsage usage{capacity.total_bytes, capacity.available_bytes};
  // That admits metadata for full disks, which only the write limit protects.
  if (usage.available_bytes == 0 && get_map().feature_version >= kFeatureVersion4) {
    const TargetTable forecast =
        returning_space_.add_to_targets(get_map(), targets, get_loop().get_time());
    usage.available_bytes =
        std::min(compute_capacity(get_map(), forecast).available_bytes, usage.total_bytes);
  }
  usage.inode_count = count_inodes(get_map(), observation, usage_);
  usage_ = usage;
  full_nodes_ = std::move(full_nodes);
}

std::optional<FileSystemUsage> Leader::get_current_usage() const {
  const Duration maximum_age = options_.report_interval + options_.report_interval / 4;
  const auto is_report_overdue = [&](NodeId node) {
    return get_loop().get_time() - nodes_[node.value].report_time > maximum_age;
  };
  if (usage_ && usage_->available_bytes == 0 && std::ranges::any_of(full_nodes_, is_report_overdue))
    return std::nullopt;
  return usage_;
}

// Compares in every round, so a lost request or one from a deposed controller is corrected.
Task<> Leader::direct_shard_leaders() {
  std::vector<Task<Result<rpc::Empty>>> calls;
  const Observation observation = observe_cluster();
  for (const auto& [shard, leader] : observation.leaders) {
    const ShardInfo* info = get_map().find_shard(shard);
    if (info == nullptr) continue;
    std::vector<NodeId> nodes = info->replicas;
    std::ranges::sort(nodes);
    if (nodes == leader->group.configuration.target_nodes) continue;
    calls.push_back(
        router_.call_leader(shard, SetShardNodesRequest{std::move(nodes)}, kControllerCallTimeout));
  }
  co_await wait_for_all(std::move(calls));
}

Task<> Leader::watch_silent_nodes() {
  while (true) {
    std::vector<NodeId> nodes =
        silence_detector_.list_silent_nodes(get_map(), get_loop().get_time());
    if (nodes == silent_nodes_) {
      co_await silence_reported_.wait_for(options_.report_interval /
                                          kSilenceChecksPerReportInterval);
      continue;
    }
    record_coverage("controller.silent_nodes_changed");
    silent_nodes_ = std::move(nodes);
    ++silent_nodes_version_;
    held_reports_.notify_all();
    co_await sleep_for(kMinimumSilentNodesLifetime);
  }
}

Task<> Leader::watch_unreachable_nodes() {
  reachability_detector_.inherit_dead_nodes(get_map());
  while (true) {
    co_await sleep_for(options_.report_interval);
    std::vector<NodeInfo> reporting_nodes = get_map().nodes;
    std::erase_if(reporting_nodes, [&](const NodeInfo& node) {
      return node.state == NodeState::kRemoved || !has_recent_report(nodes_[node.id.value]);
    });
    co_await reachability_detector_.probe_nodes(std::move(reporting_nodes));
  }
}

Task<> Leader::watch_chunk_moves() {
  while (true) {
    co_await sleep_for(options_.report_interval);
    co_await handovers_.poll_successors(
        recent_maps_.back(),
        disks_.summarize_disks(router_.get_own_node(), get_loop().get_time()).unhealthy_disks);
  }
}

}  // namespace reelfs::controller
