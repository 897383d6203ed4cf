#include "fuse/publication.h"

#include <vector>

#include "fuse/write_back.h"
#include "runtime/wait_for_all.h"

namespace reelfs::fuse {
namespace {

bool was_seen_below(MountState& state, InodeId file, InodeId directory) {
  const std::optional<KernelNodeId> file_node = state.nodes.find_file(file);
  const std::optional<KernelNodeId> directory_node = state.nodes.find_directory(directory);
  return file_node && directory_node &&
         state.nodes.may_be_ancestor(*directory_node,
                                     state.nodes.get_node(*file_node).last_file_name.parent);
}

Task<Status> commit_file(Request& request, KernelNodeId node, InodeId inode, bool collects_stores) {
  if (collects_stores)
    CO_RETURN_IF_ERROR(co_await collect_mapped_stores(request.get_state(), node));
  // The stores are buffered in a newer session if that of the request has expired.
  CO_RETURN_IF_ERROR(request.get_session()->check_not_ended());
  co_await request.get_session()->flush_inode(inode);
  co_return Status();
}

Task<Status> commit_directory(Request& request, InodeId directory) {
  MountState& state = request.get_state();
  std::vector<KernelNodeId> nodes;
  std::vector<Task<Status>> commits;
  for (const auto& [key, handle] : state.writable_handles) {
    if (!nodes.empty() && nodes.back() == handle->node) continue;
    // The kernel can forget a node before the release of its handle is complete.
    if (state.nodes.find_node(handle->node) != nullptr &&
        !state.nodes.may_contain_file(directory, handle->node)) {
      continue;
    }
    nodes.push_back(handle->node);
    const InodeId inode = request.get_inode(handle->node);
    commits.push_back(
        commit_file(request, handle->node, inode, was_seen_below(state, inode, directory)));
  }
  CO_RETURN_IF_ERROR(co_await collect_write_backs(state, std::move(nodes)));
  for (Status& status : co_await wait_for_all(std::move(commits))) {
    CO_RETURN_IF_ERROR(std::move(status));
  }
  client::LostWrites& losses = request.get_session()->get_lost_writes();
  Status status;
  for (const InodeId inode : losses.list_inodes()) {
    if (inode != directory) {
      if (!was_seen_below(state, inode, directory)) continue;
      // The rename does not publish a file without links.
      const Result<Attributes> file = co_await request.get_session()->get_attributes(inode);
      if (has_error(file, ErrorCode::kStaleInode) || (file && file->link_count == 0)) continue;
    }
    if (Status loss = losses.report_loss(inode); !loss) status = std::move(loss);
  }
  co_return status;
}

}  // namespace

Task<Status> commit_before_link(Request& request, KernelNodeId node) {
  const InodeId inode = request.get_inode(node);
  CO_RETURN_IF_ERROR(co_await commit_file(request, node, inode, /*collects_stores=*/true));
  co_return request.get_session()->get_lost_writes().report_loss(inode);
}

Task<Result<InodeId>> commit_before_rename(Request& request, const KernelName& name,
                                           InodeId inode) {
  MountState& state = request.get_state();
  if (state.writable_handles.empty() && request.get_session()->get_lost_writes().is_empty()) {
    co_return inode;
  }
  if (inode == InodeId()) {
    const Result<Attributes> target = co_await request.get_session()->lookup_entry(
        request.read_credentials(), request.get_entry(name),
        client::LookupDetail::kDirectoryIdentity);
    // The rename reports its own error.
    if (!target) co_return inode;
    inode = target->inode;
  }
  if (const std::optional<KernelNodeId> node = state.nodes.find_file(inode)) {
    CO_RETURN_IF_ERROR(co_await commit_before_link(request, *node));
  } else {
    CO_RETURN_IF_ERROR(co_await commit_directory(request, inode));
  }
  co_return inode;
}

}  // namespace reelfs::fuse
