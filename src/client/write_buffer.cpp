#include "client/write_buffer.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

// Larger writes are sent as they are, without a copy.
constexpr size_t kMaximumCoalescedWrite = kMaximumTransferSize / 2;
// A segment that grows beyond this will probably fill, so it is allocated once at its full size.
constexpr size_t kStreamingSegmentSize = kMaximumTransferSize / 8;

}  // namespace

void WriteBuffer::add_write(const std::shared_ptr<const FileAuthority>& authority, uint64_t offset,
                            Bytes data) {
  if (!can_coalesce(authority, offset, data.size())) {
    seal_last_segment();
    segments_.push_back({.sequence = ++last_sequence_, .authority = authority, .offset = offset});
  }
  if (data.size() <= kMaximumCoalescedWrite) {
    coalesce_write(offset, data.get_view());
    return;
  }
  set_buffered_bytes(buffered_bytes_ + data.size());
  segments_.back().sealed_data = std::move(data);
  segments_.back().state = SegmentState::kSealed;
  send_ready_segments();
}

bool WriteBuffer::is_full() const {
  return buffered_bytes_ >= kMaximumBufferedBytes || segments_.size() >= kMaximumSegmentCount ||
         (!is_empty() && budget_.is_exhausted());
}

Task<> WriteBuffer::wait_for_capacity() {
  // Waiting for this inode alone keeps an unavailable shard from blocking the writers of others.
  if (budget_.is_exhausted()) co_return co_await flush_segments();
  while (buffered_bytes_ >= kMaximumBufferedBytes || segments_.size() >= kMaximumSegmentCount) {
    co_await completion_waiters_.wait();
  }
}

void WriteBuffer::seal_last_segment() {
  if (is_empty() || segments_.back().state != SegmentState::kCoalescing) return;
  Segment& segment = segments_.back();
  segment.sealed_data = Bytes(std::exchange(segment.coalesced_data, {}));
  segment.state = SegmentState::kSealed;
  send_ready_segments();
}

Task<> WriteBuffer::flush_segments() {
  const uint64_t flushed_sequence = last_sequence_;
  seal_last_segment();
  while (!is_empty() && segments_.front().sequence <= flushed_sequence) {
    co_await completion_waiters_.wait();
  }
}

uint64_t WriteBuffer::get_end_offset() const {
  uint64_t end_offset = 0;
  for (const Segment& segment : segments_) {
    end_offset = std::max(end_offset, segment.get_end_offset());
  }
  return end_offset;
}

bool WriteBuffer::can_coalesce(const std::shared_ptr<const FileAuthority>& authority,
                               uint64_t offset, size_t size) const {
  if (is_empty() || size > kMaximumCoalescedWrite) return false;
  const Segment& segment = segments_.back();
  return segment.state == SegmentState::kCoalescing && segment.authority == authority &&
         offset >= segment.offset && offset <= segment.get_end_offset() &&
         offset + size - segment.offset <= kMaximumTransferSize;
}

void WriteBuffer::coalesce_write(uint64_t offset, std::string_view data) {
  std::string& content = segments_.back().coalesced_data;
  const size_t position = offset - segments_.back().offset;
  const size_t previous_size = content.size();
  if (previous_size > 0 && position + data.size() > kStreamingSegmentSize) {
    content.reserve(kMaximumTransferSize);
  }
  content.replace(position, data.size(), data);
  set_buffered_bytes(buffered_bytes_ + content.size() - previous_size);
  if (content.size() == kMaximumTransferSize || should_force_path("client.seal_early")) {
    seal_last_segment();
  }
}

WriteBuffer::SegmentIterator WriteBuffer::find_sendable_segment() {
  for (auto segment = segments_.begin(); segment != segments_.end(); ++segment) {
    const auto overlaps_segment = [&](const Segment& earlier) {
      return earlier.offset < segment->get_end_offset() &&
             segment->offset < earlier.get_end_offset();
    };
    if (segment->state == SegmentState::kSealed &&
        std::none_of(segments_.begin(), segment, overlaps_segment)) {
      return segment;
    }
  }
  return segments_.end();
}

void WriteBuffer::send_ready_segments() {
  // A request can complete inside spawn_task, so no iterator is kept across it.
  while (sent_count_ < kMaximumConcurrentRequests) {
    const auto segment = find_sendable_segment();
    if (segment == segments_.end()) return;
    segment->state = SegmentState::kSent;
    ++sent_count_;
    scope_.spawn_task(send_segment(segment));
  }
}

Task<> WriteBuffer::send_segment(SegmentIterator segment) {
  Status status = co_await send_request_({.credentials = segment->authority->credentials,
                                          .token = segment->authority->token,
                                          .offset = segment->offset,
                                          .data = segment->sealed_data});
  if (!status) {
    record_coverage("client.buffered_write_failed");
    ++error_count_;
    last_error_ = std::move(status.error());
  }
  set_buffered_bytes(buffered_bytes_ - segment->get_size());
  segments_.erase(segment);
  --sent_count_;
  completion_waiters_.notify_all();
  if (is_empty()) empty_waiters_.notify_all();
  send_ready_segments();
}

void WriteBuffer::set_buffered_bytes(size_t byte_count) {
  buffered_bytes_ = byte_count;
  reservation_.set_size(byte_count);
}

}  // namespace reelfs::client
