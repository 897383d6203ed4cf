// The kernel resolves `..` from its dentry, without a lookup. But it first checks the right to
// search the directory, with a getattr that does not name the next component. So no getattr of a
// path walk succeeds until the kernel has the directory under a parent that it has had during that
// walk.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <vector>

#include "fuse/relocation/directory_path.h"

namespace reelfs::fuse {

struct MountState;
class Request;
class SystemCall;

class ParentVerifier {
 public:
  struct FoundLink {
    DirectoryLink link;
    // Precedes the reply. With an attribute timeout after it, the search may send no getattr.
    KernelTime time;
  };

  explicit ParentVerifier(MountState& state) : state_(state) {}

  // Must precede the reply to a getattr of the directory `id`. It does not suspend while a lease
  // covers the directory's parent. If the dentry cannot be moved, either this function or
  // admit_request fails with kStaleInode.
  Task<Status> verify_parent(Request& request, KernelNodeId id);
  // Called for every `request`, in the kernel's format. Fails if its caller may have reached the
  // node through the `..` of a directory that has left it.
  Status admit_request(const char* request);

  // These two save a second read of a `link` without a lease. True if the caller of the lookup
  // `request`, which has found `link`, will search that directory in the same system call.
  static Task<bool> precedes_unleased_search(Request& request, DirectoryLink link);
  // Follows the reply to that lookup.
  void record_found_link(pid_t thread_id, FoundLink link);
  // Follows the reply to each lookup in the directory `id`, and to each successful getattr of it.
  void record_reply(KernelNodeId id);
  // True if a getattr whose caller may hold a lock waits for a relocation.
  [[nodiscard]] bool has_waiting_lock_holder() const { return waiting_lock_holder_count_ > 0; }
  // True if the kernel is known to have the dentry under the parent that the node table has.
  [[nodiscard]] bool is_dentry_confirmed(KernelNodeId id) const;

  void transfer_state(auto& archive);

 private:
  // Returns how long a getattr of `id` lets the relocation wait for locks. That is short if its
  // caller probably holds one. `getattr_index` is its KernelDirectory::getattr_count.
  Duration select_lock_timeout(pid_t thread_id, const SystemCall& call, KernelNodeId id,
                               uint64_t getattr_index);
  // Returns false if the dentry of `id` may still be under a former parent. Without `lock_timeout`,
  // the caller must hold no lock. The time waited is subtracted from it.
  Task<Result<bool>> move_dentry(Request& request, KernelNodeId id,
                                 std::optional<Duration>& lock_timeout);

  MountState& state_;
  // Both are indexed by thread id, and concern the thread's next request.
  absl::flat_hash_map<pid_t, FoundLink> found_links_;
  absl::flat_hash_map<pid_t, std::vector<KernelNodeId>> former_parents_;
  // Threads that repeat a call, each with the directory whose getattr has failed.
  absl::flat_hash_set<std::pair<pid_t, KernelNodeId>> expected_retries_;
  size_t waiting_lock_holder_count_ = 0;
};

}  // namespace reelfs::fuse
