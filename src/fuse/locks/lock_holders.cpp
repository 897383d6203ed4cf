#include "fuse/locks/lock_holders.h"

#include <algorithm>

#include "fuse/caller/calling_thread.h"
#include "fuse/caller/process_status.h"

namespace reelfs::fuse {

void LockHolders::update_processes(ProcessInspector& inspector) {
  const auto is_unknown = [](pid_t id) {
    return !is_thread_visible(id) || (is_thread_hidden(id) && !has_process_exited(id));
  };
  has_unknown_process_ |= std::erase_if(processes_, is_unknown) > 0;
  if (processes_.empty() || (std::exchange(has_read_descriptors_, true) &&
                             std::ranges::none_of(processes_, has_process_exited)))
    return;
  std::erase_if(processes_, [&](pid_t id) {
    const ProcessFiles& files = inspector.read_files(id);
    return files.is_known ? !files.inodes.contains(locked_inode_) : has_process_exited(id);
  });
  if (processes_.empty()) processes_ = inspector.list_processes_with_file(locked_inode_);
  has_unknown_process_ |= processes_.empty();
}

bool LockHolders::includes_thread(ProcessInspector& inspector, pid_t thread_id) const {
  const std::vector<pid_t>& ancestry = inspector.read_ancestry(thread_id);
  if (ancestry.empty()) return has_unknown_process_;
  return std::ranges::any_of(ancestry, [this](pid_t id) { return processes_.contains(id); });
}

bool LockHolders::may_map_inode(ProcessInspector& inspector, InodeId inode) const {
  return std::ranges::any_of(processes_, [&](pid_t id) {
    return inspector.read_files(id).read_write_inodes.contains(inode);
  });
}

}  // namespace reelfs::fuse
