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
  const KernelNode& node = state.nodes.get_node(id);
  const bool is_special = node.last_attributes && !S_ISREG(node.last_attributes->st_mode);
  const uint8_t access_mask =
      call.get_access_mask() | (is_special ? call.get_open_access_mask() : 0);
  if (access_mask == 0 ||
      (node.directory && !KernelStack(read_kernel_stack(thread_id)).is_getattr_outside_walk())) {
    co_return Status();
  }
  // The daemon enters its own root in order to open file handles.
  if (is_own_thread(thread_id)) co_return Status();
  CO_RETURN_IF_ERROR(co_await request.load_groups());
  Status status = co_await request.get_session()->check_access(request.read_credentials(),
                                                               request.get_inode(id), access_mask);
  co_return has_error(status, ErrorCode::kAccessDenied) ? status : Status();
}

}  // namespace reelfs::fuse
