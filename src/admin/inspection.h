// What the clients of a cluster hold and do: sessions, locks, hot directories and busy clients.
#pragma once

#include <string>
#include <vector>

#include "admin/cluster_connection.h"
#include "metadata/session/messages.h"
#include "protocol/lock_operations.h"
#include "server/node_activity.h"

namespace reelfs::admin {

using metadata::session::SessionSummary;

struct LockSummary {
  InodeId inode;
  std::string path;
  FileLock lock;
  // Empty if the session has ended and the lock is about to be released.
  std::string client_name;
};

struct NamedRate {
  std::string name;
  double requests_per_second = 0;
};

struct ClusterActivity {
  // A monotonic time of the collecting process.
  TimePoint time;
  // The nodes that answered.
  std::map<NodeId, server::NodeActivity> nodes;
  size_t silent_node_count = 0;
  // The busiest first.
  std::vector<NamedRate> directories;
  std::vector<NamedRate> clients;
};

class PathResolver;

// Ordered by id.
Task<Result<std::vector<SessionSummary>>> list_sessions(ClusterConnection& connection);
// Ends `session`, which releases its locks and makes its handles fail. Returns what it was, or
// kNotFound.
Task<Result<SessionSummary>> evict_session(ClusterConnection& connection, SessionId session);
// Ordered by inode.
Task<Result<std::vector<LockSummary>>> list_locks(ClusterConnection& connection);
// Asks every node. Returns at most `row_limit` directories and as many clients.
Task<ClusterActivity> collect_activity(ClusterConnection& connection, PathResolver& paths,
                                       size_t row_limit);

// Returns a name such as "lookup" for the method of a file system operation.
[[nodiscard]] std::string get_operation_name(MethodId method);
// Each result ends with a newline. The text forms escape control characters.
[[nodiscard]] std::string format_sessions_text(const std::vector<SessionSummary>& sessions);
[[nodiscard]] std::string format_sessions_json(const std::vector<SessionSummary>& sessions);
[[nodiscard]] std::string format_locks_text(const std::vector<LockSummary>& locks);
[[nodiscard]] std::string format_locks_json(const std::vector<LockSummary>& locks);
[[nodiscard]] std::string format_activity_text(const ClusterActivity& activity);
[[nodiscard]] std::string format_activity_json(const ClusterActivity& activity);

}  // namespace reelfs::admin
