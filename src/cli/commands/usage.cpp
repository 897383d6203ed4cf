#include "admin/usage.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "admin/display_text.h"
#include "admin/map_change.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"

namespace reelfs::cli {
namespace {

constexpr Duration kQuotaListTimeout = 10s;

struct UsageArguments {
  std::string config_path;
  std::string path = "/";
  std::string size_limit;
  std::string entry_limit;
  bool prints_json = false;
};

using UsageAction = Task<Status> (*)(admin::ClusterConnection&, const UsageArguments&);

// Returns the bytes of `unit`, such as "GiB" or "GB", or nullopt if it is unknown.
std::optional<long double> find_unit_size(const std::string& unit) {
  if (unit.empty() || unit == "b") return 1;
  const size_t index = std::string_view("kmgtpe").find(unit.front());
  const std::string suffix = unit.substr(1);
  if (index == std::string_view::npos || (!suffix.empty() && suffix != "ib" && suffix != "b"))
    return std::nullopt;
  return std::pow(suffix == "b" ? 1000.0L : 1024.0L, index + 1);
}

// Returns nullopt for an absent option, and 0 for "none".
Result<std::optional<int64_t>> parse_limit(std::string_view option, const std::string& text) {
  if (text.empty()) return std::nullopt;
  if (text == "none") return 0;
  const bool is_size = option == "--size";
  const size_t length =
      std::min(text.size(), text.find_first_not_of(is_size ? "0123456789." : "0123456789"));
  long double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + length, value);
  const std::string unit = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text.substr(length)));
  const std::optional<long double> unit_size = find_unit_size(unit);
  if (error != std::errc() || end != text.data() + length || !unit_size ||
      (!is_size && !unit.empty())) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {:?}, but must be {}, or none", option,
                      text, is_size ? "a size such as 100GiB or 1.5TB" : "an integer");
  }
  value *= *unit_size;
  if (value < 1 || value > kMaximumQuotaLimit) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is {:?}, but must be from 1 to {}; none removes the limit", option, text,
                      kMaximumQuotaLimit);
  }
  return std::llround(value);
}

Task<Status> print_directory_usage(admin::ClusterConnection& connection,
                                   const UsageArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const admin::DirectoryUsage directory,
                      co_await admin::read_directory_usage(connection, arguments.path));
  if (arguments.prints_json) {
    fmt::print("{}", admin::format_directory_usage_json(directory));
  } else {
    fmt::print("{} in {} files and {} directories  {}\n",
               admin::format_byte_count(directory.usage->bytes), directory.usage->file_count,
               directory.usage->directory_count, admin::escape_control_characters(directory.path));
  }
  co_return Status();
}

Task<Status> apply_quota_arguments(admin::ClusterConnection& connection,
                                   const UsageArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto byte_limit, parse_limit("--size", arguments.size_limit));
  CO_ASSIGN_OR_RETURN(const auto entry_limit, parse_limit("--entries", arguments.entry_limit));
  if (!byte_limit && !entry_limit)
    co_return make_error(ErrorCode::kInvalidArgument, "--size or --entries is required");
  CO_RETURN_IF_ERROR(co_await admin::confirm_map(connection));
  CO_RETURN_IF_ERROR(
      co_await admin::set_quota(connection, arguments.path, byte_limit, entry_limit));
  const auto directory = co_await admin::read_directory_usage(connection, arguments.path);
  if (directory && directory->get_used_share() >= 1) {
    fmt::print(stderr, "warning: {:?} already has {}, so the quota {}; nothing is deleted\n",
               directory->path, describe_usage(*directory->usage),
               describe_quota_level(directory->quota.value().compute_level(*directory->usage)));
  }
  co_return Status();
}

Task<Status> remove_named_quota(admin::ClusterConnection& connection,
                                const UsageArguments& arguments) {
  CO_RETURN_IF_ERROR(co_await admin::confirm_map(connection));
  co_return co_await admin::remove_quota(connection, arguments.path);
}

Task<Status> print_quotas(admin::ClusterConnection& connection, const UsageArguments& arguments) {
  CO_RETURN_IF_ERROR(co_await admin::confirm_map(connection));
  admin::PathResolver paths(connection);
  const admin::UsageReport report =
      co_await admin::collect_usage(connection, paths, /*largest_count=*/0, kQuotaListTimeout);
  fmt::print("{}", arguments.prints_json ? admin::format_usage_report_json(report)
                                         : admin::format_quota_table(report.quotas));
  if (!report.is_complete && !report.quotas.empty())
    fmt::print(stderr, "warning: the cluster is counting its files, so the usage is incomplete\n");
  for (const admin::DirectoryUsage& quota : report.quotas) {
    if (!has_error(quota.usage, ErrorCode::kStaleInode)) CO_RETURN_IF_ERROR(quota.usage);
  }
  co_return Status();
}

CLI::App& add_usage_action(CLI::App& parent, const std::string& name,
                           const std::string& description,
                           const std::shared_ptr<UsageArguments>& arguments, UsageAction action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, arguments->config_path, "An administrator's client.toml");
  if (action != print_quotas) {
    command.add_option("--path", arguments->path, "A directory, from the root of the cluster")
        ->required(action != print_directory_usage);
  }
  if (action == print_quotas || action == print_directory_usage)
    command.add_flag("--json", arguments->prints_json, "Print JSON");
  set_command_action(command, [arguments, action]() -> Status {
    ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments->config_path));
    return client->run_task(action(client->get_connection(), *arguments));
  });
  return command;
}

}  // namespace

void add_usage_commands(CLI::App& app) {
  auto arguments = std::make_shared<UsageArguments>();
  add_usage_action(app, "du", "Print the size and the number of files of a directory tree.",
                   arguments, print_directory_usage);
  CLI::App& quota = *app.add_subcommand("quota", "Limit the size or the entries of a tree.");
  quota.require_subcommand(1);
  CLI::App& set = add_usage_action(quota, "set", "Add or change the limits of a directory.",
                                   arguments, apply_quota_arguments);
  set.add_option("--size", arguments->size_limit, "The bytes, such as 100GiB, or none");
  set.add_option("--entries", arguments->entry_limit, "The files and directories, or none");
  add_usage_action(quota, "remove", "Remove the limits of a directory.", arguments,
                   remove_named_quota);
  add_usage_action(quota, "list", "Print the quotas, the fullest first.", arguments, print_quotas);
}

}  // namespace reelfs::cli
