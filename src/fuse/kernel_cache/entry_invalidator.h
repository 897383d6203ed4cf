// Ends entry timeouts with open_by_handle_at, which expires the dentry of its node. Unlike
// FUSE_NOTIFY_INVAL_ENTRY, that needs no directory lock, finds a dentry that has been renamed, and
// detaches no mounts on any kernel.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "fuse/nodes/node_table.h"
#include "runtime/semaphore.h"
#include "runtime/task.h"

namespace reelfs::fuse {

struct MountState;

class EntryInvalidator {
 public:
  explicit EntryInvalidator(MountState& state) : state_(state) {}

  // Returns false if one of `ids` may still have an entry timeout.
  Task<bool> invalidate_entries(std::string mount_path, std::vector<KernelNodeId> ids);
  // The requests of that thread must be answered at once, its lookups with ENOENT.
  [[nodiscard]] pid_t get_thread_id() const { return *thread_id_; }

 private:
  // The calls that wait for a running one share a thread.
  struct Batch {
    absl::flat_hash_set<KernelNodeId> ids;
    std::optional<int> error_number;
  };

  Task<int> run_batch(std::string mount_path, absl::flat_hash_set<KernelNodeId> ids);

  MountState& state_;
  const std::shared_ptr<std::atomic<pid_t>> thread_id_ = std::make_shared<std::atomic<pid_t>>(-1);
  std::shared_ptr<Batch> next_batch_ = std::make_shared<Batch>();
  Semaphore call_permits_{1};
};

}  // namespace reelfs::fuse
