#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "fuse/kernel/notification.h"
#include "fuse/page_cache/end_readers.h"
#include "fuse/page_cache/possible_sizes.h"

namespace reelfs::fuse {

// Counts the changes of a file's size that the mount has seen.
using SizeVersion = StrongId<struct SizeVersionTag, uint64_t>;

// A reply whose size the kernel takes unconditionally, whenever its caller next runs.
struct UnappliedReply {
  // 0 if it is unknown.
  pid_t thread_id = 0;
  bool holds_inode_lock = false;
  uint64_t size = 0;
  bool is_watched = false;
  Future<bool> application;

  void transfer_state(auto& archive);
};

// What the mount knows about the kernel's size of one file, and about the reads that depend on it;
// see file_growth.h and size_refresh.h.
class KernelFileSize {
 public:
  // The kernel's size is at least this, and no page has padding below it.
  [[nodiscard]] uint64_t get_size() const { return size_; }
  void raise_size(uint64_t size) {
    size_ = std::max(size_, size);
    newest_size_ = std::max(newest_size_, size);
    possible_sizes_.raise_maximum(size);
  }
  // Records a write or an allocation that ends at `end`, after which the file has `file_size`
  // bytes.
  void record_extension(uint64_t end, uint64_t file_size) {
    raise_size(end);
    possible_sizes_.raise_minimum(end);
    if (file_size < end) observe_size(file_size);
  }
  // `expected_size` is the result of get_newest_size at the start of the read.
  void record_short_read(uint64_t end, uint64_t expected_size) {
    if (end < expected_size && newest_size_ == expected_size) newest_size_ = end;
    lower_size(end);
    possible_sizes_.lower_minimum(end);
    // A raise that has already dropped the pages must not expose the padding of this read.
    if (end < std::max(store_size_, expected_size)) record_shrink();
  }
  // Records the size of the newest attributes, which the kernel may be told from now on.
  void observe_size(uint64_t size) {
    lower_size(size);
    possible_sizes_.add_size(size);
    has_ever_shrunk_ |= size < newest_size_;
    if (size < newest_size_) record_shrink();
    if (size > std::exchange(newest_size_, size)) version_ = version_.get_next();
  }
  // The kernel takes the size of a truncation unconditionally.
  void record_truncation(uint64_t size) {
    const bool may_lower_size = size < size_ || has_unverified_shrink();
    size_ = newest_size_ = size;
    record_shrink();
    confirm_version(version_);
    if (!may_lower_size) verify_version(version_);
  }
  // The kernel's size may now be 0, although the file has grown since its truncation.
  void record_possible_reset() {
    if (newest_size_ > 0) version_ = version_.get_next();
  }
  // The kernel's size may now be too large.
  void record_shrink() {
    last_shrink_version_ = version_ = version_.get_next();
    store_size_ = 0;
  }

  [[nodiscard]] uint64_t get_newest_size() const { return newest_size_; }
  // Returns `size`, or less if the file has been seen to shrink since it had that.
  [[nodiscard]] uint64_t limit_size(uint64_t size) const { return std::min(size, newest_size_); }
  [[nodiscard]] bool needs_raise(uint64_t size) const { return size_ < limit_size(size); }
  // The completion of the raise in progress, and the notification with which it sets the size.
  [[nodiscard]] const std::optional<Future<bool>>& get_raise() const { return raise_; }
  void set_raise(std::optional<Future<bool>> raise) { raise_ = std::move(raise); }
  [[nodiscard]] std::shared_ptr<Notification> get_store() const { return store_; }
  void set_store(std::shared_ptr<Notification> store, uint64_t size) {
    store_ = std::move(store);
    store_size_ = size;
    possible_sizes_.raise_maximum(size);
  }
  // True if the file has not shrunk since the start of that notification.
  [[nodiscard]] bool has_valid_store() const { return store_size_ > 0; }

  [[nodiscard]] UnappliedReply* get_unapplied_reply() {
    if (reply_ && reply_->application.is_ready()) reply_.reset();
    return reply_.get();
  }
  // Without the inode lock, only the caller's next request shows that it has applied the reply.
  void record_unapplied_reply(pid_t thread_id, bool holds_inode_lock, uint64_t size) {
    if (!holds_inode_lock && (thread_id == 0 || get_unapplied_reply() != nullptr)) return;
    mark_reply_applied();
    reply_ = std::make_unique<UnappliedReply>(UnappliedReply{thread_id, holds_inode_lock, size});
  }
  void record_request_of_thread(pid_t thread_id) {
    if (reply_ && thread_id != 0 && reply_->thread_id == thread_id) mark_reply_applied();
  }
  void record_inode_lock_holder() {
    if (reply_ && reply_->holds_inode_lock) mark_reply_applied();
  }

  [[nodiscard]] SizeVersion get_version() const { return version_; }
  [[nodiscard]] bool has_shrunk_since(SizeVersion version) const {
    return last_shrink_version_ > version;
  }
  // The kernel drops every page whenever it applies a reply with a smaller size.
  [[nodiscard]] bool has_ever_shrunk() const { return has_ever_shrunk_; }
  // Records that the kernel has the size of `version`, or a later one.
  void confirm_version(SizeVersion version) {
    confirmed_version_ = std::max(confirmed_version_, version);
  }
  [[nodiscard]] bool is_confirmed(SizeVersion version) const {
    return confirmed_version_ >= version;
  }
  [[nodiscard]] bool has_unconfirmed_shrink() const { return !is_confirmed(last_shrink_version_); }
  // A truncation is confirmed by its reply, and verified once the kernel is seen to have applied
  // it.
  void verify_version(SizeVersion version) {
    verified_version_ = std::max(verified_version_, version);
  }
  [[nodiscard]] bool has_unverified_shrink() const {
    return verified_version_ < last_shrink_version_;
  }

  // Counts the threads of the daemon whose stat can be lowering the size. After that they zero and
  // discard the pages beyond it, whatever the size is by then.
  std::shared_ptr<std::atomic<int>> obtain_lowering_count() {
    if (!lowering_count_) lowering_count_ = std::make_shared<std::atomic<int>>();
    return lowering_count_;
  }
  [[nodiscard]] bool is_being_lowered() const { return lowering_count_ && *lowering_count_ > 0; }

  // `thread_id` waits for a reply that can lower the size.
  void add_lowering_caller(pid_t thread_id) {
    readers_.add_thread(thread_id);
    has_lowering_caller_ = true;
  }
  // True if there has been one since the previous call.
  bool take_lowering_caller() { return std::exchange(has_lowering_caller_, false); }

  [[nodiscard]] PossibleSizes& get_possible_sizes() { return possible_sizes_; }
  // Requires that the kernel has `size` when the next write takes the inode lock.
  void reset_possible_sizes(uint64_t size) {
    possible_sizes_ = {{make_size_range(size), make_size_range(size)}};
  }
  // The same for the next write through `handle`.
  void reset_possible_sizes(uint64_t size, HandleId handle) {
    possible_sizes_.ranges[1] = make_size_range(size);
    possible_sizes_.newest_handle = handle;
  }

  [[nodiscard]] EndReaders& get_readers() { return readers_; }

  void add_readable_handle(HandleId id) { readable_handles_.insert(id); }
  void remove_handle(HandleId id) {
    readable_handles_.erase(id);
    if (readable_handles_.empty()) readers_ = {};
    // A killed creator sends no further request.
    if (reply_ && !reply_->holds_inode_lock) mark_reply_applied();
  }
  [[nodiscard]] bool has_readable_handle() const { return !readable_handles_.empty(); }
  [[nodiscard]] size_t get_readable_handle_count() const { return readable_handles_.size(); }

  void transfer_state(auto& archive);

 private:
  [[nodiscard]] PossibleSizes::Range make_size_range(uint64_t size) const {
    return {size, store_ ? std::max(size, possible_sizes_.ranges[0].maximum) : size};
  }
  void lower_size(uint64_t size) {
    if (size >= size_) return;
    size_ = size;
    has_ever_shrunk_ = true;
    record_shrink();
  }
  void mark_reply_applied() {
    if (reply_) std::exchange(reply_, nullptr)->application.set_value(true);
  }

  uint64_t size_ = 0;
  uint64_t newest_size_ = 0;
  bool has_ever_shrunk_ = false;
  bool has_lowering_caller_ = false;
  SizeVersion version_;
  SizeVersion last_shrink_version_;
  SizeVersion confirmed_version_;
  SizeVersion verified_version_;
  std::optional<Future<bool>> raise_;
  std::shared_ptr<Notification> store_;
  uint64_t store_size_ = 0;
  std::unique_ptr<UnappliedReply> reply_;
  std::shared_ptr<std::atomic<int>> lowering_count_;
  PossibleSizes possible_sizes_;
  EndReaders readers_;
  absl::flat_hash_set<HandleId> readable_handles_;
};

}  // namespace reelfs::fuse
