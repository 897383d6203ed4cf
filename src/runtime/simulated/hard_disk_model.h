#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace reelfs {

// The service times of a disk with one actuator, which serves its requests in order. It has no
// cache for reads, and writes reach it when their file is synced.
class HardDiskModel {
 public:
  struct Parameters {
    // The mean seek and half a rotation at 7,200 rpm.
    Duration seek_time = 8ms;
    uint64_t bytes_per_second = 180'000'000;
  };

  explicit HardDiskModel(const Parameters& parameters) : parameters_(parameters) {}

  // `file` identifies a file. A read needs no seek if it continues the previous access.
  void record_read(const void* file, uint64_t offset, uint64_t length) {
    if (head_position_ != std::pair(file, offset)) service_time_ += parameters_.seek_time;
    head_position_ = {file, offset + length};
    read_bytes_ += length;
    service_time_ += get_transfer_time(length);
  }
  void record_write(uint64_t length) { unsynced_bytes_ += length; }
  // Seeks to the data, and then to the journal of the file system.
  void record_sync() {
    head_position_ = {};
    written_bytes_ += unsynced_bytes_;
    service_time_ +=
        2 * parameters_.seek_time + get_transfer_time(std::exchange(unsynced_bytes_, 0));
  }
  // Queues the accesses that were recorded since the last call, and returns the time until they
  // end.
  Duration queue_accesses(Duration now) {
    if (service_time_ == Duration()) return {};
    busy_time_ += service_time_;
    idle_time_ = std::max(idle_time_, now) + std::exchange(service_time_, {});
    return idle_time_ - now;
  }

  [[nodiscard]] uint64_t get_read_bytes() const { return read_bytes_; }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] Duration get_busy_time() const { return busy_time_; }

 private:
  [[nodiscard]] Duration get_transfer_time(uint64_t byte_count) const {
    return Duration(1s) * byte_count / parameters_.bytes_per_second;
  }

  Parameters parameters_;
  std::pair<const void*, uint64_t> head_position_;
  uint64_t unsynced_bytes_ = 0;
  Duration service_time_{};
  Duration idle_time_{};
  uint64_t read_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  Duration busy_time_{};
};

}  // namespace reelfs
