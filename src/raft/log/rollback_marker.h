#pragma once

#include <memory>

#include "base/codec.h"
#include "raft/log/log_recovery.h"
#include "runtime/disk.h"

namespace reelfs::raft {

// The id of the last acknowledged record, in a file outside the data directory that a reboot
// clears. A log that contains that record was not replaced by an older copy.
class RollbackMarker {
 public:
  Status open_marker(Disk& volatile_disk, DiskId disk_id) {
    const std::string name = fmt::format("raft-marker-{:016x}", disk_id.value);
    ASSIGN_OR_RETURN(file_, volatile_disk.open_file(name, OpenMode::kCreateIfMissing));
    return {};
  }

  // A crash between fdatasync and advance_marker leaves the marker one record behind.
  [[nodiscard]] bool is_log_current(const LogTail& tail) const {
    const Result<Bytes> content = file_->read_at(0, kMarkerSize);
    return content && (content->get_view() == encode_marker(tail.last_id) ||
                       content->get_view() == encode_marker(tail.previous_id));
  }

  Status advance_marker(RecordId id) {
    const std::string content = encode_marker(id);
    const std::string_view buffer = content;
    return file_->write_at(0, {&buffer, 1});
  }

 private:
  static constexpr size_t kMarkerSize = 16;

  static std::string encode_marker(RecordId id) {
    std::string content = encode_value(id);
    content.resize(kMarkerSize);
    return content;
  }

  std::shared_ptr<File> file_;
};

}  // namespace reelfs::raft
