#include "cli/commands/commands.h"
#include "cli/config/cluster_directory.h"

namespace reelfs::cli {

void add_format_command(CLI::App& app) {
  auto config_path = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      "format", "Create the data directory of a founding node, once, before its first start.");
  add_config_option(command, *config_path, "The node's server.toml, as written by init");
  set_command_action(command, [config_path] { return format_founding_node(*config_path); });
}

}  // namespace reelfs::cli
