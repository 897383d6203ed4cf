// The kernel ignores the reply to a getattr if it has applied another reply or a write since it
// sent the request, and then checks the permissions that it had. So before a getattr reports
// changed permissions, a thread of the daemon opens the node by file handle, and repeats statx
// until the kernel has stored the result. The kernel then ignores the replies to earlier getattrs
// and lookups.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "fuse/nodes/node_table.h"
#include "runtime/future.h"
#include "runtime/semaphore.h"

namespace reelfs::fuse {

struct MountState;

class PermissionRefresher {
 public:
  explicit PermissionRefresher(MountState& state) : state_(state) {}

  // Must precede the reply with `attributes` to a getattr of `thread_id` that may be a permission
  // check of the node `id`. It does not suspend unless the permissions have changed.
  Task<> refresh_if_changed(pid_t thread_id, KernelNodeId id, const Attributes& attributes);
  // The getattrs of such a thread must not wait for a directory's lock, which a caller may hold.
  [[nodiscard]] bool is_refreshing_thread(pid_t thread_id) const;

 private:
  static constexpr size_t kMaximumConcurrentRefreshCount = 16;

  Task<> run_refreshes(KernelNodeId id);
  Task<> run_refresh(KernelNodeId id);

  MountState& state_;
  std::vector<std::shared_ptr<std::atomic<pid_t>>> thread_ids_;
  // Has a key for each running refresh, which can store older permissions than a later request has
  // read. Such requests share the value, which runs next.
  absl::flat_hash_map<KernelNodeId, std::optional<Future<bool>>> queued_refreshes_;
  Semaphore refresh_permits_{kMaximumConcurrentRefreshCount};
};

}  // namespace reelfs::fuse
