#include "client/file/write_buffer.h"

#include <algorithm>
#include <set>
#include <span>

#include "runtime/event_loop.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

constexpr size_t kMaximumConcurrentRequests = 16;
// One commit in flight, and the next.
constexpr size_t kMaximumActiveSegmentCount = 2 * WriteRequest::kMaximumReceiptCount;
// Bounds the repeated uploads of a segment that the shard accepts only in WriteRequests.
constexpr size_t kDirectRangeGrowthFactor = 4;

}  // namespace

void WriteBuffer::add_write(const std::shared_ptr<const FileAuthority>& authority, uint64_t offset,
                            std::string_view data) {
  if (authority != dirty_authority_) seal_dirty_ranges();
  dirty_authority_ = authority;
  last_write_time_ = get_loop().get_time();
  const size_t piece_size = sender_.get_upload_size();
  while (!data.empty()) {
    // A sequential writer has left the previous piece.
    if (offset % piece_size == 0 && dirty_.get_run_size_before(offset) >= kMaximumTransferSize) {
      seal_windows_below(offset - piece_size, kMaximumInlineResponseSize);
      seal_window(offset - piece_size, offset, kMaximumInlineResponseSize);
    }
    if (dirty_.is_empty()) dirty_time_ = get_loop().get_time();
    const std::string_view part = data.substr(0, piece_size - offset % piece_size);
    dirty_.add_write(offset, part, piece_size);
    offset += part.size();
    data.remove_prefix(part.size());
  }
  if (dirty_.get_byte_count() >= get_unstored_limit() / 2 ||
      dirty_.get_run_count() >= UploadRequest::kMaximumRangeCount ||
      should_force_path("client.seal_early")) {
    seal_dirty_ranges();
  }
  update_reservations();
  if (!queued_.empty()) start_requests();
}

bool WriteBuffer::is_full() const {
  return exceeds_limits() || (!is_empty() && budget_.is_exhausted());
}

// Waiting for this inode alone keeps an unavailable shard from blocking the writers of others.
Task<> WriteBuffer::wait_for_capacity() {
  while (is_full()) {
    if (!has_segments()) co_return co_await flush_segments();
    start_requests();
    if (has_segments()) co_await progress_waiters_.wait();
  }
}

void WriteBuffer::start_flush() {
  seal_dirty_ranges();
  due_sequence_ = last_sequence_;
  start_requests();
}

Task<> WriteBuffer::flush_segments() {
  start_flush();
  const uint64_t flushed_sequence = last_sequence_;
  while (has_segments() &&
         (active_.empty() ? queued_ : active_).front().sequence <= flushed_sequence) {
    co_await progress_waiters_.wait();
  }
}

Task<> WriteBuffer::write_back_until_empty() {
  Duration delay = kWriteBackDelay;
  while (!is_empty()) {
    const bool was_empty = co_await empty_waiters_.wait_for(delay);
    delay = dirty_time_ + kWriteBackDelay - get_loop().get_time();
    // The current piece of a fast stream is younger, and is left to fill.
    if (delay <= Duration()) seal_dirty_ranges();
    if (dirty_.is_empty()) delay = kWriteBackDelay;
    if (was_empty) continue;
    // Receipts must not expire behind a slow upload.
    is_commit_overdue_ = !active_.empty() && active_.front().sequence <= due_sequence_;
    due_sequence_ = last_sequence_;
    start_requests();
  }
}

void WriteBuffer::record_loss(ErrorCode code) {
  LostRange range;
  if (!dirty_.is_empty()) range = {dirty_.get_begin(), dirty_.get_end()};
  for (const std::list<Segment>* segments : {&active_, &queued_}) {
    for (const Segment& segment : *segments) {
      if (segment.is_discarded) continue;
      range.add_range({std::max(segment.content.get_begin(), segment.committed_end),
                       segment.content.get_end()});
    }
  }
  sender_.record_lost_write(code);
  sender_.record_lost_range(range, *dirty_authority_);
}

uint64_t WriteBuffer::get_end_offset() const {
  uint64_t end_offset = dirty_.is_empty() ? 0 : dirty_.get_end();
  for (const std::list<Segment>* segments : {&active_, &queued_}) {
    for (const Segment& segment : *segments) {
      end_offset = std::max(end_offset, segment.content.get_end());
    }
  }
  return end_offset;
}

size_t WriteBuffer::get_unstored_limit() const {
  return std::max(kMinimumUnstoredBytes, kUnstoredPieceCount * sender_.get_upload_size());
}

bool WriteBuffer::exceeds_limits() const {
  const size_t byte_count = dirty_.get_byte_count() + sealed_bytes_;
  const size_t unstored_bytes = byte_count - uploaded_bytes_;
  const size_t piece_size = sender_.get_upload_size();
  return byte_count >= kMaximumBufferedBytes || unstored_bytes >= get_unstored_limit() ||
         (unstored_bytes > piece_size && window_.is_full(piece_size)) ||
         queued_.size() >= kMaximumActiveSegmentCount ||
         sealed_range_count_ >= kMaximumSealedRangeCount;
}

bool WriteBuffer::must_precede(const Segment& earlier, const Segment& later) const {
  return earlier.content.get_begin() < later.content.get_end() &&
         std::min(later.content.get_begin(), sender_.get_committed_size()) <
             earlier.content.get_end();
}

bool WriteBuffer::fits_one_write() const {
  const size_t byte_count = dirty_.get_byte_count();
  return !dirty_.is_empty() && byte_count <= kMaximumTransferSize &&
         dirty_.get_end() - dirty_.get_begin() == byte_count;
}

void WriteBuffer::seal_dirty_ranges() {
  if (dirty_.is_empty()) return;
  const bool can_share_commit =
      !active_.empty() && active_.back().state >= SegmentState::kAwaitsUpload;
  const bool forces_upload = should_force_path("client.upload_small_write");
  if (fits_one_write() && !can_share_commit && !forces_upload) {
    queue_segment(dirty_.take_ranges(0, kMaximumFileSize), SegmentState::kAwaitsWrite);
  }
  seal_windows_below(kMaximumFileSize, forces_upload ? 0 : kMaximumInlineResponseSize);
}

void WriteBuffer::seal_windows_below(uint64_t end, uint64_t inline_end) {
  constexpr uint64_t kWindowSize = UploadRequest::kWindowSize;
  while (!dirty_.is_empty() && dirty_.get_begin() < end) {
    const uint64_t begin = dirty_.get_begin() / kWindowSize * kWindowSize;
    seal_window(begin, std::min(begin + kWindowSize, end), inline_end);
  }
}

void WriteBuffer::seal_window(uint64_t begin, uint64_t end, uint64_t inline_end) {
  PackedRanges content = dirty_.take_ranges(begin, end);
  while (!content.ranges.empty() && content.ranges.front().get_end() <= inline_end) {
    const FileRange range = content.ranges.front();
    queue_segment({{range}, content.data.get_slice(0, range.length)}, SegmentState::kAwaitsWrite);
    content.remove_prefix(1);
  }
  if (!content.ranges.empty()) queue_segment(std::move(content), SegmentState::kAwaitsUpload);
}

void WriteBuffer::queue_segment(PackedRanges content, SegmentState state) {
  sealed_bytes_ += content.data.size();
  sealed_range_count_ += content.ranges.size();
  queued_.push_back({++last_sequence_, dirty_authority_, std::move(content), state,
                     window_.begin_sample(get_loop().get_time())});
}

// A request can complete inside spawn_task, and then calls this again.
void WriteBuffer::start_requests() {
  if (std::exchange(is_starting_requests_, true)) return;
  while (try_start_request()) {
  }
  is_starting_requests_ = false;
}

bool WriteBuffer::try_start_request() {
  while (!queued_.empty() && active_.size() < kMaximumActiveSegmentCount &&
         active_.size() - uploaded_count_ < kMaximumConcurrentRequests) {
    active_.splice(active_.end(), queued_, queued_.begin());
  }
  // A failed commit leaves more than kMaximumConcurrentRequests segments to be written.
  size_t request_count = 0;
  for (auto segment = active_.begin();
       segment != active_.end() && request_count < kMaximumConcurrentRequests; ++segment) {
    if (segment->state == SegmentState::kAwaitsUpload) {
      scope_.spawn_task(upload_segment(segment));
      return true;
    }
    if (segment->state == SegmentState::kAwaitsWrite &&
        std::none_of(active_.begin(), segment,
                     [&](const Segment& earlier) { return must_precede(earlier, *segment); })) {
      scope_.spawn_task(write_segment(segment));
      return true;
    }
    if (segment->state != SegmentState::kUploaded) ++request_count;
  }
  std::vector<SegmentIterator> segments = select_commit();
  if (segments.empty()) return false;
  scope_.spawn_task(commit_segments(std::move(segments)));
  return true;
}

std::vector<WriteBuffer::SegmentIterator> WriteBuffer::select_commit() {
  if (is_committing_ || uploaded_count_ == 0) return {};
  std::vector<SegmentIterator> selected;
  std::vector<const Segment*> skipped;
  std::set<uint64_t> window_indexes;
  size_t range_count = 0;
  bool awaits_due_upload = !queued_.empty() && queued_.front().sequence <= due_sequence_;
  bool is_urgent =
      is_commit_overdue_ || budget_.is_exhausted() || uploaded_bytes_ >= kMaximumCommitBytes;
  for (auto segment = active_.begin(); segment != active_.end(); ++segment) {
    if (segment->state == SegmentState::kUploading) {
      awaits_due_upload |= segment->sequence <= due_sequence_;
    }
    is_urgent |= segment->state == SegmentState::kAwaitsWrite;
    if (segment->state != SegmentState::kUploaded ||
        std::ranges::any_of(skipped,
                            [&](const Segment* other) { return must_precede(*other, *segment); })) {
      skipped.push_back(&*segment);
      continue;
    }
    window_indexes.insert(segment->content.get_begin() / UploadRequest::kWindowSize);
    range_count += segment->content.ranges.size();
    if (selected.size() == WriteRequest::kMaximumReceiptCount ||
        window_indexes.size() > WriteRequest::kMaximumUploadWindowCount ||
        range_count > UploadRequest::kMaximumRangeCount ||
        (!selected.empty() && segment->authority != selected.front()->authority)) {
      return selected;
    }
    selected.push_back(segment);
  }
  const bool is_due =
      !selected.empty() && selected.front()->sequence <= due_sequence_ && !awaits_due_upload;
  return is_urgent || is_due ? selected : std::vector<SegmentIterator>();
}

Task<> WriteBuffer::write_segment(SegmentIterator segment) {
  segment->state = SegmentState::kWriting;
  PackedRanges& content = segment->content;
  const size_t range_count = std::min(segment->direct_range_count, content.ranges.size());
  Bytes remaining = content.data;
  for (FileRange range : std::span(content.ranges).first(range_count)) {
    while (range.length > 0 && !segment->is_discarded) {
      const uint32_t length = std::min(range.length, kMaximumTransferSize);
      Result<uint64_t> result =
          co_await sender_.send_write({.credentials = segment->authority->credentials,
                                       .token = segment->authority->token,
                                       .offset = range.offset,
                                       .data = remaining.get_slice(0, length)});
      if (result) {
        segment->committed_end = range.offset + length;
      } else if (!segment->is_discarded) {
        discard_writes(result.error().code);
        // No flush returns before this.
        co_await sender_.store_loss_mark();
      }
      window_.record_stored_bytes(length);
      remaining = remaining.get_slice(length);
      range = {range.offset + length, range.length - length};
    }
  }
  if (segment->is_discarded || range_count == content.ranges.size()) {
    remove_segment(segment);
  } else {
    sealed_bytes_ -= content.data.size() - remaining.size();
    sealed_range_count_ -= range_count;
    content.remove_prefix(range_count);
    segment->direct_range_count *= kDirectRangeGrowthFactor;
    repeat_upload(*segment);
  }
  handle_progress();
}

void WriteBuffer::repeat_upload(Segment& segment) {
  record_coverage("client.upload_repeated");
  segment.state = SegmentState::kAwaitsUpload;
  segment.sample = window_.begin_sample(get_loop().get_time());
}

Task<> WriteBuffer::upload_segment(SegmentIterator segment) {
  segment->state = SegmentState::kUploading;
  Result<std::string> receipt = co_await sender_.send_upload({.token = segment->authority->token,
                                                              .ranges = segment->content.ranges,
                                                              .data = segment->content.data});
  if (receipt) {
    segment->receipt = std::move(*receipt);
    segment->state = SegmentState::kUploaded;
    uploaded_bytes_ += segment->content.data.size();
    ++uploaded_count_;
    window_.record_stored_bytes(segment->content.data.size());
    if (segment->content.data.size() >= sender_.get_upload_size())
      window_.finish_sample(segment->sample, get_loop().get_time());
  } else {
    // Only the shard decides whether an error such as kNoSpace is final.
    record_coverage("client.upload_failed");
    segment->state = SegmentState::kAwaitsWrite;
  }
  handle_progress();
}

Task<> WriteBuffer::commit_segments(std::vector<SegmentIterator> segments) {
  is_committing_ = true;
  is_commit_overdue_ = false;
  const FileAuthority& authority = *segments.front()->authority;
  WriteRequest request{.credentials = authority.credentials, .token = authority.token};
  for (const SegmentIterator& segment : segments) {
    request.upload_receipts.push_back(std::move(segment->receipt));
  }
  const Result<uint64_t> result = co_await sender_.send_write(std::move(request));
  const bool is_committed = result.has_value();
  record_coverage(is_committed ? "client.uploads_committed" : "client.upload_commit_refused");
  for (const SegmentIterator& segment : segments) {
    uploaded_bytes_ -= segment->content.data.size();
    --uploaded_count_;
    segment->state = SegmentState::kAwaitsWrite;
    if (is_committed || is_bug_planted("client.drop_refused_uploads")) {
      remove_segment(segment);
    } else if (has_error(result, ErrorCode::kOutOfRange) &&
               !std::exchange(segment->has_expired, true)) {
      repeat_upload(*segment);
    }
  }
  is_committing_ = false;
  handle_progress();
}

// A later write would leave a hole at the failed one. Every file that has written one fails anyway.
void WriteBuffer::discard_writes(ErrorCode code) {
  record_coverage("client.buffered_write_failed");
  record_loss(code);
  dirty_ = {};
  active_.splice(active_.end(), queued_);
  for (Segment& segment : active_) segment.is_discarded = true;
  remove_discarded_segments();
}

void WriteBuffer::remove_discarded_segments() {
  for (auto next = active_.begin(); next != active_.end() && next->is_discarded;) {
    const auto segment = next++;
    if (segment->state == SegmentState::kWriting || segment->state == SegmentState::kUploading)
      continue;
    if (segment->state == SegmentState::kUploaded) {
      if (is_committing_) continue;
      uploaded_bytes_ -= segment->content.data.size();
      --uploaded_count_;
    }
    remove_segment(segment);
  }
}

void WriteBuffer::remove_segment(SegmentIterator segment) {
  sealed_bytes_ -= segment->content.data.size();
  sealed_range_count_ -= segment->content.ranges.size();
  active_.erase(segment);
}

void WriteBuffer::update_reservations() {
  const size_t byte_count = dirty_.get_byte_count() + sealed_bytes_;
  reservation_.set_size(byte_count);
  unstored_reservation_.set_size(byte_count - uploaded_bytes_);
}

void WriteBuffer::handle_progress() {
  remove_discarded_segments();
  update_reservations();
  if (is_empty()) sender_.handle_empty_buffer();
  progress_waiters_.notify_all();
  if (is_empty()) empty_waiters_.notify_all();
  start_requests();
}

}  // namespace reelfs::client
