#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "admin/display_text.h"
#include "admin/exports.h"
#include "admin/map_change.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"
#include "protocol/export_operations.h"

namespace reelfs::cli {
namespace {

struct ExportArguments {
  std::string config_path;
  std::string path;
  std::vector<std::string> networks;
  bool is_writable = false;
  bool trusts_root = false;
  bool allows_unprivileged_ports = false;
  bool resolves_groups = false;
};

void print_exports(const ClusterMap& map) {
  if (map.exports.empty()) fmt::print("Nothing is exported, so NFS serves nobody.\n");
  for (const Export& entry : map.exports) {
    std::vector<std::string> networks;
    std::ranges::transform(entry.networks, std::back_inserter(networks), format_ip_network);
    fmt::print("{}  {}  {}, {}, {}{}\n", admin::escape_control_characters(entry.path),
               fmt::join(networks, ","), entry.is_read_only ? "read-only" : "read-write",
               entry.squashes_root ? "root squashed" : "root not squashed",
               entry.allows_unprivileged_ports ? "any port" : "privileged ports",
               entry.resolves_groups ? ", groups resolved by the server" : "");
  }
}

// Returns `path` as one word of a shell command.
std::string quote_path(const std::string& path) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("/._-", character);
  };
  if (std::ranges::all_of(path, is_plain)) return path;
  if (admin::escape_control_characters(path) != path)
    return fmt::format("$'{}'", absl::CEscape(path));
  return fmt::format("'{}'", absl::StrReplaceAll(path, {{"'", R"('\'')"}}));
}

Status request_export_addition(AdminClient& client, const ExportArguments& arguments) {
  Export added{.path = arguments.path,
               .is_read_only = !arguments.is_writable,
               .squashes_root = !arguments.trusts_root,
               .allows_unprivileged_ports = arguments.allows_unprivileged_ports,
               .resolves_groups = arguments.resolves_groups};
  for (const std::string& network : arguments.networks) {
    ASSIGN_OR_RETURN(added.networks.emplace_back(), parse_ip_network(network));
  }
  const ClusterMap previous_map = client.get_connection().get_map();
  RETURN_IF_ERROR(client.run_task(admin::add_export(client.get_connection(), added)));
  // A renamed directory is still exported at its former path, whose mounts the new rules restrict.
  const auto was_exported = [&](const Export& current) {
    const auto is_same = [&](const auto& previous) {
      return previous.path == current.path || previous.root == current.root;
    };
    return current.path == added.path &&
           (std::ranges::any_of(previous_map.exports, is_same) ||
            std::ranges::any_of(previous_map.former_exports, is_same));
  };
  const bool may_revoke_writes =
      added.is_read_only &&
      std::ranges::any_of(client.get_connection().get_map().exports, was_exported);
  // The margin allows for clock rates that differ by 10%.
  if (may_revoke_writes) std::this_thread::sleep_for(kWriteAccessLifetime * 11 / 10);
  return {};
}

Status request_export_removal(AdminClient& client, const ExportArguments& arguments) {
  return client.run_task(admin::remove_export(client.get_connection(), arguments.path));
}

// Every subcommand ends by printing the exports.
CLI::App& add_export_action(CLI::App& parent, const std::string& name,
                            const std::string& description,
                            const std::shared_ptr<ExportArguments>& arguments,
                            Status (*action)(AdminClient&, const ExportArguments&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, arguments->config_path, "An administrator's client.toml");
  if (action != nullptr) {
    command.add_option("--path", arguments->path, "A directory of the file system")->required();
  }
  set_command_action(command, [arguments, action]() -> Status {
    ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments->config_path));
    RETURN_IF_ERROR(client->run_task(admin::confirm_map(client->get_connection())));
    if (action != nullptr) RETURN_IF_ERROR(action(*client, *arguments));
    print_exports(client->get_connection().get_map());
    // With Linux's default options, a moved directory stays visible at its old path, and a delayed
    // reply can restore an old file size, at which an append then overwrites data.
    constexpr std::string_view kMountOptions = "vers=4.2,lookupcache=none,acregmin=0,acregmax=0";
    if (action == request_export_addition)
      fmt::print("On a client: mount -t nfs -o {} HOST:{} /mnt\n", kMountOptions,
                 quote_path(arguments->path));
    return {};
  });
  return command;
}

}  // namespace

void add_export_command(CLI::App& app) {
  auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = *app.add_subcommand("export", "Choose what clients may mount.");
  command.require_subcommand(1);
  CLI::App& addition = add_export_action(
      command, "add", "Export a directory, or change its rules for the given networks.", arguments,
      request_export_addition);
  addition.add_option("--network", arguments->networks, "Allowed clients; repeat it for each")
      ->type_name("ADDRESS[/PREFIX_LENGTH]")
      ->required();
  addition.add_flag("--read-write", arguments->is_writable, "Allow changes");
  addition.add_flag("--no-root-squash", arguments->trusts_root,
                    "Let a client's root act as root, not as user 65534");
  addition.add_flag("--any-port", arguments->allows_unprivileged_ports,
                    "Accept connections from ports above 1023, such as a load balancer's");
  addition.add_flag(
      "--resolve-groups", arguments->resolves_groups,
      "Look up the groups of NFS users on the nodes, because a client sends at most 16");
  add_export_action(command, "remove", "Remove every export of a path.", arguments,
                    request_export_removal);
  add_export_action(command, "list", "Print the exports.", arguments, nullptr);
}

}  // namespace reelfs::cli
