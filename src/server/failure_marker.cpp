#include "server/failure_marker.h"

namespace reelfs::server {
namespace {

constexpr const char* kFailureMarkerPath = "failed";

}  // namespace

void FailureMarker::update_marker(bool is_disk_dead, uint64_t read_error_count) {
  DiskMonitor& monitor = disk_.get_monitor();
  const auto file = disk_.open_file(kFailureMarkerPath, OpenMode::kExisting);
  if (file) {
    is_marked_ = is_stored_ = true;
  } else if (is_stored_ && has_error(file, ErrorCode::kNotFound)) {
    is_marked_ = is_stored_ = false;
    accepted_error_count_ = read_error_count;
  }
  is_marked_ |= is_disk_dead && read_error_count > accepted_error_count_ &&
                monitor.get_condition() == DiskCondition::kFailing;
  if (!is_marked_) return;
  is_stored_ = is_stored_ || (disk_.open_file(kFailureMarkerPath, OpenMode::kCreateIfMissing) &&
                              disk_.sync_directory(""));
  monitor.record_error(fmt::format(
      "it became dead after read errors; replace it, or delete its file '{}' to use it again",
      kFailureMarkerPath));
}

}  // namespace reelfs::server
