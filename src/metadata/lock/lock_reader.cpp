#include "metadata/lock/lock_reader.h"

#include <algorithm>
#include <tuple>

#include "metadata/leader_context.h"
#include "metadata/lock/lock_rows.h"

namespace reelfs::metadata::file {
namespace {

auto get_lock_sort_key(const FileLock& lock) {
  return std::tuple(lock.first_byte, lock.last_byte, lock.session, lock.owner, lock.family,
                    lock.type, lock.process_id);
}

}  // namespace

LockSnapshot::LockSnapshot(LockList locks) : sorted_locks_(std::move(locks)) {
  std::ranges::sort(sorted_locks_, {}, get_lock_sort_key);
}

std::optional<FileLock> LockSnapshot::find_conflict(
    const FileLock& lock, const std::optional<FileLock>& previous_conflict) const {
  if (previous_conflict &&
      std::ranges::binary_search(sorted_locks_, get_lock_sort_key(*previous_conflict), {},
                                 get_lock_sort_key))
    return previous_conflict;
  return find_conflicting_lock(sorted_locks_, lock);
}

LockReader::LockReader(LeaderContext& leader)
    : reads_([&leader](InodeId inode) {
        return leader.read_inode(inode, [inode](storage::View& view) -> SharedSnapshot {
          RETURN_IF_ERROR(load_inode(view, inode));
          return std::make_shared<LockSnapshot>(load_locks(view, inode));
        });
      }) {}

}  // namespace reelfs::metadata::file
