#include "fuse/locks/lost_lock_fence.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "fuse/kernel/kernel_request.h"
#include "fuse/kernel/request.h"
#include "fuse/page_cache/write_back.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kDiscardRetryInterval = 1s;

// Returns the path at which the kernel has last found the file, or an empty string.
std::string format_last_path(MountState& state, KernelNodeId node) {
  const KernelName& name = state.nodes.get_node(node).last_file_name;
  std::optional<KernelPath> path = state.nodes.find_path(name.parent);
  if (!path || name.name.empty()) return {};
  path->names.push_back(name.name);
  return fmt::format("{}/{}", state.options.mount_point, absl::StrJoin(path->names, "/"));
}

// True if `request`, in the kernel's format, can give a page its content.
bool may_fill_pages(const char* request) {
  const uint32_t opcode = parse_request_header(request).opcode;
  return opcode == FUSE_READ ||
         (opcode == FUSE_WRITE &&
          (parse_request_body<fuse_write_in>(request).write_flags & FUSE_WRITE_CACHE) == 0);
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

void LostLockFence::begin_fence(const client::Session& session) {
  if (state_.is_stopping) return;
  for (const HandleId id : state_.files.list_ids()) {
    const SessionFile& open = *state_.files.get_handle(id).current;
    if (open.session.get() != &session) continue;
    for (const FileLock& lock : open.file->list_locks())
      locks_[open.file->get_inode()].push_back({id, lock});
  }
  // The stores under a lock that was closed during the outage can still be in the kernel.
  if (locks_.empty()) {
    start_discard();
  } else {
    state_.requests.spawn_task(reporter_.log_locks(describe_locks()));
  }
}

FenceEpoch LostLockFence::record_request(const char* request) {
  if (!empty_nodes_.empty() && may_fill_pages(request))
    empty_nodes_.erase(KernelNodeId(parse_request_header(request).nodeid));
  return epoch_;
}

// A write can hold the lock of a page, so a change cannot wait for the discard.
Task<Status> LostLockFence::check_change(const Request& request) {
  // The daemon's own calls change only the kernel's state.
  if (!is_fenced(request) || is_own_thread(request.get_thread_id())) co_return Status();
  co_await reporter_.notify_caller(describe_locks(), request.get_thread_id(),
                                   request.get_primary_credentials().user);
  co_return make_error(ErrorCode::kSessionExpired);
}

Status LostLockFence::check_write_back(const Request& request, KernelNodeId node) const {
  if (!is_fenced(request) && !discarding_nodes_.contains(node)) return {};
  return make_error(ErrorCode::kSessionExpired);
}

Task<Status> LostLockFence::check_lock_request(const Request& request) {
  co_await wait_for_discard();
  if (locks_.empty()) co_return Status();
  co_return co_await check_change(request);
}

Task<> LostLockFence::record_unlock(InodeId inode, FileLock unlock) {
  if (!locks_.contains(inode)) co_return;
  std::vector<LostRange> remaining_ranges;
  for (const LostRange& range : locks_.at(inode)) {
    const FileLock& lock = range.lock;
    if (lock.owner != unlock.owner || lock.family != unlock.family) {
      remaining_ranges.push_back(range);
      continue;
    }
    if (lock.first_byte < unlock.first_byte) {
      remaining_ranges.emplace_back(range).lock.last_byte =
          std::min(lock.last_byte, unlock.first_byte - 1);
    }
    if (lock.last_byte > unlock.last_byte) {
      remaining_ranges.emplace_back(range).lock.first_byte =
          std::max(lock.first_byte, unlock.last_byte + 1);
    }
  }
  replace_ranges(inode, std::move(remaining_ranges));
  co_await wait_for_discard();
}

Task<> LostLockFence::record_close(HandleId id, LockOwnerId owner) {
  const InodeId inode = state_.files.get_handle(id).current->file->get_inode();
  co_await record_unlock(inode, FileLock{.owner = owner});
  if (locks_.size() == 1 &&
      std::ranges::all_of(locks_.begin()->second,
                          [id](const LostRange& range) { return range.handle == id; })) {
    co_await discard_pages_before_release();
  }
}

void LostLockFence::record_release(InodeId inode, HandleId id) {
  if (!locks_.contains(inode)) return;
  std::vector<LostRange> ranges = locks_.at(inode);
  std::erase_if(ranges, [id](const LostRange& range) { return range.handle == id; });
  replace_ranges(inode, std::move(ranges));
}

bool LostLockFence::is_fenced(const Request& request) const {
  return !locks_.empty() || request.get_fence_epoch() != epoch_;
}

std::vector<LostLockDescription> LostLockFence::describe_locks() const {
  std::vector<LostLockDescription> descriptions;
  for (const auto& [inode, ranges] : locks_) {
    if (descriptions.size() == FenceReporter::kMaximumLockCount) break;
    const FileHandle& handle = state_.files.get_handle(ranges.front().handle);
    descriptions.push_back({inode, format_last_path(state_, handle.node), handle.credentials.user,
                            static_cast<pid_t>(ranges.front().lock.process_id)});
  }
  return descriptions;
}

std::set<KernelNodeId> LostLockFence::list_possibly_dirty_nodes() const {
  std::set<KernelNodeId> nodes;
  for (const auto& [key, handle] : state_.writable_handles) {
    const auto discard = empty_nodes_.find(handle->node);
    if ((discard == empty_nodes_.end() || !discard->second.is_ready()) &&
        may_have_dirty_pages(state_, handle->node)) {
      nodes.insert(handle->node);
    }
  }
  return nodes;
}

void LostLockFence::replace_ranges(InodeId inode, std::vector<LostRange> ranges) {
  if (!ranges.empty()) {
    locks_[inode] = std::move(ranges);
    return;
  }
  locks_.erase(inode);
  if (!locks_.empty()) return;
  spdlog::info("no descriptor has a lost lock; {} accepts changes again",
               state_.options.mount_point);
  start_discard();
}

// No lock is granted during the discard, so no other fence can begin.
void LostLockFence::start_discard() {
  epoch_ = epoch_.get_next();
  discarding_nodes_ = list_possibly_dirty_nodes();
  empty_nodes_.clear();
  if (!discarding_nodes_.empty()) state_.requests.spawn_task(discard_pages(discarding_nodes_));
}

// Clean pages are dropped too, because they can have the bytes of a refused write.
Task<> LostLockFence::discard_pages(std::set<KernelNodeId> nodes) {
  for (const KernelNodeId node : nodes) {
    while (true) {
      const Status status = co_await drop_all_mapped_pages(state_, node);
      // A stopping mount refuses every write-back.
      if (status || state_.is_stopping) break;
      spdlog::error("cannot discard the pages of node {} after a lost lock: {}", node,
                    describe_error(status.error()));
      co_await sleep_for(kDiscardRetryInterval);
    }
    discarding_nodes_.erase(node);
  }
  discard_waiters_.notify_all();
}

// The kernel releases a flock or an OFD lock only after close has returned, and a discard that
// began then would include the program's next stores. After this one, each store needs a read,
// which the kernel queues behind the release.
Task<> LostLockFence::discard_pages_before_release() {
  for (const KernelNodeId node : list_possibly_dirty_nodes()) {
    if (locks_.empty() || !may_have_dirty_pages(state_, node)) continue;
    const Future<bool> completion = empty_nodes_[node] = Future<bool>();
    // After an error, the discard that follows the release includes the node.
    if (co_await drop_all_mapped_pages(state_, node)) completion.set_value(true);
  }
}

Task<> LostLockFence::wait_for_discard() {
  while (!discarding_nodes_.empty()) co_await discard_waiters_.wait();
}

}  // namespace reelfs::fuse
