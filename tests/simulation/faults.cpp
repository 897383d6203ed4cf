#include "simulation/faults.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "simulation/data_disk_faults.h"
#include "simulation/topology_faults.h"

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

// Applies `action` to the next node that takes a rare path or reaches a crash point.
void set_node_trigger(FaultContext& context, const std::function<void(SimulatedHost&)>& action) {
  context.cluster.get_simulator().get_hooks().set_trigger(
      [&context, action](std::string_view site_name) {
        SimulatedProcess& process = get_simulated_loop().get_process();
        if (!process.is_alive() || !context.is_node_host(process.get_host())) return false;
        spdlog::info("the fault triggers at {}", site_name);
        action(process.get_host());
        return true;
      });
}

void kill_at_rare_path(FaultContext& context) {
  set_node_trigger(context, [](SimulatedHost& host) { host.kill_process(); });
}

void pause_at_rare_path(FaultContext& context) {
  set_node_trigger(context, [](SimulatedHost& host) { host.get_process()->set_paused(true); });
}

void isolate_at_rare_path(FaultContext& context) {
  set_node_trigger(context,
                   [&context](SimulatedHost& host) { context.get_network().isolate_host(host); });
}

void cut_power_at_rare_path(FaultContext& context) {
  set_node_trigger(context, [](SimulatedHost& host) { host.cut_power(); });
}

// Further nodes fail while the cluster recovers from the earlier ones.
void restart_nodes_repeatedly(FaultContext& context) {
  for (size_t count = context.get_random().generate_between(3, 8); count > 0; --count) {
    restart_node(context);
    context.wait_randomly(context.get_random().choose_value<Duration>({20ms, 500ms}));
  }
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

// Returns true as soon as a node has reached `site_name`, or false after a few seconds.
bool run_until_site(FaultContext& context, std::string_view site_name) {
  Simulator& simulator = context.cluster.get_simulator();
  const uint64_t count = simulator.get_hooks().get_coverage_count(site_name);
  if (!simulator.run_until(
          [&] { return simulator.get_hooks().get_coverage_count(site_name) > count; }, 3s)) {
    return false;
  }
  record_coverage(fmt::format("fault.at.{}", site_name));
  return true;
}

void run_past_site(FaultContext& context, std::string_view site_name) {
  if (run_until_site(context, site_name))
    context.wait_randomly(context.get_random().choose_value<Duration>({100us, 1ms, 5ms}));
}

void cut_power_while_encoding(FaultContext& context) {
  Random& random = context.get_random();
  run_past_site(context,
                random.choose_value<std::string_view>(
                    {"chunk.rewrite_started", "chunk.stripe_written", "file.window_encoded"}));
  random.generate_bool() ? cut_all_power(context) : cut_power(context);
}

void isolate_node(FaultContext& context) {
  context.get_network().isolate_host(context.choose_host());
}

void partition_cluster(FaultContext& context) {
  context.partition_nodes(context.choose_nodes(
      context.get_random().generate_between(1, context.cluster.get_node_count() / 2)));
}

void change_partitions_repeatedly(FaultContext& context) {
  for (size_t count = context.get_random().generate_between(3, 6); count > 0; --count) {
    context.wait_randomly(1s);
    context.heal_partitions();
    partition_cluster(context);
  }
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

// Two nodes reach all nodes but each other.
void partition_partially(FaultContext& context) {
  const std::vector<NodeId> nodes = context.choose_nodes(2);
  context.get_network().partition_hosts({&context.cluster.get_host(nodes[0])},
                                        {&context.cluster.get_host(nodes[1])});
}

// Two sets of nodes reach each other only through one further node.
void partition_with_bridge(FaultContext& context) {
  const std::vector<NodeId> nodes = context.choose_nodes(context.cluster.get_node_count() - 1);
  std::array<SimulatedNetwork::Hosts, 2> sides;
  const size_t first_side_count = context.get_random().generate_between(1, nodes.size() / 2);
  for (const NodeId node : nodes) {
    sides[sides[0].size() < first_side_count ? 0 : 1].push_back(&context.cluster.get_host(node));
  }
  context.get_network().partition_hosts(sides[0], sides[1]);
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

// The change that causes a split loses its reply, and is sent again when its name may have moved.
void lose_replies_during_split(FaultContext& context) {
  if (!run_until_site(context, "metadata.split_started")) return;
  for (SimulatedHost* client : context.client_hosts) {
    for (NodeId node; node.value < context.cluster.get_node_count(); node = node.get_next())
      context.get_network().block_link(context.cluster.get_host(node), *client);
    if (SimulatedProcess* process = client->get_process()) process->reset_connections();
  }
}

void pause_client(FaultContext& context) {
  SimulatedHost* host = context.get_random().choose_element(context.client_hosts);
  if (SimulatedProcess* process = host->get_process()) process->set_paused(true);
}

void isolate_client(FaultContext& context) {
  context.get_network().isolate_host(*context.get_random().choose_element(context.client_hosts));
}

// The client keeps leases that the node has forgotten.
void kill_node_and_isolate_client(FaultContext& context) {
  isolate_client(context);
  context.get_random().generate_bool() ? kill_node(context) : restart_node(context);
}

void shut_down_node(FaultContext& context) {
  const NodeId node = context.choose_node();
  if (context.cluster.get_host(node).get_process() != nullptr) context.cluster.shut_down_node(node);
}

void shut_down_node_and_isolate_client(FaultContext& context) {
  isolate_client(context);
  shut_down_node(context);
}

void degrade_network(FaultContext& context) {
  Random& random = context.get_random();
  const double loss_probability = random.choose_value({0.0, 0.01, 0.1});
  context.has_lost_frames |= loss_probability > 0;
  context.get_network().set_conditions(
      {.maximum_delay = random.choose_value<Duration>({250us, 5ms, 50ms}),
       .loss_probability = loss_probability,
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

void fill_metadata_disks(FaultContext& context, size_t count) {
  constexpr uint64_t kMaximumFreeBytes = 200'000;
  for (const NodeId node : context.choose_nodes(count)) {
    context.fill_disk(context.cluster.get_host(node).get_data_disk(),
                      context.get_random().generate_below(kMaximumFreeBytes));
  }
}

void fill_disks(FaultContext& context) {
  fill_metadata_disks(context,
                      context.get_random().generate_between(1, context.cluster.get_node_count()));
}

void fill_one_disk(FaultContext& context) { fill_metadata_disks(context, 1); }

void fail_reads(FaultContext& context) {
  const NodeId node = context.choose_node();
  SimulatedDisk& disk = context.cluster.get_host(node).get_data_disk();
  if (context.get_random().generate_bool()) {
    disk.set_read_error(ErrorCode::kIoError, "chunks/");
  } else {
    disk.set_read_error(ErrorCode::kCorruptData, "rows");
    context.nodes[node.value].had_corrupt_rows = true;
  }
  context.nodes[node.value].injected_errors.insert("simulated read error");
}

void fail_sync(FaultContext& context) {
  const NodeId node = context.choose_node();
  context.cluster.get_host(node).get_data_disk().set_next_sync_failing(true);
  context.nodes[node.value].injected_errors.insert("simulated fdatasync failure");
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

// The last of `nodes` forgets entries that were committed with its help, and then forms a majority
// with the others, which never had them.
void roll_back_last_node(FaultContext& context, const std::vector<NodeId>& nodes) {
  const DiskImage backup = context.cluster.get_host(nodes.back()).get_data_disk().copy_image();
  context.partition_nodes({nodes.begin(), nodes.end() - 1});
  context.wait_randomly(2s);
  stop_node(context, nodes.back()).restore_image(backup);
  context.heal_partitions();
  context.partition_nodes(nodes);
  context.cluster.start_node(nodes.back());
}

void roll_back_majority_member(FaultContext& context) {
  roll_back_last_node(context, context.choose_majority());
}

// A rebooted candidate pauses with every vote but one, and gets that vote from a restored disk
// after the other voters have committed in a later term.
void resume_candidate_after_rollback(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  const std::vector<NodeId> majority = context.choose_majority();
  const std::vector<NodeId> nodes = context.choose_nodes(cluster.get_node_count());
  SimulatedHost& candidate = cluster.get_host(majority.front());
  SimulatedHost& last_voter = cluster.get_host(majority.back());
  for (const NodeId node : nodes) {
    SimulatedHost& host = cluster.get_host(node);
    if (host.get_process() == nullptr) continue;
    &host == &candidate ? host.cut_power() : host.kill_process();
    cluster.start_node(node);
    host.set_clock_rate(&host == &candidate ? 1 : 0);
  }
  last_voter.set_disk_stalled(true);
  context.wait_randomly(400ms);
  last_voter.set_disk_stalled(false);
  for (const NodeId node : nodes) cluster.get_host(node).set_clock_rate(1);
  candidate.set_clock_rate(0);
  roll_back_last_node(context, majority);
  candidate.set_clock_rate(1);
}

void wipe_disks(FaultContext& context) {
  for (const NodeId node : context.choose_minority()) {
    stop_node(context, node).wipe_content();
    context.nodes[node.value].backup.reset();
  }
}

void corrupt_random_byte(Random& random, SimulatedDisk& disk, const std::string& path) {
  const uint64_t size = disk.open_file(path, OpenMode::kExisting).value()->get_size().value();
  // Low offsets are more likely, because the end of a preallocated file is unused.
  const uint64_t offset = random.generate_below(random.generate_below(size + 1) + 1);
  spdlog::info("corrupting path={} offset={} size={}", path, offset, size);
  disk.corrupt_byte(path, offset);
}

void corrupt_disk(FaultContext& context) {
  const NodeId node = context.choose_node();
  SimulatedDisk& disk = stop_node(context, node);
  const std::vector<std::string> paths = disk.list_file_paths();
  if (paths.empty()) return;
  corrupt_random_byte(context.get_random(), disk, context.get_random().choose_element(paths));
  context.nodes[node.value].backup.reset();
  context.nodes[node.value].may_be_corrupt = true;
  context.has_unscrubbed_damage = true;
}

void corrupt_chunks(FaultContext& context) {
  constexpr int kByteCountPerFile = 20;
  const NodeId node = context.choose_node();
  SimulatedDisk& disk = context.cluster.get_host(node).get_data_disk();
  for (const std::string& path : disk.list_file_paths()) {
    if (!path.starts_with("chunks/")) continue;
    for (int count = 0; count < kByteCountPerFile; ++count) {
      corrupt_random_byte(context.get_random(), disk, path);
    }
  }
  context.nodes[node.value].backup.reset();
  context.nodes[node.value].had_corrupt_chunks = true;
  context.has_unscrubbed_damage = true;
}

// Removes about half of the segment files of a minority, and returns those nodes, stopped.
std::vector<NodeId> remove_segments(FaultContext& context) {
  const std::vector<NodeId> nodes = context.choose_minority();
  for (const NodeId node : nodes) {
    std::vector<SimulatedDisk*> disks = {&stop_node(context, node)};
    for (size_t position = 0; position < context.cluster.get_data_disk_count(node); ++position) {
      disks.push_back(&context.cluster.get_data_disk(node, position));
    }
    for (SimulatedDisk* disk : disks) {
      for (const std::string& path : disk->list_file_paths()) {
        if (!path.ends_with(".segment") || context.get_random().generate_bool()) continue;
        REELFS_CHECK(disk->remove_file(path) && disk->sync_directory("chunks"),
                     "cannot remove path={}", path);
      }
    }
    context.nodes[node.value].backup.reset();
  }
  return nodes;
}

void lose_segments(FaultContext& context) { remove_segments(context); }

void cut_power_while_repairing(FaultContext& context) {
  const std::vector<NodeId> nodes = remove_segments(context);
  for (const NodeId node : nodes) context.cluster.start_node(node);
  run_past_site(context, "chunk.fragment_reconstructed");
  for (const NodeId node : nodes) context.cluster.get_host(node).cut_power();
}

// Starts a drain just before or after the loss of a disk.
void drain_while_repairing(FaultContext& context) {
  Random& random = context.get_random();
  const bool uses_data_disks =
      context.cluster.get_data_disk_count(NodeId()) > 0 && random.generate_bool(0.75);
  std::array steps{uses_data_disks ? lose_data_disks : wipe_disks,
                   uses_data_disks && random.generate_bool() ? start_disk_drain : start_node_drain};
  if (random.generate_bool()) std::swap(steps[0], steps[1]);
  steps[0](context);
  context.wait_randomly(random.choose_value<Duration>({50ms, 1s, 4s}));
  steps[1](context);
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

std::vector<NodeId> FaultContext::choose_majority() const {
  return choose_nodes((voter_count / 2) + 1);
}

bool FaultContext::is_node_host(const SimulatedHost& host) const {
  for (NodeId node; node.value < cluster.get_node_count(); node = node.get_next()) {
    if (&cluster.get_host(node) == &host) return true;
  }
  return false;
}

void FaultContext::wait_randomly(Duration maximum) const {
  cluster.get_simulator().run_for(get_random().generate_duration({}, maximum));
}

void FaultContext::fill_disk(SimulatedDisk& disk, uint64_t free_bytes) {
  disk.set_capacity(disk.get_used_bytes() + free_bytes);
  full_disks.push_back(&disk);
}

void FaultContext::heal_partitions() const {
  get_network().heal_partitions();
  if (absent_client != nullptr) get_network().isolate_host(*absent_client);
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
  constexpr bool kAllowsService = true;
  static constexpr auto kFaults = std::to_array<Fault>({
      {"kill_node", kill_node, FaultImpact::kNone, kAllowsService},
      {"restart_node", restart_node, FaultImpact::kNone, kAllowsService},
      {"kill_all_nodes", kill_all_nodes},
      {"restart_nodes_repeatedly", restart_nodes_repeatedly},
      {"kill_at_rare_path", kill_at_rare_path, FaultImpact::kNone, kAllowsService},
      {"pause_at_rare_path", pause_at_rare_path, FaultImpact::kNone, kAllowsService},
      {"isolate_at_rare_path", isolate_at_rare_path, FaultImpact::kNone, kAllowsService},
      {"kill_before_sync", kill_before_sync},
      {"pause_node", pause_node, FaultImpact::kNone, kAllowsService},
      {"stop_clock", stop_clock},
      {"shift_wall_clock", shift_wall_clock, FaultImpact::kNone, kAllowsService},
      {"isolate_node", isolate_node, FaultImpact::kNone, kAllowsService},
      {"partition_cluster", partition_cluster},
      {"partition_with_stopped_clock", partition_with_stopped_clock},
      {"change_partitions_repeatedly", change_partitions_repeatedly},
      {"partition_one_way", partition_one_way, FaultImpact::kNone, kAllowsService},
      {"block_random_links", block_random_links},
      {"block_client_links", block_client_links, FaultImpact::kNone, kAllowsService},
      {"pause_client", pause_client},
      {"isolate_client", isolate_client},
      {"kill_node_and_isolate_client", kill_node_and_isolate_client},
      {"degrade_network", degrade_network},
      {"reset_connections", reset_connections},
      {"slow_disk", slow_disk, FaultImpact::kNone, kAllowsService},
      {"stall_disk", stall_disk, FaultImpact::kNone, kAllowsService},
      {"fill_disks", fill_disks},
      {"fill_one_disk", fill_one_disk, FaultImpact::kNone, kAllowsService},
      {"fail_sync", fail_sync, FaultImpact::kNone, kAllowsService},
      {"degrade_data_disk", degrade_data_disk, FaultImpact::kNone, kAllowsService},
      {"unmount_data_disk", unmount_data_disk, FaultImpact::kNone, kAllowsService},
      {"add_data_disk", add_data_disk},
      {"cut_power", cut_power, FaultImpact::kReboot, kAllowsService},
      {"cut_power_before_sync", cut_power_before_sync, FaultImpact::kReboot},
      {"cut_power_at_rare_path", cut_power_at_rare_path, FaultImpact::kReboot},
      {"cut_all_power", cut_all_power, FaultImpact::kReboot},
      {"cut_power_while_encoding", cut_power_while_encoding, FaultImpact::kReboot},
      {"restore_disks", restore_disks, FaultImpact::kDiskRollback, kAllowsService},
      {"roll_back_majority_member", roll_back_majority_member, FaultImpact::kDiskRollback},
      {"resume_candidate_after_rollback", resume_candidate_after_rollback,
       FaultImpact::kDiskRollback},
      {"corrupt_chunks", corrupt_chunks, FaultImpact::kDiskLoss, kAllowsService},
      {"lose_segments", lose_segments, FaultImpact::kDiskLoss},
      {"cut_power_while_repairing", cut_power_while_repairing, FaultImpact::kDiskLoss},
      {"fail_reads", fail_reads, FaultImpact::kDiskLoss, kAllowsService},
      {"wipe_disks", wipe_disks, FaultImpact::kDiskLoss, kAllowsService},
      {"corrupt_disk", corrupt_disk, FaultImpact::kDiskLoss},
      {"restore_data_disks", restore_data_disks, FaultImpact::kDiskRollback},
      {"lose_data_disks", lose_data_disks, FaultImpact::kDiskLoss, kAllowsService},
      {"replace_data_disks", replace_data_disks, FaultImpact::kDiskLoss},
      {"hang_data_disk", hang_data_disk, FaultImpact::kNone, kAllowsService},
      {"fail_data_disk_reads", fail_data_disk_reads, FaultImpact::kDiskLoss, kAllowsService},
      {"fail_two_data_disks", fail_two_data_disks, FaultImpact::kDiskLoss},
      {"lose_two_data_disks", lose_two_data_disks, FaultImpact::kDiskLoss},
      {"partition_partially", partition_partially, FaultImpact::kNone, kAllowsService},
      {"partition_with_bridge", partition_with_bridge},
      {"isolate_rack", isolate_rack, FaultImpact::kNone, kAllowsService},
      {"cut_rack_power", cut_rack_power, FaultImpact::kReboot, kAllowsService},
      {"start_node_drain", start_node_drain, FaultImpact::kNone, kAllowsService},
      {"start_disk_drain", start_disk_drain, FaultImpact::kNone, kAllowsService},
      {"drain_while_repairing", drain_while_repairing, FaultImpact::kDiskLoss, kAllowsService},
      {"lose_replies_during_split", lose_replies_during_split},
      {"shut_down_node", shut_down_node, FaultImpact::kNone, kAllowsService},
      {"shut_down_node_and_isolate_client", shut_down_node_and_isolate_client},
  });
  return kFaults;
}

}  // namespace reelfs::simulation
