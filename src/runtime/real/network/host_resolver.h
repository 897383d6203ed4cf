#pragma once

#include <map>
#include <optional>
#include <string>

#include "runtime/real/network/tcp_socket.h"
#include "runtime/task_scope.h"
#include "runtime/worker_pool.h"

namespace reelfs {

// Resolves host names for one event loop. A lookup outlasts the caller that started it, and its
// answer replaces that of a later lookup which is slow or fails.
class HostResolver {
 public:
  explicit HostResolver(WorkerPool& pool) : pool_(pool) {}

  // `address` is "host:port".
  Task<Result<SocketAddresses>> resolve_name(std::string address);

 private:
  struct Host {
    Result<SocketAddresses> addresses = make_error(ErrorCode::kUnavailable);
    // Set while a lookup runs.
    std::optional<TimePoint> lookup_start_time;
    WaitList lookup_waiters;
  };

  Task<> run_lookup(std::string address, Host& host);

  WorkerPool& pool_;
  std::map<std::string, Host> hosts_;
  TaskScope lookups_;
};

}  // namespace reelfs
