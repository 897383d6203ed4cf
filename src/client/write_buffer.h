#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>

#include "base/result.h"
#include "client/file_authority.h"
#include "client/memory_budget.h"
#include "protocol/data_operations.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"

namespace reelfs::client {

// The uncommitted writes to one inode. Adjacent small writes are coalesced into segments, each of
// which is one request. Segments are sent concurrently, except that one waits for the earlier ones
// that it overlaps. A segment is dropped only when its request has a final reply.
class WriteBuffer {
 public:
  // Assigns the request's inode and id, and returns its final reply.
  using SendFunction = std::function<Task<Status>(WriteRequest)>;

  static constexpr size_t kMaximumBufferedBytes = size_t{16} << 20;
  static constexpr size_t kMaximumSegmentCount = 64;
  static constexpr size_t kMaximumConcurrentRequests = 16;

  WriteBuffer(MemoryBudget& budget, SendFunction send_request)
      : budget_(budget), reservation_(budget), send_request_(std::move(send_request)) {}

  // Requires 0 < data.size() <= kMaximumTransferSize. The data stays within one segment.
  void add_write(const std::shared_ptr<const FileAuthority>& authority, uint64_t offset,
                 Bytes data);
  // Writers call wait_for_capacity when this is true.
  [[nodiscard]] bool is_full() const;
  Task<> wait_for_capacity();
  // Stops coalescing into the last segment, so that it is sent.
  void seal_last_segment();
  // Waits for the writes added before the call, but not for later ones.
  Task<> flush_segments();
  // Waits until the buffer is empty, or for `timeout`.
  Waiter wait_until_empty(Duration timeout) { return empty_waiters_.wait_for(timeout); }

  [[nodiscard]] bool is_empty() const { return segments_.empty(); }
  // The end of the highest buffered byte, or 0.
  [[nodiscard]] uint64_t get_end_offset() const;
  [[nodiscard]] uint64_t get_error_count() const { return error_count_; }
  [[nodiscard]] const Error& get_last_error() const { return last_error_; }

 private:
  enum class SegmentState : uint8_t { kCoalescing, kSealed, kSent };

  struct Segment {
    uint64_t sequence = 0;
    std::shared_ptr<const FileAuthority> authority;
    uint64_t offset = 0;
    SegmentState state = SegmentState::kCoalescing;
    // Sealing moves coalesced_data into sealed_data.
    std::string coalesced_data;
    Bytes sealed_data;

    [[nodiscard]] size_t get_size() const { return coalesced_data.size() + sealed_data.size(); }
    [[nodiscard]] uint64_t get_end_offset() const { return offset + get_size(); }
  };
  using SegmentIterator = std::list<Segment>::iterator;

  [[nodiscard]] bool can_coalesce(const std::shared_ptr<const FileAuthority>& authority,
                                  uint64_t offset, size_t size) const;
  void coalesce_write(uint64_t offset, std::string_view data);
  SegmentIterator find_sendable_segment();
  void send_ready_segments();
  Task<> send_segment(SegmentIterator segment);
  void set_buffered_bytes(size_t byte_count);

  MemoryBudget& budget_;
  MemoryBudget::Reservation reservation_;
  SendFunction send_request_;
  // In the order of the writes.
  std::list<Segment> segments_;
  uint64_t last_sequence_ = 0;
  size_t buffered_bytes_ = 0;
  size_t sent_count_ = 0;
  uint64_t error_count_ = 0;
  Error last_error_;
  WaitList completion_waiters_;
  WaitList empty_waiters_;
  TaskScope scope_;
};

}  // namespace reelfs::client
