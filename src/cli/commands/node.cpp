#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "admin/maintenance.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"
#include "cli/config/cluster_directory.h"
#include "runtime/real/network/tcp_socket.h"

namespace reelfs::cli {
namespace {

struct AddNodeArguments {
  std::string directory;
  std::string address;
  std::string failure_domain;
  std::string data_directory = "/var/lib/reelfs";
  std::vector<std::string> data_disks;
  std::string floating_interface;
  bool allows_new_rack = false;
};

struct NodeArguments {
  std::string config_path;
  uint32_t node = 0;
};

struct SafetyArguments {
  std::string config_path;
  std::vector<uint32_t> nodes;
  bool omits_colocated_nodes = false;
};

// Returns the floating addresses that the nodes hold, in order.
std::vector<std::string> collect_floating_addresses(AdminClient& client) {
  std::set<std::string> addresses;
  for (const auto& node : client.run_task(admin::collect_status(client.get_connection())).nodes) {
    if (node) addresses.insert(node->floating_addresses.begin(), node->floating_addresses.end());
  }
  return {addresses.begin(), addresses.end()};
}

void report_floating_addresses(const NodeSettings& settings) {
  if (settings.floating_addresses.empty()) {
    fmt::print(
        "Without --floating-interface, it takes none of the cluster's floating addresses.\n");
  } else {
    fmt::print("It shares the floating addresses {}.\n",
               fmt::join(settings.floating_addresses, " "));
  }
}

// A lost machine takes its config file and key with it, and its replacement needs new ones.
std::optional<NodeId> find_dead_node(const ClusterMap& map, const std::string& address,
                                     const std::string& failure_domain) {
  for (const NodeInfo& node : map.nodes) {
    if (node.state == NodeState::kDead && node.address == address &&
        node.failure_domain == failure_domain)
      return node.id;
  }
  return std::nullopt;
}

Status add_cluster_node(const AddNodeArguments& arguments) {
  const ClusterDirectory directory(arguments.directory);
  RETURN_IF_ERROR(
      check_control_characters("--failure-domain", std::array{arguments.failure_domain}));
  RETURN_IF_ERROR(
      check_control_characters("--data-directory", std::array{arguments.data_directory}));
  RETURN_IF_ERROR(check_control_characters("--data-disk", arguments.data_disks));
  RETURN_IF_ERROR(check_data_disk_paths(arguments.data_directory, arguments.data_disks));
  ASSIGN_OR_RETURN(const HostAndPort address, parse_node_address(arguments.address));
  ASSIGN_OR_RETURN(const auto client,
                   AdminClient::connect_to_cluster(directory.get_path() / kClientConfigName));
  admin::ClusterConnection& connection = client->get_connection();
  const std::string failure_domain = make_failure_domain(arguments.failure_domain, address.host);
  const std::optional<NodeId> dead_node =
      find_dead_node(connection.get_map(), arguments.address, failure_domain);
  if (!arguments.allows_new_rack && !dead_node)
    RETURN_IF_ERROR(controller::check_capacity_with_node(connection.get_map(), failure_domain));
  // Adding the node makes them move.
  const std::vector<std::string> floating_addresses = collect_floating_addresses(*client);
  if (floating_addresses.empty() && !arguments.floating_interface.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--floating-interface is given, but no node holds a floating address");
  }
  ASSIGN_OR_RETURN(
      const NodeId node,
      dead_node ? Result<NodeId>(*dead_node)
                : client->run_task(admin::add_node(connection, arguments.address, failure_domain)));
  const auto shares_host = [&](const NodeInfo& other) {
    return other.id != node && other.state != NodeState::kRemoved &&
           parse_address(other.address).value_or(HostAndPort()).host == address.host;
  };
  const bool is_first_on_host = std::ranges::none_of(connection.get_map().nodes, shares_host);
  NodeSettings settings = choose_node_settings(address, arguments.data_directory, is_first_on_host);
  settings.data_disks = arguments.data_disks;
  if (is_first_on_host && !arguments.floating_interface.empty()) {
    settings.floating_addresses = floating_addresses;
    settings.floating_interface = arguments.floating_interface;
  }
  const std::filesystem::path output_directory = directory.get_node_directory(node);
  RETURN_IF_ERROR(
      directory.write_node_files(connection.get_map(), node, settings, output_directory));
  fmt::print(
      "{} node {}. Move {} to its machine, create the empty directory {}, and run:\n"
      "{}  reelfs server --config server.toml\n",
      dead_node ? "Wrote new files for the dead" : "Added", node, output_directory.native(),
      arguments.data_directory,
      arguments.data_disks.empty() ? "" : "  reelfs disk format --config server.toml\n");
  if (is_first_on_host && !floating_addresses.empty()) report_floating_addresses(settings);
  return {};
}

Status request_node_state(AdminClient& client, NodeId node, NodeState state,
                          bool accepts_data_loss = false) {
  return client.run_task(
      admin::set_node_state(client.get_connection(), node, state, accepts_data_loss));
}

Status drain_node(AdminClient& client, NodeId node) {
  RETURN_IF_ERROR(request_node_state(client, node, NodeState::kDraining));
  fmt::print("Node {} is being drained. 'reelfs node remove' waits for the end.\n", node);
  return {};
}

Status resume_node(AdminClient& client, NodeId node) {
  RETURN_IF_ERROR(request_node_state(client, node, NodeState::kActive));
  fmt::print("Node {} is active.\n", node);
  return {};
}

Status remove_node(AdminClient& client, NodeId node, bool accepts_data_loss) {
  RETURN_IF_ERROR(retry_while_not_empty(
      [&] { return request_node_state(client, node, NodeState::kRemoved, accepts_data_loss); }));
  fmt::print("Node {} is removed. Its server ends in two minutes, when clients know the others.\n",
             node);
  return {};
}

Status merge_nodes(AdminClient& client, NodeId node) {
  RETURN_IF_ERROR(retry_while_not_empty(
      [&] { return client.run_task(admin::advance_merge(client.get_connection(), node)); }));
  fmt::print("Node {} serves the former data directories as its data disks.\n", node);
  return {};
}

Status report_safety(const SafetyArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  admin::ClusterConnection& connection = client->get_connection();
  const std::set<NodeId> named_nodes(arguments.nodes.begin(), arguments.nodes.end());
  const std::set<NodeId> nodes =
      arguments.omits_colocated_nodes
          ? named_nodes
          : admin::add_colocated_nodes(connection.get_map(), named_nodes);
  const Status status = client->run_task(admin::audit_safe_to_stop(connection, nodes));
  if (has_error(status, ErrorCode::kUnavailable) && nodes != named_nodes) {
    return make_error(ErrorCode::kUnavailable,
                      "{}. The other nodes of the machine count as stopped; if they keep running, "
                      "add --node-only",
                      status.error().message);
  }
  RETURN_IF_ERROR(status);
  fmt::print("Node {} {} safe to stop.\n", fmt::join(nodes, " and node "),
             nodes.size() == 1 ? "is" : "are");
  return {};
}

void add_safety_check(CLI::App& parent) {
  auto arguments = std::make_shared<SafetyArguments>();
  CLI::App& command = *parent.add_subcommand(
      "safe-to-stop",
      "Exit with 0 only if stopping the nodes' machines leaves every majority intact.");
  add_config_option(command, arguments->config_path, "An administrator's client.toml");
  command
      .add_option("--node", arguments->nodes,
                  "A node's id; repeat it for each that stops at the same time")
      ->required();
  command.add_flag("--node-only", arguments->omits_colocated_nodes,
                   "The other nodes of their machines keep running");
  set_command_action(command, [arguments] { return report_safety(*arguments); });
}

CLI::App& add_node_action(CLI::App& parent, const std::string& name, const std::string& description,
                          const std::function<Status(AdminClient&, NodeId)>& action) {
  auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, arguments->config_path, "An administrator's client.toml");
  command.add_option("--node", arguments->node, "The node's id, as 'reelfs status' shows it")
      ->required();
  set_command_action(command, [arguments, action]() -> Status {
    ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments->config_path));
    return action(*client, NodeId(arguments->node));
  });
  return command;
}

void add_node_addition(CLI::App& parent) {
  auto arguments = std::make_shared<AddNodeArguments>();
  CLI::App& command =
      *parent.add_subcommand("add", "Add a node, and write its config file and credentials.");
  command.add_option("--directory", arguments->directory, "The directory with authority.key")
      ->required();
  command.add_option("--address", arguments->address, "Where the new node will listen")
      ->check(create_address_validator())
      ->required();
  command.add_option("--failure-domain", arguments->failure_domain, "Its rack");
  command.add_flag("--new-rack", arguments->allows_new_rack,
                   "Accept a lower capacity until the other machines of its rack are added");
  command.add_option("--data-directory", arguments->data_directory, "The path on its machine")
      ->capture_default_str();
  command.add_option("--data-disk", arguments->data_disks,
                     "The path of a disk for large files; repeat it for each");
  command.add_option("--floating-interface", arguments->floating_interface,
                     "The network device on which it takes the cluster's floating addresses");
  set_command_action(command, [arguments] { return add_cluster_node(*arguments); });
}

}  // namespace

void add_node_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("node", "Add, drain and remove the nodes of a running cluster.");
  command.require_subcommand(1);
  add_node_addition(command);
  add_node_action(command, "drain", "Start to move a node's replicas and chunks to the others.",
                  drain_node);
  add_node_action(command, "resume", "Stop draining or merging a node.", resume_node);
  add_node_action(command, "merge",
                  "Let a node take over the nodes whose data directories are in its data_disks.",
                  merge_nodes);
  auto accepts_data_loss = std::make_shared<bool>(false);
  add_node_action(command, "remove",
                  "Wait until a drained or dead node is empty, and remove it for ever.",
                  [accepts_data_loss](AdminClient& client, NodeId node) {
                    return remove_node(client, node, *accepts_data_loss);
                  })
      .add_flag("--accept-data-loss", *accepts_data_loss,
                "If the node is down, give up the file data that cannot be rebuilt without it");
  add_safety_check(command);
}

}  // namespace reelfs::cli
