#include <fmt/chrono.h>
#include <fmt/format.h>
#include <unistd.h>

#include "admin/display_text.h"
#include "admin/map_change.h"
#include "admin/snapshot_completeness.h"
#include "admin/snapshot_diff.h"
#include "admin/snapshot_history.h"
#include "admin/snapshots.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"
#include "cli/record_writer.h"

namespace reelfs::cli {
namespace {

struct SnapshotArguments {
  std::string config_path;
  std::string name;
  std::string earlier_name;
  bool lists_removals = false;
  bool uses_null_separator = false;
  uint32_t interval_minutes = 0;
  uint32_t retained_count = 0;
};

using SnapshotAction = Task<Status> (*)(admin::ClusterConnection&, const SnapshotArguments&);

Task<Status> print_snapshots(admin::ClusterConnection& connection,
                             const SnapshotArguments& /*arguments*/) {
  const SnapshotCatalog catalog = connection.get_map().snapshot_catalog;
  // The names are listed even if a shard is unavailable.
  const auto held_bytes = co_await admin::measure_held_bytes(connection);
  if (catalog.snapshots.empty()) fmt::print("There are no snapshots.\n");
  for (const SnapshotInfo& snapshot : catalog.snapshots) {
    fmt::print("{:%Y-%m-%dT%H:%M:%SZ}  holds {:>10}  {}\n",
               fmt::gmtime(time_t{snapshot.creation_time.time_since_epoch() / 1s}),
               held_bytes ? admin::format_byte_count(held_bytes->at(snapshot.epoch)) : "unknown",
               admin::escape_control_characters(snapshot.name));
  }
  for (const SnapshotSchedule& schedule : catalog.schedules) {
    fmt::print("schedule {}: every {} min, keeps {}\n",
               admin::escape_control_characters(schedule.name), schedule.interval / 1min,
               schedule.retained_count);
  }
  CO_RETURN_IF_ERROR(held_bytes);
  CO_ASSIGN_OR_RETURN(const auto incomplete, co_await admin::find_incomplete_snapshots(connection));
  for (const auto& [epoch, description] : incomplete) fmt::print("{}\n", description);
  co_return Status();
}

Result<std::string> format_path_record(const std::string& path, bool uses_null_separator) {
  if (!uses_null_separator && path.find_first_of("\r\n") != std::string::npos)
    return make_error(ErrorCode::kInvalidArgument, "the path {:?} has a line break; use --null",
                      path);
  // rsync takes a line that begins with '#' or ';' for a comment.
  return "./" + path + (uses_null_separator ? '\0' : '\n');
}

// Scripts delete these paths, so a failure prints none. A part of a path can name its ancestor.
Status print_removed_paths(std::vector<std::string> paths, bool uses_null_separator,
                           RecordWriter& output) {
  for (std::string& path : paths) {
    ASSIGN_OR_RETURN(std::string record, format_path_record(path, uses_null_separator));
    if (record.size() > RecordWriter::kMaximumAtomicSize && !output.is_regular_file()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the path {:?} exceeds the {} bytes that a pipe transfers atomically; "
                        "redirect standard output to a file",
                        path, RecordWriter::kMaximumAtomicSize);
    }
    path = std::move(record);
  }
  for (const std::string& record : paths) RETURN_IF_ERROR(output.write_record(record));
  return {};
}

Task<Status> print_diff(admin::ClusterConnection& connection, const SnapshotArguments& arguments) {
  RecordWriter output(STDOUT_FILENO);
  const auto visit_changed_path = [&](const std::string& path) -> Status {
    if (arguments.lists_removals) return {};
    ASSIGN_OR_RETURN(const std::string record,
                     format_path_record(path, arguments.uses_null_separator));
    return output.write_record(record);
  };
  CO_ASSIGN_OR_RETURN(admin::SnapshotDiff diff,
                      co_await admin::compare_snapshots(connection, arguments.earlier_name,
                                                        arguments.name, visit_changed_path));
  if (arguments.lists_removals) {
    CO_RETURN_IF_ERROR(
        print_removed_paths(std::move(diff.removed_paths), arguments.uses_null_separator, output));
  }
  co_return output.flush_records();
}

CLI::App& add_snapshot_action(CLI::App& parent, const std::string& name,
                              const std::string& description,
                              const std::shared_ptr<SnapshotArguments>& arguments,
                              SnapshotAction action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, arguments->config_path, "An administrator's client.toml");
  if (action != print_snapshots && action != print_diff)
    command.add_option("--name", arguments->name, "Its name")->required();
  set_command_action(command, [arguments, action]() -> Status {
    ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments->config_path));
    RETURN_IF_ERROR(client->run_task(admin::confirm_map(client->get_connection())));
    return client->run_task(action(client->get_connection(), *arguments));
  });
  return command;
}

}  // namespace

void add_snapshot_command(CLI::App& app) {
  using Connection = admin::ClusterConnection;
  auto arguments = std::make_shared<SnapshotArguments>();
  CLI::App& command = *app.add_subcommand("snapshot", "Keep read-only states of the whole tree.");
  command.require_subcommand(1);
  add_snapshot_action(command, "create", "Create .snapshot/NAME in every directory.", arguments,
                      [](Connection& connection, const SnapshotArguments& values) {
                        return admin::create_snapshot(connection, values.name);
                      });
  add_snapshot_action(command, "delete", "Delete a snapshot.", arguments,
                      [](Connection& connection, const SnapshotArguments& values) {
                        return admin::delete_snapshot(connection, values.name);
                      });
  add_snapshot_action(command, "list", "Print the snapshots and schedules.", arguments,
                      print_snapshots);
  CLI::App& diff = add_snapshot_action(command, "diff",
                                       "Print the new and changed paths, for rsync --files-from.",
                                       arguments, print_diff);
  diff.add_option("--from", arguments->earlier_name, "The earlier snapshot")->required();
  diff.add_option("--to", arguments->name, "The later snapshot")->required();
  diff.add_flag("--removed", arguments->lists_removals, "Print the removed paths instead");
  diff.add_flag("--null", arguments->uses_null_separator,
                "End each path with NUL instead of a newline");
  CLI::App& schedule = add_snapshot_action(
      command, "schedule", "Add or change a schedule.", arguments,
      [](Connection& connection, const SnapshotArguments& values) {
        return admin::set_snapshot_schedule(
            connection, {values.name, values.interval_minutes * 1min, values.retained_count});
      });
  constexpr uint32_t kMinutesPerDay = 24 * 60;
  const std::map<std::string, uint32_t> units{
      {"m", 1}, {"min", 1}, {"h", 60}, {"d", kMinutesPerDay}};
  schedule
      .add_option("--every", arguments->interval_minutes, "The interval, such as 15min, 1h or 7d")
      ->required()
      ->transform(CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED))
      ->check(CLI::Range(1U, 366 * kMinutesPerDay));
  schedule.add_option("--keep", arguments->retained_count, "The number of its snapshots to keep")
      ->required();
  add_snapshot_action(command, "unschedule", "Remove a schedule. Its snapshots stay.", arguments,
                      [](Connection& connection, const SnapshotArguments& values) {
                        return admin::remove_snapshot_schedule(connection, values.name);
                      });
}

}  // namespace reelfs::cli
