#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "admin/fsck.h"
#include "admin/status.h"
#include "client/client.h"
#include "controller/placement/initial_map.h"
#include "runtime/simulated/simulator.h"
#include "server/node.h"

namespace reelfs::simulation {

struct ClusterOptions {
  size_t node_count = 3;
  // Node i is in rack i modulo rack_count. With 0, each node is its own failure domain.
  size_t rack_count = 0;
  // The cluster assigns the nodes and the secret.
  controller::ClusterSpecification specification = {.shards_per_node = 2,
                                                    .chunk_groups_per_node = 2};
  // The cluster assigns the required fields.
  server::NodeOptions node;
  // Of each node, beside its metadata disk.
  size_t data_disk_count = 0;
  // If false, the nodes of a rack count as one machine.
  bool has_host_domains = false;
};

struct SimulatedClient {
  SimulatedProcess& process;
  // Destroyed when `process` ends.
  client::Client& client;
};

// Whole servers on simulated hosts. Methods that wait run the simulation, so they are called from
// outside any task.
class SimulatedCluster {
 public:
  // Formats and starts every node.
  SimulatedCluster(Simulator& simulator, ClusterOptions options);

  [[nodiscard]] Simulator& get_simulator() const { return simulator_; }
  [[nodiscard]] size_t get_node_count() const { return hosts_.size(); }
  [[nodiscard]] size_t get_replica_count() const { return options_.specification.replica_count; }
  [[nodiscard]] size_t get_rack_count() const { return options_.rack_count; }
  // Also of a node that has yet to be added.
  [[nodiscard]] std::string get_failure_domain(size_t node_index) const;
  [[nodiscard]] const server::NodeOptions& get_node_options() const { return options_.node; }
  [[nodiscard]] SimulatedHost& get_host(NodeId node) const { return *hosts_[node.value]; }
  [[nodiscard]] const std::string& get_address(NodeId node) const { return addresses_[node.value]; }

  // Requires that the node is down. After a failure it is down, and its process has the message.
  void start_node(NodeId node);
  // Does what SIGTERM does, and runs the simulation until the process has ended.
  void shut_down_node(NodeId node);
  // Adds a node to the map and starts it on a new host. Requires an earlier collect_status.
  Result<NodeId> add_node(const std::string& failure_domain = "");
  // `position` counts a node's configured paths from 0. It is not the DiskIndex.
  [[nodiscard]] SimulatedDisk& get_data_disk(NodeId node, size_t position) const {
    return get_host(node).get_disk(data_disk_paths_.at(node).at(position));
  }
  [[nodiscard]] size_t get_data_disk_count(NodeId node) { return data_disk_paths_[node].size(); }
  // Has the effect of SIGHUP, if the node is up.
  void reload_node(NodeId node);
  // Formats a disk at a new path, and reloads the node if it is up.
  void add_data_disk(NodeId node);
  // Requires that `node` is down. Gives it an empty data directory, and as data disks its former
  // one and those of `other_nodes`.
  void prepare_merge(NodeId node, const std::vector<NodeId>& other_nodes);
  // Puts an empty, formatted disk at the path.
  void replace_data_disk(NodeId node, size_t position);
  // Requires that the node is up and has opened its store.
  storage::KeyValueStore& get_store(NodeId node) { return *stores_.at(node); }
  storage::KeyValueStore& get_index_store(NodeId node) { return *index_stores_.at(node); }
  // Requires that the node is up.
  server::Node& get_node(NodeId node) { return *nodes_.at(node); }
  // Starts a client on a new host. Assigns options.addresses.
  SimulatedClient start_client(client::ClientOptions options = {},
                               PeerRole role = PeerRole::kAdministrator);
  // The same with any credential. `host_name` may be an IP address, to match an export.
  SimulatedClient start_client(client::ClientOptions options, PeerIdentity identity,
                               const std::string& host_name);
  // The nodes take this client for one of release 0.4.0.
  SimulatedClient start_client_of_previous_release();

  // Fails if no node has answered since the cluster was created.
  Result<admin::ClusterStatus> collect_status();
  // The error describes the last status.
  Status wait_until_healthy(Duration timeout = 2min);
  // Ends a forced recovery as repair_recovered_tree does, but repairs nothing that a test checks.
  Status finish_recovery();
  // Both require an earlier successful collect_status.
  admin::FsckReport run_fsck();
  admin::ClusterConnection& get_admin_connection() { return *admin_connection_; }

 private:
  Simulator& simulator_;
  ClusterOptions options_;
  std::vector<SimulatedHost*> hosts_;
  std::vector<std::string> addresses_;
  std::map<NodeId, storage::KeyValueStore*> stores_;
  std::map<NodeId, storage::KeyValueStore*> index_stores_;
  std::map<NodeId, server::Node*> nodes_;
  std::map<NodeId, std::vector<std::string>> data_disk_paths_;
  size_t client_count_ = 0;
  std::unique_ptr<admin::ClusterConnection> admin_connection_;
};

}  // namespace reelfs::simulation
