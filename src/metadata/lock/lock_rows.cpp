#include "metadata/lock/lock_rows.h"

#include <algorithm>

#include "metadata/keys.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

Key make_locks_key(InodeId inode) { return {Table::kFileLocks, inode.value}; }
Key make_locked_inode_key(SessionId session, InodeId inode) {
  return {Table::kLockedInode, session.value, inode.value};
}

}  // namespace

LockList load_locks(storage::View& view, InodeId inode) {
  record_coverage("file.locks_decoded");
  return view.get_row<LockList>(make_locks_key(inode)).value_or(LockList());
}

void store_locks(storage::View& view, SessionId session, InodeId inode, const LockList& locks) {
  if (locks.empty()) {
    view.erase_row(make_locks_key(inode));
  } else {
    view.put_row(make_locks_key(inode), locks);
  }
  if (std::ranges::find(locks, session, &FileLock::session) == locks.end()) {
    view.erase_row(make_locked_inode_key(session, inode));
  } else {
    view.put_row(make_locked_inode_key(session, inode), rpc::Empty());
  }
}

void release_session_locks(storage::View& view, SessionId session, InodeId inode) {
  LockList locks = load_locks(view, inode);
  std::erase_if(locks, [&](const FileLock& lock) { return lock.session == session; });
  store_locks(view, session, inode, locks);
}

void erase_all_locks(storage::View& view, InodeId inode) {
  const LockList locks = load_locks(view, inode);
  for (const FileLock& lock : locks) view.erase_row(make_locked_inode_key(lock.session, inode));
  if (!locks.empty()) view.erase_row(make_locks_key(inode));
}

}  // namespace reelfs::metadata::file
