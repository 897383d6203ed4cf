#include "cluster/support/shell.h"

#include <absl/strings/str_replace.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>

#include "base/check.h"

namespace reelfs::cluster_test {
namespace {

// Ends a script that hangs.
constexpr int kScriptTimeoutSeconds = 300;
// Precedes the timeout, so that the script's processes still exist.
constexpr std::chrono::seconds kStackReportDelay{kScriptTimeoutSeconds - 10};

std::string quote_for_shell(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

// Reads until the end of the pipe. A script that is about to time out gets a report of its stacks.
std::string read_script_output(int descriptor) {
  auto report_time = std::chrono::steady_clock::now() + kStackReportDelay;
  std::string output;
  std::array<char, 4096> buffer{};
  while (true) {
    if (std::chrono::steady_clock::now() >= report_time) {
      report_time = std::chrono::steady_clock::time_point::max();
      output += run_shell("/", "\"$SOURCE_DIRECTORY/tests/cluster/print-stacks\"").output;
    }
    pollfd request{.fd = descriptor, .events = POLLIN};
    if (poll(&request, 1, /*timeout=*/1000) <= 0) continue;
    const ssize_t size = read(descriptor, buffer.data(), buffer.size());
    if (size == 0) return output;
    REELFS_CHECK(size > 0, "cannot read the output of a script: errno={}", errno);
    output.append(buffer.data(), size);
  }
}

}  // namespace

ShellResult run_shell(const std::filesystem::path& directory, const std::string& script) {
  const std::string command = fmt::format(
      "cd {} && ASAN_OPTIONS=log_path=$PWD/sanitizer TSAN_OPTIONS=log_path=$PWD/sanitizer "
      "PATH={}:$PATH SOURCE_DIRECTORY={} timeout {} bash -euo pipefail -c {} 2>&1 "
      "</dev/null",
      quote_for_shell(directory),
      quote_for_shell(std::filesystem::path(REELFS_EXECUTABLE).parent_path()),
      quote_for_shell(REELFS_SOURCE_DIRECTORY), kScriptTimeoutSeconds, quote_for_shell(script));
  FILE* const pipe = popen(command.c_str(), "re");
  REELFS_CHECK(pipe != nullptr, "cannot run {}", command);
  ShellResult result{.output = read_script_output(fileno(pipe))};
  const int status = pclose(pipe);
  result.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  return result;
}

testing::AssertionResult has_outcome(const ShellResult& result, int exit_code,
                                     std::string_view text) {
  if (result.exit_code == exit_code && result.output.find(text) != std::string::npos) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure()
         << fmt::format("expected exit code {} and the text \"{}\", got {} and:\n{}", exit_code,
                        text, result.exit_code, result.output);
}

}  // namespace reelfs::cluster_test
