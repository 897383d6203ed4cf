#include "server/write_limiter.h"

#include <algorithm>
#include <cmath>

#include "controller/capacity/target_table.h"

namespace reelfs::server {
namespace {

// A large disk takes file data above this much available space.
constexpr uint64_t kUnlimitedAvailableBytes = uint64_t{4} << 30;
// Deletions must continue below the margin, so this part of the usable space always counts.
constexpr uint64_t kMarginUseDivisor = 32;
constexpr uint64_t kMinimumShardBytesPerSecond = 4096;
// Writes may use this part of the margin during kMarginExhaustionDelay. The minimum rate would use
// half the margin of a small disk, which then has no space for a compaction.
constexpr uint64_t kMarginBudgetDivisor = 8;
// A voter leaves this long before its writes would reach the margin. That covers an unfinished move
// of its shard, and leaves a usable rate if the cluster becomes full first.
constexpr std::chrono::duration<double> kEvacuationTime = 30s;
// The time constant of the mean rate of those writes.
constexpr std::chrono::duration<double> kWriteRateWindow = 4s;
constexpr Duration kClusterLimitLifetime = 15s;
// The log of a full disk grows and shrinks by less than this part of LogOptions::low_space_bytes.
constexpr uint64_t kRecoveryMarginDivisor = 8;

}  // namespace

void WriteLimiter::record_replicas(std::span<const controller::ReplicaStatus> replicas,
                                   TimePoint now) {
  const std::map<ShardId, ReplicaActivity> previous_replicas = std::exchange(replicas_, {});
  for (const controller::ReplicaStatus& replica : replicas) {
    const LogIndex index = replica.group.last_position.index;
    const auto previous = previous_replicas.find(replica.group.shard);
    const bool has_changed =
        previous == previous_replicas.end() || previous->second.last_index != index;
    replicas_[replica.group.shard] = {index, has_changed ? now : previous->second.change_time};
  }
}

void WriteLimiter::update_write_forecast(uint64_t written_bytes, TimePoint now) {
  const uint64_t new_bytes = written_bytes - std::exchange(written_bytes_, written_bytes);
  const Duration elapsed_time = now - std::exchange(sample_time_, now);
  forecast_bytes_ = forecast_bytes_ * std::exp(-(elapsed_time / kWriteRateWindow)) +
                    static_cast<double>(new_bytes) * (kEvacuationTime / kWriteRateWindow);
}

void WriteLimiter::record_space(const raft::SpaceMeasurement& space, TimePoint now) {
  // The output of a compaction fits without the reserve.
  const uint64_t margin_bytes = space.reserve_bytes + space.get_margin_bytes();
  if (space.usable_bytes >= margin_bytes) above_margin_time_ = now;
  update_margin_budget(space);
  recovery_margin_bytes_ = space.low_space_bytes / kRecoveryMarginDivisor;
  update_write_forecast(space.written_bytes, now);
  own_limit_ = {};
  if (replicas_.empty() || space.usable_bytes >= space.reserve_bytes + kUnlimitedAvailableBytes)
    return;
  const uint64_t spendable_bytes =
      std::max(space.usable_bytes - std::min(space.usable_bytes, margin_bytes),
               space.usable_bytes / kMarginUseDivisor);
  const auto compute_rate = [&](size_t shard_count) {
    return std::max(spendable_bytes / kSpaceHorizonSeconds / std::max<size_t>(shard_count, 1),
                    kMinimumShardBytesPerSecond);
  };
  const size_t active_count = std::ranges::count_if(replicas_, [&](const auto& entry) {
    return now - entry.second.change_time < kShardActivityWindow;
  });
  const bool is_margin_threatened =
      space.usable_bytes < space.reserve_bytes + space.low_space_bytes &&
      static_cast<double>(space.get_bytes_above_margin()) < forecast_bytes_;
  own_limit_ = {.shard_bytes_per_second = compute_rate(replicas_.size()),
                .active_shard_bytes_per_second = compute_rate(active_count),
                .is_below_margin = space.usable_bytes < margin_bytes || is_margin_threatened,
                .is_margin_exhausted = now - above_margin_time_ >= kMarginExhaustionDelay,
                .is_growth_suspended = is_margin_budget_spent_};
}

void WriteLimiter::update_margin_budget(const raft::SpaceMeasurement& space) {
  const uint64_t margin_bytes = space.reserve_bytes + space.get_margin_bytes();
  const uint64_t budget_bytes = space.get_margin_bytes() / kMarginBudgetDivisor;
  const bool has_margin = space.usable_bytes >= margin_bytes;
  // If another program has taken the space of a compaction at once, a wait cannot preserve it.
  if (has_margin) {
    above_margin_written_bytes_ = space.written_bytes;
  } else if (had_margin_ &&
             space.usable_bytes < space.reserve_bytes + space.get_out_of_space_bytes()) {
    above_margin_written_bytes_.reset();
  }
  had_margin_ = has_margin;
  is_margin_budget_spent_ = above_margin_written_bytes_ &&
                            space.written_bytes - *above_margin_written_bytes_ >= budget_bytes &&
                            space.usable_bytes + budget_bytes < margin_bytes;
}

void WriteLimiter::record_cluster_limit(const WriteLimit& limit, TimePoint now) {
  cluster_limit_ = limit;
  cluster_limit_expiry_time_ = now + kClusterLimitLifetime;
}

uint64_t WriteLimiter::update_reported_bytes(uint64_t available_bytes) {
  is_disk_full_ = available_bytes <
                  controller::kMinimumWritableBytes + (is_disk_full_ ? recovery_margin_bytes_ : 0);
  return is_disk_full_ ? 0 : available_bytes;
}

WriteLimit WriteLimiter::get_effective_limit(TimePoint now) const {
  WriteLimit limit = own_limit_;
  if (now < cluster_limit_expiry_time_) limit.restrict_to(cluster_limit_);
  return limit;
}

}  // namespace reelfs::server
