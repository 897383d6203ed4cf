#include "metadata/space_admission.h"

#include <algorithm>
#include <ranges>

#include "metadata/file/messages.h"
#include "metadata/keys.h"
#include "runtime/test_hooks.h"
#include "topology/space_query.h"

namespace reelfs::metadata {
namespace {

using FractionalSeconds = std::chrono::duration<double>;

// The controller sends the available bytes every second.
constexpr Duration kMaximumSummaryAge = 1250ms;
// The age of the disk measurements behind a summary of 0 bytes when it arrives.
constexpr Duration kMaximumMeasurementAge = 1500ms;
constexpr Duration kSpacePollInterval = 50ms;
static_assert(kMaximumMeasurementAge + kMaximumSummaryAge < kDefaultShardTimeout);
// A shard may save, or exceed, this much of its rate.
constexpr Duration kCreditBurst = 500ms;
// A request then returns to its sender, so that abandoned ones do not accumulate.
constexpr Duration kCreditTimeout = 1s;
// Removals continue, and new data gets its error, even after a step that needs many seconds of the
// rate.
constexpr Duration kUncreditedRequestInterval = 100ms;
// A refused request is sent again within this time.
constexpr Duration kCopyRetryTimeout = 15s;
// Small rewrites continue then too, with this part of the rate.
constexpr uint64_t kRewriteShareDivisor = 2;
// More than a kRewrite proposes, so the rest belongs to other steps.
constexpr uint64_t kMaximumRewriteBytes = 4096;

tl::unexpected<Error> make_rate_error(const WriteLimit& limit) {
  return make_error(ErrorCode::kUnavailable,
                    "a nearly full disk limits each shard to {} bytes per second",
                    limit.shard_bytes_per_second);
}

bool is_client_state_key(std::string_view key) {
  const auto table = static_cast<Table>(key.front());
  return (table >= Table::kLeasedDirectory && table <= Table::kBrokerRegistration) ||
         (table >= Table::kSessionCounter && table <= Table::kExpiryClock) ||
         (table >= Table::kNfsClient && table <= Table::kNfsEndedBoot);
}

}  // namespace

SpaceAdmission::SpaceAdmission(ShardRouter& router, storage::Leadership& leadership,
                               const snapshot::SnapshotState& snapshot_state)
    : router_(router), leadership_(leadership), snapshot_state_(snapshot_state) {
  leadership.set_uncounted_keys(&is_client_state_key);
}

Status SpaceAdmission::admit_change(SpaceUse use, InodeId inode, uint64_t byte_count) {
  if (use == SpaceUse::kNewData) RETURN_IF_ERROR(check_available_bytes(byte_count));
  if (router_.get_write_limit().is_unlimited()) return {};
  const bool may_copy_rows = may_snapshot_have(inode);
  RETURN_IF_ERROR(check_limit(use, may_copy_rows));
  const bool has_large_row = use == SpaceUse::kLargeRewrite || use == SpaceUse::kGrowth;
  return may_copy_rows && has_large_row ? check_copy_size(byte_count) : Status();
}

Task<Status> SpaceAdmission::admit_entry_change(SpaceUse use, InodeId inode) {
  const ShardId shard = get_home_shard(inode);
  const bool depends_on_copy =
      !router_.get_write_limit().admits_growth() ||
      (use == SpaceUse::kRelease && !check_limit(use, may_snapshot_have(inode)));
  if (!depends_on_copy || use >= SpaceUse::kGrowth || shard == leadership_.get_shard_id() ||
      !may_snapshot_have(inode) || router_.get_map().feature_version < kFeatureVersion5) {
    co_return admit_change(use, inode);
  }
  CO_ASSIGN_OR_RETURN(const bool may_copy_rows,
                      co_await router_.call_leader(shard, file::MaySnapshotHaveRequest{inode}));
  co_return check_limit(use, may_copy_rows);
}

Status SpaceAdmission::check_limit(SpaceUse use, bool may_copy_rows) {
  const WriteLimit& limit = router_.get_write_limit();
  if (use == SpaceUse::kNewData
          ? limit.is_below_margin
          : !limit.admits_growth() && (use == SpaceUse::kGrowth || may_copy_rows)) {
    record_coverage("metadata.change_exceeds_margin");
    const bool is_lasting = use == SpaceUse::kNewData || limit.is_margin_exhausted;
    return make_error(
        is_lasting && has_shortage() ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
        "a metadata disk has space only for deletions, of snapshots before their files");
  }
  // The requests that have waited together run together. A removal that copies a row frees the
  // original only in the reclamation, which would wait for an ever larger debt.
  const bool has_share =
      (use == SpaceUse::kRelease && !may_copy_rows) ||
      (use == SpaceUse::kRewrite && rewrite_share_time_ > get_loop().get_time() - kCreditTimeout);
  if (!has_share && compute_credit_delay(leadership_.get_proposed_bytes()) > kCreditBurst)
    return make_rate_error(limit);
  return {};
}

Status SpaceAdmission::check_copy_size(uint64_t row_bytes) {
  const uint64_t limit_bytes =
      router_.get_write_limit().shard_bytes_per_second * kSpaceHorizonSeconds;
  if (2 * row_bytes <= limit_bytes) return check_leadership_age(row_bytes);
  record_coverage("metadata.copy_exceeds_share");
  const TimePoint now = get_loop().get_time();
  if (std::exchange(last_copy_refusal_time_, now) < now - kCopyRetryTimeout)
    first_copy_refusal_time_ = now;
  const bool is_lasting = is_copy_shortage_lasting();
  // Only a full cluster refuses a change, and no change waits for ever.
  if (is_lasting && !has_shortage()) return {};
  return make_error(
      is_lasting ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
      "a snapshot needs a copy of {} bytes, but a metadata disk has {} bytes for each shard",
      row_bytes, limit_bytes);
}

Status SpaceAdmission::check_leadership_age(uint64_t row_bytes) const {
  const WriteLimit& limit = router_.get_write_limit();
  const double covered_bytes = FractionalSeconds(get_loop().get_time() - start_time_).count() *
                               static_cast<double>(limit.shard_bytes_per_second);
  if (covered_bytes >= static_cast<double>(2 * row_bytes)) return {};
  record_coverage("metadata.copy_awaits_previous_leader");
  return make_rate_error(limit);
}

bool SpaceAdmission::is_copy_shortage_lasting() const {
  return last_copy_refusal_time_ >= get_loop().get_time() - kCopyRetryTimeout &&
         last_copy_refusal_time_ - first_copy_refusal_time_ >= kMarginExhaustionDelay;
}

bool SpaceAdmission::is_restricted() const {
  return !router_.get_write_limit().is_unlimited() || has_shortage();
}

Task<Status> SpaceAdmission::wait_for_admission(SpaceUse largest_use) {
  const WriteLimit& limit = router_.get_write_limit();
  if (!co_await wait_for_credit_until(get_loop().get_time() + kCreditTimeout) &&
      !(largest_use == SpaceUse::kRewrite && try_take_rewrite_share())) {
    const bool is_release = largest_use == SpaceUse::kRelease;
    const bool is_refusal = largest_use == SpaceUse::kNewData && has_shortage();
    TimePoint& next_time =
        is_release ? next_uncredited_release_time_ : next_uncredited_refusal_time_;
    if (!(is_release || is_refusal) || get_loop().get_time() < next_time)
      co_return make_rate_error(limit);
    next_time = get_loop().get_time() + kUncreditedRequestInterval;
  }
  const bool may_need_margin =
      largest_use == SpaceUse::kGrowth || !snapshot_state_.snapshots.empty();
  const bool may_be_refused =
      largest_use == SpaceUse::kNewData ||
      ((limit.is_margin_exhausted || is_copy_shortage_lasting()) && may_need_margin);
  if (may_be_refused && has_shortage()) co_await confirm_shortage();
  co_return Status();
}

Task<> SpaceAdmission::wait_for_credit() { co_await wait_for_credit_until(TimePoint::max()); }

// If only the leader's disk is full, the leadership or the replica is about to move.
Status SpaceAdmission::check_available_bytes(uint64_t byte_count) const {
  if (const auto available_bytes = router_.get_available_bytes();
      available_bytes && *available_bytes < byte_count) {
    if (const uint64_t trash_bytes = router_.get_trash_pressure().returning_bytes;
        trash_bytes >= byte_count - *available_bytes) {
      // An allocation reserves nothing, so only the writes that follow it wait.
      if (*available_bytes > 0) return {};
      return make_error(ErrorCode::kUnavailable, "the space of the trash is about to return");
    }
    const bool is_summary_overdue =
        get_loop().get_time() - router_.get_available_bytes_time() > kMaximumSummaryAge;
    return make_error(is_summary_overdue ? ErrorCode::kUnavailable : ErrorCode::kNoSpace,
                      "the cluster has {} bytes available", *available_bytes);
  }
  if (!leadership_.is_low_on_space()) return {};
  const bool can_move = leadership_.has_healthy_successor() || router_.can_bypass_full_disks();
  return make_error(can_move ? ErrorCode::kUnavailable : ErrorCode::kNoSpace,
                    "the disk of node {} is full", router_.get_own_node());
}

bool SpaceAdmission::has_shortage() const {
  return has_error(check_available_bytes(), ErrorCode::kNoSpace);
}

// Waits until has_shortage is false, or is based on measurements from after this call.
Task<> SpaceAdmission::confirm_shortage() {
  const TimePoint confirmation_time = get_loop().get_time() + kMaximumMeasurementAge;
  if (router_.get_available_bytes() == 0) {
    const Result<bool> is_full = co_await router_.call_leader(
        kControllerShard, ConfirmFullClusterRequest(), kFullClusterQueryTimeout);
    if (is_full.value_or(false)) co_return;
  }
  // Space has returned, or a node does not answer. The periodic summaries decide.
  while (has_shortage()) {
    // Without a summary, the leader's own disk decides.
    const TimePoint update_time =
        router_.get_available_bytes() ? router_.get_available_bytes_time() : get_loop().get_time();
    if (update_time >= confirmation_time) break;
    co_await sleep_for(kSpacePollInterval);
  }
}

// A shard drops a deleted snapshot up to a second after the catalog does.
bool SpaceAdmission::may_snapshot_have(InodeId inode) const {
  for (const auto& snapshot : std::views::reverse(snapshot_state_.snapshots)) {
    if (!router_.get_map().snapshot_catalog.has_epoch_ended(snapshot.epoch))
      return !snapshot.precedes_inode(inode);
  }
  return false;
}

bool SpaceAdmission::try_take_rewrite_share() {
  const uint64_t proposed_bytes = leadership_.get_proposed_bytes();
  const uint64_t used_bytes = std::min(proposed_bytes - rewrite_share_bytes_, kMaximumRewriteBytes);
  const auto interval = std::chrono::ceil<Duration>(FractionalSeconds(
      static_cast<double>(used_bytes * kRewriteShareDivisor) / static_cast<double>(update_rate())));
  const TimePoint now = get_loop().get_time();
  if (rewrite_share_time_ > now - std::max(interval, kUncreditedRequestInterval)) return false;
  rewrite_share_time_ = now;
  rewrite_share_bytes_ = proposed_bytes;
  return true;
}

uint64_t SpaceAdmission::update_rate() {
  const TimePoint now = get_loop().get_time();
  if (change_time_ < now - kShardActivityWindow / 2) activity_start_time_ = now;
  const uint64_t proposed_bytes = leadership_.get_proposed_bytes();
  if (std::exchange(observed_bytes_, proposed_bytes) != proposed_bytes) change_time_ = now;
  const WriteLimit& limit = router_.get_write_limit();
  return now - activity_start_time_ >= kShardActivityWindow ? limit.active_shard_bytes_per_second
                                                            : limit.shard_bytes_per_second;
}

Duration SpaceAdmission::compute_credit_delay(uint64_t proposed_bytes) {
  if (router_.get_write_limit().is_unlimited()) return {};
  const auto rate = static_cast<double>(update_rate());
  const double maximum_bytes = static_cast<double>(leadership_.get_proposed_bytes()) +
                               rate * FractionalSeconds(kCreditBurst).count();
  const TimePoint now = get_loop().get_time();
  // The steps from before the limit are not charged.
  credited_bytes_ =
      credit_time_ < router_.get_write_limit_start_time()
          ? maximum_bytes
          : std::min(maximum_bytes,
                     credited_bytes_ + rate * FractionalSeconds(now - credit_time_).count());
  credit_time_ = now;
  return std::chrono::ceil<Duration>(
      FractionalSeconds((static_cast<double>(proposed_bytes) - credited_bytes_) / rate));
}

// Later steps do not prolong the wait, so a flood of requests cannot starve the reclamation.
Task<bool> SpaceAdmission::wait_for_credit_until(TimePoint deadline) {
  const uint64_t proposed_bytes = leadership_.get_proposed_bytes();
  while (leadership_.is_active()) {
    const Duration delay = compute_credit_delay(proposed_bytes);
    if (delay <= Duration()) break;
    if (get_loop().get_time() >= deadline) co_return false;
    record_coverage("metadata.change_awaits_credit");
    co_await sleep_for(std::min(delay, kSpacePollInterval));
  }
  co_return true;
}

}  // namespace reelfs::metadata
