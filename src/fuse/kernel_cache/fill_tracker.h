// Decides which timeouts the kernel gets, and when they must be invalidated. It performs no I/O.
//
// The kernel starts a timeout when the receiving thread runs, which can be arbitrarily late. So
// only a fill gets one: a reply to a thread of the daemon, whose return can be observed. The kernel
// uses a name without a request only while both its entry timeout and the attribute timeout of its
// parent run. One fill starts at most one of those two, and only while all earlier timeouts are
// known to end within their leases. So after the lease, every walk sends a getattr of a directory,
// which waits until a late fill has been invalidated. See journal/design/kernel-cache.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "fuse/nodes/node_table.h"
#include "protocol/lease_operations.h"

namespace reelfs::fuse {

struct ClockReading {
  // Of the clock that measures leases.
  TimePoint lease_time;
  // Of the clock that measures the kernel's timeouts. It stops during a suspend.
  TimePoint kernel_time;
};

struct Fill {
  KernelNodeId node;
  // The keys that cover the node's name and its attributes. An absent key means no timeout.
  std::optional<LeaseKey> entry_key;
  std::optional<LeaseKey> attribute_key;
  TimePoint lease_expiry;
  // Covers the node's permissions, and also ends the entry timeout. Without a lookup, chmod and
  // getxattr use the owner and the ACL that the kernel has, however old.
  std::optional<LeaseKey> permission_key;
  // Further keys that end the attribute timeout.
  std::vector<LeaseKey> path_keys;
  // Also ends the entry timeout. The names in one directory share it.
  std::optional<LeaseKey> search_key;
};

using InvalidationId = StrongId<struct InvalidationIdTag, uint64_t>;

// The nodes whose timeouts the caller must end in the kernel.
struct Invalidation {
  InvalidationId id;
  std::vector<KernelNodeId> entry_nodes;
  std::vector<KernelNodeId> attribute_nodes;
};

class FillTracker {
 public:
  // A fill that returns later than this is invalidated.
  static constexpr Duration kMaximumFillDuration = 50ms;
  // The supervisor has about this long to invalidate the attributes of a late fill.
  static constexpr Duration kMinimumRemainingLease = kLeaseDuration / 2;

  // Returns the timeout for the reply. Unless that is 0, end_fill must follow, once the kernel has
  // applied or discarded the reply.
  Duration begin_fill(Fill fill, ClockReading now);
  void end_fill(ClockReading now);
  void revoke_keys(std::span<const LeaseKey> keys, ClockReading now);
  // Must be called before the two queries below are repeated.
  void advance_time(ClockReading now);

  // True if a getattr of a directory that has arrived before `now` must not be answered yet.
  [[nodiscard]] bool has_barrier(ClockReading now) const;
  // True if the kernel has no timeout under the keys that were revoked before get_last_id returned
  // `id`.
  [[nodiscard]] bool has_completed(InvalidationId id) const;
  // Those of the timeouts of the fills that have returned in time.
  [[nodiscard]] std::vector<LeaseKey> list_keys() const;
  [[nodiscard]] InvalidationId get_last_id() const { return last_id_; }

  // Must be called after each of the four functions that take a ClockReading and are not const.
  std::vector<Invalidation> take_invalidations() { return std::exchange(new_invalidations_, {}); }
  // Without this call, an invalidation is complete when its timeouts have ended.
  void finish_invalidation(InvalidationId id) { pending_invalidations_.erase(id); }

 private:
  // Bounds a set of timeouts.
  struct TimeoutBounds {
    void include_bounds(const TimeoutBounds& other);
    [[nodiscard]] bool outlasts_lease(ClockReading now) const {
      return deadline - now.kernel_time > lease_expiry - now.lease_time;
    }

    // The latest end, as a ClockReading::kernel_time.
    TimePoint deadline = TimePoint::min();
    // The earliest one.
    TimePoint lease_expiry = TimePoint::max();
  };

  struct Timeout {
    KernelNodeId node;
    bool is_entry = false;
    TimeoutBounds bounds;
  };
  using Timeouts = std::vector<Timeout>;

  struct RunningFill {
    Fill fill;
    TimePoint start_time;
    Duration timeout;
    // Set if one of its keys has been revoked.
    std::optional<InvalidationId> invalidation_id;
  };

  InvalidationId allocate_id() { return last_id_ = last_id_.get_next(); }
  void start_invalidation(InvalidationId id, const Timeouts& timeouts, ClockReading now);
  void erase_ended_timeouts(ClockReading now);

  std::optional<RunningFill> running_;
  // Of the fills that have returned in time.
  absl::flat_hash_map<LeaseKey, Timeouts> timeouts_;
  // The bounds of timeouts_, by lease expiry.
  absl::btree_map<TimePoint, TimeoutBounds> bounds_by_lease_;
  absl::btree_map<InvalidationId, TimeoutBounds> pending_invalidations_;
  std::vector<Invalidation> new_invalidations_;
  InvalidationId last_id_;
};

}  // namespace reelfs::fuse
