#include "metadata/lock/lock_index.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

// Returns last_byte - first_byte of the longest lock in the group of `lock`.
uint64_t compute_group_span(const FileLock& lock) {
  const uint64_t span = lock.last_byte - lock.first_byte;
  return span == 0 ? 0 : UINT64_MAX >> std::countl_zero(span);
}

auto get_group(const LockIndex::Entry& entry) {
  return std::tuple(entry.inode, entry.lock.type, compute_group_span(entry.lock));
}

// Precedes exactly the entries of that group that start at `first_byte` or later. Its last_byte
// may wrap around, which keeps the span.
LockIndex::Entry make_bound(InodeId inode, LockType type, uint64_t group_span,
                            uint64_t first_byte) {
  const uint64_t shortest_span = group_span - (group_span / 2);
  return {inode, {.type = type, .first_byte = first_byte, .last_byte = first_byte + shortest_span}};
}

}  // namespace

bool LockIndex::EntryOrder::operator()(const Entry& left, const Entry& right) const {
  const auto get_position = [](const Entry& entry) {
    const FileLock& lock = entry.lock;
    return std::tuple(get_group(entry), lock.first_byte, lock.last_byte - lock.first_byte,
                      lock.session, lock.owner, lock.family, entry.id);
  };
  return get_position(left) < get_position(right);
}

bool LockIndex::erase_lock(InodeId inode, const FileLock& lock) {
  const size_t old_count = entries_.size();
  entries_.erase(entries_.lower_bound({inode, lock}),
                 entries_.upper_bound({inode, lock, UINT64_MAX}));
  return entries_.size() != old_count;
}

const LockIndex::Entry* LockIndex::find_overlap(InodeId inode, const FileLock& lock,
                                                Predicate predicate) const {
  if (lock.type == LockType::kUnlock) return nullptr;
  const LockType first_type =
      lock.type == LockType::kShared ? LockType::kExclusive : LockType::kShared;
  auto entry = entries_.lower_bound(make_bound(inode, first_type, 0, 0));
  while (entry != entries_.end() && entry->inode == inode) {
    const auto group = get_group(*entry);
    const LockType type = entry->lock.type;
    const uint64_t span = compute_group_span(entry->lock);
    const uint64_t first_byte = lock.first_byte - std::min(lock.first_byte, span);
    for (entry = entries_.lower_bound(make_bound(inode, type, span, first_byte));
         entry != entries_.end() && get_group(*entry) == group &&
         entry->lock.first_byte <= lock.last_byte;
         ++entry) {
      record_coverage("file.lock_visited");
      if (entry->lock.last_byte >= lock.first_byte && predicate(*entry)) return &*entry;
    }
    if (span == UINT64_MAX && type == LockType::kExclusive) break;
    entry = entries_.lower_bound(span == UINT64_MAX ? make_bound(inode, LockType::kExclusive, 0, 0)
                                                    : make_bound(inode, type, (2 * span) + 1, 0));
  }
  return nullptr;
}

std::optional<FileLock> LockIndex::find_conflict(InodeId inode, const FileLock& lock) const {
  const Entry* conflict = find_overlap(
      inode, lock, [&lock](const Entry& entry) { return do_locks_conflict(entry.lock, lock); });
  return conflict != nullptr ? std::optional(conflict->lock) : std::nullopt;
}

}  // namespace reelfs::metadata::file
