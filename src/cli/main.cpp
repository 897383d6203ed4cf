#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/stacktrace.h>
#include <absl/debugging/symbolize.h>
#include <execinfo.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "cli/command_line.h"
#include "runtime/real/named_thread.h"

// Read by jemalloc. A lane allocates and frees in batches of hundreds of requests, which overflow
// thread caches of the default size. By default, the pages of a freed 8 MiB upload would be
// returned to the kernel at once, and the next upload would fault them in again.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" const char* const malloc_conf =
    "lg_tcache_nslots_mul:3,tcache_nslots_small_min:64,tcache_nslots_small_max:1024,"
    "tcache_gc_incr_bytes:1048576,oversize_threshold:33554432";

namespace {

// Abseil's own unwinder follows frame pointers, so it stops in the C library, which has none.
int unwind_with_tables(void** addresses, int* frame_sizes, int maximum_depth, int /*skip_count*/,
                       const void* /*signal_context*/, int* dropped_count) {
  if (dropped_count != nullptr) *dropped_count = 0;
  if (frame_sizes != nullptr) std::fill_n(frame_sizes, maximum_depth, 0);
  return backtrace(addresses, maximum_depth);
}

void enable_crash_traces(const char* program_path) {
  // The first call loads a library, which a signal handler cannot do safely.
  void* address = nullptr;
  backtrace(&address, 1);
  absl::SetStackUnwinder(unwind_with_tables);
  absl::InitializeSymbolizer(program_path);
  absl::InstallFailureSignalHandler({.use_alternate_stack = false, .call_previous_handler = true});
  // Abseil counts SIGTERM as a failure.
  std::signal(SIGTERM, SIG_DFL);
}

// Otherwise the next files that are opened would receive the log, or be replaced by a daemon.
void open_missing_standard_streams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // NOLINTNEXTLINE(android-cloexec-open): child processes inherit the standard streams.
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDWR);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  open_missing_standard_streams();
  enable_crash_traces(arguments[0]);
  reelfs::install_thread_failure_handler();
  return reelfs::cli::run_command_line(argument_count, arguments);
}
