// What a DiskMonitor reports.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.h"

namespace reelfs {

// Ordered by severity. The values are sent. A disk in any condition but kHealthy leads no shard and
// receives no new chunk, as far as healthy disks can replace it.
enum class DiskCondition : uint8_t {
  kHealthy,
  kFull,
  // Its operations take much longer than those of other disks, or it has just been stalled.
  kSlow,
  // An operation is overdue.
  kStalled,
  // It has returned an error or corrupt metadata.
  kFailing,
};

// True if a request to a disk in `condition` is likely to be late or to fail.
constexpr bool is_disk_faulty(DiskCondition condition) { return condition >= DiskCondition::kSlow; }

constexpr std::string_view get_condition_name(DiskCondition condition) {
  switch (condition) {
    case DiskCondition::kHealthy:
      return "healthy";
    case DiskCondition::kFull:
      return "full";
    case DiskCondition::kSlow:
      return "slow";
    case DiskCondition::kStalled:
      return "stalled";
    case DiskCondition::kFailing:
      return "failing";
  }
  return "unknown";
}

// Each operation is weighted by its duration, so that page cache hits do not hide the device's
// latency. Zero means that there was no recent operation.
struct DiskLatencies {
  Duration read{};
  // Includes syncs.
  Duration write{};

  friend bool operator==(const DiskLatencies&, const DiskLatencies&) = default;
};

struct DiskReport {
  DiskCondition condition = DiskCondition::kHealthy;
  DiskLatencies latencies;
  // The error or the latencies behind kFailing or kSlow.
  std::string cause;

  friend bool operator==(const DiskReport&, const DiskReport&) = default;
};

}  // namespace reelfs
