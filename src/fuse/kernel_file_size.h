#pragma once

#include <absl/container/flat_hash_set.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace reelfs::fuse {

using HandleId = StrongId<struct HandleIdTag, uint64_t>;

// What the mount knows about the kernel's size of one file, and about the reads that depend on it;
// see file_growth.h and size_refresh.h.
class KernelFileSize {
 public:
  // The kernel's size is at least this, and no page has padding below it.
  [[nodiscard]] uint64_t get_size() const { return size_; }
  [[nodiscard]] uint64_t get_shrink_count() const { return shrink_count_; }
  void raise_size(uint64_t size) {
    size_ = std::max(size_, size);
    newest_size_ = std::max(newest_size_, size);
  }
  void lower_size(uint64_t size) {
    if (size >= size_) return;
    size_ = size;
    ++shrink_count_;
    ++change_count_;
  }
  // Records the size of the newest attributes, which the kernel may be told from now on.
  void observe_size(uint64_t size) {
    lower_size(size);
    if (size < newest_size_) ++shrink_count_;
    if (size != std::exchange(newest_size_, size)) ++change_count_;
  }
  // The kernel takes the size of a truncation unconditionally.
  void record_truncation(uint64_t size) {
    size_ = newest_size_ = size;
    ++shrink_count_;
    confirm_change(change_count_);
  }

  [[nodiscard]] uint64_t get_change_count() const { return change_count_; }
  // True if the kernel's size may differ from the newest one.
  [[nodiscard]] bool has_unconfirmed_change() const { return confirmed_count_ < change_count_; }
  void confirm_change(uint64_t change_count) {
    confirmed_count_ = std::max(confirmed_count_, change_count);
  }

  // The kernel asks for the attributes before each read that reaches beyond its size.
  void add_reader(pid_t thread_id) { readers_.insert(thread_id); }
  // Also forgets the threads that have exited.
  std::vector<pid_t> list_live_readers() {
    absl::erase_if(readers_, [](pid_t thread_id) { return getpgid(thread_id) < 0; });
    return {readers_.begin(), readers_.end()};
  }

  void add_readable_handle(HandleId id) { readable_handles_.insert(id); }
  void remove_handle(HandleId id) {
    readable_handles_.erase(id);
    if (readable_handles_.empty()) readers_.clear();
  }
  [[nodiscard]] bool has_readable_handle() const { return !readable_handles_.empty(); }

 private:
  uint64_t size_ = 0;
  uint64_t newest_size_ = 0;
  uint64_t shrink_count_ = 0;
  uint64_t change_count_ = 0;
  uint64_t confirmed_count_ = 0;
  absl::flat_hash_set<pid_t> readers_;
  absl::flat_hash_set<HandleId> readable_handles_;
};

}  // namespace reelfs::fuse
