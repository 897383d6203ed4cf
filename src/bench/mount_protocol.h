// Sessions that make system calls with full paths, each from its own thread, on mounts.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "bench/mount_process.h"
#include "bench/path_table.h"
#include "bench/protocol.h"
#include "bench/system_calls.h"
#include "runtime/process.h"

namespace reelfs::bench {

struct SharedMount {
  // Held while the mount starts.
  std::mutex mutex;
  // Its sessions own it.
  std::weak_ptr<MountProcess> process;
};

// What the sessions of one process share. It must outlive the threads of `process`.
struct MountContext {
  Process& process;
  // See MountProcess::start_mount.
  std::vector<std::string> mount_command;
  // If not empty, sessions use these views of one directory in turn, and nothing is mounted.
  std::vector<std::string> existing_mounts;
  CreateMode create_mode = CreateMode::kExclusive;
  // Each mount has its own user. See ordinary_users.h.
  bool uses_ordinary_users = false;
  PathTable paths;
  // Guards the members below.
  std::mutex daemon_mutex;
  std::map<size_t, SharedMount> mounts;
  std::vector<pid_t> daemon_ids;
};

ConnectorFactory make_mount_connector_factory(MountContext& context);

}  // namespace reelfs::bench
