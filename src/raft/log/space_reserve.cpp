#include "raft/log/space_reserve.h"

#include <algorithm>

#include "raft/log/log_identity.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

constexpr uint64_t kReserveDiskDivisor = 8;
constexpr uint64_t kLowSpaceDiskDivisor = 8;
// Low space ends this fraction above the threshold, so that a compaction does not toggle it.
constexpr uint64_t kRecoveryMarginDivisor = 8;
constexpr uint64_t kReservePartCount = 4;
constexpr uint64_t kStartupBytes = uint64_t{1} << 20;

uint64_t compute_reserve_size(const LogOptions& options, const DiskUsage& usage) {
  return std::min(options.reserve_bytes, usage.total_bytes / kReserveDiskDivisor);
}

}  // namespace

Status SpaceReserve::update_reserve() {
  const std::scoped_lock lock(mutex_);
  const bool was_measured = file_ != nullptr;
  if (!was_measured) {
    ASSIGN_OR_RETURN(file_,
                     disk_.open_file(kLogDirectory + "/reserve", OpenMode::kCreateIfMissing));
  }
  // A failed allocation can keep a part of its space, and release_space_for_startup truncates the
  // file.
  ASSIGN_OR_RETURN(size_, file_->get_size());
  ASSIGN_OR_RETURN(const DiskUsage usage, disk_.get_usage());
  full_size_ = compute_reserve_size(options_, usage);
  const uint64_t missing_bytes = full_size_ - std::min(size_, full_size_.load());
  const uint64_t threshold =
      std::min(options_.low_space_bytes, usage.total_bytes / kLowSpaceDiskDivisor);
  usable_bytes_ = usage.available_bytes + size_;
  low_space_bytes_ = threshold;
  const uint64_t required_bytes =
      threshold + missing_bytes +
      (is_low_ && was_measured ? threshold / kRecoveryMarginDivisor : 0);
  surplus_bytes_ = usage.available_bytes - std::min(usage.available_bytes, required_bytes);
  set_low_on_space(usage.available_bytes < required_bytes);
  is_out_of_space_ =
      usage.available_bytes < get_measurement().get_out_of_space_bytes() + missing_bytes;
  if (is_low_ || missing_bytes == 0) return {};
  RETURN_IF_ERROR(file_->allocate_space(full_size_));
  size_ = full_size_;
  RETURN_IF_ERROR(file_->sync_data());
  return disk_.sync_directory(kLogDirectory);
}

void SpaceReserve::release_space() {
  const std::scoped_lock lock(mutex_);
  set_low_on_space(true);
  if (size_ == 0) return;
  const uint64_t new_size = size_ - std::min(size_, full_size_ / kReservePartCount + 1);
  if (file_->set_size(new_size)) size_ = new_size;
  record_coverage("raft.log.reserve_released");
}

void SpaceReserve::set_low_on_space(bool is_low) {
  is_low_ = is_low;
  disk_.get_monitor().set_full(is_low);
}

Status release_space_for_startup(Disk& disk, const LogOptions& options) {
  ASSIGN_OR_RETURN(const DiskUsage usage, disk.get_usage());
  const uint64_t part_bytes = compute_reserve_size(options, usage) / kReservePartCount;
  if (usage.available_bytes >= std::min(kStartupBytes, part_bytes)) return {};
  SpaceReserve reserve(disk, options);
  if (reserve.update_reserve()) reserve.release_space();
  return make_error(ErrorCode::kNoSpace, "the disk has {} bytes available", usage.available_bytes);
}

}  // namespace reelfs::raft
