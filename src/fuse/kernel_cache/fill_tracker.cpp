#include "fuse/kernel_cache/fill_tracker.h"

#include <algorithm>

#include "base/check.h"
#include "runtime/test_hooks.h"

namespace reelfs::fuse {
namespace {

// The kernel rounds a timeout up by less than two ticks, which have 10 ms at most.
constexpr Duration kTimeoutRounding = 20ms;
// ClockReading::kernel_time can lag by a few ticks.
constexpr Duration kClockLag = 30ms;
constexpr Duration kLeaseMargin = FillTracker::kMaximumFillDuration + kTimeoutRounding + kClockLag;

}  // namespace

void FillTracker::TimeoutBounds::include_bounds(const TimeoutBounds& other) {
  deadline = std::max(deadline, other.deadline);
  lease_expiry = std::min(lease_expiry, other.lease_expiry);
}

Duration FillTracker::begin_fill(Fill fill, ClockReading now) {
  REELFS_CHECK(!running_, "the fill of node {} began before the previous one ended", fill.node);
  advance_time(now);
  if (fill.lease_expiry < now.lease_time + kMinimumRemainingLease) return {};
  const bool has_late_timeout = std::ranges::any_of(
      pending_invalidations_, [&](const auto& entry) { return entry.second.outlasts_lease(now); });
  if (has_late_timeout && !is_bug_planted("kernel_cache.fill_follows_late_fill")) return {};
  const Duration timeout = fill.lease_expiry - now.lease_time - kLeaseMargin;
  running_ = {std::move(fill), now.lease_time, timeout};
  return timeout;
}

void FillTracker::end_fill(ClockReading now) {
  REELFS_CHECK(running_.has_value(), "end_fill was called without a running fill");
  const auto [fill, start_time, timeout, invalidation_id] = *std::exchange(running_, std::nullopt);
  const TimeoutBounds bounds{now.kernel_time + timeout + kTimeoutRounding, fill.lease_expiry};
  const bool is_late = now.lease_time - start_time > kMaximumFillDuration;
  if (is_late && is_bug_planted("kernel_cache.late_fill_is_kept")) return;
  const bool is_kept = !is_late && !invalidation_id;
  Timeouts revoked;
  const auto add_timeout = [&](const std::optional<LeaseKey>& key, const Timeout& added) {
    if (key) (is_kept ? timeouts_[*key] : revoked).push_back(added);
  };
  add_timeout(fill.entry_key, {fill.node, /*is_entry=*/true, bounds});
  add_timeout(fill.attribute_key, {fill.node, /*is_entry=*/false, bounds});
  if (is_kept) {
    add_timeout(fill.permission_key, {fill.node, /*is_entry=*/true, bounds});
    add_timeout(fill.search_key, {fill.node, /*is_entry=*/true, bounds});
    for (const LeaseKey& key : fill.path_keys)
      add_timeout(key, {fill.node, /*is_entry=*/false, bounds});
    bounds_by_lease_[fill.lease_expiry].include_bounds(bounds);
  } else {
    start_invalidation(invalidation_id ? *invalidation_id : allocate_id(), revoked, now);
  }
}

void FillTracker::revoke_keys(std::span<const LeaseKey> keys, ClockReading now) {
  Timeouts revoked;
  for (const LeaseKey& key : keys) {
    if (const auto entry = timeouts_.extract(key))
      revoked.insert(revoked.end(), entry.mapped().begin(), entry.mapped().end());
    // The kernel can apply that reply after any invalidation that is sent now.
    if (running_ && !running_->invalidation_id &&
        (running_->fill.entry_key == key || running_->fill.attribute_key == key ||
         running_->fill.permission_key == key || running_->fill.search_key == key ||
         std::ranges::count(running_->fill.path_keys, key) > 0) &&
        !is_bug_planted("kernel_cache.recall_ignores_running_fill")) {
      running_->invalidation_id = allocate_id();
    }
  }
  if (!revoked.empty()) start_invalidation(allocate_id(), revoked, now);
}

void FillTracker::advance_time(ClockReading now) {
  erase_ended_timeouts(now);
  const bool has_clock_stopped = std::ranges::any_of(
      bounds_by_lease_, [&](const auto& entry) { return entry.second.outlasts_lease(now); });
  if (!has_clock_stopped || is_bug_planted("kernel_cache.suspend_is_ignored")) return;
  revoke_keys(list_keys(), now);
  bounds_by_lease_.clear();
}

std::vector<LeaseKey> FillTracker::list_keys() const {
  std::vector<LeaseKey> keys;
  keys.reserve(timeouts_.size());
  for (const auto& [key, timeouts] : timeouts_) keys.push_back(key);
  return keys;
}

bool FillTracker::has_barrier(ClockReading now) const {
  if (running_ && running_->fill.lease_expiry <= now.lease_time &&
      !is_bug_planted("kernel_cache.no_barrier_for_running_fill")) {
    return true;
  }
  return std::ranges::any_of(pending_invalidations_, [&](const auto& entry) {
    return entry.second.lease_expiry <= now.lease_time &&
           !is_bug_planted("kernel_cache.no_barrier_for_invalidation");
  });
}

bool FillTracker::has_completed(InvalidationId id) const {
  if (running_ && running_->invalidation_id && *running_->invalidation_id <= id &&
      !is_bug_planted("kernel_cache.acknowledgment_precedes_fill")) {
    return false;
  }
  return pending_invalidations_.empty() || pending_invalidations_.begin()->first > id ||
         is_bug_planted("kernel_cache.acknowledgment_precedes_invalidation");
}

void FillTracker::start_invalidation(InvalidationId id, const Timeouts& timeouts,
                                     ClockReading now) {
  Invalidation invalidation{id};
  for (const Timeout& timeout : timeouts) {
    if (timeout.bounds.deadline <= now.kernel_time) continue;
    pending_invalidations_[id].include_bounds(timeout.bounds);
    (timeout.is_entry ? invalidation.entry_nodes : invalidation.attribute_nodes)
        .push_back(timeout.node);
  }
  if (pending_invalidations_.contains(id)) new_invalidations_.push_back(std::move(invalidation));
}

void FillTracker::erase_ended_timeouts(ClockReading now) {
  const auto has_ended = [&](const auto& entry) {
    return entry.second.deadline <= now.kernel_time;
  };
  absl::erase_if(pending_invalidations_, has_ended);
  if (absl::erase_if(bounds_by_lease_, has_ended) == 0) return;
  for (auto& [key, timeouts] : timeouts_) {
    std::erase_if(timeouts, [&](const Timeout& timeout) {
      return timeout.bounds.deadline <= now.kernel_time;
    });
  }
  absl::erase_if(timeouts_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace reelfs::fuse
