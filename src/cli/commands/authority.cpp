#include "cli/commands/commands.h"
#include "cli/config/cluster_directory.h"

namespace reelfs::cli {
namespace {

Status add_new_authority(const ClusterDirectory& directory) {
  RETURN_IF_ERROR(directory.add_authority());
  fmt::print(
      "A new authority issues the credentials from now on, and authority.crt trusts both.\n"
      "Copy authority.crt to every node and restart them one by one. Then renew the credentials\n"
      "of all clients, then those of the nodes, and run 'reelfs authority retire'.\n");
  return {};
}

Status retire_old_authority(const ClusterDirectory& directory) {
  RETURN_IF_ERROR(directory.retire_authority());
  fmt::print(
      "authority.crt trusts only the new authority. Copy it to every node and restart them one by\n"
      "one, and copy it to every client.\n");
  return {};
}

void add_authority_action(CLI::App& parent, const std::string& name, const std::string& description,
                          Status (*action)(const ClusterDirectory&)) {
  auto directory = std::make_shared<std::string>();
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("--directory", *directory, "The directory with authority.key")->required();
  set_command_action(command, [directory, action] { return action(ClusterDirectory(*directory)); });
}

}  // namespace

void add_authority_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("authority", "Replace the certificate authority of a running cluster.");
  command.require_subcommand(1);
  add_authority_action(command, "add", "Create a new authority, and trust it beside the old one.",
                       add_new_authority);
  add_authority_action(command, "retire", "Stop trusting the old authority.", retire_old_authority);
}

}  // namespace reelfs::cli
