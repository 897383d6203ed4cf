#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <string>

namespace reelfs::cluster_test {

struct ShellResult {
  int exit_code = 0;
  // Standard output and standard error.
  std::string output;
};

// Runs `script` with bash -euo pipefail in `directory`, with the reelfs under test first in PATH.
// Sanitizer reports, also those of daemons, go to the files sanitizer.PID in `directory`.
ShellResult run_shell(const std::filesystem::path& directory, const std::string& script);

// Succeeds if `result` has `exit_code`, and its output contains `text`.
testing::AssertionResult has_outcome(const ShellResult& result, int exit_code,
                                     std::string_view text);

}  // namespace reelfs::cluster_test
