// Decides which attributes the kernel caches; cache_barrier.h has the rules.
// - Those of a directory, and of a file whose name is cached, last until their recall.
// - A directory's permissions stay leased while its times change. It is then cached with old times,
//   but only while no thread can be in a stat.
// - Those of another file last for the call that has looked it up. Each later lookup invalidates
//   them if they have changed, which also makes the kernel ignore delayed replies.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>

#include "fuse/node_table.h"
#include "fuse/stat_callers.h"

namespace reelfs::fuse {

struct MountState;
class Request;

// Counts the lookups that AttributeCache has validated.
using ValidationCount = StrongId<struct ValidationCountTag, uint64_t>;

// What the caches have decided for a lookup.
struct LookupValidation {
  ValidationCount count;
  bool permits_attribute_caching = false;
  bool permits_name_caching = false;
  bool needs_every_getattr = false;
};

class AttributeCache {
 public:
  AttributeCache(MountState& state, WorkerPool& inspection_pool)
      : state_(state), stat_callers_(inspection_pool) {}

  [[nodiscard]] ValidationCount get_validation_count() const { return validation_count_; }

  // Must precede the reply to a lookup that has found `attributes`, and may replace them with newer
  // ones. `start_count` is from before they were read.
  Task<> validate_lookup(Request& request, KernelNodeId parent, Attributes& attributes,
                         ValidationCount start_count);
  // Invalidates what `call` must not use after its getattr of the directory `id`.
  Task<> prepare_walk(const Request& request, KernelNodeId id, const SystemCall& call);

  // Each must directly precede the reply that carries `attributes` for the node `id`, and returns
  // their timeout.
  Duration record_entry_reply(const Request& request, KernelNodeId id,
                              const Attributes& attributes);
  Duration record_getattr_reply(const Request& request, KernelNodeId id,
                                const Attributes& attributes);

  // Ends the caching of the node until the kernel forgets it. That must precede the reply to an
  // open: an O_PATH open or a bind mount of /proc/PID/fd/N sends no request, and outlasts the
  // handle.
  void mark_opened(KernelNodeId id);
  // Like mark_opened, for a node to which a call may keep a reference without a FUSE handle.
  void disable_caching(KernelNodeId id);
  // Like disable_caching, and watches a directory for moves.
  void mark_referenced(const Request& request, KernelNodeId id);
  void invalidate_node(KernelNodeId id);
  void invalidate_directories();
  void forget_node(KernelNodeId id);

 private:
  static constexpr size_t kValidationSlotCount = 256;

  // An invalidation for which the kernel had no inode. It has evicted the node, or will create it
  // when the caller of a lookup is next scheduled.
  struct PendingInvalidation {
    KernelNodeId node;
    pid_t thread_id = 0;
  };

  [[nodiscard]] bool is_cacheable(const Request& request, KernelNodeId id,
                                  const Attributes& attributes) const;
  [[nodiscard]] bool may_cache_old_times(const Request& request, KernelNodeId id,
                                         const Attributes& attributes) const;
  Task<> finish_invalidations();

  MountState& state_;
  StatCallers stat_callers_;
  absl::flat_hash_set<KernelNodeId> cached_directories_;
  absl::flat_hash_set<KernelNodeId> directories_with_old_times_;
  std::deque<PendingInvalidation> pending_invalidations_;
  uint64_t finished_invalidation_count_ = 0;
  ValidationCount validation_count_;
  // The last validation of any inode, by its hash.
  std::array<ValidationCount, kValidationSlotCount> last_validations_;
};

}  // namespace reelfs::fuse
