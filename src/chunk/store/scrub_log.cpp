#include "chunk/store/scrub_log.h"

#include "base/codec.h"
#include "chunk/store/segment_files.h"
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
  for (const SegmentId segment : file->suspect_segments) finding_counts_[segment] = 1;
  mark_suspect_segments_unverified();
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

void ScrubLog::record_damage(SegmentId segment) {
  {
    const std::lock_guard lock(mutex_);
    if (++finding_counts_[segment] > 1) return;
  }
  static_cast<void>(store_changes());
}

void ScrubLog::record_unverified_segment(SegmentId segment) {
  mark_segment_unverified(segment);
  record_damage(segment);
}

void ScrubLog::mark_segment_unverified(SegmentId segment) {
  const std::lock_guard lock(mutex_);
  unverified_segments_.insert(segment);
}

bool ScrubLog::is_segment_suspect(SegmentId segment) const {
  const std::lock_guard lock(mutex_);
  return finding_counts_.contains(segment) || unverified_segments_.contains(segment);
}

std::optional<SegmentId> ScrubLog::take_unverified_segment() {
  const std::lock_guard lock(mutex_);
  if (unverified_segments_.empty()) return std::nullopt;
  return unverified_segments_.extract(unverified_segments_.begin()).value();
}

bool ScrubLog::has_unverified_segment() const {
  const std::lock_guard lock(mutex_);
  return !unverified_segments_.empty();
}

void ScrubLog::mark_suspect_segments_unverified() {
  const std::lock_guard lock(mutex_);
  for (const auto& [segment, count] : finding_counts_) unverified_segments_.insert(segment);
}

uint64_t ScrubLog::get_finding_count(SegmentId segment) const {
  const std::lock_guard lock(mutex_);
  const auto entry = finding_counts_.find(segment);
  return entry == finding_counts_.end() ? 0 : entry->second;
}

void ScrubLog::record_intact_segment(SegmentId segment, uint64_t finding_count) {
  const std::lock_guard lock(mutex_);
  const auto entry = finding_counts_.find(segment);
  if (entry != finding_counts_.end() && entry->second == finding_count)
    finding_counts_.erase(entry);
}

Status ScrubLog::store_changes() {
  const std::lock_guard store_lock(store_mutex_);
  std::unique_lock lock(mutex_);
  ScrubFile file{progress_};
  for (const auto& [segment, count] : finding_counts_) file.suspect_segments.push_back(segment);
  lock.unlock();
  const std::string content = encode_value(file);
  // A disk that the operator has just emptied must stay empty, or it cannot be formatted.
  Status status = disk_.sync_directory(kSegmentDirectory);
  if (status) {
    status = replace_file(disk_, kScrubFilePath, kNewScrubFilePath,
                          format_file_checksum(content) + content);
  }
  if (status) status = disk_.sync_directory("");
  has_last_store_failed_ = !status;
  return status;
}

}  // namespace reelfs::chunk
