#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <mutex>

#include "raft/log/log_options.h"
#include "runtime/disk.h"

namespace reelfs::raft {

struct SpaceMeasurement {
  // The disk's available bytes, and those in the reserve file.
  uint64_t usable_bytes = UINT64_MAX;
  // The size of a full reserve file.
  uint64_t reserve_bytes = 0;
  // LogOptions::low_space_bytes, or the part of a small disk.
  uint64_t low_space_bytes = 0;
  // The size of all writes of the log since it was opened.
  uint64_t written_bytes = 0;

  // See SpaceReserve::is_out_of_space.
  [[nodiscard]] uint64_t get_out_of_space_bytes() const { return low_space_bytes / 4; }
  // What compactions and deletions need beside the reserve.
  [[nodiscard]] uint64_t get_margin_bytes() const { return low_space_bytes / 2; }
  [[nodiscard]] uint64_t get_bytes_above_margin() const {
    return usable_bytes - std::min(usable_bytes, reserve_bytes + get_margin_bytes());
  }
};

// Watches the disk's available space, and holds some in a file for when the disk is full.
// Thread-safe. Only the const methods do not block.
class SpaceReserve {
 public:
  SpaceReserve(Disk& disk, const LogOptions& options) : disk_(disk), options_(options) {}

  // Measures the available space, and refills the reserve if that leaves enough.
  Status update_reserve();
  // Releases a part of the reserve, so that another writer on the disk cannot take all of it.
  void release_space();
  void record_written_bytes(uint64_t byte_count) { written_bytes_ += byte_count; }
  [[nodiscard]] bool is_low_on_space() const { return is_low_.load(std::memory_order_relaxed); }
  // True if little more than the reserve is left, so that writes may soon block.
  [[nodiscard]] bool is_out_of_space() const { return is_out_of_space_; }
  // How much can be written until the disk is low on space.
  [[nodiscard]] uint64_t get_surplus_bytes() const { return surplus_bytes_; }
  [[nodiscard]] SpaceMeasurement get_measurement() const {
    return {usable_bytes_, full_size_, low_space_bytes_, written_bytes_};
  }

 private:
  void set_low_on_space(bool is_low);

  Disk& disk_;
  LogOptions options_;
  std::atomic<bool> is_low_ = true;
  std::atomic<bool> is_out_of_space_ = false;
  std::atomic<uint64_t> surplus_bytes_ = 0;
  std::atomic<uint64_t> usable_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> full_size_ = 0;
  std::atomic<uint64_t> low_space_bytes_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::mutex mutex_;
  std::shared_ptr<File> file_;
  uint64_t size_ = 0;
};

// Releases a part of the reserve, and fails with kNoSpace, if `disk` has too little space to open a
// database. A node repeats it at startup until it succeeds, before it writes anything else.
Status release_space_for_startup(Disk& disk, const LogOptions& options);

}  // namespace reelfs::raft
