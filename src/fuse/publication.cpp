#include "fuse/publication.h"

#include <vector>

namespace reelfs::fuse {
namespace {

bool has_writable_handle(const MountState& state, KernelNodeId node) {
  const auto first = state.writable_handles.lower_bound({node, HandleId()});
  return first != state.writable_handles.end() && first->first.first == node;
}

// Covers the write-backs that have been dispatched.
Task<Status> commit_write_backs(MountState& state, KernelNodeId node) {
  co_await state.background_requests.wait_for_writes(node);
  std::vector<std::shared_ptr<SessionFile>> files;
  for (const auto& [key, file] :
       std::ranges::subrange(state.writable_handles.lower_bound({node, HandleId()}),
                             state.writable_handles.lower_bound({node.get_next(), HandleId()}))) {
    if (file) files.push_back(file);
  }
  for (const auto& open : files) {
    CO_RETURN_IF_ERROR(co_await open->file->flush_for_descriptor_close());
  }
  co_return Status();
}

// Waits for the dispatch of the write-backs that the kernel has queued. A file that the kernel does
// not have has none.
Task<Status> receive_write_backs(MountState& state) {
  for (auto handle = state.writable_handles.begin(); handle != state.writable_handles.end();) {
    const KernelNodeId node = handle->first.first;
    Status status = co_await state.background_requests.wait_for_queued_requests(node);
    if (!has_error(status, ErrorCode::kStaleInode)) co_return status;
    handle = state.writable_handles.lower_bound({node.get_next(), HandleId()});
  }
  co_return Status();
}

Task<Status> wait_for_all_write_backs(MountState& state) {
  CO_RETURN_IF_ERROR(co_await receive_write_backs(state));
  std::vector<KernelNodeId> nodes;
  for (const auto& [key, file] : state.writable_handles) {
    if (file) nodes.push_back(key.first);
  }
  // A failure may concern a file outside the renamed directory.
  for (const KernelNodeId node : nodes) static_cast<void>(co_await commit_write_backs(state, node));
  co_return Status();
}

}  // namespace

Task<Status> commit_before_link(Request& request, KernelNodeId node) {
  MountState& state = request.get_state();
  const InodeId inode = request.get_inode(node);
  Status status;
  if (has_writable_handle(state, node)) {
    CO_RETURN_IF_ERROR(co_await receive_write_backs(state));
    status = co_await commit_write_backs(state, node);
    co_await request.get_session()->flush_inode(inode);
  }
  if (KernelNode* file = state.nodes.find_node(node)) {
    CO_RETURN_IF_ERROR(file->page_cache.take_write_back_error());
  }
  co_return status;
}

Task<Status> commit_before_rename(Request& request, const KernelName& name, InodeId inode) {
  MountState& state = request.get_state();
  if (inode == InodeId() && !state.writable_handles.empty()) {
    const Result<Attributes> target = co_await request.get_session()->lookup_entry(
        request.read_credentials(), request.get_entry(name),
        client::LookupDetail::kDirectoryIdentity);
    // The rename reports its own error.
    if (!target) co_return Status();
    inode = target->inode;
  }
  if (const std::optional<KernelNodeId> node = state.nodes.find_file(inode)) {
    co_return co_await commit_before_link(request, *node);
  }
  co_return co_await wait_for_all_write_backs(state);
}

}  // namespace reelfs::fuse
