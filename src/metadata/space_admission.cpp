#include "metadata/space_admission.h"

#include "topology/space_query.h"

namespace reelfs::metadata {
namespace {

// The controller sends the available bytes every second.
constexpr Duration kMaximumSummaryAge = 1250ms;
// The age of the disk measurements behind a summary of 0 bytes when it arrives.
constexpr Duration kMaximumMeasurementAge = 1500ms;
constexpr Duration kSummaryPollInterval = 50ms;
// Comparable to the inode row and the request record, which every change writes.
constexpr uint64_t kMaximumUncheckedRewriteBytes = 256;
static_assert(kMaximumMeasurementAge + kMaximumSummaryAge < kDefaultShardTimeout);

bool is_summary_overdue(const ShardRouter& router) {
  return get_loop().get_time() - router.get_available_bytes_time() > kMaximumSummaryAge;
}

}  // namespace

Status check_available_space(const LeaderContext& leader, uint64_t byte_count) {
  const ShardRouter& router = leader.get_router();
  if (const auto available_bytes = router.get_available_bytes();
      available_bytes && *available_bytes < byte_count) {
    return make_error(is_summary_overdue(router) ? ErrorCode::kUnavailable : ErrorCode::kNoSpace,
                      "the cluster has {} bytes available", *available_bytes);
  }
  if (!leader.get_leadership().is_low_on_space()) return {};
  const bool can_move =
      leader.get_leadership().has_healthy_successor() || router.can_bypass_full_disks();
  return make_error(can_move ? ErrorCode::kUnavailable : ErrorCode::kNoSpace,
                    "the disk of node {} is full", router.get_own_node());
}

Status check_space_for_history(const LeaderContext& leader, storage::View& view, const Key& key) {
  Status status = check_available_space(leader);
  return status || leader.get_history().would_copy_row(view, key) ? status : Status();
}

Status check_space_for_rewrite(const LeaderContext& leader, storage::View& view, const Key& key,
                               uint64_t remaining_bytes) {
  return remaining_bytes > kMaximumUncheckedRewriteBytes
             ? check_available_space(leader)
             : check_space_for_history(leader, view, key);
}

bool has_space_shortage(const LeaderContext& leader) {
  return has_error(check_available_space(leader), ErrorCode::kNoSpace);
}

Task<> confirm_space_shortage(const LeaderContext& leader) {
  const ShardRouter& router = leader.get_router();
  const TimePoint confirmation_time = get_loop().get_time() + kMaximumMeasurementAge;
  if (router.get_available_bytes() == 0) {
    const Result<bool> is_full = co_await leader.get_router().call_leader(
        kControllerShard, ConfirmFullClusterRequest(), kFullClusterQueryTimeout);
    if (is_full.value_or(false)) co_return;
  }
  // Space has returned, or a node does not answer. The periodic summaries decide.
  while (has_space_shortage(leader)) {
    // Without a summary, the leader's own disk decides.
    const TimePoint update_time =
        router.get_available_bytes() ? router.get_available_bytes_time() : get_loop().get_time();
    if (update_time >= confirmation_time) break;
    co_await sleep_for(kSummaryPollInterval);
  }
}

}  // namespace reelfs::metadata
