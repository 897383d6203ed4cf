#include "simulation/data_disk_faults.h"

namespace reelfs::simulation {
namespace {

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

}  // namespace

void degrade_data_disk(FaultContext& context) {
  for (const auto& [node, position, disk] : choose_data_disks(context, context.choose_nodes(1))) {
    switch (context.get_random().generate_below(4)) {
      case 0:
        disk->set_latency(context.get_random().choose_value<Duration>({20ms, 2s}));
        break;
      case 1:
        context.cluster.get_host(node).set_disk_stalled(*disk, true);
        break;
      case 2:
        context.has_filled_disks = true;
        disk->set_capacity(disk->get_used_bytes());
        break;
      default:
        disk->set_next_sync_failing(true);
    }
  }
}

void unmount_data_disk(FaultContext& context) {
  for (const ChosenDisk& chosen : choose_data_disks(context, context.choose_nodes(1)))
    chosen.disk->set_offline(true);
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
  for (const ChosenDisk& chosen : choose_data_disks(context, context.choose_minority())) {
    chosen.disk->wipe_content();
    chosen.disk->set_offline(true);
  }
  // Until the nodes have looked at the labels, the cluster counts as healthy.
  context.cluster.get_simulator().run_for(3s);
}

void replace_data_disks(FaultContext& context) {
  for (const auto& [node, position, disk] : choose_data_disks(context, context.choose_minority())) {
    context.cluster.get_host(node).cut_power();
    disk->wipe_content();
  }
}

void heal_data_disks(SimulatedCluster& cluster, NodeId node) {
  for (size_t position = 0; position < cluster.get_data_disk_count(node); ++position) {
    SimulatedDisk& disk = cluster.get_data_disk(node, position);
    disk.set_offline(false);
    disk.set_latency(cluster.get_simulator().get_random().choose_value<Duration>({300us, 8ms}));
    disk.set_capacity(SimulatedDisk::kDefaultCapacity);
    disk.set_next_sync_failing(false);
    cluster.get_host(node).set_disk_stalled(disk, false);
    if (!disk.open_file("label", OpenMode::kExisting)) cluster.replace_data_disk(node, position);
  }
  if (cluster.get_data_disk_count(node) > 0) cluster.reload_node(node);
}

}  // namespace reelfs::simulation
