#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "chunk/options.h"
#include "runtime/disk.h"

namespace reelfs::chunk {

// Returns the number of entries that the metadata log has received so far. Thread-safe.
using LogEntryCounter = std::function<uint64_t()>;

// Limits the file data in the queue of the device, behind which a commit of the metadata log waits.
// A batch is written back in pieces before its fdatasync, so that queue does not depend on the size
// or number of the batches. Thread-safe. See journal/performance/file-data-speed.md.
class WriteBackLimiter {
 public:
  // Without `count_log_entries`, the log counts as idle.
  WriteBackLimiter(const StoreOptions& options, LogEntryCounter count_log_entries);

  // Like File::write_at, with one call per piece. The kernel's unit of write-back, a folio, can be
  // as large as the call that filled it.
  Status write_to_cache(File& file, uint64_t offset, std::span<const std::string_view> buffers);
  // Blocks until the range is at the device. A failure is as final as one of File::sync_data.
  Status write_back_range(File& file, uint64_t begin, uint64_t end);
  // Precedes a batch. `latency` is that of the disk's recent writes, or 0 if it has been idle.
  void record_write_latency(Duration latency);
  // Called when no chunk is waiting or being written.
  void record_empty_backlog();
  // The pieces that have been written or written back, which shows progress within a batch.
  [[nodiscard]] uint64_t get_piece_count() const { return piece_count_; }

 private:
  void acquire_permit(uint64_t byte_count);
  void release_permit();
  void sample_load(uint64_t byte_count);
  void set_depth(uint64_t depth_bytes);
  uint64_t get_piece_bytes();
  uint64_t get_piece_end(uint64_t offset);

  const StoreOptions options_;
  const LogEntryCounter count_log_entries_;
  std::atomic<uint64_t> piece_count_ = 0;

  std::mutex mutex_;
  std::condition_variable permit_available_;
  // The holder of a permit has one piece at the device.
  uint64_t piece_bytes_ = 0;
  // True unless the disk has shown that it finishes pieces of that size in time.
  bool may_be_slow_ = false;
  size_t permit_count_ = 0;
  size_t used_permit_count_ = 0;
  // The current sample of the load.
  uint64_t sampled_bytes_ = 0;
  bool was_backlog_empty_ = false;
  uint64_t first_log_entry_count_ = 0;
};

}  // namespace reelfs::chunk
