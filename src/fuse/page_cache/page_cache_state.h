#pragma once

#include <sys/types.h>

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "client/file/change_history.h"
#include "fuse/page_cache/byte_span.h"
#include "fuse/page_cache/last_page.h"
#include "fuse/page_cache/page_baselines.h"
#include "fuse/page_cache/replaced_bytes.h"
#include "runtime/future.h"
#include "runtime/semaphore.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::fuse {

// Tracks which version of a file the kernel's page cache holds.
class PageCacheState {
 public:
  // Exists while the kernel's pages wait for the reply to a read or a write-back.
  class Transfer : public boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Transfer(PageCacheState& page_cache, ByteSpan span)
        : span_(span), has_seen_lock_holder_(page_cache.lock_holder_count_ > 0) {
      page_cache.transfers_.push_back(*this);
    }
    [[nodiscard]] bool has_seen_lock_holder() const { return has_seen_lock_holder_; }
    bool take_lock_holder() { return std::exchange(has_seen_lock_holder_, false); }
    // True if a pending write to the span has begun since the previous call.
    bool take_overlap() { return std::exchange(has_overlap_, false); }
    // Hides a short read from has_transfer while it waits for the holder of the inode lock.
    void set_waiting(bool is_waiting) { is_waiting_ = is_waiting; }

   private:
    friend class PageCacheState;

    ByteSpan span_;
    bool has_seen_lock_holder_;
    bool has_overlap_ = false;
    bool is_waiting_ = false;
  };

  // Exists while a request is served whose caller holds the kernel's inode lock. No other write has
  // then copied its data to the pages and not yet sent it.
  class LockHolder {
   public:
    explicit LockHolder(PageCacheState& page_cache) : page_cache_(page_cache) {
      ++page_cache.lock_holder_count_;
      for (Transfer& transfer : page_cache.transfers_) transfer.has_seen_lock_holder_ = true;
    }
    LockHolder(const LockHolder&) = delete;
    LockHolder& operator=(const LockHolder&) = delete;
    ~LockHolder() {
      --page_cache_.lock_holder_count_;
      page_cache_.forget_complete_invalidations();
    }

   private:
    PageCacheState& page_cache_;
  };

  // Exists while an open truncates the file. The kernel suspends write-back only for a setattr.
  class TruncatingOpen {
   public:
    explicit TruncatingOpen(PageCacheState& page_cache) : page_cache_(page_cache) {
      ++page_cache_.truncating_open_count_;
    }
    TruncatingOpen(const TruncatingOpen&) = delete;
    TruncatingOpen& operator=(const TruncatingOpen&) = delete;
    ~TruncatingOpen() {
      --page_cache_.truncating_open_count_;
      page_cache_.truncation_waiters_.notify_all();
    }

   private:
    PageCacheState& page_cache_;
  };

  Task<> wait_for_truncating_opens() {
    while (truncating_open_count_ > 0) co_await truncation_waiters_.wait();
  }

  // These keep one file from filling the queues of the session.
  Task<Semaphore::Permit> acquire_write_back_permit() {
    return acquire_permit(write_back_permits_, kMaximumActiveWriteBackCount);
  }
  Task<Semaphore::Permit> acquire_read_permit(size_t length) {
    return acquire_permit(read_permits_, kMaximumActiveReadBytes, length);
  }

  // After `completion`, the pages have `version` and the later changes of this mount.
  void record_refresh(client::BaseVersion version, Future<bool> completion) {
    if (page_change_ && !page_change_->is_ready()) return;
    refreshed_version_ = version;
    refresh_ = std::move(completion);
  }
  // Returns that completion, or nothing if the pages must be dropped to reach `version`.
  [[nodiscard]] std::optional<Future<bool>> find_refresh(client::BaseVersion version) const {
    return version == refreshed_version_ ? refresh_ : std::nullopt;
  }
  // After a failed change, the pages may differ from every version on the server.
  void forget_refresh() { refresh_.reset(); }
  // Also ignores each refresh that starts before the `completion` of a change to the pages.
  void forget_refreshes_until(Future<bool> completion) {
    forget_refresh();
    page_change_ = std::move(completion);
  }

  void record_invalidation(Future<bool> completion) {
    forget_complete_invalidations();
    invalidations_.push_back(std::move(completion));
  }
  // Requires that no write has copied its data to the pages and not yet sent it.
  void forget_complete_invalidations() {
    std::erase_if(invalidations_, [](const Future<bool>& result) { return result.is_ready(); });
  }
  // From now on the kernel can invalidate the pages at times that the mount does not see.
  void mark_kernel_invalidation() { has_kernel_invalidation_ = true; }
  // False if the write that is being served has copied its data to the present pages. It holds
  // references to them, so only an invalidation can have removed them.
  [[nodiscard]] bool may_have_dropped_written_pages() const {
    return has_kernel_invalidation_ || !invalidations_.empty();
  }

  void mark_populated(ByteSpan span) {
    may_have_pages_ = true;
    populated_end_ = std::max(populated_end_, span.end);
  }
  [[nodiscard]] bool may_have_pages() const { return may_have_pages_; }

  [[nodiscard]] bool has_lock_holder() const { return lock_holder_count_ > 0; }
  // True while a setattr with a size is served.
  [[nodiscard]] bool is_truncating() const { return is_truncating_; }
  void set_truncating(bool is_truncating) { is_truncating_ = is_truncating; }
  [[nodiscard]] bool has_waiting_read() const {
    return std::ranges::any_of(transfers_, &Transfer::is_waiting_);
  }
  [[nodiscard]] bool has_transfer(ByteSpan span) const {
    span.begin = round_down_to_page(span.begin);
    return std::ranges::any_of(transfers_, [span](const Transfer& transfer) {
      return !transfer.is_waiting_ && !transfer.span_.compute_intersection(span).is_empty();
    });
  }

  // Records a read for which wait_for_unsent_write has failed. `thread_id` is 0 if it is unknown.
  void record_read(pid_t thread_id, ByteSpan span) {
    select_thread(thread_id);
    reads_of_thread_ = reads_of_thread_.compute_hull(span);
  }
  // The kernel unlocks the pages of a write before it sends the request. Another thread can drop
  // and read them meanwhile, and so gives them their old content. Returns a span with every read
  // since the previous call that can have done that to a write of `thread_id`.
  ByteSpan take_reads_of_other_threads(pid_t thread_id) {
    select_thread(thread_id);
    reads_of_thread_ = {};
    return std::exchange(reads_of_other_threads_, {});
  }
  // Returns the part of `span` that the kernel may have, as content or as padding.
  [[nodiscard]] ByteSpan find_cached_part(ByteSpan span) const {
    return span.compute_intersection({0, populated_end_});
  }
  // For a truncation after which the kernel drops every page.
  void forget_pages() {
    populated_end_ = 0;
    last_page_.valid_end = last_page_.write_back_end = 0;
    reads_of_thread_ = reads_of_other_threads_ = {};
  }

  [[nodiscard]] ReplacedBytes& get_replaced_bytes() { return replaced_bytes_; }

  // What the holder of the inode lock changes, until the session has buffered or committed that.
  void set_pending_write(ByteSpan span) {
    pending_write_ = span;
    for (Transfer& transfer : transfers_) {
      transfer.has_overlap_ |= !transfer.span_.compute_intersection(span).is_empty();
    }
    pending_write_waiters_.notify_all();
  }
  Task<> wait_for_pending_write(ByteSpan span) {
    while (!pending_write_.compute_intersection(span).is_empty()) {
      co_await pending_write_waiters_.wait();
    }
  }

  // A read of `span` that arrives from now on does not start, so its pages have no valid content.
  void set_withheld_reads(ByteSpan span) {
    withheld_reads_ = span;
    pending_write_waiters_.notify_all();
  }
  Task<> wait_while_read_is_withheld(ByteSpan span) {
    while (!withheld_reads_.compute_intersection(span).is_empty()) {
      co_await pending_write_waiters_.wait();
    }
  }

  [[nodiscard]] LastPageState& get_last_page() { return last_page_; }
  [[nodiscard]] PageBaselines& get_baselines() { return baselines_; }

  void transfer_state(auto& archive);

 private:
  static constexpr size_t kMaximumActiveWriteBackCount = 256;
  static constexpr size_t kMaximumActiveReadBytes = size_t{32} << 20;

  static Task<Semaphore::Permit> acquire_permit(std::optional<Semaphore>& permits, size_t capacity,
                                                size_t unit_count = 1) {
    if (!permits) permits.emplace(capacity);
    return permits->acquire(unit_count);
  }

  void select_thread(pid_t thread_id) {
    if (std::exchange(thread_id_, thread_id) == thread_id && thread_id != 0) return;
    reads_of_other_threads_ =
        reads_of_other_threads_.compute_hull(std::exchange(reads_of_thread_, {}));
  }

  client::BaseVersion refreshed_version_;
  std::optional<Future<bool>> refresh_;
  std::optional<Future<bool>> page_change_;
  std::vector<Future<bool>> invalidations_;
  bool has_kernel_invalidation_ = false;
  bool may_have_pages_ = false;
  bool is_truncating_ = false;
  uint32_t lock_holder_count_ = 0;
  uint32_t truncating_open_count_ = 0;
  WaitList truncation_waiters_;
  std::optional<Semaphore> write_back_permits_;
  std::optional<Semaphore> read_permits_;
  pid_t thread_id_ = 0;
  ByteSpan reads_of_thread_;
  ByteSpan reads_of_other_threads_;
  ReplacedBytes replaced_bytes_;
  ByteSpan pending_write_;
  ByteSpan withheld_reads_;
  WaitList pending_write_waiters_;
  uint64_t populated_end_ = 0;
  boost::intrusive::list<Transfer, boost::intrusive::constant_time_size<false>> transfers_;
  PageBaselines baselines_;
  LastPageState last_page_;
};

}  // namespace reelfs::fuse
