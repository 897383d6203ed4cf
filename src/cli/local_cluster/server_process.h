// The detached `reelfs server` processes of a local cluster.
#pragma once

#include "cli/local_cluster/node_records.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::cli {

// Starts the server in a session of its own, with its output appended to the log file.
Result<pid_t> spawn_server(const NodeRecord& node);
// True if `node.pid` is a server with the node's config file, and not a later user of that number.
[[nodiscard]] bool is_server_running(const NodeRecord& node);
// Returns a pidfd, or no descriptor if the process does not exist.
[[nodiscard]] FileDescriptor open_process(pid_t pid);
// Unlike is_server_running, also waits for an exiting process to close its sockets and files.
[[nodiscard]] bool has_process_ended(const FileDescriptor& process);
// For a server that this process spawned. Fails with the end of the log if the server has exited.
Status check_spawned_server(const NodeRecord& node);
[[nodiscard]] bool is_accepting_connections(const std::string& address);

}  // namespace reelfs::cli
