#include "fuse/locks/lock_holders.h"

#include <algorithm>

#include "fuse/caller/calling_thread.h"
#include "fuse/caller/process_status.h"

namespace reelfs::fuse {
namespace {

bool is_unknown_thread(pid_t id) {
  return !is_thread_visible(id) || (is_thread_hidden(id) && !has_process_exited(id));
}

}  // namespace

LockHolders::LockHolders(ProcessInspector& inspector, const LockOrigin& origin)
    : inspector_(inspector), origin_(origin) {
  for (const pid_t id : origin.requesting_processes) add_if_file_is_open(id);
  is_inherited_ = origin.has_flock || processes_.empty();
  if (is_inherited_) add_if_file_is_open(origin.opener);
  has_unknown_process_ |= processes_.empty();
}

bool LockHolders::includes_thread(pid_t thread_id) const {
  if (is_unknown_thread(thread_id)) return has_unknown_process_;
  const std::vector<pid_t>& ancestry = inspector_.read_ancestry(thread_id);
  // A process that has exited has left its other descriptors to the same children.
  if (ancestry.empty())
    return thread_id == origin_.opener || origin_.requesting_processes.contains(thread_id);
  return std::ranges::any_of(
      ancestry, [this](pid_t id) { return processes_.contains(id) || has_inherited_file(id); });
}

bool LockHolders::may_map_inode(InodeId inode) const {
  return std::ranges::any_of(processes_, [&](pid_t id) {
    return inspector_.read_files(id).read_write_descriptors.contains(inode);
  });
}

bool LockHolders::has_file_open(pid_t process_id) const {
  return origin_.sharing_processes.contains(process_id) ||
         inspector_.read_files(process_id).inodes.contains(origin_.inode);
}

void LockHolders::add_if_file_is_open(pid_t thread_id) {
  has_unknown_process_ |= is_unknown_thread(thread_id);
  const std::vector<pid_t>& ancestry = inspector_.read_ancestry(thread_id);
  if (ancestry.empty()) return;
  const pid_t id = ancestry.front();
  if ((has_file_open(id) || !inspector_.read_files(id).is_known) && !has_process_exited(id))
    processes_.insert(id);
}

bool LockHolders::has_inherited_file(pid_t process_id) const {
  if (!is_inherited_ || !has_file_open(process_id)) return false;
  const std::vector<pid_t>& ancestry = inspector_.read_ancestry(process_id);
  return std::ranges::none_of(origin_.other_openers, [&](pid_t opener) {
    const std::vector<pid_t>& opener_ancestry = inspector_.read_ancestry(opener);
    return !opener_ancestry.empty() && std::ranges::count(ancestry, opener_ancestry.front()) > 0;
  });
}

}  // namespace reelfs::fuse
