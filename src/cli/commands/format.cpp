#include "cli/commands/commands.h"
#include "cli/config/cluster_directory.h"

namespace reelfs::cli {

void add_format_command(CLI::App& app) {
  auto config_path = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      "format", "Format the disks of a founding node, once, before its first start.");
  add_config_option(command, *config_path, "The node's server.toml, as written by init");
  auto allows_sharing = std::make_shared<bool>();
  add_shared_file_system_flag(command, *allows_sharing);
  set_command_action(command, [=] {
    return format_founding_node(
        *config_path, *allows_sharing ? SharedFileSystems::kAllow : SharedFileSystems::kRefuse);
  });
}

}  // namespace reelfs::cli
