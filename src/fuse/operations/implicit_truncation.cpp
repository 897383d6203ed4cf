#include "fuse/operations/implicit_truncation.h"

#include <sys/stat.h>

#include "fuse/caller/kernel_stack.h"
#include "fuse/caller/system_call.h"
#include "fuse/relocation/mount_walk.h"

namespace reelfs::fuse {
namespace {

// Many programs repeat a call after EINTR, which never helps if the mount point is detached.
constexpr uint32_t kMaximumInterruptedTruncationCount = 1000;

Task<bool> is_in_explicit_truncation(pid_t thread_id) {
  if (SystemCall(co_await read_system_call(thread_id)).is_descriptor_truncation()) co_return true;
  co_return KernelStack(read_kernel_stack(thread_id)).is_explicit_truncation();
}

// The setattr waits for the inode lock, and its reply resets the possible sizes.
Task<> send_size_setattr(MountState& state, KernelNodeId id) {
  const NodePin pin(state.nodes, id);
  co_await state.kernel.read_cached_size(format_own_file_path(state.options.mount_point, id),
                                         /*sends_setattr=*/true);
}

// A hole beyond the end of the file has the other effects of a truncation.
Task<Status> clear_privilege_bits(Request& request, HandleId handle) {
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(handle));
  open->file->set_writer(request.get_primary_credentials());
  co_return co_await open->file->allocate_range(
      {.offset = kMaximumFileSize - 1, .length = 1, .keeps_size = true, .zeroes_range = true});
}

}  // namespace

Task<Status> exclude_implicit_truncation(Request& request, KernelNodeId id, HandleId handle,
                                         SetAttributesRequest& changes) {
  MountState& state = request.get_state();
  PossibleSizes& possible_sizes = state.nodes.get_node(id).file_size.get_possible_sizes();
  const PossibleSizes::Range range = possible_sizes.record_lock_holder(handle);
  if (changes.size < range.minimum || changes.size > range.maximum ||
      co_await is_in_explicit_truncation(request.get_thread_id())) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await request.get_session()->get_attributes(changes.inode));
  if (attributes.size == changes.size) {
    changes.size.reset();
    changes.modification_time.emplace();
    if ((attributes.mode & (S_ISUID | S_ISGID)) != 0)
      co_return co_await clear_privilege_bits(request, handle);
    co_return Status();
  }
  if (possible_sizes.refusal_count++ == 0) state.requests.spawn_task(send_size_setattr(state, id));
  if (possible_sizes.refusal_count > kMaximumInterruptedTruncationCount) {
    possible_sizes.refusal_count = 0;
    co_return make_error(ErrorCode::kIoError);
  }
  co_return make_error(ErrorCode::kInterrupted);
}

}  // namespace reelfs::fuse
