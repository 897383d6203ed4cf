#include "fuse/locks/lost_lock_fence.h"

#include <fcntl.h>
#include <fmt/ranges.h>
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
  return open ? open->file->list_exclusive_locks() : std::vector<FileLock>();
}

FileOpeners list_openers(MountState& state, HandleId locked_id) {
  const FileHandle& locked = state.files.get_handle(locked_id);
  FileOpeners openers{.locked_file_thread = locked.opening_thread_id};
  for (const HandleId id : state.files.list_ids()) {
    const FileHandle& handle = state.files.get_handle(id);
    if (handle.node == locked.node && handle.opening_thread_id != locked.opening_thread_id)
      openers.other_threads.insert(handle.opening_thread_id);
  }
  return openers;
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
  std::erase_if(locks_, [](const auto& lock) { return list_lost_ranges(lock->open).empty(); });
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
    if (const auto process_id = entry->second->mapping_process_id)
      process_ids.push_back(*process_id);
  }
  co_return co_await check_holders(std::move(process_ids), state_.nodes.get_node(node).inode);
}

Task<> LostLockFence::collect_fenced_stores(const SessionFile& open) {
  if (open.session->has_ended() && has_lost_locks() &&
      !open.session->list_exclusive_locks(open.file->get_inode()).empty())
    co_await state_.file_synchronizer.collect_other_stores(open.file->get_inode());
}

Task<> LostLockFence::identify_holders() {
  if (has_lost_locks()) static_cast<void>(co_await check_holders({}, std::nullopt));
}

void LostLockFence::add_locks_of_ended_sessions() {
  std::set<std::shared_ptr<SessionFile>> known_files;
  for (const auto& lock : locks_) known_files.insert(lock->open.lock());
  for (const HandleId id : state_.files.list_ids()) {
    const std::shared_ptr<SessionFile>& open = state_.files.get_handle(id).current;
    if (!open->session->has_ended() || known_files.contains(open)) continue;
    std::set<pid_t> process_ids;
    for (const FileLock& range : open->file->list_exclusive_locks())
      process_ids.insert(static_cast<pid_t>(range.process_id));
    if (process_ids.empty()) continue;
    spdlog::warn(
        "process {} has lost its exclusive lock on inode {}; all changes by its holders and their "
        "descendants fail with EIO until they unlock or close that file",
        fmt::join(process_ids, ", "), open->file->get_inode());
    locks_.push_back(std::make_shared<LostLock>(LostLock{
        open,
        LockHolders(open->file->get_inode(), std::move(process_ids), list_openers(state_, id))}));
  }
}

bool LostLockFence::is_reacquired(const LostLock& lock) const {
  const auto session = state_.sessions.find_current_session();
  if (!session) return false;
  const client::OpenFile& file = *lock.open.lock()->file;
  const std::vector<FileLock> held_ranges = session->list_exclusive_locks(file.get_inode());
  return std::ranges::all_of(file.list_exclusive_locks(), [&](const FileLock& lost) {
    return std::ranges::any_of(held_ranges, [&](const FileLock& held) {
      return held.process_id != 0 && held.process_id == lost.process_id &&
             held.family == lost.family && held.first_byte <= lost.first_byte &&
             held.last_byte >= lost.last_byte;
    });
  });
}

Task<Status> LostLockFence::check_holders(std::vector<pid_t> thread_ids,
                                          std::optional<InodeId> mapped_inode) {
  struct Inspection {
    std::vector<LockHolders> holders;
    bool is_fenced = false;
  };
  std::vector<std::shared_ptr<LostLock>> locks = locks_;
  std::erase_if(locks, [this](const auto& lock) { return is_reacquired(*lock); });
  const auto inspection = std::make_shared<Inspection>();
  for (const auto& lock : locks) inspection->holders.push_back(lock->holders);
  const auto inspect = [inspection, thread_ids, mapped_inode, device = state_.device] {
    ProcessInspector processes(device);
    for (LockHolders& holders : inspection->holders) {
      holders.update_processes(processes);
      inspection->is_fenced |= mapped_inode && holders.may_map_inode(processes, *mapped_inode);
      for (const pid_t thread_id : thread_ids)
        inspection->is_fenced |= holders.includes_thread(processes, thread_id);
    }
  };
  const Future<bool> completion =
      state_.kernel.start_work(state_.blocking_inspection_pool, inspect);
  if (!co_await completion.wait_for(kHolderInspectionTimeout))
    co_return make_error(ErrorCode::kSessionExpired);
  for (size_t index = 0; index < locks.size(); ++index)
    locks[index]->holders = std::move(inspection->holders[index]);
  co_return inspection->is_fenced ? make_error(ErrorCode::kSessionExpired) : Status();
}

}  // namespace reelfs::fuse
