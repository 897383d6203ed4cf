#include <absl/strings/ascii.h>

#include <set>

#include "cli/commands/commands.h"
#include "cli/config/cluster_directory.h"
#include "failover/host_network.h"
#include "runtime/real/network/tcp_socket.h"

namespace reelfs::cli {
namespace {

struct InitArguments {
  std::string directory;
  // Each is ADDRESS or ADDRESS@RACK.
  std::vector<std::string> machines;
  std::string data_directory = "/var/lib/reelfs";
  std::vector<std::string> data_disks;
  std::vector<std::string> floating_addresses;
  std::string floating_interface;
  // Zero stands for choose_data_lane_count.
  controller::ClusterSpecification specification = {.data_lane_count = 0};
};

// A rebuild at the rate of twelve hard disks takes up to three cores; see docs/sizing.md.
uint16_t choose_data_lane_count(size_t data_disk_count) {
  constexpr size_t kDisksPerDataLane = 3;
  constexpr size_t kMaximumDefaultDataLaneCount = 8;
  return std::clamp<size_t>((data_disk_count + kDisksPerDataLane - 1) / kDisksPerDataLane, 1,
                            kMaximumDefaultDataLaneCount);
}

Status add_founding_node(const std::string& machine, InitArguments& arguments,
                         std::vector<NodeSettings>& settings) {
  const size_t separator = machine.find('@');
  const std::string address = machine.substr(0, separator);
  const std::string rack = separator == std::string::npos ? "" : machine.substr(separator + 1);
  ASSIGN_OR_RETURN(const HostAndPort parts, parse_node_address(address));
  if (parts.port + kHttpPortOffset > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "--node {} leaves no room for {} ports", machine,
                      kPortsPerNode);
  }
  arguments.specification.nodes.push_back(
      {fmt::format("{}:{}", address.substr(0, address.rfind(':')), parts.port),
       make_failure_domain(rack, parts.host)});
  settings.push_back(
      choose_node_settings(parts, arguments.data_directory, /*is_first_on_host=*/true));
  settings.back().data_disks = arguments.data_disks;
  settings.back().floating_addresses = arguments.floating_addresses;
  settings.back().floating_interface = arguments.floating_interface;
  return {};
}

// A repeated host is not an error, because the config files can be edited for a trial.
Status warn_about_repeated_host(const std::vector<std::string>& machines) {
  std::set<std::string> hosts;
  for (const std::string& machine : machines) {
    ASSIGN_OR_RETURN(const HostAndPort parts, parse_address(machine.substr(0, machine.find('@'))));
    if (hosts.insert(absl::AsciiStrToLower(parts.host)).second) continue;
    fmt::print(
        stderr,
        "reelfs: warning: --node names the host {} more than once. It can hold several copies of "
        "the same data, and the ports and data directories of its nodes can collide. For several "
        "disks, repeat --data-disk; for one machine, use 'reelfs cluster start'.\n",
        parts.host);
    break;
  }
  return {};
}

Status initialize_cluster(InitArguments arguments) {
  if (arguments.machines.size() < arguments.specification.replica_count) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--replicas is {}, but there are only {} --node options; each copy needs its own machine",
        arguments.specification.replica_count, arguments.machines.size());
  }
  for (const std::string& address : arguments.floating_addresses) {
    RETURN_IF_ERROR(failover::parse_ipv4_address(address));
  }
  RETURN_IF_ERROR(check_control_characters("--node", arguments.machines));
  RETURN_IF_ERROR(
      check_control_characters("--data-directory", std::array{arguments.data_directory}));
  RETURN_IF_ERROR(check_control_characters("--data-disk", arguments.data_disks));
  RETURN_IF_ERROR(check_data_disk_paths(arguments.data_directory, arguments.data_disks));
  if (arguments.specification.data_lane_count == 0)
    arguments.specification.data_lane_count = choose_data_lane_count(arguments.data_disks.size());
  std::vector<NodeSettings> settings;
  for (const std::string& machine : arguments.machines) {
    RETURN_IF_ERROR(add_founding_node(machine, arguments, settings));
  }
  const ClusterDirectory directory(arguments.directory);
  ASSIGN_OR_RETURN(const ClusterMap map,
                   directory.create_cluster(arguments.specification, settings));
  for (const NodeInfo& node : map.nodes) {
    fmt::print("{:<9} {:<21} {}\n", directory.get_node_directory(node.id).filename().native(),
               node.address, settings[node.id.value].data_directory);
  }
  fmt::print(
      "Wrote these directories to {}. Keep authority.key secret.\n"
      "Move each one to its machine, and run in it, as the user of the server:\n"
      "  reelfs format --config server.toml\n"
      "  reelfs server --config server.toml\n",
      arguments.directory);
  return warn_about_repeated_host(arguments.machines);
}

}  // namespace

void add_init_command(CLI::App& app) {
  auto arguments = std::make_shared<InitArguments>();
  CLI::App& command = *app.add_subcommand(
      "init", "Write the credentials and config files of a new cluster of separate machines.");
  command.add_option("--directory", arguments->directory, "Where to write the files")->required();
  command.add_option("--node", arguments->machines, "A machine; repeat it for each")
      ->type_name("HOST:PORT[@RACK]")
      ->required();
  command
      .add_option("--data-directory", arguments->data_directory,
                  "The path on each machine for the metadata and small files; use flash")
      ->capture_default_str();
  command.add_option("--data-disk", arguments->data_disks,
                     "The path on each machine of a disk for large files; repeat it for each");
  CLI::Option* const interface = command.add_option(
      "--floating-interface", arguments->floating_interface, "The NFS clients' network device");
  command
      .add_option("--floating-address", arguments->floating_addresses,
                  "An NFS address that moves between the machines; repeat it for each")
      ->type_name("IPV4")
      ->needs(interface);
  add_specification_options(command, arguments->specification);
  set_command_action(command, [arguments] { return initialize_cluster(*arguments); });
}

}  // namespace reelfs::cli
