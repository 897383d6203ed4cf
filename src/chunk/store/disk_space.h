#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "runtime/disk.h"

namespace reelfs::chunk {

// Decides how much of the reserve a write may use.
enum class WritePurpose : uint8_t {
  kNewData,
  // A copy that the disk should have already.
  kRepair,
  kRelocation,
};

// The part of a disk that chunks may use. Thread-safe.
class DiskSpace {
 public:
  DiskSpace(Disk& disk, uint64_t reserve_bytes) : disk_(disk), reserve_limit_(reserve_bytes) {}

  // Blocks. Returns the free bytes of the disk, including the reserve.
  Result<uint64_t> refresh_usage() {
    ASSIGN_OR_RETURN(const DiskUsage usage, disk_.get_usage());
    const uint64_t reserve = std::min(reserve_limit_, usage.total_bytes / kSmallDiskReserveDivisor);
    reserve_bytes_ = reserve;
    total_bytes_ = usage.total_bytes - reserve;
    available_bytes_ = usage.available_bytes - std::min(reserve, usage.available_bytes);
    return usage.available_bytes;
  }

  // The bytes that a write must leave free. For compaction that is below the level at which
  // metadata stops growing, so that it also works on a disk that metadata or repairs have filled.
  [[nodiscard]] uint64_t get_reserve_bytes(WritePurpose purpose) const {
    if (purpose == WritePurpose::kRelocation) return reserve_bytes_ / kRelocationReserveDivisor;
    return reserve_bytes_ / (purpose == WritePurpose::kRepair ? kRepairReserveDivisor : 1);
  }
  // The reserve must hold the live chunks of a segment, or a full disk could not be compacted.
  [[nodiscard]] uint64_t get_segment_limit() const {
    return std::max(kMinimumSegmentLimit, (total_bytes_ + reserve_bytes_) /
                                              kSmallDiskReserveDivisor / kSegmentsPerReserve);
  }
  // These two exclude the reserve.
  [[nodiscard]] uint64_t get_total_bytes() const { return total_bytes_; }
  [[nodiscard]] uint64_t get_available_bytes() const { return available_bytes_; }

 private:
  static constexpr uint64_t kSmallDiskReserveDivisor = 8;
  static constexpr uint64_t kRepairReserveDivisor = 2;
  static constexpr uint64_t kRelocationReserveDivisor = 16;
  static constexpr uint64_t kSegmentsPerReserve = 4;
  static constexpr uint64_t kMinimumSegmentLimit = uint64_t{1} << 20;

  Disk& disk_;
  const uint64_t reserve_limit_;
  std::atomic<uint64_t> reserve_bytes_ = 0;
  std::atomic<uint64_t> total_bytes_ = 0;
  std::atomic<uint64_t> available_bytes_ = 0;
};

}  // namespace reelfs::chunk
