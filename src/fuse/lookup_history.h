// The kernel looks up the names of a rename or an rmdir first, and then acts on what it has found.
// That is wrong if another client changes a name in between:
// - If both names of a rename give one node, it returns success and sends no request, so two
//   callers win the same rename.
// - After a success it marks the directory that it found as dead, although the cluster may have
//   deleted another one. Every later call in that directory then fails with ENOENT.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <optional>

#include "fuse/node_table.h"
#include "runtime/task.h"

namespace reelfs::fuse {

// The last successful lookup of each thread.
class LookupHistory {
 public:
  // Returns true if the reply must carry a node of its own, which nothing else refers to.
  Task<bool> record_lookup(pid_t thread_id, const KernelName& name, const Attributes& attributes);
  // Ends the thread's call. Returns the directory that the kernel will mark as dead if the call
  // deletes `name`, unless its node is one of its own.
  std::optional<InodeId> take_directory(pid_t thread_id, const KernelName& name);
  // The thread's call gets ESTALE, and the kernel repeats it once. That attempt finds `name` as a
  // node of its own, so it needs no condition.
  void expect_retry(pid_t thread_id, const KernelName& name);
  void record_failed_lookup(pid_t thread_id) { retries_.erase(thread_id); }

 private:
  struct Lookup {
    KernelName name;
    InodeId inode;
    // What the last lookup of another name found. The kernel may look a destination up twice.
    InodeId previous_inode;
    bool is_directory = false;
  };
  struct Retry {
    KernelName name;
    // The kernel revalidates its entry, and then looks the name up anew. A rename can have that
    // name twice.
    int remaining_lookup_count = 4;
  };

  [[nodiscard]] const Lookup* find_lookup(pid_t thread_id) const;
  bool take_retry_lookup(pid_t thread_id, const KernelName& name);

  // Two generations bound the memory that exited threads occupy.
  absl::flat_hash_map<pid_t, Lookup> current_lookups_;
  absl::flat_hash_map<pid_t, Lookup> older_lookups_;
  absl::flat_hash_map<pid_t, Retry> retries_;
};

}  // namespace reelfs::fuse
