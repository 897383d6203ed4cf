#pragma once

namespace reelfs::cli {

// Runs one command. Returns 0 for success, 1 for a failure and 2 for a usage error.
int run_command_line(int argument_count, const char* const* arguments);

}  // namespace reelfs::cli
