#include "fuse/file_growth.h"

namespace reelfs::fuse {

Task<> announce_file_size(MountState& state, Attributes attributes) {
  const std::optional<KernelNodeId> id = state.nodes.find_file(attributes.inode);
  if (!id) co_return;
  KernelNode* node = &state.nodes.get_node(*id);
  node->file_size.observe_size(attributes.size);
  if (node->file_size.get_size() == attributes.size) co_return;

  // Without a readable handle the reply may raise the size, because an open drops changed pages.
  if (node->file_size.has_readable_handle()) {
    const auto is_outdated = [&, shrink_count = node->file_size.get_shrink_count()] {
      node = state.nodes.find_node(*id);
      return node == nullptr || node->file_size.get_shrink_count() != shrink_count;
    };
    co_await retire_pages(state, *id, 0);
    if (is_outdated()) co_return;
    co_await state.kernel.raise_file_size(*id, attributes.size);
    if (is_outdated()) co_return;
  }
  node->file_size.raise_size(attributes.size);
}

// A read takes its pages first and the size second, and can be preempted in between.
Task<> retire_pages(MountState& state, KernelNodeId id, uint64_t offset) {
  co_await state.kernel.invalidate_pages(id, offset);
  if (KernelNode* node = state.nodes.find_node(id)) {
    co_await wait_for_thread_progress(node->file_size.list_live_readers());
  }
}

}  // namespace reelfs::fuse
