#include "fuse/kernel_cache/refill_scheduler.h"

#include <ctime>

#include "fuse/mount_state.h"

namespace reelfs::fuse {
namespace {

// The longest timeout that FillTracker grants.
constexpr Duration kRefillPeriod = kLeaseDuration - 2 * FillTracker::kMaximumFillDuration;
constexpr Duration kMaximumLeadTime = kRefillPeriod / 4;

// The kernel rounds a timeout up by less than two ticks.
Duration get_timeout_rounding() {
  timespec tick = {};
  clock_getres(CLOCK_MONOTONIC_COARSE, &tick);
  return 2 * std::chrono::nanoseconds(tick.tv_nsec);
}

}  // namespace

void RefillScheduler::record_lookup(KernelNodeId directory) {
  scores_.record_lookup(directory);
  if (!std::exchange(is_running_, true)) tasks_.spawn_task(run_periods());
}

Duration RefillScheduler::limit_timeout(Duration timeout) const {
  const TimePoint now = get_loop().get_time();
  return now < timeout_end_ ? std::min(timeout, timeout_end_ - now) : timeout;
}

Task<> RefillScheduler::run_periods() {
  const Duration rounding = get_timeout_rounding();
  Duration renewal_duration{};
  for (TimePoint period_end = get_loop().get_time() + kRefillPeriod; !scores_.is_empty();) {
    // The renewal must be complete when the timeouts end, because each walk is uncached from then
    // until the refill. It shortens the next period by as much as it begins early.
    const TimePoint refill_time = period_end + rounding;
    const Duration lead_time = std::clamp(2 * renewal_duration, rounding, kMaximumLeadTime);
    co_await sleep_for(refill_time - lead_time - get_loop().get_time());
    const TimePoint start_time = get_loop().get_time();
    period_end = start_time + kRefillPeriod;
    std::vector<KernelNodeId> directories = scores_.end_period();
    const std::shared_ptr<client::Session> session = state_.sessions.find_current_session();
    if (directories.empty() || !session) continue;
    output_paths_.prepare_refill(directories);
    // A lease in use has as little as half of its duration left.
    co_await session->get_cache().get_lease().renew_early(kRefillPeriod / 2);
    renewal_duration = std::max(get_loop().get_time() - start_time, renewal_duration * 3 / 4);
    co_await sleep_for(refill_time - get_loop().get_time());
    timeout_end_ = period_end;
    state_.kernel_cache.request_fill(kRootNode);
    for (const KernelNodeId id : directories) state_.kernel_cache.request_fill(id);
  }
  is_running_ = false;
}

}  // namespace reelfs::fuse
