#include "server/write_limiter.h"

#include <algorithm>

#include "controller/capacity/target_table.h"

namespace reelfs::server {
namespace {

// A large disk takes file data above this much available space.
constexpr uint64_t kUnlimitedAvailableBytes = uint64_t{4} << 30;
// The rate would use the space above the margin in this time. That is twice the delay from a write,
// through its write-back, a measurement and a report, to the new limit.
constexpr uint64_t kSpaceHorizonSeconds = 8;
// Deletions must continue below the margin, so this part of the usable space always counts.
constexpr uint64_t kMarginUseDivisor = 32;
constexpr uint64_t kMinimumShardBytesPerSecond = 4096;
// A shorter shortage may be garbage. Changes use about a ninth of the margin in this time.
constexpr Duration kMarginExhaustionDelay = 30s;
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

void WriteLimiter::record_space(const raft::SpaceMeasurement& space, TimePoint now) {
  // The output of a compaction fits without the reserve.
  const uint64_t margin_bytes = space.reserve_bytes + space.get_margin_bytes();
  if (space.usable_bytes >= margin_bytes) above_margin_time_ = now;
  recovery_margin_bytes_ = space.low_space_bytes / kRecoveryMarginDivisor;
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
  own_limit_ = {.shard_bytes_per_second = compute_rate(replicas_.size()),
                .active_shard_bytes_per_second = compute_rate(active_count),
                .is_below_margin = space.usable_bytes < margin_bytes,
                .is_margin_exhausted = now - above_margin_time_ >= kMarginExhaustionDelay};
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
