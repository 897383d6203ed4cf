// The FUSE operations on POSIX, OFD and flock locks.
#include <sys/file.h>

#include "fuse/conversions.h"
#include "fuse/dispatch.h"
#include "fuse/size_refresh.h"

namespace reelfs::fuse {
namespace {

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

Task<Status> serve_set_lock(Request& request, KernelNodeId node, HandleId id, FileLock lock,
                            bool waits) {
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
  if (waits) {
    InterruptListener listener(request);
    CO_RETURN_IF_ERROR(co_await open->file->wait_for_lock(lock, &listener.get_interruption()));
  } else {
    CO_ASSIGN_OR_RETURN(const auto conflict, co_await open->file->set_lock(lock));
    if (conflict) co_return make_error(ErrorCode::kLockConflict);
  }
  if (lock.type == LockType::kUnlock) co_return Status();
  // The new holder must read what the previous one wrote.
  MountState& state = request.get_state();
  const KernelNode& locked_node = state.nodes.get_node(node);
  if (locked_node.file_size.has_readable_handle()) {
    // An error leaves the lock held: a release could also end an earlier lock of its owner.
    CO_RETURN_IF_ERROR(co_await open->session->get_attributes(locked_node.inode));
    CO_RETURN_IF_ERROR(co_await refresh_kernel_file_size(state, node, *open->file));
  }
  if (locked_node.page_cache.may_have_pages()) co_await state.kernel.invalidate_pages(node, 0);
  co_return Status();
}

}  // namespace

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = [](fuse_req_t handle, fuse_ino_t /*node*/, fuse_file_info* file,
                        struct flock* lock) {
    dispatch_request(handle, serve_test_lock, HandleId(file->fh),
                     convert_to_byte_range_lock(*lock, LockOwnerId(file->lock_owner)));
  };
  operations.setlk = [](fuse_req_t handle, fuse_ino_t node, fuse_file_info* file,
                        struct flock* lock, int waits) {
    dispatch_request(handle, serve_set_lock, KernelNodeId(node), HandleId(file->fh),
                     convert_to_byte_range_lock(*lock, LockOwnerId(file->lock_owner)), waits != 0);
  };
  operations.flock = [](fuse_req_t handle, fuse_ino_t node, fuse_file_info* file, int operation) {
    dispatch_request(
        handle, serve_set_lock, KernelNodeId(node), HandleId(file->fh),
        convert_to_flock_lock(operation, LockOwnerId(file->lock_owner), fuse_req_ctx(handle)->pid),
        (operation & LOCK_NB) == 0);
  };
}

}  // namespace reelfs::fuse
