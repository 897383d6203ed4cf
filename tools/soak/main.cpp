// reelfs-soak is the client of scripts/soak. It changes a tree, and compares it with a model.
#include <CLI/CLI.hpp>
#include <cstdlib>
#include <iostream>

#include "cli/config/client_config.h"
#include "runtime/real/run_on_loop.h"
#include "soak/workload.h"

namespace reelfs::soak {
namespace {

[[noreturn]] void exit_with_failure(const Error& error) {
  fmt::print(stderr, "reelfs-soak: {}\n", describe_error(error));
  std::_Exit(EXIT_FAILURE);
}

Task<Result<std::string>> run_command(Workload& workload, std::string command) {
  if (command == "finish") co_return co_await workload.finish_phase();
  if (command != "start" && command != "start-full") {
    co_return make_error(ErrorCode::kInvalidArgument, "unknown command '{}'", command);
  }
  CO_RETURN_IF_ERROR(co_await workload.start_phase(/*permits_no_space=*/command == "start-full"));
  co_return "started";
}

[[noreturn]] void serve_commands(const std::string& config_path, WorkloadOptions options) {
  const auto config = cli::load_client_config(config_path).or_else(exit_with_failure).value();
  const auto process = cli::create_client_process(config).or_else(exit_with_failure).value();
  options.client = config.client;
  // Every read must reach a node.
  options.client.metadata_cache_bytes = 0;
  options.report_failure = exit_with_failure;
  EventLoop& loop = process->create_loop("soak");
  const auto workload = run_on_loop(
      loop, [&] { return std::make_unique<Workload>(process->get_network(), options); });
  run_task_on_loop(loop, workload->create_tree()).or_else(exit_with_failure);
  for (std::string line; std::getline(std::cin, line);) {
    std::cout
        << run_task_on_loop(loop, run_command(*workload, line)).or_else(exit_with_failure).value()
        << '\n'
        << std::flush;
  }
  // The workload may be destroyed only on its loop.
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace reelfs::soak

int main(int argument_count, char** arguments) {
  std::string config_path;
  reelfs::soak::WorkloadOptions options;
  CLI::App app(
      "Fills an empty cluster with files, then answers each line of standard input:\n"
      "  start       Starts to change and read the files.\n"
      "  start-full  The same, and permits ENOSPC.\n"
      "  finish      Stops, and compares every listing and file with the model.\n"
      "An error or a difference from the model gives exit code 1.");
  app.add_option("--config", config_path, "A client.toml whose root is not squashed")->required();
  app.add_option("--seed", options.seed, "Seed of the workload");
  app.add_option("--files", options.file_count, "Number of files")
      ->check(CLI::Range(100, 100'000'000));
  CLI11_PARSE(app, argument_count, arguments);
  reelfs::soak::serve_commands(config_path, options);
}
