// The subcommands of reelfs. Each is defined in the file of its name.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "base/result.h"
#include "controller/placement/initial_map.h"

namespace reelfs::cli {

void add_bench_command(CLI::App& app);
void add_echo_server_command(CLI::App& app);
void add_cluster_command(CLI::App& app);
void add_disk_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_snapshot_command(CLI::App& app);
void add_format_command(CLI::App& app);
void add_fsck_command(CLI::App& app);
void add_import_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_inspection_commands(CLI::App& app);
void add_issue_credentials_command(CLI::App& app);
void add_mount_command(CLI::App& app);
void add_node_command(CLI::App& app);
void add_prepare_suspend_command(CLI::App& app);
void add_recover_command(CLI::App& app);
void add_authority_command(CLI::App& app);
void add_renew_credentials_command(CLI::App& app);
void add_revoke_credentials_command(CLI::App& app);
void add_server_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_trash_commands(CLI::App& app);
void add_usage_commands(CLI::App& app);

// Runs `action` when `command` is chosen. An error is printed and gives the exit code 1.
void set_command_action(CLI::App& command, std::function<Status()> action);
// The result of an action that has already printed why it failed.
tl::unexpected<Error> make_reported_error();

// Repeats `request` while it fails with kNotEmpty, and prints each new cause.
Status retry_while_not_empty(const std::function<Status()>& request);

// Adds the flag for SharedFileSystems::kAllow.
void add_shared_file_system_flag(CLI::App& command, bool& is_set);
// Adds the required option --config.
void add_config_option(CLI::App& command, std::string& path, const std::string& description);
// Adds the options that shape a new cluster. They leave a field unchanged if they are absent.
void add_specification_options(CLI::App& command, controller::ClusterSpecification& specification);
// Accepts HOST:PORT.
CLI::Validator create_address_validator();

}  // namespace reelfs::cli
