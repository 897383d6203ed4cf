#include "fuse/permissions/squashed_access.h"

#include "fuse/caller/kernel_stack.h"
#include "protocol/permissions.h"

namespace reelfs::fuse {
namespace {

bool is_caller_squashed(const Request& request) {
  return request.get_session()->squashes_root() &&
         request.get_primary_credentials().user == kRootUser;
}

Task<Status> check_squashed_rights(Request& request, Attributes attributes, uint8_t access_mask) {
  CO_RETURN_IF_ERROR(co_await request.load_groups());
  Credentials credentials = request.read_credentials();
  squash_root(credentials);
  co_return check_access(credentials, get_permissions(attributes), attributes.type, access_mask);
}

}  // namespace

Task<Status> check_squashed_access(Request& request, KernelNodeId id) {
  client::Session& session = *request.get_session();
  const InodeId inode = request.get_inode(id);
  const bool is_squashed = is_caller_squashed(request);
  if (!is_squashed && !session.may_have_export() && !is_snapshot_inode(inode)) co_return Status();
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  SystemCall call = co_await state.lookups.obtain_system_call(thread_id);
  if (call.is_known() && !call.is_decoded() &&
      KernelStack(read_kernel_stack(thread_id)).is_32_bit_call()) {
    call = call.convert_32_bit_call();
  }
  const KernelNode& node = state.nodes.get_node(id);
  const bool is_special = node.last_attributes && !S_ISREG(node.last_attributes->st_mode);
  uint8_t access_mask = call.get_access_mask() | (is_special ? call.get_open_access_mask() : 0);
  // A special file is writable in a read-only file system.
  const bool needs_check =
      is_squashed ? access_mask != 0 : (access_mask & kAccessWrite) != 0 && !is_special;
  if (!needs_check) co_return Status();
  const KernelStack stack(read_kernel_stack(thread_id));
  if (node.directory && !stack.is_getattr_outside_walk()) co_return Status();
  // The daemon enters its own root in order to open file handles.
  if (is_own_thread(thread_id)) co_return Status();
  if (is_special) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await session.get_attributes(inode));
    co_return co_await check_squashed_rights(request, attributes, access_mask);
  }
  if (stack.is_in_overlay() && (access_mask & kAccessWrite) != 0) {
    // overlayfs calls as its mounter, who only reads a lower file in order to copy it.
    access_mask ^= kAccessWrite;
    if (!node.directory) access_mask |= kAccessRead;
  }
  if (is_squashed) CO_RETURN_IF_ERROR(co_await request.load_groups());
  Status status = co_await session.check_access(request.read_credentials(), inode, access_mask);
  // An unreadable stack could be that of overlayfs.
  const bool is_refused =
      (stack.is_permission_check() && has_error(status, ErrorCode::kReadOnly)) ||
      (is_squashed && has_error(status, ErrorCode::kAccessDenied));
  co_return is_refused ? status : Status();
}

}  // namespace reelfs::fuse
