#include "fuse/link_removal.h"

#include "fuse/write_back.h"

namespace reelfs::fuse {
namespace {

Task<> count_link_removal(MountState& state, KernelNodeId id) {
  ++state.nodes.get_node(id).link_removal_count;
  co_await state.file_notifier.wait_for_inode_lock(id);
  if (KernelNode* node = state.nodes.find_node(id)) --node->link_removal_count;
}

}  // namespace

void begin_link_removal(MountState& state, InodeId inode) {
  const std::optional<KernelNodeId> id = state.nodes.find_file(inode);
  if (id && (state.nodes.get_node(*id).file_size.has_readable_handle() ||
             has_writable_handle(state, *id))) {
    state.requests.spawn_task(count_link_removal(state, *id));
  }
}

}  // namespace reelfs::fuse
