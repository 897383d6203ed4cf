#include "simulation/simulated_cluster.h"

#include "admin/maintenance.h"
#include "admin/map_change.h"
#include "controller/requests.h"
#include "runtime/simulated/record_network.h"
#include "server/data_directory.h"
#include "storage/simulated_store.h"

namespace reelfs::simulation {

SimulatedCluster::SimulatedCluster(Simulator& simulator, ClusterOptions options)
    : simulator_(simulator), options_(std::move(options)) {
  options_.specification.secret = simulator.get_test_process().generate_secret();
  for (size_t index = 0; index < options_.node_count; ++index) {
    hosts_.push_back(&simulator.create_host(fmt::format("node{}", index)));
    addresses_.push_back(hosts_.back()->get_name() + ":7000");
    options_.specification.nodes.push_back(
        {.address = addresses_.back(), .failure_domain = get_failure_domain(index)});
  }
  const Result<ClusterMap> map = controller::create_initial_map(options_.specification);
  REELFS_CHECK(map.has_value(), "{}", describe_error(map.error()));
  options_.node.cluster_id = map->cluster_id;
  options_.node.seed_addresses = addresses_;
  for (const NodeInfo& node : map->nodes) {
    const Status status =
        server::format_data_directory(get_host(node.id).get_data_disk(), *map, node.id);
    REELFS_CHECK(status.has_value(), "{}", describe_error(status.error()));
    while (get_data_disk_count(node.id) < options_.data_disk_count) add_data_disk(node.id);
    start_node(node.id);
  }
}

std::string SimulatedCluster::get_failure_domain(size_t node_index) const {
  if (options_.rack_count == 0) return "";
  return fmt::format("rack{}", node_index % options_.rack_count) +
         (options_.has_host_domains ? fmt::format("/node{}", node_index) : "");
}

void SimulatedCluster::shut_down_node(NodeId node) {
  const auto has_finished = std::make_shared<bool>();
  get_node(node).hand_over_leaderships([has_finished] { *has_finished = true; });
  for (Duration time{}; time < 3s && !*has_finished; time += 1ms) get_simulator().run_for(1ms);
  get_host(node).kill_process();
}

void SimulatedCluster::start_node(NodeId node) {
  SimulatedProcess& process = get_host(node).start_process();
  server::NodeOptions options = options_.node;
  options.node = node;
  options.address = get_address(node);
  options.data_disks = data_disk_paths_[node];
  options.open_former_store = [](const std::string& /*path*/, Disk& disk) {
    return storage::open_simulated_store(disk);
  };
  options.nfs_addresses = {options.address};
  options.create_record_network = [&process] {
    return std::make_unique<SimulatedRecordNetwork>(process.get_network());
  };
  options.open_index_store = [this, &process, node](DiskMonitor& /*monitor*/) {
    auto store = storage::open_simulated_store(process.get_data_disk(), "rows.index");
    if (store.has_value()) index_stores_[node] = store->get();
    return store;
  };
  options.open_store = [this, &process, node](DiskMonitor& /*monitor*/) {
    auto store = storage::open_simulated_store(process.get_data_disk());
    if (store.has_value()) stores_[node] = store->get();
    return store;
  };
  process.get_main_loop().call_function([&] {
    auto started = server::Node::start_node(process, std::move(options));
    if (started.has_value()) {
      nodes_[node] = &process.adopt_object(std::move(*started));
    } else {
      process.exit_with_error(describe_error(started.error()));
    }
  });
}

Result<NodeId> SimulatedCluster::add_node(const std::string& failure_domain) {
  const std::string name = fmt::format("node{}", hosts_.size());
  const std::string address = name + ":7000";
  ASSIGN_OR_RETURN(const NodeId node, simulator_.run_task(admin::add_node(
                                          *admin_connection_, address, failure_domain)));
  hosts_.push_back(&simulator_.create_host(name));
  addresses_.push_back(address);
  while (get_data_disk_count(node) < options_.data_disk_count) add_data_disk(node);
  start_node(node);
  return node;
}

void SimulatedCluster::add_data_disk(NodeId node) {
  std::vector<std::string>& paths = data_disk_paths_[node];
  paths.push_back(fmt::format("/disk{}", paths.size()));
  replace_data_disk(node, paths.size() - 1);
  reload_node(node);
}

void SimulatedCluster::reload_node(NodeId node) {
  if (get_host(node).get_process() != nullptr)
    nodes_.at(node)->set_data_disks(data_disk_paths_[node]);
}

void SimulatedCluster::prepare_merge(NodeId node, const std::vector<NodeId>& other_nodes) {
  SimulatedHost& host = get_host(node);
  std::vector<std::string>& paths = data_disk_paths_[node];
  host.get_disk(paths.emplace_back(fmt::format("/node{}", node)))
      .restore_image(host.get_data_disk().copy_image());
  host.get_data_disk().wipe_content();
  for (const NodeId other_node : other_nodes) {
    host.share_disk(paths.emplace_back(fmt::format("/node{}", other_node)),
                    get_host(other_node).get_data_disk());
  }
}

void SimulatedCluster::replace_data_disk(NodeId node, size_t position) {
  SimulatedDisk& disk = get_data_disk(node, position);
  disk.wipe_content();
  const DiskId id(compute_keyed_hash(simulator_.get_test_process().generate_secret(), ""));
  const Status status = server::format_data_disk(disk, {options_.node.cluster_id, node, id});
  REELFS_CHECK(status.has_value(), "{}", describe_error(status.error()));
}

SimulatedClient SimulatedCluster::start_client(client::ClientOptions options, PeerRole role) {
  // The host name is an address that the loopback export allows.
  return start_client(std::move(options), {role}, fmt::format("127.0.1.{}", client_count_++));
}

SimulatedClient SimulatedCluster::start_client(client::ClientOptions options, PeerIdentity identity,
                                               const std::string& host_name) {
  SimulatedHost& host = simulator_.create_host(host_name);
  SimulatedProcess& process = host.start_process(std::move(identity));
  options.addresses = addresses_;
  options.name = host.get_name();
  return {process, process.create_object<client::Client>(process.get_network(), options)};
}

SimulatedClient SimulatedCluster::start_client_of_previous_release() {
  const SimulatedClient client = start_client();
  client.process.get_host().set_transport_version(kOldestTransportVersion);
  return client;
}

Result<admin::ClusterStatus> SimulatedCluster::collect_status() {
  if (!admin_connection_) {
    ASSIGN_OR_RETURN(admin_connection_,
                     simulator_.run_task(admin::ClusterConnection::connect_to_cluster(
                         simulator_.get_test_process().get_network(), addresses_)));
  }
  return simulator_.run_task(admin::collect_status(*admin_connection_));
}

Status SimulatedCluster::wait_until_healthy(Duration timeout) {
  constexpr Duration kPollInterval = 200ms;
  const Duration deadline = simulator_.get_time() + timeout;
  while (true) {
    simulator_.run_for(kPollInterval);
    const Result<admin::ClusterStatus> status = collect_status();
    if (status && status->health == admin::Health::kHealthy) return {};
    if (simulator_.get_time() < deadline) continue;
    return make_error(ErrorCode::kTimeout, "the cluster is not healthy at {} s:\n{}", deadline / 1s,
                      status ? admin::format_status_text(*status) : describe_error(status.error()));
  }
}

Status SimulatedCluster::finish_recovery() {
  return simulator_.run_task(admin::change_cluster_map(
      *admin_connection_,
      controller::FinishRecoveryRequest{admin_connection_->get_map().recovery_nonce}));
}

admin::FsckReport SimulatedCluster::run_fsck() {
  return simulator_.run_task(admin::run_fsck(*admin_connection_));
}

}  // namespace reelfs::simulation
