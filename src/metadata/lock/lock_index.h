// Finds file locks by range. No I/O.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "metadata/lock/lock_list.h"

namespace reelfs::metadata::file {

// Groups locks by type and by the logarithm of their length. A search visits, in each group, the
// locks that start in its range or at most the group's length before it.
class LockIndex {
 public:
  struct Entry {
    InodeId inode;
    FileLock lock;
    // Distinguishes equal locks. FileLock::process_id does not.
    uint64_t id = 0;
  };
  using Predicate = absl::FunctionRef<bool(const Entry&)>;

  void insert_entry(const Entry& entry) { entries_.insert(entry); }
  // Returns false if there is no such entry.
  bool erase_entry(const Entry& entry) { return entries_.erase(entry) > 0; }
  // Erases the entries of `lock` with any id, and returns false if there is none.
  bool erase_lock(InodeId inode, const FileLock& lock);

  // Returns the first entry that satisfies `predicate`, of those whose range and type conflict with
  // `lock`, whatever their owner and family. Returns nullptr if there is none.
  const Entry* find_overlap(InodeId inode, const FileLock& lock, Predicate predicate) const;
  [[nodiscard]] std::optional<FileLock> find_conflict(InodeId inode, const FileLock& lock) const;

 private:
  struct EntryOrder {
    bool operator()(const Entry& left, const Entry& right) const;
  };

  absl::btree_set<Entry, EntryOrder> entries_;
};

}  // namespace reelfs::metadata::file
