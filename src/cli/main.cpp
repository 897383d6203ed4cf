#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>

#include <csignal>

#include "cli/command_line.h"

int main(int argument_count, char** arguments) {
  absl::InitializeSymbolizer(arguments[0]);
  absl::InstallFailureSignalHandler({.use_alternate_stack = false, .call_previous_handler = true});
  // Abseil counts SIGTERM as a failure.
  std::signal(SIGTERM, SIG_DFL);
  return reelfs::cli::run_command_line(argument_count, arguments);
}
