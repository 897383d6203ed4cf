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
// Counts the changes of a file's size that the mount has seen.
using SizeVersion = StrongId<struct SizeVersionTag, uint64_t>;

// What the mount knows about the kernel's size of one file, and about the reads that depend on it;
// see file_growth.h and size_refresh.h.
class KernelFileSize {
 public:
  // The kernel's size is at least this, and no page has padding below it.
  [[nodiscard]] uint64_t get_size() const { return size_; }
  void raise_size(uint64_t size) {
    size_ = std::max(size_, size);
    newest_size_ = std::max(newest_size_, size);
  }
  void lower_size(uint64_t size) {
    if (size >= size_) return;
    size_ = size;
    record_shrink();
  }
  // Records the size of the newest attributes, which the kernel may be told from now on.
  void observe_size(uint64_t size) {
    lower_size(size);
    if (size < newest_size_) record_shrink();
    if (size > std::exchange(newest_size_, size)) version_ = version_.get_next();
  }
  // The kernel takes the size of a truncation unconditionally.
  void record_truncation(uint64_t size) {
    size_ = newest_size_ = size;
    record_shrink();
    confirm_version(version_);
  }
  // The kernel's size may now be too large.
  void record_shrink() { last_shrink_version_ = version_ = version_.get_next(); }

  [[nodiscard]] SizeVersion get_version() const { return version_; }
  [[nodiscard]] bool has_shrunk_since(SizeVersion version) const {
    return last_shrink_version_ > version;
  }
  // Records that the kernel has the size of `version`, or a later one.
  void confirm_version(SizeVersion version) {
    confirmed_version_ = std::max(confirmed_version_, version);
  }
  [[nodiscard]] bool is_confirmed(SizeVersion version) const {
    return confirmed_version_ >= version;
  }
  [[nodiscard]] bool has_unconfirmed_shrink() const { return !is_confirmed(last_shrink_version_); }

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
  SizeVersion version_;
  SizeVersion last_shrink_version_;
  SizeVersion confirmed_version_;
  absl::flat_hash_set<pid_t> readers_;
  absl::flat_hash_set<HandleId> readable_handles_;
};

}  // namespace reelfs::fuse
