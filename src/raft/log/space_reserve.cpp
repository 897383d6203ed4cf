#include "raft/log/space_reserve.h"

#include <algorithm>

#include "raft/log/log_identity.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

constexpr uint64_t kReserveDiskDivisor = 8;
constexpr uint64_t kLowSpaceDiskDivisor = 8;
constexpr uint64_t kReservePartCount = 4;
constexpr uint64_t kStartupBytes = uint64_t{1} << 20;

}  // namespace

Status SpaceReserve::update_reserve() {
  const std::scoped_lock lock(mutex_);
  if (!file_) {
    ASSIGN_OR_RETURN(file_,
                     disk_.open_file(kLogDirectory + "/reserve", OpenMode::kCreateIfMissing));
    ASSIGN_OR_RETURN(size_, file_->get_size());
  }
  ASSIGN_OR_RETURN(const DiskUsage usage, disk_.get_usage());
  full_size_ = std::min(options_.reserve_bytes, usage.total_bytes / kReserveDiskDivisor);
  const uint64_t missing_bytes = full_size_ - std::min(size_, full_size_);
  const uint64_t threshold =
      std::min(options_.low_space_bytes, usage.total_bytes / kLowSpaceDiskDivisor);
  is_low_ = usage.available_bytes < threshold + missing_bytes;
  if (is_low_ || missing_bytes == 0) return {};
  RETURN_IF_ERROR(file_->allocate_space(full_size_));
  size_ = full_size_;
  RETURN_IF_ERROR(file_->sync_data());
  return disk_.sync_directory(kLogDirectory);
}

void SpaceReserve::release_space() {
  const std::scoped_lock lock(mutex_);
  is_low_ = true;
  if (size_ == 0) return;
  const uint64_t new_size = size_ - std::min(size_, full_size_ / kReservePartCount + 1);
  if (file_->set_size(new_size)) size_ = new_size;
  record_coverage("raft.log.reserve_released");
}

void release_space_for_startup(Disk& disk, const LogOptions& options) {
  const Result<DiskUsage> usage = disk.get_usage();
  if (!usage || usage->available_bytes >= kStartupBytes) return;
  SpaceReserve reserve(disk, options);
  if (reserve.update_reserve()) reserve.release_space();
}

}  // namespace reelfs::raft
