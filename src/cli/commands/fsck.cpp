#include "admin/fsck.h"

#include "cli/admin_client.h"
#include "cli/commands/commands.h"

namespace reelfs::cli {
namespace {

constexpr int kScrubAgeLimitDays = 3650;

struct FsckArguments {
  std::string config_path;
  bool prints_json = false;
  bool repairs_damage = false;
  int maximum_scrub_age_days = 0;
};

Status check_file_system(const FsckArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  admin::FsckOptions options;
  options.report_progress = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  options.repairs_damage = arguments.repairs_damage;
  options.maximum_scrub_age = std::chrono::days(arguments.maximum_scrub_age_days);
  // Flushed, so that an interrupted run has listed its changes.
  options.report_repair = [stream = arguments.prints_json ? stderr : stdout](const auto& line) {
    fmt::print(stream, "repaired {}\n", line);
    std::ignore = std::fflush(stream);
  };
  const admin::FsckReport report =
      client->run_task(admin::run_fsck(client->get_connection(), std::move(options)));
  fmt::print("{}", arguments.prints_json ? admin::format_fsck_json(report)
                                         : admin::format_fsck_text(report));
  if (!report.is_clean()) return make_reported_error();
  return {};
}

}  // namespace

void add_fsck_command(CLI::App& app) {
  auto arguments = std::make_shared<FsckArguments>();
  CLI::App& command = *app.add_subcommand(
      "fsck", "Check the tree, the replicas and the file data. The exit code is 0 only if clean.");
  add_config_option(command, arguments->config_path, "An administrator's client.toml");
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  command.add_flag("--repair", arguments->repairs_damage,
                   "Reconnect unreachable files and correct counts. Clients may stay active.");
  command
      .add_option("--trust-scrub", arguments->maximum_scrub_age_days,
                  "Do not read file data that the scrub has found intact within this many days")
      ->check(CLI::Range(0, kScrubAgeLimitDays));
  set_command_action(command, [arguments] { return check_file_system(*arguments); });
}

}  // namespace reelfs::cli
