#pragma once

#include <functional>

#include "base/result.h"

namespace reelfs::fuse {

// The body of a daemon. It calls `report_ready` once it serves, and returns when it has finished.
using DaemonFunction = std::function<Status(const std::function<void()>& report_ready)>;

// Runs `function` in a detached child process. Returns when that reports that it is ready, or the
// error with which it failed before. The caller must have only one thread.
Status start_daemon(const DaemonFunction& function);

// Makes the default logger also write to syslog.
void add_syslog_sink();

}  // namespace reelfs::fuse
