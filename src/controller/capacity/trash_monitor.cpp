#include "controller/capacity/trash_monitor.h"

#include <algorithm>
#include <utility>

#include "controller/capacity/capacity.h"

namespace reelfs::controller {
namespace {

// A shorter shortage may be an election, a restart or the temporary file of another program.
constexpr Duration kShortageConfirmationDelay = 30s;
// A writer refills what a confirmed shortage has released, so the next one needs no confirmation.
constexpr Duration kShortageRecurrenceWindow = 1min;
constexpr Duration kPressureLevelInterval = 5s;
// See "When space returns" in docs/operations.md.
constexpr Duration kTrashReclamationTimeout = 3min;
// From the reclamation of a file until the disks report its space as free or as garbage.
constexpr Duration kReclaimedSpaceReportDelay = 6s;

// A trash that is small beside the available space stays, because its expiry would not help.
bool is_space_short(const ClusterCapacity& capacity, uint64_t trash_bytes) {
  constexpr uint64_t kShortageDivisor = 10;
  constexpr uint64_t kNegligibleTrashDivisor = 8;
  return capacity.available_bytes < capacity.total_bytes / kShortageDivisor &&
         trash_bytes >= capacity.available_bytes / kNegligibleTrashDivisor;
}

}  // namespace

void TrashMonitor::update_pressure(const ClusterMap& map, const TargetTable& targets,
                                   const Observation& observation, const WriteLimit& write_limit,
                                   TimePoint now) {
  // Nothing was observed while this process was paused.
  const Duration elapsed_time =
      std::min(now - std::exchange(update_time_, now), kPressureLevelInterval);
  const auto count_down = [elapsed_time](Duration& time) { time -= std::min(time, elapsed_time); };
  count_down(pressure_.remaining_recurrence_time);
  count_down(pressure_.remaining_reclamation_time);

  uint64_t file_bytes = 0;
  uint64_t trash_bytes = 0;
  bool is_reclaiming = false;
  for (const auto& [shard, leader] : observation.leaders) {
    file_bytes += leader->trash.file_bytes;
    trash_bytes += leader->trash.file_bytes + leader->trash.directory_bytes;
    is_reclaiming |= leader->trash.is_reclaiming;
  }
  const bool is_enabled = map.trash_retention > Duration();
  const bool has_all_sizes = std::ranges::all_of(map.shards, [&](const ShardInfo& shard) {
    return shard.is_abandoned || observation.find_leader(shard.id) != nullptr;
  });
  // Less would not make a full disk writable.
  if (trash_bytes >= kMinimumWritableBytes) {
    pressure_.remaining_reclamation_time = kTrashReclamationTimeout;
    pressure_.returning_bytes = trash_bytes;
  } else if (pressure_.remaining_reclamation_time == Duration()) {
    // After a restart of all nodes, the shards that have rows may be the last to get a leader.
    const bool may_have_rows =
        is_enabled && !has_all_sizes && now - start_time_ < kShortageConfirmationDelay;
    pressure_.returning_bytes = may_have_rows ? 1 : 0;
  } else if (has_all_sizes && trash_bytes == 0 && !is_reclaiming) {
    pressure_.remaining_reclamation_time =
        std::min(pressure_.remaining_reclamation_time, kReclaimedSpaceReportDelay);
  }

  const bool has_shortage =
      is_enabled &&
      (write_limit.is_below_margin || is_space_short(compute_capacity(map, targets), trash_bytes) ||
       is_space_short(compute_metadata_capacity(map, targets), trash_bytes));
  pressure_.level = 0;
  pressure_.expires_directories = false;
  // The capacity omits an absent disk, whose space may return. Only its return or its death
  // decides.
  const bool has_absent_disk = std::ranges::any_of(targets.list_targets(), [](const auto& status) {
    return status.state == NodeState::kActive && !status.is_alive;
  });
  if (has_shortage && has_absent_disk && !write_limit.is_below_margin) return;

  Duration& duration = pressure_.shortage_duration;
  duration = has_shortage ? duration + elapsed_time : Duration();
  if (has_shortage && pressure_.remaining_recurrence_time > Duration())
    duration = std::max(duration, kShortageConfirmationDelay);
  if (duration >= kShortageConfirmationDelay) {
    pressure_.remaining_recurrence_time = kShortageRecurrenceWindow;
    pressure_.level = static_cast<uint32_t>(
        std::min<int64_t>(1 + (duration - kShortageConfirmationDelay) / kPressureLevelInterval,
                          TrashPressure::kMaximumLevel));
  }
  pressure_.expires_directories =
      pressure_.level == TrashPressure::kMaximumLevel && has_all_sizes && file_bytes == 0;
}

}  // namespace reelfs::controller
