#include "fuse/permissions/withheld_acl.h"

#include "fuse/caller/kernel_stack.h"
#include "fuse/permissions/search_check.h"

namespace reelfs::fuse {
namespace {

// Makes acl_permission_check of the kernel use the mode.
constexpr int kUseModeErrorNumber = EAGAIN;

bool has_only_mode(const KernelNode& node) {
  const Permissions* permissions = node.permissions.find_unambiguous_acls();
  return permissions != nullptr && permissions->acls.masked_entries.empty();
}

}  // namespace

bool try_reply_to_acl_check(MountState& state, fuse_req_t handle, KernelNodeId id) {
  if (!has_only_mode(state.nodes.get_node(id))) return false;
  const fuse_ctx& caller = *fuse_req_ctx(handle);
  // The daemon's own walks can hold the kernel's locks, and must not wait for a server.
  const bool is_decided_by_mode =
      caller.uid == 0 || caller.gid == 0
          ? state.kernel_cache.owns_thread(caller.pid) || is_own_thread(caller.pid)
          : lacks_search_capability(caller.pid) &&
                SystemCall(poll_system_call(caller.pid)).reads_acl_only_for_checks();
  if (is_decided_by_mode) fuse_reply_err(handle, kUseModeErrorNumber);
  return is_decided_by_mode;
}

Task<Status> serve_acl_check(Request& request, KernelNodeId id) {
  // The request keeps the node.
  const KernelNode& node = request.get_state().nodes.get_node(id);
  const pid_t thread_id = request.get_thread_id();
  const SystemCall call(co_await read_system_call(thread_id));
  if (const std::optional<Permissions>& permissions = node.permissions.get_last_permissions())
    CO_RETURN_IF_ERROR(co_await check_cached_search(request, id, call, *permissions));
  if (has_only_mode(node) &&
      (call.reads_acl_only_for_checks() ||
       (call.is_known() && KernelStack(read_kernel_stack(thread_id)).is_acl_check()))) {
    fuse_reply_err(request.take_handle(), kUseModeErrorNumber);
  }
  co_return Status();
}

}  // namespace reelfs::fuse
