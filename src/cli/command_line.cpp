#include "cli/command_line.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/commands/commands.h"

namespace reelfs::cli {
namespace {

constexpr int kUsageExitCode = 2;

// Standard output is reserved for results.
void configure_logging() {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::warn);
}

// CLI11 reports a missing argument before an unknown one, which is the more likely cause.
std::string format_usage_error(const CLI::App* app, const CLI::Error& error) {
  std::vector<std::string> unknown_arguments = app->remaining(true);
  std::erase(unknown_arguments, "--");
  const std::string cause = unknown_arguments.empty()
                                ? error.what()
                                : fmt::format("unknown argument {}", unknown_arguments.front());
  return fmt::format("reelfs: {}\nRun with --help for more information.\n", cause);
}

// CLI11 would read an empty value, as from an unset shell variable, as 0 or as the default, and a
// number with a leading zero as octal.
std::string normalize_option_value(std::string& value, bool is_number) {
  if (value.empty()) return "the value is empty";
  if (!is_number) return {};
  if (value.find_first_of("0123456789") == std::string::npos)
    return fmt::format("{} is not a number", value);
  while (value.size() > 1 && value[0] == '0' &&
         std::isdigit(static_cast<unsigned char>(value[1])) != 0)
    value.erase(0, 1);
  return {};
}

void normalize_option_values(CLI::App& command) {
  for (CLI::Option* const option : command.get_options()) {
    if (option->get_expected_min() == 0) continue;
    const std::string type = option->get_type_name();
    const bool is_number =
        type.starts_with("UINT") || type.starts_with("INT") || type.starts_with("FLOAT");
    option->transform(CLI::Validator(
        [is_number](std::string& value) { return normalize_option_value(value, is_number); }, ""));
  }
  for (CLI::App* const subcommand : command.get_subcommands({}))
    normalize_option_values(*subcommand);
}

}  // namespace

int run_command_line(int argument_count, const char* const* arguments) {
  configure_logging();
  CLI::App app("A clustered, active-active file server.", "reelfs");
  app.set_version_flag("--version", "reelfs " REELFS_VERSION);
  app.require_subcommand(1);
  app.failure_message(format_usage_error);
  add_cluster_command(app);
  add_mount_command(app);
  add_prepare_suspend_command(app);
  add_status_command(app);
  add_inspection_commands(app);
  add_fsck_command(app);
  add_bench_command(app);
  add_echo_server_command(app);
  add_node_command(app);
  add_disk_command(app);
  add_export_command(app);
  add_snapshot_command(app);
  add_import_command(app);
  add_usage_commands(app);
  add_trash_commands(app);
  add_recover_command(app);
  add_init_command(app);
  add_format_command(app);
  add_server_command(app);
  add_issue_credentials_command(app);
  add_renew_credentials_command(app);
  add_revoke_credentials_command(app);
  add_authority_command(app);
  normalize_option_values(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }
  return EXIT_SUCCESS;
}

}  // namespace reelfs::cli
