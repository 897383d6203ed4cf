#include "fuse/file_growth.h"

namespace reelfs::fuse {

Task<> announce_file_size(MountState& state, Attributes attributes) {
  const std::optional<KernelNodeId> id = state.nodes.find_file(attributes.inode);
  if (!id) co_return;
  KernelFileSize& file_size = state.nodes.get_node(*id).file_size;
  file_size.observe_size(attributes.size);
  if (file_size.get_size() == attributes.size) co_return;
  if (file_size.has_readable_handle())
    co_return co_await raise_kernel_file_size(state, *id, attributes.size);
  // The reply may raise the size, because an open drops changed pages.
  file_size.raise_size(attributes.size);
}

Task<> raise_kernel_file_size(MountState& state, KernelNodeId id, uint64_t size) {
  const SizeVersion version = state.nodes.get_node(id).file_size.get_version();
  co_await retire_pages(state, id, 0);
  KernelNode* node = state.nodes.find_node(id);
  if (node == nullptr || node->file_size.has_shrunk_since(version)) co_return;
  co_await state.kernel.raise_file_size(id, size);
  node = state.nodes.find_node(id);
  if (node == nullptr) co_return;
  if (node->file_size.has_shrunk_since(version)) {
    // The kernel may have taken `size` after the smaller one.
    node->file_size.record_shrink();
  } else {
    node->file_size.raise_size(size);
  }
}

// A read takes its pages first and the size second, and can be preempted in between.
Task<> retire_pages(MountState& state, KernelNodeId id, uint64_t offset) {
  co_await state.kernel.invalidate_pages(id, offset);
  if (KernelNode* node = state.nodes.find_node(id)) {
    co_await wait_for_thread_progress(state.inspection_pool, node->file_size.list_live_readers());
  }
}

}  // namespace reelfs::fuse
