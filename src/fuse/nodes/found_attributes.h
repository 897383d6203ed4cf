#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <optional>

#include "fuse/caller/system_call.h"
#include "fuse/nodes/node_table.h"
#include "runtime/task.h"

namespace reelfs::fuse {

class Request;

// The kernel follows the lookup of a file with a getattr, for a stat or a permission check. The
// attributes of that lookup were current during the same system call, so they answer it without a
// lease. See journal/performance/getattr-after-lookup.md.
class FoundAttributes {
 public:
  // Must precede the reply to each lookup that has found something other than a directory.
  Task<> record_lookup(Request& request, const Attributes& attributes);
  // Returns nothing unless the last lookup of the file `id` belongs to the call of `request`.
  Task<std::optional<Attributes>> take_attributes(Request& request, KernelNodeId id);

 private:
  struct Lookup {
    pid_t thread_id = 0;
    SystemCall call;
    Attributes attributes;
  };

  absl::flat_hash_map<InodeId, Lookup> lookups_;
};

}  // namespace reelfs::fuse
