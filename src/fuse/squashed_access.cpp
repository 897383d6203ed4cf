#include "fuse/squashed_access.h"

#include "fuse/kernel_stack.h"

namespace reelfs::fuse {
namespace {

bool is_caller_squashed(const Request& request) {
  return request.get_session()->squashes_root() &&
         request.get_primary_credentials().user == kRootUser;
}

}  // namespace

Task<Status> check_squashed_access(Request& request, KernelNodeId id) {
  if (!is_caller_squashed(request)) co_return Status();
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  const SystemCall call = co_await state.lookups.obtain_system_call(thread_id);
  if (call.get_access_mask() == 0 ||
      (state.nodes.get_node(id).directory &&
       !KernelStack(read_kernel_stack(thread_id)).is_getattr_outside_walk())) {
    co_return Status();
  }
  Status status = co_await request.get_session()->check_access(
      request.read_credentials(), request.get_inode(id), call.get_access_mask());
  co_return has_error(status, ErrorCode::kAccessDenied) ? status : Status();
}

}  // namespace reelfs::fuse
