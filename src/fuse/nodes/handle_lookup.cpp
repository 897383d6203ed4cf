#include "fuse/nodes/handle_lookup.h"

#include "fuse/nodes/directory_attributes.h"
#include "fuse/page_cache/file_growth.h"

namespace reelfs::fuse {
namespace {

// The walk gives the directory a location in the node table, and a dentry with a path.
Task<Status> reply_with_connected_directory(Request& request, InodeId inode) {
  MountState& state = request.get_state();
  CO_ASSIGN_OR_RETURN(const KernelNodeId id,
                      co_await state.relocator.connect_directory(inode).get_value());
  if (state.nodes.find_node(id) == nullptr) co_return make_error(ErrorCode::kStaleInode);
  const NodePin pin(state.nodes, id);
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await read_directory_permissions(request, id));
  request.reply_with_node(id, attributes);
  co_return Status();
}

}  // namespace

Task<Status> serve_handle_lookup(Request& request, KernelName name) {
  NodeTable& nodes = request.get_state().nodes;
  const InodeId inode(name.parent.value);
  // The daemon opens a node only to act on what the kernel has cached of it.
  if (is_snapshot_inode(inode) || is_own_thread(request.get_thread_id()))
    co_return make_error(ErrorCode::kStaleInode);
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await request.get_session()->get_attributes(inode));
  if (attributes.link_count == 0) co_return make_error(ErrorCode::kStaleInode);
  // Without a capability, nothing shows that this mount has passed the inode's ancestors.
  CO_RETURN_IF_ERROR(co_await request.get_session()->refresh_root_squashing());
  if (request.get_session()->squashes_root() && attributes.capability == Capability())
    co_return make_error(ErrorCode::kStaleInode);
  request.expect_hidden_reference(/*may_be_mount_point=*/false);
  if (attributes.type == FileType::kDirectory) {
    co_return co_await reply_with_connected_directory(request,
                                                      name.name == "." ? inode : attributes.parent);
  }
  co_await announce_file_size(request, std::nullopt, attributes);
  const KernelNode* node = nodes.find_node(name.parent);
  request.reply_with_entry(node == nullptr ? KernelName() : node->last_file_name, attributes);
  co_return Status();
}

}  // namespace reelfs::fuse
