#include "fuse/nodes/link_removal.h"

#include <absl/cleanup/cleanup.h>

#include "fuse/page_cache/write_back.h"

namespace reelfs::fuse {

namespace {

// No signal ends a thread's wait for the inode lock, and the caller keeps that lock after the
// daemon's death until the removal is fenced. So the wait begins only at the `completion`.
Task<> count_link_removal(MountState& state, KernelNodeId id, Future<bool> completion) {
  const NodePin pin(state.nodes, id);
  ++state.nodes.get_node(id).link_removal_count;
  co_await completion.get_value();
  co_await state.file_notifier.wait_for_inode_lock(id);
  --state.nodes.get_node(id).link_removal_count;
}

std::shared_ptr<HeldInode> hold_if_referenced(const Request& request, const KernelNode& node) {
  const std::shared_ptr<client::Session>& session = request.get_session();
  if ((!node.may_have_hidden_reference && !node.last_attributes) || !node.link_observation ||
      node.link_observation->session != session->get_id() ||
      !session->check_inode_capacity(node.inode)) {
    return nullptr;
  }
  return std::make_shared<HeldInode>(
      session, session->hold_found_inode(node.inode, node.link_observation->round_count));
}

}  // namespace

Task<Status> run_link_removal(Request& request, InodeId inode, Task<Status> removal) {
  MountState& state = request.get_state();
  const std::optional<KernelNodeId> id = state.nodes.find_file(inode);
  const Future<bool> completion;
  const absl::Cleanup report_completion = [&completion] { completion.set_value(true); };
  if (id && (state.nodes.get_node(*id).file_size.has_readable_handle() ||
             has_writable_handle(state, *id))) {
    state.requests.spawn_task(count_link_removal(state, *id, completion));
  }
  auto held_inode = id ? hold_if_referenced(request, state.nodes.get_node(*id)) : nullptr;
  CO_RETURN_IF_ERROR(convert_stale_to_not_found(co_await std::move(removal)));
  KernelNode* node = held_inode ? state.nodes.find_node(*id) : nullptr;
  // An inotify watch keeps a node that has another link.
  if (node != nullptr && !node->may_have_other_dentry && !node->may_have_other_parent)
    node->held_inode = std::move(held_inode);
  co_return Status();
}

}  // namespace reelfs::fuse
