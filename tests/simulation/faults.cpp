#include "simulation/faults.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

namespace reelfs::simulation {
namespace {

void kill_node(FaultContext& context) { context.choose_host().kill_process(); }

void restart_node(FaultContext& context) {
  const NodeId node = context.choose_node();
  if (context.cluster.get_host(node).get_process() == nullptr) return;
  context.cluster.get_host(node).kill_process();
  context.cluster.start_node(node);
}

void kill_all_nodes(FaultContext& context) {
  for (const NodeId node : context.choose_nodes(context.cluster.get_node_count())) {
    context.cluster.get_host(node).kill_process();
  }
}

void arm_crash_point(FaultContext& context) {
  SimulatedHooks& hooks = context.cluster.get_simulator().get_hooks();
  const std::vector<std::string> names = hooks.list_reached_crash_points();
  hooks.arm_crash_point(names.empty() ? "" : context.get_random().choose_element(names));
}

void kill_before_sync(FaultContext& context) {
  SimulatedHost& host = context.choose_host();
  host.get_data_disk().call_before_next_sync([&host] { host.kill_process(); });
}

void pause_node(FaultContext& context) {
  if (SimulatedProcess* process = context.choose_host().get_process()) process->set_paused(true);
}

void stop_clock(FaultContext& context) { context.choose_host().set_clock_rate(0); }

void shift_wall_clock(FaultContext& context) {
  constexpr Duration kMaximumShift = std::chrono::days(5);
  context.choose_host().shift_wall_clock(
      context.get_random().generate_duration(-kMaximumShift, kMaximumShift));
}

void cut_power(FaultContext& context) { context.choose_host().cut_power(); }

void cut_power_before_sync(FaultContext& context) {
  SimulatedHost& host = context.choose_host();
  host.get_data_disk().call_before_next_sync([&host] { host.cut_power(); });
}

void cut_all_power(FaultContext& context) {
  for (const NodeId node : context.choose_nodes(context.cluster.get_node_count())) {
    context.cluster.get_host(node).cut_power();
  }
}

void isolate_node(FaultContext& context) {
  context.get_network().isolate_host(context.choose_host());
}

void partition_cluster(FaultContext& context) {
  context.partition_nodes(context.choose_nodes(
      context.get_random().generate_between(1, context.cluster.get_node_count() / 2)));
}

// Leaves the node with a frozen belief that it leads, while clients still reach it.
void partition_with_stopped_clock(FaultContext& context) {
  const NodeId node = context.choose_node();
  context.partition_nodes({node});
  context.cluster.get_host(node).set_clock_rate(0);
}

void partition_one_way(FaultContext& context) {
  const SimulatedHost& host = context.choose_host();
  const bool blocks_sending = context.get_random().generate_bool();
  for (NodeId node; node.value < context.cluster.get_node_count(); node = node.get_next()) {
    const SimulatedHost& other = context.cluster.get_host(node);
    context.get_network().block_link(blocks_sending ? host : other, blocks_sending ? other : host);
  }
}

void block_random_links(FaultContext& context) {
  for (size_t count = context.get_random().generate_between(1, 3); count > 0; --count) {
    const std::vector<NodeId> nodes = context.choose_nodes(2);
    const SimulatedHost& source = context.cluster.get_host(nodes[0]);
    const SimulatedHost& destination = context.cluster.get_host(nodes[1]);
    context.get_network().block_link(source, destination);
    if (context.get_random().generate_bool()) context.get_network().block_link(destination, source);
  }
}

// The node executes requests whose replies never arrive, or receives them much later.
void block_client_links(FaultContext& context) {
  const SimulatedHost& host = context.choose_host();
  const bool blocks_replies = context.get_random().generate_bool();
  for (const SimulatedHost* client : context.client_hosts) {
    context.get_network().block_link(blocks_replies ? host : *client,
                                     blocks_replies ? *client : host);
  }
}

void pause_client(FaultContext& context) {
  SimulatedHost* host = context.get_random().choose_element(context.client_hosts);
  if (SimulatedProcess* process = host->get_process()) process->set_paused(true);
}

void degrade_network(FaultContext& context) {
  Random& random = context.get_random();
  context.get_network().set_conditions(
      {.maximum_delay = random.choose_value<Duration>({250us, 5ms, 50ms}),
       .loss_probability = random.choose_value({0.0, 0.01, 0.1}),
       .duplication_probability = random.choose_value({0.0, 0.1}),
       .reorder_probability = random.choose_value({0.0, 0.1}),
       .reset_probability = random.choose_value({0.0, 0.002, 0.03}),
       .maximum_reorder_delay = random.choose_value<Duration>({5ms, 100ms, 3s})});
}

void reset_connections(FaultContext& context) {
  if (SimulatedProcess* process = context.choose_host().get_process()) process->reset_connections();
}

void slow_disk(FaultContext& context) {
  context.choose_host().set_disk_latency(
      context.get_random().choose_value<Duration>({10ms, 200ms}));
}

void stall_disk(FaultContext& context) { context.choose_host().set_disk_stalled(true); }

void fill_disks(FaultContext& context) {
  constexpr uint64_t kMaximumFreeBytes = 200'000;
  context.has_filled_disks = true;
  const size_t count = context.get_random().generate_between(1, context.cluster.get_node_count());
  for (const NodeId node : context.choose_nodes(count)) {
    SimulatedDisk& disk = context.cluster.get_host(node).get_data_disk();
    disk.set_capacity(disk.get_used_bytes() +
                      context.get_random().generate_below(kMaximumFreeBytes));
    context.nodes[node.value].may_exit = true;
  }
}

void fail_sync(FaultContext& context) {
  const NodeId node = context.choose_node();
  context.cluster.get_host(node).get_data_disk().set_next_sync_failing(true);
  context.nodes[node.value].may_exit = true;
}

// Returns the disk of a node that it has stopped.
SimulatedDisk& stop_node(FaultContext& context, NodeId node) {
  SimulatedHost& host = context.cluster.get_host(node);
  context.get_random().generate_bool() ? host.kill_process() : host.cut_power();
  return host.get_data_disk();
}

void restore_disks(FaultContext& context) {
  for (const NodeId node : context.choose_minority()) {
    const std::optional<DiskImage>& backup = context.nodes[node.value].backup;
    if (backup) stop_node(context, node).restore_image(*backup);
  }
}

void wipe_disks(FaultContext& context) {
  for (const NodeId node : context.choose_minority()) {
    stop_node(context, node).wipe_content();
    context.nodes[node.value].backup.reset();
  }
}

void corrupt_disk(FaultContext& context) {
  const NodeId node = context.choose_node();
  SimulatedDisk& disk = stop_node(context, node);
  const std::vector<std::string> paths = disk.list_file_paths();
  if (paths.empty()) return;
  const std::string& path = context.get_random().choose_element(paths);
  const uint64_t size = *(*disk.open_file(path, OpenMode::kExisting))->get_size();
  // Low offsets are more likely, because the end of a preallocated file is unused.
  const uint64_t offset =
      context.get_random().generate_below(context.get_random().generate_below(size + 1) + 1);
  spdlog::info("corrupting path={} offset={} size={}", path, offset, size);
  disk.corrupt_byte(path, offset);
  context.nodes[node.value] = {.may_be_corrupt = true};
}

}  // namespace

std::vector<NodeId> FaultContext::choose_nodes(size_t count) const {
  std::vector<NodeId> chosen;
  while (chosen.size() < count) {
    const NodeId node(get_random().generate_below(cluster.get_node_count()));
    if (std::ranges::count(chosen, node) > 0) continue;
    spdlog::info("the fault affects node {}", node);
    chosen.push_back(node);
  }
  return chosen;
}

std::vector<NodeId> FaultContext::choose_minority() const {
  return choose_nodes(get_random().generate_between(1, cluster.get_replica_count() / 2));
}

void FaultContext::partition_nodes(const std::vector<NodeId>& chosen) const {
  SimulatedNetwork::Hosts inside;
  SimulatedNetwork::Hosts outside;
  for (NodeId node; node.value < cluster.get_node_count(); node = node.get_next()) {
    (std::ranges::count(chosen, node) > 0 ? inside : outside).push_back(&cluster.get_host(node));
  }
  get_network().partition_hosts(inside, outside);
}

std::span<const Fault> get_faults() {
  static constexpr auto kFaults = std::to_array<Fault>({
      {"kill_node", kill_node},
      {"restart_node", restart_node},
      {"kill_all_nodes", kill_all_nodes},
      {"arm_crash_point", arm_crash_point},
      {"kill_before_sync", kill_before_sync},
      {"pause_node", pause_node},
      {"stop_clock", stop_clock},
      {"shift_wall_clock", shift_wall_clock},
      {"isolate_node", isolate_node},
      {"partition_cluster", partition_cluster},
      {"partition_with_stopped_clock", partition_with_stopped_clock},
      {"partition_one_way", partition_one_way},
      {"block_random_links", block_random_links},
      {"block_client_links", block_client_links},
      {"pause_client", pause_client},
      {"degrade_network", degrade_network},
      {"reset_connections", reset_connections},
      {"slow_disk", slow_disk},
      {"stall_disk", stall_disk},
      {"fill_disks", fill_disks},
      {"fail_sync", fail_sync},
      {"cut_power", cut_power, FaultImpact::kReboot},
      {"cut_power_before_sync", cut_power_before_sync, FaultImpact::kReboot},
      {"cut_all_power", cut_all_power, FaultImpact::kReboot},
      {"restore_disks", restore_disks, FaultImpact::kDiskRollback},
      {"wipe_disks", wipe_disks, FaultImpact::kDiskLoss},
      {"corrupt_disk", corrupt_disk, FaultImpact::kDiskLoss},
  });
  return kFaults;
}

}  // namespace reelfs::simulation
