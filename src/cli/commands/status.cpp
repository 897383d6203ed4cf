#include "admin/status.h"

#include "cli/admin_client.h"
#include "cli/commands/commands.h"

namespace reelfs::cli {
namespace {

struct StatusArguments {
  std::string config_path;
  bool prints_json = false;
};

Status print_cluster_status(const StatusArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  const admin::ClusterStatus status =
      client->run_task(admin::collect_status(client->get_connection()));
  fmt::print("{}", arguments.prints_json ? admin::format_status_json(status)
                                         : admin::format_status_text(status));
  if (status.health != admin::Health::kHealthy) return make_reported_error();
  return {};
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = *app.add_subcommand(
      "status", "Show the health of a cluster. The exit code is 0 only if it is fully replicated.");
  add_config_option(command, arguments->config_path, "An administrator's client.toml");
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  set_command_action(command, [arguments] { return print_cluster_status(*arguments); });
}

}  // namespace reelfs::cli
