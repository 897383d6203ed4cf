#include "fuse/directory_attributes.h"

#include "fuse/system_call.h"

namespace reelfs::fuse {

Task<Result<Attributes>> read_directory_permissions(Request& request, KernelNodeId node) {
  Attributes attributes = request.get_state().nodes.get_directory(node).attributes;
  CO_ASSIGN_OR_RETURN(const Permissions permissions,
                      co_await request.get_session()->get_directory_permissions(attributes.inode));
  set_permissions(attributes, permissions);
  co_return attributes;
}

Task<Result<Attributes>> read_directory_attributes(Request& request, KernelNodeId node) {
  client::Session& session = *request.get_session();
  // The request keeps the node.
  Attributes& known_attributes = request.get_state().nodes.get_directory(node).attributes;
  const InodeId inode = known_attributes.inode;
  bool needs_only_permissions = false;
  if (!session.has_cached_attributes(inode)) {
    const SystemCall call(co_await read_system_call(request.get_thread_id()));
    needs_only_permissions = call.needs_only_permissions();
  }
  Task<Result<Attributes>> read = needs_only_permissions ? read_directory_permissions(request, node)
                                                         : session.get_attributes(inode);
  Result<Attributes> attributes = co_await std::move(read);
  if (attributes) known_attributes = *attributes;
  if (!has_error(attributes, ErrorCode::kStaleInode)) co_return attributes;
  // A call in a removed directory must give ENOENT, so the kernel's check must not fail.
  known_attributes.link_count = 0;
  attributes = known_attributes;
  if (needs_only_permissions) attributes->mode |= S_IWUSR | S_IWGRP | S_IWOTH;
  co_return attributes;
}

}  // namespace reelfs::fuse
