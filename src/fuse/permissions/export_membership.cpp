#include "fuse/permissions/export_membership.h"

#include "fuse/relocation/directory_path.h"

namespace reelfs::fuse {

bool is_known_to_be_exported(const Request& request, KernelNodeId id) {
  client::Session& session = *request.get_session();
  if (!session.may_have_export()) return true;
  if (!session.get_cache().get_lease().use_lease()) return false;
  // Leased names are all current, so they form no loop.
  while (id != kRootNode) {
    const KernelDirectory* directory = request.get_state().nodes.find_directory_state(id);
    if (directory == nullptr) return false;
    const DirectoryLink link = get_known_link(*directory);
    if (!session.get_cache().get_values().find_entry_key(link.entry, link.inode)) return false;
    id = directory->location.parent;
  }
  return true;
}

Task<Status> check_directory_is_exported(Request& request, KernelNodeId id) {
  const InodeId inode = request.get_inode(id);
  if (is_snapshot_inode(inode) || is_snapshot_directory(inode) ||
      is_known_to_be_exported(request, id))
    co_return Status();
  const auto reply = co_await request.get_session()->call(ReadDirectoryRequest{
      .credentials = request.get_primary_credentials(), .directory = inode, .entry_limit = 1});
  // A shard reports a missing inode without a message. The refusal of an export has one.
  if (reply || has_error(reply, ErrorCode::kAccessDenied) ||
      (has_error(reply, ErrorCode::kStaleInode) && reply.error().message.empty()))
    co_return Status();
  co_return make_error(reply.error());
}

}  // namespace reelfs::fuse
