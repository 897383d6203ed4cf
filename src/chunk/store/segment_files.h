#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "chunk/store/segment_format.h"
#include "runtime/disk.h"

namespace reelfs::chunk {

inline constexpr const char* kSegmentDirectory = "chunks";

std::string format_segment_path(SegmentId segment);
std::string format_header_file_path(SegmentId segment);

// The directory of segment files, with a bounded cache of open files. Thread-safe; calls block.
class SegmentFiles {
 public:
  struct Listing {
    std::vector<SegmentId> segments;
    std::vector<SegmentId> header_files;
  };

  explicit SegmentFiles(Disk& disk) : disk_(disk) {}

  // Creates the directory if it is missing, and makes its entries durable. Returns them in order.
  Result<Listing> open_directory();
  // The new directory entry is durable.
  Result<std::shared_ptr<File>> create_segment(SegmentId segment);
  Result<std::shared_ptr<File>> open_segment(SegmentId segment);
  // Makes the next open_segment resolve the path again.
  void close_segment(SegmentId segment);
  // Returns the size of the file that has the segment's path now, or 0 if there is none.
  Result<uint64_t> get_stored_size(SegmentId segment);
  // The concatenated batch headers of a sealed segment. The file is not synced, so reading it fails
  // unless it is whole.
  Status write_header_file(SegmentId segment, std::string_view headers);
  Result<Bytes> read_header_file(SegmentId segment);
  // Both are durable on return, and ignore files that are missing.
  Status remove_header_file(SegmentId segment);
  Status remove_segments(const std::vector<SegmentId>& segments);
  // Afterwards no segment can be created, opened or removed.
  void close_directory();

 private:
  [[nodiscard]] Status check_open() const;
  struct CachedFile {
    std::shared_ptr<File> file;
    uint64_t last_use = 0;
  };

  Disk& disk_;
  std::atomic<bool> is_closed_ = false;
  std::mutex mutex_;
  std::map<SegmentId, CachedFile> open_files_;
  uint64_t use_count_ = 0;
};

}  // namespace reelfs::chunk
