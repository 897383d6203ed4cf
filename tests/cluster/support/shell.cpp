#include "cluster/support/shell.h"

#include <absl/strings/str_replace.h>
#include <sys/wait.h>

#include <cstdio>

#include "base/check.h"

namespace reelfs::cluster_test {
namespace {

// Ends a script that hangs.
constexpr int kScriptTimeoutSeconds = 300;

std::string quote_for_shell(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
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
  ShellResult result;
  for (int character = fgetc(pipe); character != EOF; character = fgetc(pipe)) {
    result.output.push_back(static_cast<char>(character));
  }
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
