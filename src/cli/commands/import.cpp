#include <absl/strings/str_split.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "admin/display_text.h"
#include "cli/commands/commands.h"
#include "cli/config/client_config.h"
#include "runtime/real/run_on_loop.h"
#include "transfer/tree_importer.h"

namespace reelfs::cli {
namespace {

// Each waits for one call of the source, which is usually a round trip to a filer.
constexpr size_t kSourceThreadCount = 32;
constexpr uint32_t kMaximumPartCount = 1024;
// Without a terminal, one of this many progress reports is printed.
constexpr size_t kProgressReportsPerLine = 10;

struct ImportArguments {
  std::string config_path;
  transfer::ImportOptions options;
  bool prints_json = false;
};

std::string format_import_counts(const transfer::ImportCounts& counts) {
  return fmt::format(
      "{} copied ({}), {} linked, {} unchanged, {} deleted, {} directories, {} problems",
      counts.copied_count, admin::format_byte_count(counts.copied_bytes), counts.linked_count,
      counts.unchanged_count, counts.deleted_count, counts.directory_count, counts.problem_count);
}

std::string format_import_json(const transfer::ImportCounts& counts) {
  return nlohmann::ordered_json{
      {"copied_count", counts.copied_count},       {"linked_count", counts.linked_count},
      {"unchanged_count", counts.unchanged_count}, {"deleted_count", counts.deleted_count},
      {"directory_count", counts.directory_count}, {"copied_bytes", counts.copied_bytes},
      {"verified_bytes", counts.verified_bytes},   {"problem_count", counts.problem_count}}
      .dump();
}

Status check_import_options(const transfer::ImportOptions& options) {
  if (options.part_index >= options.part_count) {
    return make_error(ErrorCode::kInvalidArgument, "--part-index {} is not below --part-count {}",
                      options.part_index, options.part_count);
  }
  if (options.source_directory.empty() || options.path.empty())
    return make_error(ErrorCode::kInvalidArgument, "--source and --path must not be empty");
  for (const absl::string_view name : absl::StrSplit(options.path, '/')) {
    if (name == "." || name == ".." || std::string(name) == kSnapshotDirectoryName)
      return make_error(ErrorCode::kInvalidArgument, "--path must not contain '{}'",
                        std::string(name));
  }
  return {};
}

Status run_import(ImportArguments arguments) {
  transfer::ImportOptions& options = arguments.options;
  RETURN_IF_ERROR(check_import_options(options));
  ASSIGN_OR_RETURN(const ClientConfig config,
                   load_client_config(arguments.config_path, PeerRole::kAdministrator));
  ASSIGN_OR_RETURN(const auto process, create_client_process(config));
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  const std::string_view line_reset = is_terminal ? "\r\x1b[K" : "";
  options.report_problem = [=](const std::string& path, const std::string& message) {
    fmt::print(stderr, "{}{}\n", line_reset,
               admin::escape_control_characters(fmt::format("{}: {}", path, message)));
  };
  options.report_progress = [=, count = size_t{0}](const transfer::ImportCounts& counts) mutable {
    if (!is_terminal && ++count % kProgressReportsPerLine != 0) return;
    fmt::print(stderr, "{}{}{}", line_reset, format_import_counts(counts), is_terminal ? "" : "\n");
  };
  WorkerPool& pool = process->create_worker_pool("source", kSourceThreadCount);
  const Result<transfer::ImportCounts> counts =
      run_task_on_loop(process->create_loop("import"),
                       transfer::import_tree(process->get_network(), config.client, pool, options));
  process->stop_threads();
  fmt::print(stderr, "{}", line_reset);
  if (!counts) {
    return make_error(counts.error().code, "{}",
                      admin::escape_control_characters(describe_error(counts.error())));
  }
  fmt::print("{}\n",
             arguments.prints_json ? format_import_json(*counts) : format_import_counts(*counts));
  if (counts->problem_count > 0) return make_reported_error();
  return {};
}

}  // namespace

void add_import_command(CLI::App& app) {
  auto arguments = std::make_shared<ImportArguments>();
  transfer::ImportOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand(
      "import", "Copy a local tree into the cluster. A repetition copies only the changes.");
  add_config_option(command, arguments->config_path, "An administrator's client.toml");
  command.add_option("--source", options.source_directory, "The directory whose content to copy")
      ->required();
  command.add_option("--path", options.path, "Its copy, relative to the cluster's root")
      ->required();
  command.add_flag("--verify", options.verifies_content,
                   "Also compare the content of every file, and copy those that differ");
  CLI::Option* deletion =
      command.add_flag("--delete", options.deletes_entries, "Delete what the source does not have");
  command.add_flag("--replace-newer", options.replaces_newer_files,
                   "Also replace files that are newer in the cluster");
  CLI::Option* part_count =
      command
          .add_option("--part-count", options.part_count,
                      "Divide the files among this many commands. Then run one without parts.")
          ->check(CLI::Range(1U, kMaximumPartCount))
          ->excludes(deletion);
  command.add_option("--part-index", options.part_index, "The part of this command, from 0")
      ->needs(part_count);
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  set_command_action(command, [arguments] { return run_import(*arguments); });
}

}  // namespace reelfs::cli
