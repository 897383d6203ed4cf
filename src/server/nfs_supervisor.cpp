#include "server/nfs_supervisor.h"

#include <spdlog/spdlog.h>

#include "metadata/messages.h"
#include "runtime/future.h"

namespace reelfs::server {
namespace {

// In Raft ticks. The failed checks together outlast an ordinary election.
constexpr int kTicksPerQuorumCheck = 4;
constexpr int kToleratedFailedCheckCount = 4;
constexpr size_t kProbedShardCount = 8;
constexpr Duration kLeaderProbeTimeout = 1500ms;

failover::ConnectionTable list_ipv4_connections(Lane& lane) {
  failover::ConnectionTable table;
  for (const nfs::ConnectionAddresses& addresses : lane.get_nfs_server()->list_connections()) {
    const auto local = failover::parse_ipv4_endpoint(addresses.local_address);
    const auto peer = failover::parse_ipv4_endpoint(addresses.peer_address);
    if (local && peer) table[local->address].push_back({peer->address, peer->port, local->port});
  }
  return table;
}

// Returns the number of the lane's replicas that know a leader, minus the number that do not.
ptrdiff_t compute_leader_balance(const Lane& lane) {
  ptrdiff_t balance = 0;
  for (const auto& replica : lane.get_status().replicas) balance += replica.group.leader ? 1 : -1;
  return balance;
}

Task<> probe_leader(ShardRouter& router, ShardId shard, size_t& missing_count,
                    Future<bool> completion) {
  if (co_await router.call_leader(shard, metadata::ProbeShardRequest()) && --missing_count == 0)
    completion.set_value(true);
}

}  // namespace

NfsSupervisor::NfsSupervisor(NodeContext& context, std::span<LaneSlot> lanes)
    : context_(context), lanes_(lanes), router_(lanes.front().lane->get_router()) {
  const NodeOptions& options = context.options;
  if (!options.failover.addresses.empty()) {
    address_manager_.emplace(
        options.failover, options.node, router_.get_endpoint(),
        context.process.create_worker_pool("failover", 1),
        [this](failover::Ipv4Address address) { return close_connections(address); },
        failover::ClusterObserver{[this] { return probe_leaders((kProbedShardCount / 2) + 1); },
                                  [this](NodeId node) { return router_.is_node_silent(node); }},
        router_.get_map());
  }
  tasks_.spawn_task(run_checks());
  tasks_.spawn_task(run_leader_probes());
}

Task<> NfsSupervisor::run_checks() {
  while (true) {
    co_await sleep_for(kTicksPerQuorumCheck * context_.options.tick_interval);
    const bool had_quorum = context_.has_quorum;
    co_await check_quorum();
    if (address_manager_) co_await update_address_manager();
    if (!had_quorum || context_.has_quorum) continue;
    spdlog::warn("most shards of this node have no reachable leader; closing its NFS connections");
    co_await close_connections(std::nullopt);
  }
}

// The replicas prove nothing about a node that has none, or whose own calls are refused. A recent
// answer of the controller saves the probes.
Task<> NfsSupervisor::run_leader_probes() {
  const Duration interval = context_.options.controller.report_interval / 2;
  while (true) {
    co_await sleep_for(interval);
    reaches_leaders_ = get_loop().get_time() <= router_.get_available_bytes_time() + 3 * interval ||
                       co_await probe_leaders(1);
  }
}

Task<bool> NfsSupervisor::probe_leaders(size_t required_count) {
  const Future<bool> completion;
  size_t missing_count = required_count;
  TaskScope probes;
  for (size_t index = 0; index < kProbedShardCount; ++index) {
    const ShardId shard(index * router_.get_map().shards.size() / kProbedShardCount);
    probes.spawn_task(probe_leader(router_, shard, missing_count, completion));
  }
  co_return co_await completion.wait_for(kLeaderProbeTimeout);
}

// A node has a quorum unless most of its replicas stay without a leader, or it reaches no leader.
Task<> NfsSupervisor::check_quorum() {
  ptrdiff_t balance = 0;
  for (const ptrdiff_t part :
       co_await call_on_lanes(lanes_.first(router_.get_map().metadata_lane_count),
                              [](Lane& lane) { return compute_leader_balance(lane); })) {
    balance += part;
  }
  if (balance >= 0 && reaches_leaders_) {
    failed_check_count_ = 0;
    context_.has_quorum = true;
  } else if (context_.has_quorum && ++failed_check_count_ > kToleratedFailedCheckCount) {
    context_.has_quorum = false;
  }
}

Task<> NfsSupervisor::update_address_manager() {
  address_manager_->set_quorum(context_.has_quorum);
  if (std::exchange(map_version_, router_.get_map().version) != router_.get_map().version) {
    address_manager_->set_map(router_.get_map());
  }
  failover::ConnectionTable table;
  for (const failover::ConnectionTable& part :
       co_await call_on_lanes(lanes_, [](Lane& lane) { return list_ipv4_connections(lane); })) {
    for (const auto& [address, connections] : part) {
      std::ranges::copy(connections, std::back_inserter(table[address]));
    }
  }
  address_manager_->set_connections(std::move(table));
  std::vector<std::string> held_addresses;
  std::ranges::transform(address_manager_->list_held_addresses(),
                         std::back_inserter(held_addresses), failover::format_ipv4_address);
  context_.floating_addresses.set_value(std::move(held_addresses));
}

// The connections to floating addresses close only when the address manager asks for it. An earlier
// reset would bring the client back to this node.
Task<> NfsSupervisor::close_connections(std::optional<failover::Ipv4Address> address) {
  const auto is_selected = [address, &floating = context_.options.failover.addresses](
                               const nfs::ConnectionAddresses& connection) {
    const auto local = failover::parse_ipv4_endpoint(connection.local_address);
    if (address) return local && local->address == *address;
    return !local || std::ranges::count(floating, local->address) == 0;
  };
  co_await call_on_lanes(lanes_, [is_selected](Lane& lane) {
    lane.get_nfs_server()->close_connections(is_selected);
    return true;
  });
}

}  // namespace reelfs::server
