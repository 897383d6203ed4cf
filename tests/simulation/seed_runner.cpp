#include "simulation/seed_runner.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "base/check.h"
#include "base/codec.h"

namespace reelfs::simulation {
namespace {

constexpr rlim_t kSeedCpuLimitSeconds = 300;

// The child writes its report and its standard error to files in memory.
struct Child {
  uint64_t seed = 0;
  int report_file = memfd_create("report", 0);
  int error_file = memfd_create("stderr", 0);
};

[[noreturn]] void run_child(const ScenarioOptions& options, const Child& child) {
  const rlimit limit{kSeedCpuLimitSeconds, kSeedCpuLimitSeconds};
  setrlimit(RLIMIT_CPU, &limit);
  dup2(child.error_file, STDERR_FILENO);
  const std::string report = encode_value(run_scenario(options));
  const ssize_t written_count = write(child.report_file, report.data(), report.size());
  std::_Exit(std::cmp_equal(written_count, report.size()) ? EXIT_SUCCESS : EXIT_FAILURE);
}

std::string read_and_close_file(int file) {
  std::string content(lseek(file, 0, SEEK_END), '\0');
  const ssize_t read_count = pread(file, content.data(), content.size(), 0);
  REELFS_CHECK(std::cmp_equal(read_count, content.size()), "cannot read a child's output");
  close(file);
  return content;
}

ScenarioReport collect_report(const Child& child, int wait_status) {
  auto report = decode_value<ScenarioReport>(read_and_close_file(child.report_file));
  const std::string errors = read_and_close_file(child.error_file);
  if (wait_status == 0 && report.has_value()) return std::move(*report);
  return {
      .violations = {fmt::format(
          "the simulation ended with {} {}: {}", WIFSIGNALED(wait_status) ? "signal" : "exit code",
          WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : WEXITSTATUS(wait_status), errors)}};
}

}  // namespace

void run_seeds(ScenarioOptions options, uint64_t seed_count, size_t job_count,
               const ReportHandler& handle_report) {
  std::map<pid_t, Child> children;
  while (seed_count > 0 || !children.empty()) {
    for (; seed_count > 0 && children.size() < job_count; --seed_count, ++options.seed) {
      const Child child{options.seed};
      static_cast<void>(std::fflush(stdout));
      const pid_t process = fork();
      REELFS_CHECK(process >= 0, "fork failed: errno={}", errno);
      if (process == 0) run_child(options, child);
      children.emplace(process, child);
    }
    int wait_status = 0;
    const auto finished = children.extract(wait(&wait_status));
    if (finished.empty()) continue;
    const Child& child = finished.mapped();
    if (!handle_report(child.seed, collect_report(child, wait_status))) seed_count = 0;
  }
}

}  // namespace reelfs::simulation
