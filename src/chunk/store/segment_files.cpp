#include "chunk/store/segment_files.h"

#include <algorithm>
#include <charconv>

#include "runtime/checked_file.h"

namespace reelfs::chunk {
namespace {

constexpr size_t kMaximumOpenSegmentCount = 256;

std::string format_segment_name(SegmentId segment) {
  return fmt::format("{:016x}.segment", segment.value);
}

}  // namespace

std::string format_segment_path(SegmentId segment) {
  return fmt::format("{}/{}", kSegmentDirectory, format_segment_name(segment));
}

std::string format_header_file_path(SegmentId segment) {
  return fmt::format("{}/{:016x}.headers", kSegmentDirectory, segment.value);
}

Result<SegmentFiles::Listing> SegmentFiles::open_directory() {
  RETURN_IF_ERROR(disk_.create_directory(kSegmentDirectory));
  RETURN_IF_ERROR(disk_.sync_directory(""));
  RETURN_IF_ERROR(disk_.sync_directory(kSegmentDirectory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk_.list_directory(kSegmentDirectory));
  Listing listing;
  for (const std::string& name : names) {
    SegmentId segment;
    std::from_chars(name.data(), name.data() + name.size(), segment.value, 16);
    if (name == format_segment_name(segment)) listing.segments.push_back(segment);
    if (name.ends_with(".headers")) listing.header_files.push_back(segment);
  }
  return listing;
}

Result<std::shared_ptr<File>> SegmentFiles::create_segment(SegmentId segment) {
  RETURN_IF_ERROR(check_open());
  ASSIGN_OR_RETURN(std::shared_ptr<File> file,
                   disk_.open_file(format_segment_path(segment), OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(disk_.sync_directory(kSegmentDirectory));
  return file;
}

Result<std::shared_ptr<File>> SegmentFiles::open_segment(SegmentId segment) {
  // Opening under the mutex keeps a file that is being removed from staying in the cache.
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(check_open());
  auto position = open_files_.find(segment);
  if (position == open_files_.end()) {
    ASSIGN_OR_RETURN(std::shared_ptr<File> file,
                     disk_.open_file(format_segment_path(segment), OpenMode::kExisting));
    // Readers stripe over the replicas, so the next chunk is most likely read from another node.
    file->disable_read_ahead();
    if (!file->may_stay_open()) return file;
    if (open_files_.size() >= kMaximumOpenSegmentCount) {
      open_files_.erase(std::ranges::min_element(
          open_files_, {}, [](const auto& entry) { return entry.second.last_use; }));
    }
    position = open_files_.emplace(segment, CachedFile{std::move(file)}).first;
  }
  position->second.last_use = ++use_count_;
  return position->second.file;
}

void SegmentFiles::close_segment(SegmentId segment) {
  // Closing a removed file frees its blocks, which is slow, so it happens after the unlock.
  decltype(open_files_)::node_type cached_file;
  const std::lock_guard lock(mutex_);
  cached_file = open_files_.extract(segment);
}

Result<uint64_t> SegmentFiles::get_stored_size(SegmentId segment) {
  RETURN_IF_ERROR(check_open());
  const auto file = disk_.open_file(format_segment_path(segment), OpenMode::kExisting);
  if (has_error(file, ErrorCode::kNotFound)) return 0;
  RETURN_IF_ERROR(file);
  return (*file)->get_size();
}

Status SegmentFiles::write_header_file(SegmentId segment, std::string_view headers) {
  RETURN_IF_ERROR(check_open());
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                   disk_.open_file(format_header_file_path(segment), OpenMode::kCreateIfMissing));
  const std::string checksum = format_file_checksum(headers);
  return file->write_at(0, std::array{std::string_view(checksum), headers});
}

Result<Bytes> SegmentFiles::read_header_file(SegmentId segment) {
  return read_checked_file(disk_, format_header_file_path(segment));
}

void SegmentFiles::close_directory() {
  is_closed_ = true;
  const std::lock_guard lock(mutex_);
  open_files_.clear();
}

Status SegmentFiles::check_open() const {
  if (is_closed_) return make_error(ErrorCode::kUnavailable, "the chunk store is closed");
  return {};
}

Status SegmentFiles::remove_header_file(SegmentId segment) {
  RETURN_IF_ERROR(check_open());
  const Status status = disk_.remove_file(format_header_file_path(segment));
  if (has_error(status, ErrorCode::kNotFound)) return {};
  RETURN_IF_ERROR(status);
  return disk_.sync_directory(kSegmentDirectory);
}

Status SegmentFiles::remove_segments(const std::vector<SegmentId>& segments) {
  RETURN_IF_ERROR(check_open());
  for (const SegmentId segment : segments) {
    for (const std::string& path :
         {format_header_file_path(segment), format_segment_path(segment)}) {
      Status status = disk_.remove_file(path);
      if (!status && !has_error(status, ErrorCode::kNotFound)) return status;
    }
    close_segment(segment);
  }
  return disk_.sync_directory(kSegmentDirectory);
}

}  // namespace reelfs::chunk
