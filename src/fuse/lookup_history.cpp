#include "fuse/lookup_history.h"

#include <sys/syscall.h>

#include <sstream>

#include "fuse/calling_thread.h"

namespace reelfs::fuse {
namespace {

constexpr size_t kThreadsPerGeneration = 16384;

bool is_rename_call(const std::string& description) {
  int64_t call_number = -1;
  std::istringstream(description) >> call_number;
#ifdef SYS_rename
  if (call_number == SYS_rename) return true;
#endif
  return call_number == SYS_renameat || call_number == SYS_renameat2;
}

}  // namespace

Task<bool> LookupHistory::record_lookup(pid_t thread_id, const KernelName& name,
                                        const Attributes& attributes) {
  const bool is_directory = attributes.type == FileType::kDirectory;
  const bool is_retry = take_retry_lookup(thread_id, name) && is_directory;
  InodeId previous_inode;
  if (const Lookup* last = find_lookup(thread_id)) {
    previous_inode = last->name != name ? last->inode : last->previous_inode;
  }
  const bool needs_alias = is_retry || (previous_inode == attributes.inode &&
                                        is_rename_call(co_await read_system_call(thread_id)));
  if (current_lookups_.size() >= kThreadsPerGeneration)
    older_lookups_ = std::exchange(current_lookups_, {});
  current_lookups_[thread_id] = {name, attributes.inode, previous_inode,
                                 is_directory && !needs_alias};
  co_return needs_alias;
}

std::optional<InodeId> LookupHistory::take_directory(pid_t thread_id, const KernelName& name) {
  const Lookup* last = find_lookup(thread_id);
  std::optional<InodeId> directory;
  // All threads outside the mount's PID namespace have the id 0.
  if (thread_id != 0 && last != nullptr && last->is_directory && last->name == name) {
    directory = last->inode;
  }
  current_lookups_.erase(thread_id);
  older_lookups_.erase(thread_id);
  retries_.erase(thread_id);
  return directory;
}

void LookupHistory::expect_retry(pid_t thread_id, const KernelName& name) {
  retries_[thread_id] = {name};
}

const LookupHistory::Lookup* LookupHistory::find_lookup(pid_t thread_id) const {
  for (const auto* lookups : {&current_lookups_, &older_lookups_}) {
    const auto position = lookups->find(thread_id);
    if (position != lookups->end()) return &position->second;
  }
  return nullptr;
}

bool LookupHistory::take_retry_lookup(pid_t thread_id, const KernelName& name) {
  const auto retry = retries_.find(thread_id);
  if (retry == retries_.end() || retry->second.name != name) return false;
  if (--retry->second.remaining_lookup_count == 0) retries_.erase(retry);
  return true;
}

}  // namespace reelfs::fuse
