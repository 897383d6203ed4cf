// The FUSE operations on POSIX, OFD and flock locks.
#include "fuse/operations/lock_operations.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "fuse/caller/system_call.h"
#include "fuse/kernel/conversions.h"
#include "fuse/locks/process_inspector.h"
#include "fuse/operations/dispatch.h"
#include "fuse/page_cache/stale_pages.h"
#include "fuse/page_cache/write_back.h"

namespace reelfs::fuse {
namespace {

// The second attempt follows a long outage that has begun during the first.
constexpr int kGrantAttemptCount = 2;
constexpr Duration kDescriptorInspectionTimeout = 2s;

// Passes the kernel's INTERRUPT for `request` on to a lock wait, while this object exists.
class InterruptListener {
 public:
  explicit InterruptListener(Request& request) : handle_(request.get_handle()) {
    const auto on_interrupt = [](fuse_req_t /*handle*/, void* interruption) {
      static_cast<client::Interruption*>(interruption)->request_interruption();
    };
    fuse_req_interrupt_func(handle_, on_interrupt, &interruption_);
  }
  InterruptListener(const InterruptListener&) = delete;
  InterruptListener& operator=(const InterruptListener&) = delete;
  ~InterruptListener() { fuse_req_interrupt_func(handle_, nullptr, nullptr); }

  client::Interruption& get_interruption() { return interruption_; }

 private:
  fuse_req_t handle_;
  client::Interruption interruption_;
};

Task<Status> serve_test_lock(Request& request, HandleId id, FileLock lock) {
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
  CO_ASSIGN_OR_RETURN(const std::optional<FileLock> conflict, co_await open->file->test_lock(lock));
  const struct flock converted = convert_to_posix_lock(conflict.value_or(FileLock()));
  fuse_reply_lock(request.take_handle(), &converted);
  co_return Status();
}

// The new holder must read up to the end that the previous one left, and append there.
Task<Status> refresh_files_for_lock(MountState& state, KernelNodeId id, const SessionFile& open,
                                    const client::Interruption* interruption) {
  CO_RETURN_IF_ERROR(co_await state.file_synchronizer.refresh_other_files(id, interruption));
  CO_RETURN_IF_ERROR(co_await open.session->get_attributes(open.file->get_inode()));
  co_return co_await state.file_synchronizer.refresh_size(id, *open.file);
}

// If another thread has closed the descriptor during a POSIX lock call, the kernel returns EBADF
// after the grant, and sends no unlock. This returns that error first, so that the grant is undone.
Task<Status> check_caller_descriptor(Request& request, InodeId inode) {
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  const std::optional<int> descriptor =
      SystemCall(co_await read_system_call(thread_id)).find_posix_lock_descriptor();
  if (!descriptor) co_return Status();
  const auto is_closed = std::make_shared<bool>(false);
  const auto inspect = [is_closed, device = state.device, thread_id, descriptor, inode] {
    *is_closed = ProcessInspector(device).is_descriptor_closed(thread_id, *descriptor, inode);
  };
  const Future<bool> completion = state.kernel.start_work(state.blocking_inspection_pool, inspect);
  if (co_await completion.wait_for(kDescriptorInspectionTimeout) && *is_closed)
    co_return make_error(ErrorCode::kBadHandle);
  co_return Status();
}

struct LockCall {
  HandleId handle;
  FileLock lock;
  bool waits = false;
  // FileHandle::close_count at the start of the call.
  uint64_t close_count = 0;
};

// Returns an error if the grant must be undone.
Task<Status> complete_grant(Request& request, const LockCall& call, const SessionFile& open,
                            const client::Interruption* interruption) {
  MountState& state = request.get_state();
  const FileHandle& handle = state.files.get_handle(call.handle);
  CO_RETURN_IF_ERROR(co_await refresh_files_for_lock(state, handle.node, open, interruption));
  if (handle.close_count == call.close_count) co_return Status();
  co_return co_await check_caller_descriptor(request, open.file->get_inode());
}

// Undoes the grant and returns kTimeout if the refresh of the other open files does not end.
Task<Status> try_change_lock(Request& request, KernelNodeId node, const SessionFile& open,
                             const LockCall& call, client::Interruption& interruption) {
  // Other mounts can use the lock during this wait. After a grant the call must keep it, because a
  // repetition could fail, and their calls would have conflicted with a lock that nobody has had.
  if (call.lock.type != LockType::kUnlock) {
    CO_RETURN_IF_ERROR(
        co_await request.get_state().file_synchronizer.wait_for_other_shards(node, interruption));
  }
  const auto on_grant = [&] {
    // Another owner can prevent the undoing of a downgrade.
    const bool is_downgrade = open.file->is_downgrade(call.lock);
    return complete_grant(request, call, open, is_downgrade ? nullptr : &interruption);
  };
  if (call.waits) co_return co_await open.file->wait_for_lock(call.lock, &interruption, on_grant);
  CO_ASSIGN_OR_RETURN(const auto conflict, co_await open.file->set_lock(call.lock, on_grant));
  co_return conflict ? make_error(ErrorCode::kLockConflict) : Status();
}

Task<Status> change_lock(Request& request, KernelNodeId node, const SessionFile& open,
                         const LockCall& call) {
  InterruptListener listener(request);
  client::Interruption& interruption = listener.get_interruption();
  std::optional<RequestGate::LockWait> wait;
  if (call.waits) wait.emplace(request.get_state().request_gate, interruption);
  for (int attempt = 0; attempt < kGrantAttemptCount; ++attempt) {
    const Status status = co_await try_change_lock(request, node, open, call, interruption);
    if (!has_error(status, ErrorCode::kTimeout)) co_return status;
  }
  spdlog::error("a lock request on inode {} has failed, because another open file is unavailable",
                open.file->get_inode());
  co_return make_error(ErrorCode::kIoError);
}

// Makes the kernel read the pages at the ends of `lock` again, if they lack their baseline.
Task<> drop_boundary_pages(MountState& state, KernelNodeId node, const client::OpenFile& file,
                           FileLock lock) {
  PageCacheState& page_cache = state.nodes.get_node(node).page_cache;
  if (!page_cache.may_have_pages() || file.list_lock_boundaries().empty()) co_return;
  for (const uint64_t offset : {lock.first_byte, lock.last_byte + 1}) {
    if (offset < kMaximumFileSize && page_cache.get_baselines().needs_read(offset))
      co_await state.file_notifier.invalidate_pages(node, {offset, offset + 1});
  }
}

Task<Status> set_lock_and_synchronize(Request& request, KernelNodeId node, HandleId id,
                                      FileLock lock, bool waits) {
  MountState& state = request.get_state();
  PageCacheState& page_cache = state.nodes.get_node(node).page_cache;
  const LockCall call{id, lock, waits, state.files.get_handle(id).close_count};
  // A page that is read again during a partial unlock must have a baseline when that takes effect.
  std::optional<PageBaselines::PendingUnlock> unlock;
  if (lock.type == LockType::kUnlock) {
    unlock.emplace(page_cache.get_baselines(), ByteSpan{lock.first_byte, lock.last_byte + 1});
    co_await drop_boundary_pages(state, node, *state.files.get_handle(id).current->file, lock);
  }
  CO_RETURN_IF_ERROR(co_await synchronize_mapped_stores(state, node));
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
  if (lock.type != LockType::kUnlock)
    CO_RETURN_IF_ERROR(co_await state.lost_locks.check_lock_request(request));
  const absl::Cleanup free_baselines = [&] {
    unlock.reset();
    page_cache.get_baselines().retain_pages(open->file->list_lock_boundaries());
  };
  CO_RETURN_IF_ERROR(co_await change_lock(request, node, *open, call));
  page_cache.get_baselines().add_pages(open->file->list_lock_boundaries());
  if (lock.type == LockType::kUnlock) {
    co_await state.lost_locks.record_unlock(request.get_inode(node), lock);
  } else {
    // The new holder must read what the previous one wrote.
    co_await refresh_pages(state, node, *open->file);
  }
  co_await drop_boundary_pages(state, node, *open->file, lock);
  co_return Status();
}

// Returns the request that is being dispatched if it is a blocking one.
std::optional<std::string> copy_blocking_request(fuse_req_t handle) {
  const char* const request = get_mount_state(handle).kernel.get_request();
  const fuse_in_header header = parse_request_header(request);
  if (header.opcode != FUSE_SETLKW) return std::nullopt;
  return std::string(request, header.len);
}

Task<Status> serve_set_lock(Request& request, KernelNodeId node, HandleId id, FileLock lock,
                            std::optional<std::string> blocking_request) {
  MountState& state = request.get_state();
  Status status =
      co_await set_lock_and_synchronize(request, node, id, lock, blocking_request.has_value());
  if (blocking_request && has_error(status, ErrorCode::kInterrupted) &&
      fuse_req_interrupted(request.get_handle()) == 0) {
    // A restart has ended the wait.
    fuse_reply_none(request.take_handle());
    state.request_gate.repeat_request(std::move(*blocking_request));
    co_return Status();
  }
  if (lock.type != LockType::kUnlock) co_return status;
  // The descriptor of a lost lock fails every call.
  if (!status) co_await state.lost_locks.record_unlock(request.get_inode(node), lock);
  CO_RETURN_IF_ERROR(report_failed_write_backs(state, request.get_thread_id()));
  co_return status;
}

}  // namespace

Task<Status> release_locks_for_close(MountState& state, HandleId id, LockOwnerId owner) {
  const std::shared_ptr<SessionFile> open = state.files.get_handle(id).current;
  const InodeId inode = open->file->get_inode();
  state.file_synchronizer.record_handle_request(id);
  ++state.files.get_handle(id).close_count;
  Status status = co_await open->session->release_owner_locks(inode, owner);
  // The process may have locked the file through a descriptor of a newer session.
  if (const auto session = state.sessions.find_current_session();
      session && session != open->session) {
    if (Status newer_status = co_await session->release_owner_locks(inode, owner); !newer_status)
      status = std::move(newer_status);
  }
  if (state.lost_locks.is_active()) co_await state.lost_locks.record_close(id, owner);
  // A process that shares the open file postpones its release.
  if (const FileHandle& handle = state.files.get_handle(id);
      !handle.current->session->has_ended()) {
    state.nodes.get_node(handle.node)
        .page_cache.get_baselines()
        .retain_pages(handle.current->file->list_lock_boundaries());
  }
  co_return status;
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = [](fuse_req_t handle, fuse_ino_t /*node*/, fuse_file_info* file,
                        struct flock* lock) {
    dispatch_request(handle, serve_test_lock, HandleId(file->fh),
                     convert_to_byte_range_lock(*lock, LockOwnerId(file->lock_owner)));
  };
  operations.setlk = [](fuse_req_t handle, fuse_ino_t node, fuse_file_info* file,
                        struct flock* lock, int /*waits*/) {
    dispatch_request(handle, serve_set_lock, KernelNodeId(node), HandleId(file->fh),
                     convert_to_byte_range_lock(*lock, LockOwnerId(file->lock_owner)),
                     copy_blocking_request(handle));
  };
  operations.flock = [](fuse_req_t handle, fuse_ino_t node, fuse_file_info* file, int operation) {
    // libfuse passes only the id of the thread.
    const uint32_t process_id =
        parse_request_body<fuse_lk_in>(get_mount_state(handle).kernel.get_request()).lk.pid;
    dispatch_request(handle, serve_set_lock, KernelNodeId(node), HandleId(file->fh),
                     convert_to_flock_lock(operation, LockOwnerId(file->lock_owner),
                                           static_cast<pid_t>(process_id)),
                     copy_blocking_request(handle));
  };
}

}  // namespace reelfs::fuse
