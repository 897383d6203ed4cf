// reelfs-history records what clients of a real cluster send and receive, and checks the record.
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <map>

#include "checker/check_history.h"
#include "cli/config/client_config.h"
#include "history/recording.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs::history {
namespace {

struct Arguments {
  std::string config_path;
  std::string history_path;
  std::string printed_scope_name;
  int call_timeout_seconds = 30;
  int64_t burst_period_ms = 100;
  RecordingOptions recording;
};

Status record_history(Arguments arguments) {
  ASSIGN_OR_RETURN(const cli::ClientConfig config, cli::load_client_config(arguments.config_path));
  ASSIGN_OR_RETURN(auto owned_process, cli::create_client_process(config));
  // Neither object is destroyed, because threads may be blocked in a mount for ever.
  static RealProcess* const kProcess = owned_process.release();
  arguments.recording.client = config.client;
  arguments.recording.burst_period = std::chrono::milliseconds(arguments.burst_period_ms);
  umask(0);
  EventLoop& loop = kProcess->create_loop("recording");
  static Recording* const kRecording =
      run_on_loop(loop, [&] { return new Recording(*kProcess, arguments.recording); });
  RETURN_IF_ERROR(run_task_on_loop(loop, kRecording->start_workloads()));
  std::cout << "recording\n" << std::flush;
  // A failed event fails the command, but the history is still written.
  Status event_status;
  for (std::string line; std::getline(std::cin, line);) {
    Status status = run_task_on_loop(loop, kRecording->apply_event(line));
    if (event_status) event_status = std::move(status);
    std::cout << "applied\n" << std::flush;
  }
  const Status status = run_task_on_loop(loop, kRecording->finish_workloads());
  std::ofstream file(arguments.history_path, std::ios::binary);
  file << run_on_loop(loop, [&] { return checker::encode_history(kRecording->get_history()); });
  if (!file.flush())
    return make_error(ErrorCode::kIoError, "cannot write {}", arguments.history_path);
  return status ? event_status : status;
}

// Prints, for each kind of call, its counts and its longest duration.
void print_summary(const checker::History& history) {
  struct Summary {
    size_t call_count = 0;
    size_t error_count = 0;
    Duration longest_duration{};
  };
  std::map<std::string_view, Summary> summaries;
  for (const checker::Operation& operation : history.operations) {
    if (!operation.outcome) continue;
    Summary& summary =
        summaries[std::visit([](const auto& call) { return call.kName; }, operation.call)];
    ++summary.call_count;
    summary.error_count += operation.has_succeeded() ? 0 : 1;
    summary.longest_duration =
        std::max(summary.longest_duration, operation.time.end - operation.time.start);
  }
  fmt::print("{:<16}{:>10}{:>10}{:>12}\n", "call", "count", "errors", "longest_ms");
  for (const auto& [name, summary] : summaries) {
    fmt::print("{:<16}{:>10}{:>10}{:>12}\n", name, summary.call_count, summary.error_count,
               summary.longest_duration / 1ms);
  }
}

Status check_history_file(const Arguments& arguments) {
  std::ostringstream content;
  content << std::ifstream(arguments.history_path, std::ios::binary).rdbuf();
  ASSIGN_OR_RETURN(const checker::History history, checker::decode_history(content.str()));
  const std::vector<std::string> violations =
      checker::check_history(history, {arguments.call_timeout_seconds * 1s});
  for (const checker::Operation& operation : history.operations) {
    if (operation.scope.value < history.scopes.size() && !arguments.printed_scope_name.empty() &&
        history.scopes[operation.scope.value].name.starts_with(arguments.printed_scope_name)) {
      fmt::print("{}\n", checker::describe_operation(operation));
    }
  }
  print_summary(history);
  for (const std::string& violation : violations) fmt::print("violation in {}\n", violation);
  fmt::print("{} calls in {} scopes, {} violations\n", history.operations.size(),
             history.scopes.size(), violations.size());
  if (violations.empty()) return {};
  return make_error(ErrorCode::kCorruptData, "{} violates the promises", arguments.history_path);
}

int run_command_line(int argument_count, char** argument_values) {
  Arguments arguments;
  std::vector<std::string> workload_names;
  for (const auto& factory : checker::get_workload_factories())
    workload_names.emplace_back(factory.name);
  CLI::App app("Records and checks client histories of a running cluster.");
  app.require_subcommand(1);
  CLI::App& record = *app.add_subcommand(
      "record", "Run the workloads until standard input ends. Each input line is an event.");
  record.add_option("--config", arguments.config_path, "A client.toml whose root is not squashed")
      ->required();
  record.add_option("--output", arguments.history_path, "The history file to write")->required();
  record.add_option("--mount", arguments.recording.mount_points, "A mount point of the cluster");
  record.add_option("--nfs-client", arguments.recording.nfs_clients,
                    "The IP:PORT addresses of one NFS client");
  record.add_option("--workload", arguments.recording.workload_names, "By default, all")
      ->check(CLI::IsMember(workload_names));
  record.add_option("--seed", arguments.recording.seed, "Seed of the workloads");
  record
      .add_option("--burst-period", arguments.burst_period_ms,
                  "Milliseconds between a worker's bursts")
      ->check(CLI::Range(0, 60'000));
  CLI::App& check = *app.add_subcommand("check", "Check a history. A violation gives exit code 1.");
  check.add_option("FILE", arguments.history_path, "A history file")
      ->required()
      ->check(CLI::ExistingFile);
  check.add_option("--print-scope", arguments.printed_scope_name,
                   "Print the calls of the scopes with this prefix");
  check
      .add_option("--call-timeout", arguments.call_timeout_seconds,
                  "Seconds for which a call may be pending without an outage")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str();
  CLI11_PARSE(app, argument_count, argument_values);

  const Status status = record.parsed() ? record_history(arguments) : check_history_file(arguments);
  if (!status) fmt::print(stderr, "reelfs-history: {}\n", describe_error(status.error()));
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace reelfs::history

int main(int argument_count, char** arguments) {
  const int exit_code = reelfs::history::run_command_line(argument_count, arguments);
  // The recording's threads still run, so static objects must not be destroyed.
  std::fflush(nullptr);
  std::_Exit(exit_code);
}
