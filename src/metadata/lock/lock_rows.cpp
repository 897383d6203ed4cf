#include "metadata/lock/lock_rows.h"

#include <algorithm>
#include <map>

#include "metadata/keys.h"
#include "runtime/event_loop.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

Key make_locks_key(InodeId inode) { return {Table::kFileLocks, inode.value}; }
Key make_session_locks_key(SessionId session, InodeId inode) {
  return {Table::kFileLocks, inode.value, session.value};
}
Key make_division_key(InodeId inode) { return {Table::kDividedLocks, inode.value}; }
Key make_locked_inode_key(SessionId session, InodeId inode) {
  return {Table::kLockedInode, session.value, inode.value};
}

}  // namespace

LockRow load_lock_row(storage::View& view, SessionId session, InodeId inode) {
  record_coverage("file.locks_decoded");
  if (auto locks = view.get_row<LockList>(make_locks_key(inode))) return {std::move(*locks)};
  const auto division = view.get_row<DividedLocksRow>(make_division_key(inode));
  if (!division) return {};
  return {view.get_row<LockList>(make_session_locks_key(session, inode)).value_or(LockList()),
          division};
}

void store_lock_row(storage::View& view, SessionId session, InodeId inode, const LockRow& row) {
  const Key key = row.division ? make_session_locks_key(session, inode) : make_locks_key(inode);
  if (row.locks.empty()) {
    view.erase_row(key);
  } else {
    view.put_row(key, row.locks);
  }
  if (std::ranges::find(row.locks, session, &FileLock::session) == row.locks.end()) {
    view.erase_row(make_locked_inode_key(session, inode));
  } else {
    view.put_row(make_locked_inode_key(session, inode), rpc::Empty());
  }
  if (row.division && row.division->lock_count == 0) {
    view.erase_row(make_division_key(inode));
  } else if (row.division) {
    view.put_row(make_division_key(inode), *row.division);
  }
}

void divide_lock_row(storage::View& view, InodeId inode, const LockList& locks) {
  record_coverage("file.lock_row_divided");
  std::map<SessionId, LockList> locks_by_session;
  for (const FileLock& lock : locks) locks_by_session[lock.session].push_back(lock);
  for (const auto& [session, session_locks] : locks_by_session)
    view.put_row(make_session_locks_key(session, inode), session_locks);
  view.erase_row(make_locks_key(inode));
  view.put_row(make_division_key(inode),
               DividedLocksRow{get_loop().generate_random(), locks.size()});
}

LockList load_all_locks(storage::View& view, InodeId inode) {
  const Key prefix = make_locks_key(inode);
  LockList locks;
  for (const storage::Row& row : view.scan_rows(prefix, prefix.get_prefix_end(), kNoRowLimit))
    std::ranges::copy(storage::decode_row<LockList>(row.value), std::back_inserter(locks));
  return locks;
}

void erase_all_locks(storage::View& view, InodeId inode) {
  const LockRow first_row = load_lock_row(view, SessionId(), inode);
  for (const FileLock& lock : first_row.division ? load_all_locks(view, inode) : first_row.locks) {
    view.erase_row(make_locked_inode_key(lock.session, inode));
    if (first_row.division) view.erase_row(make_session_locks_key(lock.session, inode));
  }
  if (first_row.division) {
    view.erase_row(make_division_key(inode));
  } else if (!first_row.locks.empty()) {
    view.erase_row(make_locks_key(inode));
  }
}

}  // namespace reelfs::metadata::file
