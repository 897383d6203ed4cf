// Local files, real or simulated. Calls block and are thread-safe; run them on a WorkerPool, or
// during startup. A full disk gives kNoSpace, a missing file kNotFound, a lack of
// descriptors or memory kUnavailable, other failures kIoError.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/disk_monitor.h"

namespace reelfs {

class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `length` bytes only at the end of the file.
  virtual Result<Bytes> read_at(uint64_t offset, size_t length) = 0;
  // Writes the concatenation of `buffers`.
  virtual Status write_at(uint64_t offset, std::span<const std::string_view> buffers) = 0;
  // fdatasync. After a failure, the content written since the last success is undefined.
  virtual Status sync_data() = 0;
  // Waits until the device has received the cached writes to a range, which are not yet durable. A
  // failure counts as one of sync_data, which does not report it again.
  virtual Status write_back_range(uint64_t /*offset*/, uint64_t /*length*/) { return {}; }
  // Reserves disk space and extends the file with zeros to at least `size` bytes.
  virtual Status allocate_space(uint64_t size) = 0;
  // Makes a range within the file read as zeros. A real file frees its disk space.
  virtual Status punch_hole(uint64_t offset, uint64_t length) {
    const std::string zeros(length, '\0');
    const std::string_view buffer = zeros;
    return write_at(offset, {&buffer, 1});
  }
  // False if every block of the range is allocated. Reads no data.
  virtual bool may_contain_hole(uint64_t /*offset*/, uint64_t /*length*/) { return true; }
  virtual Status set_size(uint64_t size) = 0;
  virtual Result<uint64_t> get_size() = 0;
  // False if the process was short of descriptors when it opened the file.
  virtual bool may_stay_open() { return true; }
  // Makes read_at load only the requested range from the device.
  virtual void disable_read_ahead() {}
  // Makes the next read_at of a synced range load it from the device.
  virtual void drop_cached_range(uint64_t /*offset*/, uint64_t /*length*/) {}
  // Like write_at, but bypasses the page cache where possible, which costs less CPU for large
  // writes. The data is durable only after sync_data. The calling thread keeps a buffer of its
  // size.
  virtual Status write_uncached_at(uint64_t offset, std::span<const std::string_view> buffers) {
    return write_at(offset, buffers);
  }
};

struct DiskUsage {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  // Zero if unknown.
  uint64_t file_system_id = 0;
};

enum class OpenMode : uint8_t { kExisting, kCreateIfMissing };

// A directory tree. Paths are relative to its root, which is "". Creating, renaming or removing a
// file is durable after sync_directory of its parent.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  virtual Status remove_file(const std::string& path) = 0;
  virtual Status rename_file(const std::string& source, const std::string& destination) = 0;
  // Succeeds if the directory exists.
  virtual Status create_directory(const std::string& path) = 0;
  // The directory must be empty.
  virtual Status remove_directory(const std::string& path) = 0;
  virtual Status sync_directory(const std::string& path) = 0;
  // Returns the sorted names in the directory.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Result<DiskUsage> get_usage() = 0;
  // The device and inode numbers of the directory that has the root's path now, or zeros if they
  // are unknown. Needs no I/O while the root is locked.
  using RootId = std::pair<uint64_t, uint64_t>;
  virtual RootId get_root_id() { return {}; }
  // Binds this object to the directory that is its root now, whatever is mounted there later. Fails
  // with kConflict if another object or process has locked it. No other call may be in progress.
  virtual Status lock_root() { return {}; }
  // Allows the file system to be unmounted. No file can be opened or removed afterwards.
  virtual void unlock_root() {}
  // Receives the durations and errors of the reads, writes and syncs. Does not block.
  virtual DiskMonitor& get_monitor() = 0;
};

}  // namespace reelfs
