#include "cli/local_cluster/local_cluster.h"

#include <algorithm>
#include <csignal>

#include "admin/status.h"
#include "cli/admin_client.h"
#include "cli/config/cluster_directory.h"
#include "cli/local_cluster/server_process.h"
#include "cli/local_files.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cli {
namespace {

constexpr Duration kRecordsLockTimeout = 60s;
constexpr Duration kClusterStartTimeout = 3min;
// How long a cluster that serves gets to become fully replicated.
constexpr Duration kReplicationTimeout = 20s;
// A node that was just sent SIGKILL still appears to run.
constexpr Duration kKilledNodeExitTimeout = 3s;
constexpr Duration kNodeListenTimeout = 20s;
constexpr Duration kNodeStopTimeout = 15s;

// Polls the health of a cluster whose nodes may not listen yet.
class HealthProbe {
 public:
  explicit HealthProbe(std::filesystem::path config_path) : config_path_(std::move(config_path)) {}

  // Fails only if no later call can succeed.
  Result<admin::Health> read_health() {
    if (!client_) {
      auto client = AdminClient::connect_to_cluster(config_path_);
      if (!client && !is_transient(client.error().code)) return make_error(client.error());
      if (!client) {
        description_ = describe_error(client.error()) + "\n";
        return admin::Health::kUnavailable;
      }
      client_ = std::move(*client);
    }
    const admin::ClusterStatus status =
        client_->run_task(admin::collect_status(client_->get_connection()));
    description_ = admin::format_status_text(status);
    return status.health;
  }
  [[nodiscard]] const std::string& get_description() const { return description_; }

 private:
  std::filesystem::path config_path_;
  std::unique_ptr<AdminClient> client_;
  std::string description_;
};

// The server reports a wrong config file or a broken disk itself.
void format_emptied_disks(const NodeRecord& node) {
  const Result<ServerConfig> config = load_server_config(node.config_file);
  if (!config) return;
  for (const std::string& path : config->node.data_disks)
    static_cast<void>(format_empty_data_disks(*config, {path}, SharedFileSystems::kAllow));
}

// Fails if a server belongs to another user.
Status check_signal_permission(const std::vector<NodeRecord>& nodes) {
  for (const NodeRecord& node : nodes) {
    if (is_server_running(node) && kill(node.pid, 0) != 0 && errno == EPERM) {
      return make_system_error("signal the server of", node.config_file, EPERM);
    }
  }
  return {};
}

}  // namespace

Result<LocalCluster> LocalCluster::open_cluster(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(std::vector<NodeRecord> nodes, load_node_records(directory));
  // A copy of a cluster directory must not stop or delete the original.
  const std::filesystem::path original_directory =
      std::filesystem::path(nodes.front().config_file).parent_path().parent_path();
  std::error_code error;
  if (!std::filesystem::equivalent(directory, original_directory, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster in {} was created in {}; move it back or edit the paths in {}",
                      directory.native(), original_directory.native(), kNodeRecordsName);
  }
  return LocalCluster(directory, std::move(nodes));
}

Status LocalCluster::start_all_nodes() {
  std::vector<NodeId> nodes;
  while (nodes.size() < nodes_.size()) nodes.emplace_back(nodes.size());
  Status status = wait_until_serving(nodes);
  // A failed start leaves no new processes behind.
  if (!status && spawned_nodes_.size() == nodes_.size()) RETURN_IF_ERROR(stop_all_nodes());
  return status;
}

Status LocalCluster::start_node(NodeId node) {
  if (node.value >= nodes_.size()) {
    return make_error(ErrorCode::kInvalidArgument, "--node is {}, but the nodes are 0 to {}", node,
                      nodes_.size() - 1);
  }
  if (!wait_until([&] { return !is_server_running(nodes_[node.value]); }, kKilledNodeExitTimeout)) {
    return make_error(ErrorCode::kAlreadyExists, "node {} is already running as process {}", node,
                      nodes_[node.value].pid);
  }
  Status status;
  const auto has_started_or_failed = [&] {
    status = keep_nodes_running({node});
    return !status || is_accepting_connections(nodes_[node.value].address);
  };
  if (!wait_until(has_started_or_failed, kNodeListenTimeout)) {
    fmt::print(stderr, "Node {} runs but does not serve yet; see {}\n", node,
               nodes_[node.value].log_file);
  }
  return status;
}

Status LocalCluster::stop_all_nodes() {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory_, kRecordsLockTimeout));
  ASSIGN_OR_RETURN(nodes_, load_node_records(directory_));
  RETURN_IF_ERROR(check_signal_permission(nodes_));
  if (!signal_servers(SIGTERM, kNodeStopTimeout) && !signal_servers(SIGKILL, kNodeStopTimeout)) {
    return make_error(ErrorCode::kTimeout, "a server in {} did not exit after SIGKILL",
                      directory_.native());
  }
  for (NodeRecord& node : nodes_) node.pid = 0;
  return store_node_records(directory_, nodes_);
}

Status LocalCluster::remove_cluster() {
  RETURN_IF_ERROR(check_signal_permission(nodes_));
  signal_servers(SIGKILL, kNodeStopTimeout);
  RETURN_IF_ERROR(stop_all_nodes());
  for (const NodeRecord& node : nodes_) RETURN_IF_ERROR(remove_tree(node.volatile_directory));
  RETURN_IF_ERROR(ClusterDirectory(directory_).remove_files(nodes_.size()));
  RETURN_IF_ERROR(remove_tree(directory_ / kNodeRecordsName));
  // This fails, as intended, if the directory has other files.
  rmdir(directory_.c_str());
  return {};
}

std::filesystem::path LocalCluster::get_client_config_path() const {
  return directory_ / kClientConfigName;
}

Status LocalCluster::keep_nodes_running(const std::vector<NodeId>& nodes) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory_, kRecordsLockTimeout));
  ASSIGN_OR_RETURN(nodes_, load_node_records(directory_));
  for (const NodeId node : nodes) {
    NodeRecord& record = nodes_.at(node.value);
    if (spawned_nodes_.contains(node)) {
      RETURN_IF_ERROR(check_spawned_server(record));
    } else if (!is_server_running(record)) {
      RETURN_IF_ERROR(ensure_directory(record.data_directory));
      if (!record.data_disks.empty()) format_emptied_disks(record);
      ASSIGN_OR_RETURN(record.pid, spawn_server(record));
      spawned_nodes_.insert(node);
      RETURN_IF_ERROR(store_node_records(directory_, nodes_));
    }
  }
  return {};
}

Status LocalCluster::wait_until_serving(const std::vector<NodeId>& nodes) {
  HealthProbe probe(get_client_config_path());
  Result<admin::Health> health;
  const auto wait_for_health = [&](admin::Health worst_health, Duration timeout) {
    const auto is_reached_or_failed = [&] {
      health = keep_nodes_running(nodes).and_then([&] { return probe.read_health(); });
      return !health || *health <= worst_health;
    };
    return wait_until(is_reached_or_failed, timeout);
  };
  if (!wait_for_health(admin::Health::kDegraded, kClusterStartTimeout)) {
    return make_error(ErrorCode::kTimeout, "the cluster does not serve after {} s:\n{}",
                      kClusterStartTimeout / 1s, probe.get_description());
  }
  RETURN_IF_ERROR(health);
  if (!wait_for_health(admin::Health::kHealthy, kReplicationTimeout)) {
    fmt::print(stderr, "{}", probe.get_description());
  }
  RETURN_IF_ERROR(health);
  return {};
}

bool LocalCluster::signal_servers(int signal_number, Duration timeout) const {
  std::vector<FileDescriptor> processes;
  for (const NodeRecord& node : nodes_) {
    if (!is_server_running(node)) continue;
    processes.push_back(open_process(node.pid));
    kill(node.pid, signal_number);
    // A paused process handles no other signal.
    kill(node.pid, SIGCONT);
  }
  return wait_until(
      [&] {
        return std::ranges::none_of(nodes_, is_server_running) &&
               std::ranges::all_of(processes, has_process_ended);
      },
      timeout);
}

}  // namespace reelfs::cli
