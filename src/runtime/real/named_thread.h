#pragma once

#include <string>
#include <thread>

#include "runtime/event_loop.h"

namespace reelfs {

// Starts a thread whose `name`, truncated to the kernel's limit, appears in top, perf and gdb. At a
// limit on tasks or memory, it logs a warning and returns a thread that is not joinable.
std::thread try_start_named_thread(const std::string& name, Callback body);
// For the threads that a process needs from its start. Exits the process at such a limit.
std::thread start_named_thread(const std::string& name, Callback body);
// Makes the process exit in the same way, and not abort, if a library cannot start a thread.
void install_thread_failure_handler();

}  // namespace reelfs
