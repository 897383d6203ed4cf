#include "fuse/lookup_history.h"

#include <linux/fuse.h>
#include <sys/syscall.h>

#include <cstring>
#include <sstream>

#include "fuse/calling_thread.h"

namespace reelfs::fuse {
namespace {

constexpr size_t kThreadsPerGeneration = 16384;

bool is_rename_call(const std::string& description) {
  int64_t call_number = -1;
  std::istringstream(description) >> call_number;
  return call_number == SYS_rename || call_number == SYS_renameat || call_number == SYS_renameat2;
}

}  // namespace

void RecentLookups::add_lookup(Lookup lookup) {
  // The kernel looks a name up twice if its cached entry is stale.
  if (last.name != lookup.name) previous = std::move(last);
  last = std::move(lookup);
}

ResolvedName RecentLookups::resolve_name(KernelName name) const {
  for (const Lookup* lookup : {&last, &previous}) {
    if (lookup->name != name) continue;
    return {std::move(name), lookup->is_shared_directory ? lookup->inode : InodeId()};
  }
  return {std::move(name)};
}

Task<bool> LookupHistory::record_lookup(pid_t thread_id, const KernelName& name,
                                        const Attributes& attributes) {
  const bool is_directory = attributes.type == FileType::kDirectory;
  ThreadState& thread = obtain_thread(thread_id);
  thread.lookups.add_lookup({name, attributes.inode, is_directory});
  const bool repeats_inode = thread.lookups.previous.inode == attributes.inode;
  std::optional<std::string> retried_call;
  if (is_directory && thread.retry && thread.retry->name == name.name) {
    retried_call = thread.retry->system_call;
  }
  if (!repeats_inode && !retried_call) co_return false;
  const std::string call = co_await read_system_call(thread_id);
  const bool needs_alias = call == retried_call || (repeats_inode && is_rename_call(call));
  if (needs_alias) obtain_thread(thread_id).lookups.last.is_shared_directory = false;
  co_return needs_alias;
}

RecentLookups LookupHistory::take_lookups(pid_t thread_id) {
  RecentLookups lookups = std::exchange(obtain_thread(thread_id).lookups, {});
  // All threads outside the mount's PID namespace have the id 0.
  if (thread_id == 0) return {};
  return lookups;
}

Task<> LookupHistory::begin_retry(pid_t thread_id, std::string name) {
  std::string system_call = co_await read_system_call(thread_id);
  obtain_thread(thread_id).retry = Retry{std::move(name), std::move(system_call)};
}

void LookupHistory::record_request(const char* request) {
  fuse_in_header header = {};
  std::memcpy(&header, request, sizeof(header));
  // Auditing and security modules read extended attributes during a walk.
  if (header.opcode == FUSE_LOOKUP || header.opcode == FUSE_GETATTR ||
      header.opcode == FUSE_READLINK || header.opcode == FUSE_GETXATTR) {
    return;
  }
  if (ThreadState* thread = find_thread(static_cast<pid_t>(header.pid))) thread->retry.reset();
}

LookupHistory::ThreadState* LookupHistory::find_thread(pid_t thread_id) {
  for (auto* threads : {&current_threads_, &older_threads_}) {
    const auto position = threads->find(thread_id);
    if (position != threads->end()) return &position->second;
  }
  return nullptr;
}

LookupHistory::ThreadState& LookupHistory::obtain_thread(pid_t thread_id) {
  if (current_threads_.size() >= kThreadsPerGeneration) {
    older_threads_ = std::exchange(current_threads_, {});
  }
  const auto [position, is_new] = current_threads_.try_emplace(thread_id);
  if (is_new) {
    if (auto older = older_threads_.extract(thread_id))
      position->second = std::move(older.mapped());
  }
  return position->second;
}

}  // namespace reelfs::fuse
