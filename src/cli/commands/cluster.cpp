#include "cli/commands/commands.h"
#include "cli/config/server_config.h"
#include "cli/local_cluster/creation.h"
#include "cli/local_cluster/local_cluster.h"

namespace reelfs::cli {
namespace {

constexpr size_t kMaximumLocalNodeCount = 1000;

struct ClusterArguments {
  std::string directory;
  LocalClusterOptions options;
  uint32_t node_index = 0;
};

Status start_cluster(const ClusterArguments& arguments) {
  if (!does_local_cluster_exist(arguments.directory)) {
    RETURN_IF_ERROR(create_local_cluster(arguments.directory, arguments.options));
  }
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open_cluster(arguments.directory));
  RETURN_IF_ERROR(check_options_match(cluster.get_nodes(), arguments.options));
  RETURN_IF_ERROR(cluster.start_all_nodes());
  fmt::print("{} nodes are serving.\nClient config: {}\nStatus page:   http://{}/\n",
             cluster.get_nodes().size(), cluster.get_client_config_path().native(),
             cluster.get_nodes().front().http_address);
  return {};
}

Status start_cluster_node(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open_cluster(arguments.directory));
  return cluster.start_node(NodeId(arguments.node_index));
}

Status stop_cluster(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open_cluster(arguments.directory));
  return cluster.stop_all_nodes();
}

Status destroy_cluster(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open_cluster(arguments.directory));
  return cluster.remove_cluster();
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& parent = *app.add_subcommand("cluster", "Run a cluster on this machine's loopback.");
  parent.require_subcommand(1);
  const auto add_action = [&](const char* name, const char* description,
                              Status (*action)(const ClusterArguments&)) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("--directory", arguments->directory, "The cluster's files and data")
        ->required();
    set_command_action(command, [arguments, action] { return action(*arguments); });
    return command;
  };

  CLI::App& start =
      add_action("start", "Create or restart a cluster, and wait until it serves.", start_cluster);
  LocalClusterOptions& options = arguments->options;
  start.add_option("--nodes", options.node_count, "The number of nodes; 3 for a new cluster")
      ->check(CLI::Range(size_t{1}, kMaximumLocalNodeCount));
  start
      .add_option("--disks", options.disk_count,
                  "The data disks of each node; with 1, it has only its data directory")
      ->check(CLI::Range(size_t{1}, kMaximumDataDiskCount));
  start.add_option("--base-port", options.base_port, "The first of three ports per node")
      ->check(CLI::Range(1, UINT16_MAX));
  start.add_option("--cache-size-mib", options.cache_size_mib, "The memory of each node")
      ->check(CLI::Range(16, 1 << 20));
  add_specification_options(start, options.specification);

  add_action("start-node", "Start one node again, also on an empty or older data directory.",
             start_cluster_node)
      .add_option("--node", arguments->node_index, "The node's index, from 0")
      ->required();
  add_action("stop", "Stop every node.", stop_cluster);
  add_action("destroy", "Stop every node and delete the cluster's data.", destroy_cluster);
}

}  // namespace reelfs::cli
