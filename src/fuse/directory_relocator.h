// Moves the kernel's dentry of a directory to where the cluster has it. No notification does that,
// so a thread of the daemon looks the new path up. That moves the dentry only if the kernel's
// rename lock and the old parent's lock are free. Otherwise the thread renames the old path to the
// new one, which waits for those locks, and the mount answers that rename without the cluster.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "base/result.h"
#include "fuse/node_table.h"
#include "runtime/future.h"

namespace reelfs::fuse {

struct MountState;
class Request;

enum class RelocationOutcome : uint8_t {
  kRelocated,
  // The mount point has been detached, or another mount covers the path.
  kUnreachable,
  kFailed,
};

class DirectoryRelocator {
 public:
  explicit DirectoryRelocator(MountState& state) : state_(state) {}

  // Relocates the directory `inode` and its ancestors. It trusts the names in the node table, and
  // asks the cluster, with `credentials`, if they do not lead to `inode`. So no lookup has to
  // precede it. It may need any lock of the kernel: a request must use wait_for_outcome.
  Future<RelocationOutcome> relocate_directory(InodeId inode, Credentials credentials);
  // Moves the node into its expected parent under a temporary name. That is possible during a
  // lookup of its real name, whose reply then renames it without a lock.
  Task<RelocationOutcome> move_to_parent(KernelNodeId id, Credentials credentials);
  // Waits within a request. Returns kFailed after a timeout, or if the caller `may_hold_lock` and
  // all threads seem to wait for it.
  Task<RelocationOutcome> wait_for_outcome(Future<RelocationOutcome> outcome, bool may_hold_lock);

  // The lookups and renames of such a thread must be passed to the next two functions.
  [[nodiscard]] bool is_walking_thread(pid_t thread_id) const;
  static Task<Status> serve_lookup(Request& request, KernelName name);
  static Task<Status> serve_rename(Request& request, KernelName source, KernelName destination);

 private:
  struct Walk;
  struct Relocation {
    Future<RelocationOutcome> outcome;
    // The current walk may have started before the latest call of relocate_directory.
    bool needs_another_walk = false;
  };

  Task<> run_relocation(InodeId inode, Credentials credentials);
  Task<RelocationOutcome> walk_until_relocated(InodeId inode, const Credentials& credentials);
  Task<> run_move_to_parent(std::shared_ptr<Walk> walk, Future<RelocationOutcome> outcome);
  Task<bool> rename_to_expected_parent(KernelNodeId id, const Credentials& credentials);
  // Returns 0 or an errno.
  Task<int> run_walk(std::shared_ptr<Walk> walk);
  [[nodiscard]] std::shared_ptr<Walk> find_walk(pid_t thread_id) const;
  [[nodiscard]] bool may_be_deadlocked() const;

  MountState& state_;
  absl::flat_hash_map<InodeId, Relocation> relocations_;
  std::vector<std::shared_ptr<Walk>> walks_;
  size_t waiting_request_count_ = 0;
};

}  // namespace reelfs::fuse
