#include "admin/trash.h"

#include <charconv>

#include "admin/display_text.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"

namespace reelfs::cli {
namespace {

struct TrashArguments {
  std::string config_path;
  std::string path;
  std::string duration;
};

Result<Duration> parse_trash_duration(std::string_view option, const std::string& text) {
  constexpr Duration kMaximumDuration = std::chrono::days(3650);
  if (text == "0" || text == "off") return Duration();
  int64_t count = 0;
  const char* const end = text.data() + text.size();
  const auto [suffix, error] = std::from_chars(text.data(), end, count);
  const std::string_view unit_name(suffix, end);
  for (const auto& [name, unit] : admin::kDurationUnits) {
    if (error == std::errc() && (unit_name == "min" ? "m" : unit_name) == name && count >= 0 &&
        count <= kMaximumDuration / unit)
      return count * unit;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} {:?} is not a duration of up to 3650 days, such as 90s, 30m, 24h or 7d",
                    option, text);
}

Status set_trash_retention(const TrashArguments& arguments) {
  ASSIGN_OR_RETURN(const Duration retention,
                   parse_trash_duration("--retention", arguments.duration));
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  return client->run_task(admin::change_trash_retention(client->get_connection(), retention));
}

void print_undelete_exception(const std::string& path, const Result<std::string>& name) {
  if (name) {
    fmt::print("{:?} exists, so the removed entry is restored as {:?}\n", path, *name);
  } else {
    fmt::print(stderr, "{:?} is not restored: {}\n", path, describe_error(name.error()));
  }
}

Status undelete_path(const TrashArguments& arguments) {
  ASSIGN_OR_RETURN(const Duration age, parse_trash_duration("--since", arguments.duration));
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  admin::ClusterConnection& connection = client->get_connection();
  ASSIGN_OR_RETURN(const admin::UndeleteReport report,
                   client->run_task(admin::undelete_tree(
                       connection, {arguments.path, age, print_undelete_exception})));
  if (report.file_count + report.directory_count + report.failure_count == 0) {
    const bool is_off = connection.get_map().trash_retention == Duration();
    return make_error(ErrorCode::kNotFound,
                      "the trash has nothing that was removed at or below {:?} in the last {}{}",
                      arguments.path, arguments.duration,
                      is_off ? "; it is off, and `reelfs trash set` turns it on" : "");
  }
  fmt::print("restored {} files and {} directories\n", report.file_count, report.directory_count);
  if (report.older_version_count > 0)
    fmt::print("{} older versions stay in the trash\n", report.older_version_count);
  if (report.failure_count == 0) return {};
  return make_error(ErrorCode::kIoError, "{} entries are not restored", report.failure_count);
}

}  // namespace

void add_trash_commands(CLI::App& app) {
  auto arguments = std::make_shared<TrashArguments>();
  CLI::App& trash = *app.add_subcommand("trash", "Configure how long removed files are kept.");
  trash.require_subcommand(1);
  CLI::App& set = *trash.add_subcommand(
      "set", "Set the retention, also for the files that are in the trash. 0 empties it.");
  add_config_option(set, arguments->config_path, "An administrator's client.toml");
  set.add_option("--retention", arguments->duration, "Such as 24h or 7d, or 0")->required();
  set_command_action(set, [arguments] { return set_trash_retention(*arguments); });

  CLI::App& undelete = *app.add_subcommand(
      "undelete", "Restore removed and replaced files from the trash. No name is replaced.");
  add_config_option(undelete, arguments->config_path, "An administrator's client.toml");
  undelete.add_option("--path", arguments->path, "A file or a tree, from the root of the cluster")
      ->required();
  undelete.add_option("--since", arguments->duration, "The age of the oldest removal, such as 1h")
      ->required();
  set_command_action(undelete, [arguments] { return undelete_path(*arguments); });
}

}  // namespace reelfs::cli
