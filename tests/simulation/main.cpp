// reelfs_simulate: runs whole clusters under faults, one for each seed. See docs/simulation.md.
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "checker/workloads/workload.h"
#include "simulation/faults.h"
#include "simulation/seed_runner.h"

namespace reelfs::simulation {
namespace {

struct CommandOptions {
  ScenarioOptions scenario;
  uint64_t seed_count = 1;
  size_t job_count = std::max(1U, std::thread::hardware_concurrency());
  uint64_t maximum_failure_count = 20;
  bool is_verbose = false;
  bool prints_coverage = false;
};

// Prefixes each message with the virtual time and the host.
class SimulationLogSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    const SimulatedHost& host = get_simulated_loop().get_process().get_host();
    fmt::print("{:.6f} {}: {}\n", std::chrono::duration<double>(host.get_true_time()).count(),
               host.get_name(), message.payload);
    flush_();
  }
  void flush_() override { static_cast<void>(std::fflush(stdout)); }
};

class RunSummary {
 public:
  RunSummary(std::string program, const CommandOptions& options)
      : program_(std::move(program)), options_(options) {}

  // Returns false when enough seeds have failed.
  bool add_report(uint64_t seed, const ScenarioReport& report) {
    ++seed_count_;
    operation_count_ += report.operation_count;
    event_count_ += report.event_count;
    virtual_time_ += report.virtual_time;
    for (const auto& [name, count] : report.coverage) coverage_[name] += count > 0 ? 1 : 0;
    if (options_.seed_count == 1) fmt::print("trace_digest={:016x}\n", report.trace_digest);
    if (!report.violations.empty()) {
      ++failure_count_;
      fmt::print("seed {} failed:\n  {}\n  replay: {}\n", seed,
                 fmt::join(report.violations, "\n  "), get_replay_command(seed));
    }
    if (seed_count_ % kProgressInterval == 0) {
      fmt::print(stderr, "{} of {} seeds have run, {} failed\n", seed_count_, options_.seed_count,
                 failure_count_);
    }
    return failure_count_ < options_.maximum_failure_count;
  }

  void print_totals() const {
    if (options_.prints_coverage) {
      fmt::print("Seeds that reached each rare path:\n");
      for (const auto& [name, count] : coverage_) fmt::print("{:>9} {}\n", count, name);
    }
    fmt::print(
        "seed_count={} failure_count={} operation_count={} event_count={} virtual_seconds={}\n",
        seed_count_, failure_count_, operation_count_, event_count_, virtual_time_ / 1s);
  }

  [[nodiscard]] bool has_failures() const { return failure_count_ > 0; }

 private:
  static constexpr uint64_t kProgressInterval = 500;

  [[nodiscard]] std::string get_replay_command(uint64_t seed) const {
    const ScenarioOptions& scenario = options_.scenario;
    std::string command = fmt::format("{} --seed {} --verbose", program_, seed);
    if (!scenario.planted_bug.empty()) command += " --plant-bug " + scenario.planted_bug;
    for (const std::string& name : scenario.fault_names) command += " --fault " + name;
    for (const std::string& name : scenario.workload_names) command += " --workload " + name;
    if (scenario.nfs_probability != ScenarioOptions().nfs_probability) {
      command += fmt::format(" --nfs-probability {}", scenario.nfs_probability);
    }
    if (scenario.absence_probability != ScenarioOptions().absence_probability) {
      command += fmt::format(" --absence-probability {}", scenario.absence_probability);
    }
    return command;
  }

  std::string program_;
  const CommandOptions& options_;
  std::map<std::string, uint64_t> coverage_;
  uint64_t seed_count_ = 0;
  uint64_t failure_count_ = 0;
  uint64_t operation_count_ = 0;
  uint64_t event_count_ = 0;
  Duration virtual_time_{};
};

// Runs in this process, so that a debugger sees a failed check.
ScenarioReport run_verbose_scenario(const ScenarioOptions& options) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("simulation", std::make_shared<SimulationLogSink>()));
  spdlog::set_level(spdlog::level::debug);
  checker::History history;
  ScenarioReport report = run_scenario(options, &history);
  for (const checker::Operation& operation : history.operations) {
    fmt::print("scope {} {}\n", operation.scope, checker::describe_operation(operation));
  }
  return report;
}

void define_options(CLI::App& app, CommandOptions& options) {
  std::vector<std::string> fault_names;
  for (const Fault& fault : get_faults()) fault_names.emplace_back(fault.name);
  std::vector<std::string> workload_names;
  for (const auto& factory : checker::get_workload_factories())
    workload_names.emplace_back(factory.name);
  app.add_option("--seed", options.scenario.seed, "The first seed");
  CLI::Option* seed_count = app.add_option("--seed-count", options.seed_count, "Seeds to run")
                                ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Seeds to run at a time")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.maximum_failure_count, "Stop after this many failures");
  app.add_option("--plant-bug", options.scenario.planted_bug,
                 "Enable the bug behind is_bug_planted(NAME); seeds are then expected to fail");
  app.add_option("--fault", options.scenario.fault_names, "Inject only these faults")
      ->check(CLI::IsMember(fault_names));
  app.add_option("--workload", options.scenario.workload_names, "Run only these workloads")
      ->check(CLI::IsMember(workload_names));
  app.add_option("--nfs-probability", options.scenario.nfs_probability,
                 "The share of seeds in which most workers use NFS")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--absence-probability", options.scenario.absence_probability,
                 "The share of seeds in which a client is absent for a minute or more")
      ->check(CLI::Range(0.0, 1.0));
  app.add_flag("--coverage", options.prints_coverage, "Print how many seeds reach each rare path");
  app.add_flag("--verbose", options.is_verbose, "Print the log and the history of one seed")
      ->excludes(seed_count);
}

int run_command(int argument_count, char** arguments) {
  CommandOptions options;
  CLI::App app("Runs simulated reelfs clusters under faults and checks what their clients see.");
  define_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);

  RunSummary summary(arguments[0], options);
  if (options.is_verbose) {
    summary.add_report(options.scenario.seed, run_verbose_scenario(options.scenario));
  } else {
    spdlog::set_level(spdlog::level::off);
    run_seeds(options.scenario, options.seed_count, options.job_count,
              [&](uint64_t seed, const auto& report) { return summary.add_report(seed, report); });
  }
  summary.print_totals();
  return summary.has_failures() ? EXIT_FAILURE : EXIT_SUCCESS;
}

}  // namespace
}  // namespace reelfs::simulation

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argument_count, char** arguments) {
  return reelfs::simulation::run_command(argument_count, arguments);
}
