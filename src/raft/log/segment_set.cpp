#include "raft/log/segment_set.h"

#include <algorithm>
#include <charconv>

#include "base/hash.h"
#include "raft/log/log_identity.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

constexpr std::string_view kSegmentNamePrefix = "segment-";
constexpr size_t kMaximumFreeSegmentCount = 4;
// Zeros are synced in pieces, so that a concurrent sync of a record never waits for many of them.
constexpr uint64_t kZeroFillBytes = uint64_t{128} << 10;
// One read covers neighboring entries, although those of other groups lie between them.
constexpr uint32_t kMaximumEntryGap = uint32_t{32} << 10;
constexpr uint32_t kMaximumReadSpan = uint32_t{1} << 20;

uint32_t get_payload_end(const EntryLocation& location) {
  return location.payload_offset + location.payload_size;
}

// Returns the number of leading `locations` to read with one call.
size_t count_neighboring_entries(std::span<const EntryLocation> locations) {
  const EntryLocation& first = locations.front();
  size_t count = 1;
  for (; count < locations.size(); ++count) {
    const EntryLocation& next = locations[count];
    const uint32_t end = get_payload_end(locations[count - 1]);
    if (next.segment != first.segment || next.payload_offset < end ||
        next.payload_offset - end > kMaximumEntryGap ||
        get_payload_end(next) - first.payload_offset > kMaximumReadSpan) {
      break;
    }
  }
  return count;
}

Status read_neighboring_entries(File& file, std::span<const EntryLocation> locations,
                                std::vector<Entry>& entries) {
  const uint32_t offset = locations.front().payload_offset;
  ASSIGN_OR_RETURN(const Bytes content,
                   file.read_at(offset, get_payload_end(locations.back()) - offset));
  for (const EntryLocation& location : locations) {
    const size_t start = std::min<size_t>(location.payload_offset - offset, content.size());
    const std::string_view payload = content.get_view().substr(start, location.payload_size);
    if (payload.size() != location.payload_size ||
        compute_crc32c(payload) != location.payload_checksum) {
      return make_error(ErrorCode::kCorruptData, "entry {} has a wrong checksum", location.index);
    }
    entries.push_back({location.index, location.term, location.type, Bytes::copy_from(payload)});
  }
  return {};
}

}  // namespace

Status sync_log_file(File& file) {
  const Status status = file.sync_data();
  if (status) return {};
  return make_error(ErrorCode::kIoError, "fdatasync failed: {}", describe_error(status.error()));
}

Result<std::vector<Segment>> SegmentSet::open_existing_segments() {
  ASSIGN_OR_RETURN(const auto names, disk_.list_directory(kLogDirectory));
  std::vector<Segment> segments;
  for (const std::string& name : names) {
    if (!name.starts_with(kSegmentNamePrefix)) continue;
    uint64_t file_id = 0;
    std::from_chars(name.data() + kSegmentNamePrefix.size(), name.data() + name.size(), file_id);
    next_file_id_ = std::max(next_file_id_, file_id + 1);
    Segment segment{fmt::format("{}/{}", kLogDirectory, name)};
    ASSIGN_OR_RETURN(segment.file, disk_.open_file(segment.path, OpenMode::kExisting));
    segments.push_back(std::move(segment));
  }
  return segments;
}

SegmentNumber SegmentSet::add_live_segment(Segment segment, uint64_t first_record_bytes) {
  const std::scoped_lock lock(mutex_);
  segment.log_offset = next_log_offset_;
  next_log_offset_ += std::max(segment_bytes_, first_record_bytes);
  live_segments_.push_back(std::move(segment));
  return first_live_number_ + live_segments_.size() - 1;
}

Status SegmentSet::add_free_segment(Segment segment) {
  ASSIGN_OR_RETURN(const uint64_t size, segment.file->get_size());
  const std::string zeros(std::min<uint64_t>(kRecordHeaderSize, size), '\0');
  const std::string_view buffer = zeros;
  RETURN_IF_ERROR(segment.file->write_at(0, {&buffer, 1}));
  RETURN_IF_ERROR(sync_log_file(*segment.file));
  if (size > segment_bytes_ || get_free_count() >= kMaximumFreeSegmentCount) {
    return disk_.remove_file(segment.path);
  }
  const std::scoped_lock lock(mutex_);
  free_segments_.push_back(std::move(segment));
  return {};
}

Result<SegmentNumber> SegmentSet::activate_segment(uint64_t first_record_bytes) {
  Segment segment;
  if (const std::scoped_lock lock(mutex_); !free_segments_.empty()) {
    segment = std::move(free_segments_.front());
    free_segments_.pop_front();
  }
  if (!segment.file) {
    record_coverage("raft.log.unprepared_segment");
    ASSIGN_OR_RETURN(segment, create_segment());
  }
  return add_live_segment(std::move(segment), first_record_bytes);
}

Status SegmentSet::release_segments(SegmentNumber end) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (first_live_number_ >= end) return {};
    const Segment segment = live_segments_.front();
    lock.unlock();
    // The segment stays live after a failure, so that no later one is erased before it.
    RETURN_IF_ERROR(add_free_segment(segment));
    record_coverage("raft.log.segment_released");
    lock.lock();
    live_segments_.pop_front();
    ++first_live_number_;
  }
}

Status SegmentSet::prepare_free_segment() {
  ASSIGN_OR_RETURN(Segment segment, create_segment());
  if (Status status = fill_with_zeros(*segment.file); !status) {
    RETURN_IF_ERROR(disk_.remove_file(segment.path));
    return status;
  }
  const std::scoped_lock lock(mutex_);
  free_segments_.push_back(std::move(segment));
  return {};
}

std::shared_ptr<File> SegmentSet::find_file(SegmentNumber segment) const {
  const std::scoped_lock lock(mutex_);
  if (segment < first_live_number_) return nullptr;
  return live_segments_.at(segment - first_live_number_).file;
}

SegmentNumber SegmentSet::get_first_of_newest(size_t count) const {
  const std::scoped_lock lock(mutex_);
  return first_live_number_ + live_segments_.size() - std::min(count, live_segments_.size());
}

SegmentNumber SegmentSet::find_first_within_bytes(uint64_t byte_count) const {
  const std::scoped_lock lock(mutex_);
  if (live_segments_.empty()) return first_live_number_;
  const auto first = std::ranges::lower_bound(
      live_segments_.begin(), live_segments_.end() - 1,
      next_log_offset_ - std::min(next_log_offset_, byte_count), {}, &Segment::log_offset);
  return first_live_number_ + (first - live_segments_.begin());
}

size_t SegmentSet::get_live_count() const {
  const std::scoped_lock lock(mutex_);
  return live_segments_.size();
}

size_t SegmentSet::get_free_count() const {
  const std::scoped_lock lock(mutex_);
  return free_segments_.size();
}

Result<std::vector<Entry>> SegmentSet::read_entries(
    std::span<const EntryLocation> locations) const {
  std::vector<Entry> entries;
  entries.reserve(locations.size());
  while (!locations.empty()) {
    const std::shared_ptr<File> file = find_file(locations.front().segment);
    if (!file) return make_error(ErrorCode::kNotFound);
    const size_t count = count_neighboring_entries(locations);
    RETURN_IF_ERROR(read_neighboring_entries(*file, locations.first(count), entries));
    locations = locations.subspan(count);
  }
  return entries;
}

Result<Segment> SegmentSet::create_segment() {
  Segment segment;
  {
    const std::scoped_lock lock(mutex_);
    segment.path = fmt::format("{}/{}{}", kLogDirectory, kSegmentNamePrefix, next_file_id_++);
  }
  ASSIGN_OR_RETURN(segment.file, disk_.open_file(segment.path, OpenMode::kCreateIfMissing));
  if (const Status status = disk_.sync_directory(kLogDirectory); !status) {
    RETURN_IF_ERROR(disk_.remove_file(segment.path));
    return make_error(status.error());
  }
  return segment;
}

Status SegmentSet::fill_with_zeros(File& file) const {
  RETURN_IF_ERROR(file.allocate_space(segment_bytes_));
  const std::string zeros(std::min(kZeroFillBytes, segment_bytes_), '\0');
  for (uint64_t offset = 0; offset < segment_bytes_; offset += zeros.size()) {
    const std::string_view buffer = std::string_view(zeros).substr(0, segment_bytes_ - offset);
    RETURN_IF_ERROR(file.write_uncached_at(offset, {&buffer, 1}));
    RETURN_IF_ERROR(sync_log_file(file));
  }
  return {};
}

}  // namespace reelfs::raft
