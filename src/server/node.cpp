#include "server/node.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "nfs/node_services.h"
#include "runtime/backoff.h"
#include "server/call_on_loop.h"
#include "server/data_directory.h"
#include "server/disk_prober.h"
#include "server/memory_limiter.h"
#include "server/nfs_supervisor.h"
#include "server/node_agent.h"
#include "server/peer_versions.h"
#include "server/replica_import.h"

namespace reelfs::server {
namespace {

constexpr Duration kSeedTimeout = 1s;
constexpr Duration kStartupRetryDelay = 100ms;
constexpr Duration kMaximumStartupRetryDelay = 2s;
constexpr Duration kStartupWarningInterval = 10s;

Task<Result<ClusterMap>> fetch_map_from_seed(rpc::Endpoint& endpoint, const std::string& address,
                                             const NodeOptions& options) {
  rpc::Channel& channel = endpoint.get_channel(address, LaneIndex(), rpc::TrafficClass::kMetadata);
  CO_ASSIGN_OR_RETURN(std::optional<ClusterMap> map,
                      co_await channel.call(controller::GetClusterMapRequest{}, kSeedTimeout));
  if (!map) co_return make_error(ErrorCode::kUnavailable, "it has no map");
  CO_RETURN_IF_ERROR(check_membership(*map, options));
  co_return std::move(*map);
}

// Waits for a seed whose map contains this node. Fails if a seed's map contradicts `options`.
Task<Result<ClusterMap>> fetch_map_from_seeds(Network& network, const NodeOptions& options) {
  rpc::Endpoint endpoint(network, {});
  TimePoint warning_time = get_loop().get_time() + kStartupWarningInterval;
  while (true) {
    for (const std::string& address : options.seed_addresses) {
      if (address == options.address) continue;
      Result<ClusterMap> map = co_await fetch_map_from_seed(endpoint, address, options);
      if (map) co_return map;
      const std::string cause = fmt::format("seed {}: {}", address, describe_error(map.error()));
      if (map.error().code == ErrorCode::kInvalidArgument)
        co_return make_error({ErrorCode::kInvalidArgument, cause});
      if (get_loop().get_time() < warning_time) continue;
      warning_time = get_loop().get_time() + kStartupWarningInterval;
      spdlog::warn(
          "the data directory is empty, and the node waits for the cluster map (a node of a new "
          "cluster needs 'reelfs format' first): {}",
          cause);
    }
    co_await sleep_for(kStartupRetryDelay);
  }
}

class AssembledNode final : public Node {
 public:
  AssembledNode(Process& process, NodeOptions options, std::optional<Manifest> manifest)
      : context_(process, std::move(options)), first_loop_(process.create_loop("lane-0")) {
    context_.statistics.set_value({.node = context_.options.node});
    if (manifest) context_.map.set_value(std::make_shared<const ClusterMap>(manifest->map));
    first_loop_.post_from_any_thread([this, manifest = std::move(manifest)]() mutable {
      tasks_.spawn_task(start_or_exit(std::move(manifest)));
    });
  }

  [[nodiscard]] bool is_listening() const override { return is_listening_; }
  [[nodiscard]] bool can_serve_nfs() const override { return context_.has_quorum; }
  [[nodiscard]] controller::NodeStatus get_statistics() const override {
    return context_.statistics.get_value();
  }
  [[nodiscard]] size_t get_divergent_replica_count() const override {
    return context_.divergent_replica_count;
  }
  [[nodiscard]] std::shared_ptr<const ClusterMap> get_map() const override {
    return context_.map.get_value();
  }
  void collect_activity(std::function<void(NodeActivity)> on_result) override {
    first_loop_.post_from_any_thread([this, on_result = std::move(on_result)]() mutable {
      tasks_.spawn_task(collect_and_notify(std::move(on_result)));
    });
  }
  void set_data_disks(std::vector<std::string> paths) override {
    first_loop_.post_from_any_thread([this, paths = std::move(paths)] {
      data_disk_paths_ = paths;
      if (data_disks_) data_disks_->set_paths(paths);
    });
  }
  void hand_over_leaderships(Callback on_finished) override {
    first_loop_.post_from_any_thread([this, on_finished = std::move(on_finished)]() mutable {
      tasks_.spawn_task(hand_over_and_notify(std::move(on_finished)));
    });
  }

 private:
  Task<> start_or_exit(std::optional<Manifest> manifest) {
    const Status status = co_await start_services(std::move(manifest));
    if (!status) context_.process.exit_with_error(describe_error(status.error()));
  }

  // The manifest is stored first, because a directory that has content but no manifest is refused.
  Task<Status> start_services(std::optional<Manifest> manifest) {
    Process& process = context_.process;
    if (!manifest) {
      CO_ASSIGN_OR_RETURN(manifest, co_await import_former_replicas(process, context_.options));
    }
    const bool is_joining = !manifest;
    if (is_joining) {
      manifest = {.node = context_.options.node};
      CO_ASSIGN_OR_RETURN(manifest->map,
                          co_await fetch_map_from_seeds(process.get_network(), context_.options));
    }
    const bool has_older_format = manifest->map.feature_version < kOldestPeerFeatureVersion;
    if (has_older_format) {
      CO_RETURN_IF_ERROR(co_await check_older_nodes_are_stopped(process.get_network(),
                                                                manifest->map, manifest->node));
    }
    if (is_joining || has_older_format) {
      CO_RETURN_IF_ERROR(co_await retry_while_disk_is_full(
          [&] { return store_manifest(process.get_data_disk(), *manifest); }));
    }
    context_.map.set_value(std::make_shared<const ClusterMap>(manifest->map));
    CO_RETURN_IF_ERROR(co_await retry_while_disk_is_full([&] { return open_stores(*manifest); }));
    tasks_.spawn_task(run_disk_monitor(context_.get_disk_monitor()));
    tasks_.spawn_task(probe_faulty_disk_forever(process.get_data_disk(),
                                                process.create_worker_pool("disk-probe", 1)));
    const NodeOptions& options = context_.options;
    if (options.process_memory) {
      memory_limiter_.emplace(options.cache_bytes, *options.process_memory,
                              *context_.storage->get_store().get_block_cache(),
                              context_.chunk_cache);
      memory_limiter_->start_adjustments(process.create_loop("memory-limit"));
    }
    if (!options.nfs_addresses.empty()) {
      context_.nfs_services = std::make_shared<nfs::NodeServices>(
          context_.process, options.look_up_groups, options.look_up_owner);
      context_.record_network = options.create_record_network();
    }
    context_.chunk_stores.emplace(*context_.chunk_store);
    data_disks_.emplace(context_).set_paths(data_disk_paths_);
    co_await data_disks_->wait_for_disks();
    co_await start_lanes(manifest->map);
    agent_.emplace(context_, lanes_, *data_disks_);
    CO_RETURN_IF_ERROR(process.get_network().listen_on(context_.options.address));
    for (const std::string& address : options.nfs_addresses) {
      if (const Status status = context_.record_network->listen_on(address); !status) {
        co_return make_error(status.error().code, "nfs_address or additional_nfs_addresses: {}",
                             describe_error(status.error()));
      }
    }
    if (context_.record_network) nfs_supervisor_.emplace(context_, lanes_);
    is_listening_ = true;
    co_return Status();
  }

  // An exit would soon exhaust the restarts that systemd allows, and then need an operator.
  Task<Status> retry_while_disk_is_full(std::function<Status()> step) {
    TimePoint warning_time = get_loop().get_time();
    for (Backoff backoff(kStartupRetryDelay, kMaximumStartupRetryDelay);;) {
      const Status status =
          raft::release_space_for_startup(context_.process.get_data_disk(), context_.options.log)
              .and_then(step);
      if (!has_error(status, ErrorCode::kNoSpace)) co_return status;
      if (get_loop().get_time() >= warning_time) {
        warning_time = get_loop().get_time() + kStartupWarningInterval;
        spdlog::warn("the node starts when its data directory has free space: {}",
                     describe_error(status.error()));
      }
      co_await sleep_for(backoff.take_delay());
    }
  }

  // After a failure, another call opens the remaining stores.
  Status open_stores(Manifest& manifest) {
    const NodeOptions& options = context_.options;
    storage::StorageOptions storage_options{.lane_count = manifest.map.metadata_lane_count,
                                            .cache_bytes = options.cache_bytes,
                                            .write_back_delay = options.write_back_delay,
                                            .log = options.log};
    storage_options.log.initial_disk_id = manifest.initial_disk;
    if (!context_.storage) {
      ASSIGN_OR_RETURN(auto store, options.open_store(context_.get_disk_monitor()));
      ASSIGN_OR_RETURN(context_.storage, storage::NodeStorage::open_storage(
                                             context_.process, std::move(store), storage_options));
    }
    if (!context_.chunk_store) {
      ASSIGN_OR_RETURN(
          context_.chunk_store,
          chunk::ChunkStore::open_store(
              context_.process, context_.storage->get_store(), options.chunks.store,
              [&storage = *context_.storage] { return storage.get_log_entry_count(); }));
    }
    context_.file_system_id =
        context_.process.get_data_disk().get_usage().value_or(DiskUsage()).file_system_id;
    if (manifest.initial_disk == DiskId()) return {};
    return store_manifest(context_.process.get_data_disk(),
                          {.node = manifest.node, .map = manifest.map});
  }

  Task<> start_lanes(const ClusterMap& map) {
    lanes_.resize(map.metadata_lane_count + map.data_lane_count);
    for (LaneIndex index; index.value < lanes_.size(); index = index.get_next()) {
      LaneSlot& slot = lanes_[index.value];
      slot.loop = index == LaneIndex()
                      ? &first_loop_
                      : &context_.process.create_loop(fmt::format("lane-{}", index));
      co_await call_on_loop(*slot.loop, [this, &slot, index] {
        slot.lane = std::make_unique<Lane>(context_, index);
        return true;
      });
    }
  }

  Task<> collect_and_notify(std::function<void(NodeActivity)> on_result) {
    if (agent_) on_result((co_await agent_->collect_activity()).value());
  }

  Task<> hand_over_and_notify(Callback on_finished) {
    if (agent_) co_await agent_->hand_over_leaderships();
    on_finished();
  }

  NodeContext context_;
  EventLoop& first_loop_;
  std::optional<MemoryLimiter> memory_limiter_;
  std::vector<std::string> data_disk_paths_ = context_.options.data_disks;
  std::optional<DataDiskSet> data_disks_;
  std::vector<LaneSlot> lanes_;
  std::optional<NodeAgent> agent_;
  std::optional<NfsSupervisor> nfs_supervisor_;
  std::atomic<bool> is_listening_ = false;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<Node>> Node::start_node(Process& process, NodeOptions options) {
  RETURN_IF_ERROR(check_node_options(options));
  ASSIGN_OR_RETURN(std::optional<Manifest> manifest,
                   load_manifest(process.get_data_disk(), options.cluster_id, options.node));
  if (manifest) {
    RETURN_IF_ERROR(check_membership(manifest->map, options));
  } else if (std::ranges::all_of(options.seed_addresses, [&](const std::string& seed) {
               return seed == options.address;
             })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory is empty, and seed_addresses names no other node; format "
                      "the directory only if this is a new cluster");
  }
  return std::make_unique<AssembledNode>(process, std::move(options), std::move(manifest));
}

}  // namespace reelfs::server
