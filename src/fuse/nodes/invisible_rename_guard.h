// If another client makes a rename between the kernel's lookups of its two names, both give one
// node, and the kernel reports success without a request. The lookups of callers that are not
// visible in /proc cannot be attributed to system calls. So any of them gets an alias for an inode
// that another has just found under a name that it no longer has. The kernel then sends the rename,
// which fails.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/result.h"
#include "fuse/nodes/node_table.h"
#include "protocol/namespace_operations.h"
#include "runtime/task.h"

namespace reelfs::fuse {

class Request;

class InvisibleRenameGuard {
 public:
  // Returns true if the reply to the lookup `request`, which arrived at `start_time`, must carry an
  // alias.
  Task<bool> record_lookup(const Request& request, const KernelName& name, Attributes attributes,
                           TimePoint start_time);
  // Called for every request, in the kernel's format.
  void record_request(const char* request);
  // Precedes an open. An alias has its own page cache, so this makes the kernel repeat the lookup.
  static Task<Status> refuse_alias(const Request& request, KernelNodeId node);

  void transfer_state(auto& archive);

 private:
  struct FoundName {
    KernelName name;
    EntryName entry;
    Credentials credentials;
    TimePoint time;
  };

  void prune_records();

  absl::flat_hash_map<InodeId, std::vector<FoundName>> found_names_;
  // When a rename or an unlink last held a directory's lock. No other rename held it at that time.
  absl::flat_hash_map<KernelNodeId, TimePoint> lock_times_;
  size_t record_count_after_pruning_ = 0;
};

}  // namespace reelfs::fuse
