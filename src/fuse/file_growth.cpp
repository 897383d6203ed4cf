#include "fuse/file_growth.h"

namespace reelfs::fuse {
namespace {

// Returns nothing if the file cannot be read, or has become shorter than `size`.
Task<std::optional<char>> read_last_byte(std::shared_ptr<SessionFile> open, uint64_t size) {
  const Result<Bytes> data = co_await open->file->read_at(size - 1, 1);
  if (!data || data->empty()) co_return std::nullopt;
  co_return data->get_view().front();
}

}  // namespace

Task<> announce_file_size(MountState& state, Attributes attributes) {
  const std::optional<KernelNodeId> id = state.nodes.find_file(attributes.inode);
  if (!id) co_return;
  KernelNode* node = &state.nodes.get_node(*id);
  node->file_size.lower_size(attributes.size);
  if (node->file_size.get_size() == attributes.size) co_return;

  // Without a readable handle the reply may raise the size, because an open drops changed pages.
  if (const std::optional<HandleId> handle = node->file_size.find_readable_handle()) {
    const uint64_t shrink_count = node->file_size.get_shrink_count();
    const std::optional<char> last_byte =
        co_await read_last_byte(state.files.get_handle(*handle).current, attributes.size);
    if (last_byte) co_await retire_pages(state, *id, 0);
    node = state.nodes.find_node(*id);
    if (node == nullptr || node->file_size.get_shrink_count() != shrink_count) co_return;
    if (last_byte) co_await state.kernel.raise_file_size(*id, attributes.size, *last_byte);
    node = state.nodes.find_node(*id);
  }
  if (node != nullptr) node->file_size.raise_size(attributes.size);
}

// A read takes its pages first and the size second, and can be preempted in between.
Task<> retire_pages(MountState& state, KernelNodeId id, uint64_t offset) {
  co_await state.kernel.invalidate_pages(id, offset);
  if (const KernelNode* node = state.nodes.find_node(id)) {
    co_await wait_for_thread_progress(node->file_size.get_readers());
  }
}

}  // namespace reelfs::fuse
