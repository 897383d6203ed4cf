// Sessions that make system calls with full paths, each from its own thread on its own mount.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "bench/path_table.h"
#include "bench/protocol.h"
#include "runtime/process.h"

namespace reelfs::bench {

// What the sessions of one process share. It must outlive the threads of `process`.
struct MountContext {
  Process& process;
  // See MountProcess::start_mount.
  std::vector<std::string> mount_command;
  PathTable paths;
  std::mutex daemon_mutex;
  std::vector<pid_t> daemon_ids;
};

ConnectorFactory make_mount_connector_factory(MountContext& context);

}  // namespace reelfs::bench
