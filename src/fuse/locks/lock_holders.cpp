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
  if (processes_.empty()) processes_ = find_sharing_processes(inspector);
  has_unknown_process_ |= processes_.empty();
}

std::set<pid_t> LockHolders::find_sharing_processes(ProcessInspector& inspector) const {
  std::set<pid_t> processes = inspector.list_processes_with_file(locked_inode_);
  const pid_t opener = read_process_id(openers_.locked_file_thread);
  if (opener != 0 && !inspector.read_files(opener).is_known && !has_process_exited(opener))
    processes.insert(opener);
  // Otherwise any of them can have inherited the locked file.
  if (!processes.contains(opener)) return processes;
  std::erase_if(processes, [&](pid_t id) {
    const std::vector<pid_t>& ancestry = inspector.read_ancestry(id);
    return std::ranges::count(ancestry, opener) == 0 &&
           std::ranges::any_of(ancestry, [this](pid_t ancestor) {
             return openers_.other_threads.contains(ancestor);
           });
  });
  return processes;
}

bool LockHolders::includes_thread(ProcessInspector& inspector, pid_t thread_id) const {
  const std::vector<pid_t>& ancestry = inspector.read_ancestry(thread_id);
  if (ancestry.empty()) return has_unknown_process_;
  return std::ranges::any_of(ancestry, [this](pid_t id) { return processes_.contains(id); });
}

bool LockHolders::may_map_inode(ProcessInspector& inspector, InodeId inode) const {
  return std::ranges::any_of(processes_, [&](pid_t id) {
    return inspector.read_files(id).read_write_descriptors.contains(inode);
  });
}

}  // namespace reelfs::fuse
