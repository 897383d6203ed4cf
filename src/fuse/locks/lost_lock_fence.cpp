#include "fuse/locks/lost_lock_fence.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "fuse/kernel/kernel_request.h"
#include "fuse/mount_state.h"

namespace reelfs::fuse {
namespace {

// A read of /proc can wait for the request that is being checked.
constexpr Duration kHolderInspectionTimeout = 10s;

std::vector<FileLock> list_lost_ranges(const std::weak_ptr<SessionFile>& file) {
  const std::shared_ptr<SessionFile> open = file.lock();
  return open ? open->file->list_locks() : std::vector<FileLock>();
}

pid_t get_opener(const FileHandle& handle) {
  return handle.mapping_process_id.value_or(handle.opening_thread_id);
}

}  // namespace

bool is_change_request(const char* request) {
  switch (parse_request_header(request).opcode) {
    case FUSE_OPEN:
      return (parse_request_body<fuse_open_in>(request).flags & O_TRUNC) != 0;
    case FUSE_CREATE:
    case FUSE_LINK:
    case FUSE_MKDIR:
    case FUSE_MKNOD:
    case FUSE_REMOVEXATTR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_RMDIR:
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_SYMLINK:
    case FUSE_UNLINK:
      return true;
    default:
      return false;
  }
}

bool LostLockFence::has_lost_locks() {
  const auto session = state_.sessions.find_current_session();
  if (!session || session->get_id() != searched_session_) add_locks_of_ended_sessions();
  searched_session_ = session ? session->get_id() : SessionId();
  std::erase_if(locks_, [](const auto& lock) { return list_lost_ranges(lock.open).empty(); });
  return !locks_.empty();
}

Task<Status> LostLockFence::check_caller(pid_t thread_id) {
  // The daemon can be a descendant of a holder.
  if (!has_lost_locks() || is_own_thread(thread_id)) co_return Status();
  co_return co_await check_holders(std::vector(1, thread_id), std::nullopt);
}

Task<Status> LostLockFence::check_write_back(KernelNodeId node) {
  if (!has_lost_locks()) co_return Status();
  std::vector<pid_t> process_ids;
  for (auto entry = state_.writable_handles.lower_bound({node, HandleId()});
       entry != state_.writable_handles.end() && entry->first.first == node; ++entry) {
    const FileHandle& handle = *entry->second;
    if (!handle.mapping_process_id) continue;
    if (handle.current->session->has_ended() && handle.current->file->is_inode_locked())
      co_return make_error(ErrorCode::kSessionExpired);
    process_ids.push_back(*handle.mapping_process_id);
  }
  co_return co_await check_holders(std::move(process_ids), state_.nodes.get_node(node).inode);
}

Status LostLockFence::check_lock_request(InodeId inode, const FileLock& lock) {
  Status status;
  if (lock.type == LockType::kUnlock) return status;
  for (const LostLock& lost : list_locks_of_inode(inode)) {
    for (const FileLock& range : lost.open.lock()->file->list_granted_locks_in_range(lock)) {
      // The kernel reuses the owner id of a closed file.
      if (range.owner == lock.owner && state_.files.find_handle(lost.handle) != nullptr)
        return make_error(ErrorCode::kSessionExpired);
      if (range.type == LockType::kExclusive || lock.type == LockType::kExclusive)
        status = make_error(ErrorCode::kLockConflict);
    }
  }
  return status;
}

Task<> LostLockFence::release_locks(InodeId inode, FileLock unlock) {
  if (list_locks_of_inode(inode).empty()) co_return;
  co_await state_.file_synchronizer.collect_other_stores(inode);
  for (const LostLock& lost : list_locks_of_inode(inode)) {
    if (const std::shared_ptr<SessionFile> open = lost.open.lock())
      co_await open->file->record_expired_lock_request(unlock);
  }
}

Task<> LostLockFence::record_close(HandleId id, LockOwnerId owner, pid_t thread_id) {
  if (!has_lost_locks()) co_return;
  add_sharing_process(id, read_process_id(thread_id));
  co_await release_locks(state_.files.get_handle(id).current->file->get_inode(),
                         FileLock{.owner = owner});
}

Task<> LostLockFence::identify_holders() {
  if (has_lost_locks()) static_cast<void>(co_await check_holders({}, std::nullopt));
}

void LostLockFence::add_sharing_process(HandleId id, pid_t process_id) {
  const auto lock = std::ranges::find(locks_, id, &LostLock::handle);
  if (lock != locks_.end()) lock->sharing_processes.insert(process_id);
}

void LostLockFence::add_locks_of_ended_sessions() {
  std::set<HandleId> known_handles;
  for (const LostLock& lock : locks_) known_handles.insert(lock.handle);
  for (const HandleId id : state_.files.list_ids()) {
    const FileHandle& handle = state_.files.get_handle(id);
    if (!handle.current->session->has_ended() || known_handles.contains(id)) continue;
    const std::vector<FileLock> ranges = handle.current->file->list_locks();
    if (ranges.empty()) continue;
    spdlog::warn(
        "process {} has lost its lock on inode {}; until it unlocks or closes that file, all "
        "changes by its holders and their descendants fail with EIO, and the lock excludes the "
        "other processes of this mount",
        ranges.front().process_id, handle.current->file->get_inode());
    locks_.push_back({id, handle.current, get_opener(handle)});
  }
}

std::vector<LostLockFence::LostLock> LostLockFence::list_locks_of_inode(InodeId inode) {
  if (!has_lost_locks()) return {};
  std::vector<LostLock> locks = locks_;
  std::erase_if(locks, [inode](const LostLock& lock) {
    return lock.open.lock()->file->get_inode() != inode;
  });
  return locks;
}

LockOrigin LostLockFence::describe_origin(const LostLock& lock) const {
  const client::OpenFile& file = *lock.open.lock()->file;
  LockOrigin origin{.inode = file.get_inode(),
                    .opener = lock.opener,
                    .sharing_processes = lock.sharing_processes};
  for (const FileLock& range : file.list_locks()) {
    origin.requesting_processes.insert(static_cast<pid_t>(range.process_id));
    origin.has_flock |= range.family == LockFamily::kFlock;
  }
  for (const HandleId id : state_.files.list_ids()) {
    const FileHandle& handle = state_.files.get_handle(id);
    if (handle.current->file->get_inode() == origin.inode && get_opener(handle) != lock.opener)
      origin.other_openers.insert(get_opener(handle));
  }
  return origin;
}

Task<Status> LostLockFence::check_holders(std::vector<pid_t> thread_ids,
                                          std::optional<InodeId> mapped_inode) {
  struct Inspection {
    std::map<HandleId, LockOrigin> origins;
    bool is_fenced = false;
  };
  const auto inspection = std::make_shared<Inspection>();
  for (const LostLock& lock : locks_) inspection->origins[lock.handle] = describe_origin(lock);
  const auto inspect = [inspection, thread_ids, mapped_inode, device = state_.device] {
    ProcessInspector processes(device);
    for (auto& [id, origin] : inspection->origins) {
      const LockHolders holders(processes, origin);
      inspection->is_fenced |= mapped_inode && holders.may_map_inode(*mapped_inode);
      for (const pid_t thread_id : thread_ids)
        inspection->is_fenced |= holders.includes_thread(thread_id);
      origin.sharing_processes = holders.get_processes();
    }
  };
  const Future<bool> completion =
      state_.kernel.start_work(state_.blocking_inspection_pool, inspect);
  if (!co_await completion.wait_for(kHolderInspectionTimeout))
    co_return make_error(ErrorCode::kSessionExpired);
  for (const auto& [id, origin] : inspection->origins) {
    for (const pid_t process_id : origin.sharing_processes) add_sharing_process(id, process_id);
  }
  co_return inspection->is_fenced ? make_error(ErrorCode::kSessionExpired) : Status();
}

}  // namespace reelfs::fuse
