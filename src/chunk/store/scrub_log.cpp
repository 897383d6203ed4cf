#include "chunk/store/scrub_log.h"

#include "base/codec.h"
#include "runtime/checked_file.h"
#include "runtime/replace_file.h"

namespace reelfs::chunk {
namespace {

constexpr const char* kScrubFilePath = "scrub";
constexpr const char* kNewScrubFilePath = "scrub.new";

struct ScrubFile {
  ScrubProgress progress;
  std::vector<SegmentId> suspect_segments;
};

}  // namespace

ScrubLog::ScrubLog(Disk& disk) : disk_(disk) {
  const Result<ScrubFile> file =
      read_checked_file(disk, kScrubFilePath).and_then([](const Bytes& content) {
        return decode_value<ScrubFile>(content.get_view());
      });
  if (!file) return;
  progress_ = file->progress;
  suspect_segments_.insert(file->suspect_segments.begin(), file->suspect_segments.end());
}

ScrubProgress ScrubLog::get_progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

void ScrubLog::set_progress(const ScrubProgress& progress) {
  const std::lock_guard lock(mutex_);
  progress_ = progress;
}

ScrubStatus ScrubLog::get_status(WallTime now) const {
  const ScrubProgress progress = get_progress();
  const WallTime time = progress.completed_start_time.value_or(progress.start_time.value_or(now));
  // A time that a wrong clock has put far into the future must not count as recent.
  return {std::chrono::abs(now - time), progress.completed_start_time.has_value()};
}

void ScrubLog::set_segment_suspect(SegmentId segment, bool is_suspect) {
  const std::lock_guard lock(mutex_);
  if (is_suspect) {
    suspect_segments_.insert(segment);
  } else {
    suspect_segments_.erase(segment);
  }
}

bool ScrubLog::is_segment_suspect(SegmentId segment) const {
  const std::lock_guard lock(mutex_);
  return suspect_segments_.contains(segment);
}

Status ScrubLog::store_changes() {
  std::unique_lock lock(mutex_);
  const std::string content =
      encode_value(ScrubFile{progress_, {suspect_segments_.begin(), suspect_segments_.end()}});
  lock.unlock();
  RETURN_IF_ERROR(replace_file(disk_, kScrubFilePath, kNewScrubFilePath,
                               format_file_checksum(content) + content));
  return disk_.sync_directory("");
}

}  // namespace reelfs::chunk
