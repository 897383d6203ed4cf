#include "cli/commands/commands.h"
#include "cli/config/cluster_directory.h"
#include "runtime/real/tcp_socket.h"

namespace reelfs::cli {
namespace {

struct InitArguments {
  std::string directory;
  // Each is ADDRESS or ADDRESS@FAILURE_DOMAIN.
  std::vector<std::string> nodes;
  std::string data_directory = "/var/lib/reelfs";
  controller::ClusterSpecification specification;
};

Status initialize_cluster(InitArguments arguments) {
  std::vector<NodeSettings> settings;
  for (const std::string& node : arguments.nodes) {
    const size_t separator = node.find('@');
    const std::string address = node.substr(0, separator);
    ASSIGN_OR_RETURN(const HostAndPort parts, parse_address(address));
    arguments.specification.nodes.push_back(
        {address, separator == std::string::npos ? "" : node.substr(separator + 1)});
    settings.push_back({.data_directory = arguments.data_directory,
                        .nfs_address = choose_nfs_address(parts),
                        .http_address = fmt::format("127.0.0.1:{}", parts.port + kHttpPortOffset)});
  }
  const ClusterDirectory directory(arguments.directory);
  RETURN_IF_ERROR(directory.create_cluster(arguments.specification, settings));
  fmt::print(
      "Wrote the files of {} nodes to {}. Keep authority.key secret.\n"
      "Move each node-INDEX directory to its machine, and run in it:\n"
      "  reelfs format --config server.toml\n"
      "  reelfs server --config server.toml\n",
      settings.size(), arguments.directory);
  return {};
}

}  // namespace

void add_init_command(CLI::App& app) {
  auto arguments = std::make_shared<InitArguments>();
  CLI::App& command = *app.add_subcommand(
      "init", "Write the credentials and config files of a new cluster of separate machines.");
  command.add_option("--directory", arguments->directory, "Where to write the files")->required();
  command.add_option("--node", arguments->nodes, "A founding node; repeat it for each")
      ->type_name("HOST:PORT[@FAILURE_DOMAIN]")
      ->required();
  command.add_option("--data-directory", arguments->data_directory, "The path on each machine")
      ->capture_default_str();
  add_specification_options(command, arguments->specification);
  set_command_action(command, [arguments] { return initialize_cluster(*arguments); });
}

}  // namespace reelfs::cli
