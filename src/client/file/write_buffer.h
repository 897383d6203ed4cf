#pragma once

#include <list>
#include <memory>
#include <string>

#include "base/result.h"
#include "client/cache/memory_budget.h"
#include "client/file/dirty_ranges.h"
#include "client/file/file_authority.h"
#include "client/file/upload_window.h"
#include "protocol/lost_range.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"

namespace reelfs::client {

// Sends the requests of a WriteBuffer. It assigns their inode and id, and returns final replies.
class WriteSender {
 public:
  virtual ~WriteSender() = default;

  // See ClusterFeatures::upload_size.
  [[nodiscard]] virtual uint32_t get_upload_size() const = 0;
  virtual Task<Result<uint64_t>> send_write(WriteRequest request) = 0;
  // Returns the receipt.
  virtual Task<Result<std::string>> send_upload(UploadRequest request) = 0;
  virtual void record_lost_write(ErrorCode code) = 0;
  // The first adds to the file's pending LossMark, and the second tries to store that.
  virtual void record_lost_range(LostRange range, const FileAuthority& authority) = 0;
  virtual Task<> store_loss_mark() = 0;
  // Precedes the return of every flush that the last write has delayed.
  virtual void handle_empty_buffer() {}
  // The newest size of the file that the session has seen on the shard.
  [[nodiscard]] virtual uint64_t get_committed_size() const = 0;
};

// The uncommitted writes to one inode. Writes are coalesced, and then sealed into segments. A lone
// small segment is one WriteRequest. Others are uploaded concurrently and committed many at once.
// A segment takes effect after the earlier ones that it overlaps, and after those that extend the
// file below it, so that a sequential writer shows no hole. Its data is kept until then, so that an
// expired upload can be repeated. After another failure, WriteRequests replace the upload of a
// growing number of its ranges. If one of those fails, all unsent writes are discarded with it. See
// journal/performance/large-frames.md.
class WriteBuffer {
 public:
  // A writer waits while this much data, or kUnstoredPieceCount pieces, is not durable on nodes.
  static constexpr size_t kMinimumUnstoredBytes = size_t{16} << 20;
  static constexpr size_t kUnstoredPieceCount = 8;
  static constexpr size_t kMaximumCommitBytes = size_t{128} << 20;
  static constexpr size_t kMaximumBufferedBytes = size_t{192} << 20;
  // A few commits, so that an upload does not expire behind the earlier ones.
  static constexpr size_t kMaximumSealedRangeCount = 4 * UploadRequest::kMaximumRangeCount;
  // The longest time for which a write waits to be coalesced or committed with later ones.
  static constexpr Duration kWriteBackDelay = 500ms;

  WriteBuffer(MemoryBudget& budget, UploadWindow& window, WriteSender& sender)
      : budget_(budget),
        reservation_(budget),
        window_(window),
        unstored_reservation_(window.get_unstored_bytes()),
        sender_(sender) {}

  // Requires 0 < data.size() <= kMaximumTransferSize.
  void add_write(const std::shared_ptr<const FileAuthority>& authority, uint64_t offset,
                 std::string_view data);
  // Writers call wait_for_capacity when this is true.
  [[nodiscard]] bool is_full() const;
  Task<> wait_for_capacity();
  // Stops coalescing, so that all writes so far are sent and committed.
  void start_flush();
  // Waits for the writes added before the call, but not for later ones.
  Task<> flush_segments();
  // Enforces kWriteBackDelay until the buffer is empty.
  Task<> write_back_until_empty();
  // Reports every uncommitted write to the sender as lost.
  void record_loss(ErrorCode code);

  [[nodiscard]] bool is_empty() const { return dirty_.is_empty() && !has_segments(); }
  // True if a flush would send one WriteRequest of `user`, and nothing is in flight.
  [[nodiscard]] bool has_single_write(UserId user) const {
    return !has_segments() && fits_one_write() && dirty_authority_->credentials.user == user;
  }
  // False if every write that was added at or after `time` has been committed or has failed.
  [[nodiscard]] bool may_have_writes_since(TimePoint time) const {
    return !is_empty() && last_write_time_ >= time;
  }
  // The end of the highest buffered byte, or 0.
  [[nodiscard]] uint64_t get_end_offset() const;

 private:
  enum class SegmentState : uint8_t {
    kAwaitsWrite,
    kWriting,
    kAwaitsUpload,
    kUploading,
    kUploaded
  };

  struct Segment {
    uint64_t sequence = 0;
    std::shared_ptr<const FileAuthority> authority;
    PackedRanges content;
    SegmentState state = SegmentState::kAwaitsWrite;
    UploadWindow::Sample sample;
    std::string receipt;
    // The ranges below this offset are committed.
    uint64_t committed_end = 0;
    // How many ranges WriteRequests carry before the others are uploaded again.
    size_t direct_range_count = 1;
    bool has_expired = false;
    // It is removed as soon as no request uses it.
    bool is_discarded = false;
  };
  using SegmentIterator = std::list<Segment>::iterator;

  [[nodiscard]] bool has_segments() const { return !active_.empty() || !queued_.empty(); }
  [[nodiscard]] bool fits_one_write() const;
  [[nodiscard]] size_t get_unstored_limit() const;
  [[nodiscard]] bool exceeds_limits() const;
  [[nodiscard]] bool must_precede(const Segment& earlier, const Segment& later) const;

  void seal_dirty_ranges();
  // A range that ends at or below `inline_end` is not uploaded, because the shard may store it.
  void seal_windows_below(uint64_t end, uint64_t inline_end);
  void seal_window(uint64_t begin, uint64_t end, uint64_t inline_end);
  void queue_segment(PackedRanges content, SegmentState state);

  void start_requests();
  bool try_start_request();
  // Returns nothing unless a commit is due.
  std::vector<SegmentIterator> select_commit();
  Task<> write_segment(SegmentIterator segment);
  void repeat_upload(Segment& segment);
  Task<> upload_segment(SegmentIterator segment);
  Task<> commit_segments(std::vector<SegmentIterator> segments);
  void discard_writes(ErrorCode code);
  void remove_discarded_segments();
  void remove_segment(SegmentIterator segment);
  void update_reservations();
  void handle_progress();

  MemoryBudget& budget_;
  MemoryBudget::Reservation reservation_;
  UploadWindow& window_;
  MemoryBudget::Reservation unstored_reservation_;
  WriteSender& sender_;

  DirtyRanges dirty_;
  std::shared_ptr<const FileAuthority> dirty_authority_;
  // When dirty_ last ceased to be empty.
  TimePoint dirty_time_;
  TimePoint last_write_time_;
  // Together in the order of the writes. Only a bounded number is active, because those are
  // scanned.
  std::list<Segment> active_;
  std::list<Segment> queued_;
  uint64_t last_sequence_ = 0;
  // The segments up to this one are committed as soon as all of them are uploaded.
  uint64_t due_sequence_ = 0;
  size_t sealed_bytes_ = 0;
  size_t sealed_range_count_ = 0;
  size_t uploaded_bytes_ = 0;
  size_t uploaded_count_ = 0;
  bool is_commit_overdue_ = false;
  bool is_committing_ = false;
  bool is_starting_requests_ = false;

  WaitList progress_waiters_;
  WaitList empty_waiters_;
  TaskScope scope_;
};

}  // namespace reelfs::client
