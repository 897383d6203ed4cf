#include "simulation/data_disk_faults.h"

#include <algorithm>

#include "admin/maintenance.h"
#include "server/directory_adoption.h"

namespace reelfs::simulation {
namespace {

// After so many failures, a disk stays closed until a reload.
constexpr size_t kDataDiskFailureLimit = 3;

struct ChosenDisk {
  NodeId node;
  size_t position = 0;
  SimulatedDisk* disk = nullptr;
};

std::vector<ChosenDisk> choose_data_disks(const FaultContext& context,
                                          const std::vector<NodeId>& nodes) {
  std::vector<ChosenDisk> disks;
  for (const NodeId node : nodes) {
    const size_t disk_count = context.cluster.get_data_disk_count(node);
    if (disk_count == 0) continue;
    const size_t position = context.get_random().generate_below(disk_count);
    disks.push_back({node, position, &context.cluster.get_data_disk(node, position)});
  }
  return disks;
}

void set_disk_offline(FaultContext& context, const ChosenDisk& chosen) {
  chosen.disk->set_offline(true);
  ++context.nodes[chosen.node.value].data_disk_failure_count;
}

void lose_disk(FaultContext& context, const ChosenDisk& chosen) {
  chosen.disk->wipe_content();
  set_disk_offline(context, chosen);
}

bool is_safe_to_stop(SimulatedCluster& cluster, const admin::ClusterStatus& status,
                     const ChosenDisk& chosen) {
  if (chosen.node.value >= status.nodes.size() || !status.nodes[chosen.node.value]) return false;
  return std::ranges::any_of(status.nodes[chosen.node.value]->data_disks, [&](const auto& disk) {
    return !disk.path.empty() &&
           &cluster.get_host(chosen.node).get_disk(disk.path) == chosen.disk &&
           disk.index != kMetadataDisk &&
           admin::check_safe_to_stop(status, StorageTarget{chosen.node, disk.index});
  });
}

}  // namespace

void degrade_data_disk(FaultContext& context) {
  for (const auto& [node, position, disk] : choose_data_disks(context, context.choose_nodes(1))) {
    switch (context.get_random().generate_below(3)) {
      case 0:
        disk->set_latency(context.get_random().choose_value<Duration>({20ms, 2s}));
        break;
      case 1:
        context.fill_disk(*disk, 0);
        break;
      default:
        disk->set_next_sync_failing(true);
        ++context.nodes[node.value].data_disk_failure_count;
    }
  }
}

void hang_data_disk(FaultContext& context) {
  for (const ChosenDisk& chosen : choose_data_disks(context, context.choose_nodes(1)))
    context.cluster.get_host(chosen.node).set_disk_stalled(*chosen.disk, true);
}

void fail_data_disk_reads(FaultContext& context) {
  for (const ChosenDisk& chosen : choose_data_disks(context, context.choose_nodes(1))) {
    chosen.disk->set_read_error(ErrorCode::kIoError, "chunks/");
    context.disks_with_read_errors.push_back(chosen.disk);
    // Each attempt to open the disk may fail.
    context.nodes[chosen.node.value].data_disk_failure_count += kDataDiskFailureLimit;
  }
}

void unmount_data_disk(FaultContext& context) {
  for (const ChosenDisk& chosen : choose_data_disks(context, context.choose_nodes(1)))
    set_disk_offline(context, chosen);
}

void add_data_disk(FaultContext& context) {
  for (const ChosenDisk& chosen : choose_data_disks(context, context.choose_nodes(1)))
    context.cluster.add_data_disk(chosen.node);
}

void restore_data_disks(FaultContext& context) {
  for (const auto& [node, position, disk] : choose_data_disks(context, context.choose_minority())) {
    const DiskImage backup = disk->copy_image();
    context.wait_randomly(3s);
    context.cluster.get_host(node).kill_process();
    disk->restore_image(backup);
  }
}

void lose_data_disks(FaultContext& context) {
  for (const ChosenDisk& chosen : choose_data_disks(context, context.choose_minority()))
    lose_disk(context, chosen);
}

void fail_two_data_disks(FaultContext& context) {
  const std::vector<ChosenDisk> disks = choose_data_disks(context, context.choose_nodes(2));
  if (disks.empty()) return;
  lose_disk(context, disks[0]);
  context.wait_randomly(context.get_random().choose_value<Duration>({1ms, 4s}));
  if (context.get_random().generate_bool()) {
    set_disk_offline(context, disks[1]);
  } else {
    context.cluster.get_host(disks[1].node).set_disk_stalled(*disks[1].disk, true);
  }
  context.wait_randomly(4s);
}

void lose_two_data_disks(FaultContext& context) {
  const std::vector<ChosenDisk> disks = choose_data_disks(context, context.choose_nodes(2));
  if (disks.empty()) return;
  Simulator& simulator = context.cluster.get_simulator();
  // An overlapping fault may have unmounted the disk, and its replacement must be formatted.
  disks[0].disk->set_offline(false);
  const Result<server::DiskIdentity> identity = server::read_disk_identity(
      *disks[0].disk, context.cluster.get_node_options().cluster_id, disks[0].node);
  context.cluster.replace_data_disk(disks[0].node, disks[0].position);
  admin::ClusterStatus status = context.cluster.collect_status().value();
  // The cluster does not need a drained disk, or a new one that the map lacks.
  const bool is_active =
      identity && std::ranges::count(status.map->nodes[disks[0].node.value].data_disks,
                                     DataDiskInfo{identity->label.disk}) > 0;
  REELFS_CHECK(!is_active || status.health != admin::Health::kHealthy,
               "status is healthy although node {} has lost a data disk", disks[0].node);
  const Duration deadline = simulator.get_time() + 10s;
  while (!is_safe_to_stop(context.cluster, status, disks[1])) {
    if (simulator.get_time() >= deadline) return;
    simulator.run_for(100ms);
    status = context.cluster.collect_status().value();
  }
  record_coverage("fault.second_data_disk_lost");
  lose_disk(context, disks[1]);
}

void replace_data_disks(FaultContext& context) {
  for (const auto& [node, position, disk] : choose_data_disks(context, context.choose_minority())) {
    context.cluster.get_host(node).cut_power();
    disk->wipe_content();
  }
}

void accept_failed_data_disks(const FaultContext& context) {
  for (SimulatedDisk* disk : context.disks_with_read_errors)
    static_cast<void>(disk->remove_file("failed"));
}

void heal_data_disks(FaultContext& context, NodeId node) {
  SimulatedCluster& cluster = context.cluster;
  for (size_t position = 0; position < cluster.get_data_disk_count(node); ++position) {
    SimulatedDisk& disk = cluster.get_data_disk(node, position);
    disk.set_offline(false);
    disk.set_read_error(std::nullopt);
    disk.set_latency(cluster.get_simulator().get_random().choose_value<Duration>({300us, 8ms}));
    disk.set_capacity(SimulatedDisk::kDefaultCapacity);
    disk.set_next_sync_failing(false);
    cluster.get_host(node).set_disk_stalled(disk, false);
    if (!disk.open_file("label", OpenMode::kExisting)) cluster.replace_data_disk(node, position);
  }
  size_t& failure_count = context.nodes[node.value].data_disk_failure_count;
  if (failure_count < kDataDiskFailureLimit) return;
  // The node may notice the last failure only after the reload.
  failure_count = 1;
  cluster.reload_node(node);
}

}  // namespace reelfs::simulation
