// The kernel follows a lookup with a getattr, for its permission check or for a stat, unless the
// reply has an attribute timeout. No lease can cover such a timeout, because it starts whenever the
// caller is next scheduled. It is safe because of these rules, which need no clock:
// 1. Entry timeouts are zero, so a call looks up each node that it enters. That lookup invalidates
//    cached attributes that have changed, which also makes the kernel ignore delayed replies.
// 2. A node that a call can reach without a lookup is not cached: the root, a node that was opened,
//    and a node that may be a working directory or have an O_PATH descriptor.
// 3. So each path walk starts with a getattr. That checks the ancestors, which ".." reaches.
#pragma once

#include <array>

#include "fuse/node_table.h"
#include "fuse/system_call.h"
#include "runtime/task.h"

namespace reelfs::fuse {

struct MountState;
class Request;

// What AttributeCache::validate_lookup has decided for a request.
struct LookupValidation {
  ValidationCount count;
  bool permits_caching = false;
  bool may_keep_reference = false;
};

class AttributeCache {
 public:
  explicit AttributeCache(MountState& state) : state_(state) {}

  [[nodiscard]] ValidationCount get_validation_count() const { return validation_count_; }

  // Must precede the reply to a lookup that has found `attributes`, and may replace them with newer
  // ones. `start_count` is from before they were read.
  Task<> validate_lookup(Request& request, Attributes& attributes, ValidationCount start_count);
  // Must directly precede a reply that carries `attributes` for the node `id`. Returns its
  // attribute timeout in seconds.
  double record_entry_reply(const Request& request, KernelNodeId id, const Attributes& attributes);
  // Must precede the reply to a getattr of the directory `id`.
  void validate_ancestors(const Request& request, KernelNodeId id, const SystemCall& call);

  // Must precede the reply to an open. Ends the caching of the node until the kernel forgets it: an
  // O_PATH open or a bind mount of /proc/PID/fd/N sends no request, and outlasts the handle.
  void mark_opened(KernelNodeId id);
  // Ends the caching of the node until the kernel forgets it, and watches a directory for moves.
  void mark_referenced(const Request& request, KernelNodeId id);

 private:
  static constexpr size_t kValidationSlotCount = 256;

  // Returns false if the kernel does not have a node whose attributes may be cached.
  bool invalidate_node(KernelNodeId id);

  MountState& state_;
  ValidationCount validation_count_;
  // The last validation of any inode, by its hash.
  std::array<ValidationCount, kValidationSlotCount> last_validations_;
};

}  // namespace reelfs::fuse
