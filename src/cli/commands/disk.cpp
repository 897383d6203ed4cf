#include "admin/display_text.h"
#include "admin/maintenance.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"
#include "cli/config/data_disks.h"
#include "cli/local_files.h"

namespace reelfs::cli {
namespace {

struct DiskArguments {
  std::string config_path;
  StorageTarget target;
  std::vector<std::string> paths;
  bool allows_sharing = false;
  bool accepts_data_loss = false;
};

Status format_disks(const DiskArguments& arguments) {
  ASSIGN_OR_RETURN(const ServerConfig config, load_server_config(arguments.config_path));
  std::vector<std::string> paths =
      arguments.paths.empty() ? config.node.data_disks : arguments.paths;
  for (std::string& path : paths) path = normalize_path(path);
  ASSIGN_OR_RETURN(paths,
                   format_empty_data_disks(config, paths,
                                           arguments.allows_sharing ? SharedFileSystems::kAllow
                                                                    : SharedFileSystems::kRefuse));
  if (paths.empty()) {
    return make_error(ErrorCode::kNotFound, "no such path in data_disks of {} is empty",
                      arguments.config_path);
  }
  for (const std::string& path : paths) fmt::print("Formatted {}.\n", path);
  fmt::print("If data_disks has changed, reload the server with SIGHUP.\n");
  return {};
}

Status list_disks(const DiskArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  fmt::print("{}", admin::format_disk_table(
                       client->run_task(admin::collect_status(client->get_connection()))));
  return {};
}

Status change_disk_state(const DiskArguments& arguments, NodeState state) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  RETURN_IF_ERROR(retry_while_not_empty([&] {
    return client->run_task(admin::set_disk_state(client->get_connection(), arguments.target, state,
                                                  arguments.accepts_data_loss));
  }));
  fmt::print("Disk {} of node {} is {}.\n", arguments.target.disk, arguments.target.node,
             admin::get_node_state_name(state));
  return {};
}

Status report_disk_safety(const DiskArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  RETURN_IF_ERROR(
      client->run_task(admin::audit_safe_to_stop(client->get_connection(), arguments.target)));
  fmt::print("Disk {} of node {} is safe to stop.\n", arguments.target.disk, arguments.target.node);
  return {};
}

}  // namespace

void add_disk_command(CLI::App& app) {
  auto arguments = std::make_shared<DiskArguments>();
  CLI::App& parent = *app.add_subcommand("disk", "Add, drain and remove the data disks of nodes.");
  parent.require_subcommand(1);

  CLI::App& format = *parent.add_subcommand(
      "format", "On a node's machine, make the empty paths in data_disks usable.");
  add_config_option(format, arguments->config_path, "The node's server.toml");
  format.add_option("--path", arguments->paths, "Format only this path");
  add_shared_file_system_flag(format, arguments->allows_sharing);
  set_command_action(format, [arguments] { return format_disks(*arguments); });

  using Action = std::function<Status(const DiskArguments&)>;
  const auto add_action = [&](const char* name, const char* description,
                              const Action& action) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    add_config_option(command, arguments->config_path, "An administrator's client.toml");
    set_command_action(command, [arguments, action] { return action(*arguments); });
    return command;
  };
  const auto add_disk_action = [&](const char* name, const char* description,
                                   const Action& action) -> CLI::App& {
    CLI::App& command = add_action(name, description, action);
    command.add_option("--node", arguments->target.node.value, "The node's id")->required();
    command.add_option("--disk", arguments->target.disk.value, "As 'reelfs disk list' shows it")
        ->required();
    return command;
  };
  const auto bind_state = [](NodeState state) -> Action {
    return [state](const DiskArguments& parsed) { return change_disk_state(parsed, state); };
  };
  add_action("list", "Show the data disks of every node.", list_disks);
  add_disk_action("drain", "Start to move a disk's chunks to the others.",
                  bind_state(NodeState::kDraining));
  add_disk_action("resume", "Stop draining a disk.", bind_state(NodeState::kActive));
  add_disk_action("remove", "Wait until a drained or dead disk is empty, and remove it for ever.",
                  bind_state(NodeState::kRemoved))
      .add_flag("--accept-data-loss", arguments->accepts_data_loss,
                "If the disk has failed, give up the file data that cannot be rebuilt without it");
  add_disk_action("safe-to-stop",
                  "Exit with 0 only if all file data stays redundant without a disk.",
                  report_disk_safety);
}

}  // namespace reelfs::cli
