// How far the free space of metadata disks restricts the changes of shards.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace reelfs {

// A shard counts as active for this long after a change. Every node has a limit that counts it
// within the same time.
inline constexpr Duration kShardActivityWindow = 4s;
// The rate would use the space above the margin in this time. That is twice the delay from a write,
// through its write-back, a measurement and a report, to the new limit.
inline constexpr uint64_t kSpaceHorizonSeconds = 8;
// A shorter shortage may be garbage.
inline constexpr Duration kMarginExhaustionDelay = 30s;

struct WriteLimit {
  static constexpr uint64_t kUnlimitedRate = UINT64_MAX;

  // The size of the log entries that one shard may propose.
  uint64_t shard_bytes_per_second = kUnlimitedRate;
  // Includes the shares of idle shards. For a shard that has been changing for
  // kShardActivityWindow.
  uint64_t active_shard_bytes_per_second = kUnlimitedRate;
  // A disk has less than the margin that compactions and deletions need, or is low on space and
  // its writes are about to use that margin.
  bool is_below_margin = false;
  // It has had less for a time in which compaction and reclamation could have ended that.
  bool is_margin_exhausted = false;
  // Writes have used their part of the margin before that time, so changes that need lasting space
  // wait for its end. From feature version 5.
  bool is_growth_suspended = false;

  [[nodiscard]] bool admits_growth() const { return !is_margin_exhausted && !is_growth_suspended; }
  [[nodiscard]] bool is_unlimited() const { return shard_bytes_per_second == kUnlimitedRate; }
  void restrict_to(const WriteLimit& other) {
    shard_bytes_per_second = std::min(shard_bytes_per_second, other.shard_bytes_per_second);
    active_shard_bytes_per_second =
        std::min(active_shard_bytes_per_second, other.active_shard_bytes_per_second);
    is_below_margin |= other.is_below_margin;
    is_margin_exhausted |= other.is_margin_exhausted;
    is_growth_suspended |= other.is_growth_suspended;
  }

  friend bool operator==(const WriteLimit&, const WriteLimit&) = default;
};

}  // namespace reelfs
