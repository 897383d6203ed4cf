#include "fuse/relocation/required_getattr.h"

namespace reelfs::fuse {
namespace {

Task<> prevent_attribute_timeout(MountState& state, KernelNodeId id, pid_t thread_id,
                                 Future<bool> request_end) {
  const NodePin pin(state.nodes, id);
  ++state.nodes.get_directory(id).required_getattr_count;
  co_await request_end.get_value();
  co_await wait_for_thread_progress(state.inspection_pool, {thread_id});
  --state.nodes.get_directory(id).required_getattr_count;
}

}  // namespace

Task<> require_getattr(Request& request, KernelNodeId id) {
  MountState& state = request.get_state();
  if (!state.kernel_cache.has_started() || state.nodes.find_directory_state(id) == nullptr)
    co_return;
  state.requests.spawn_task(
      prevent_attribute_timeout(state, id, request.get_thread_id(), request.get_end()));
  if (state.nodes.get_directory(id).attribute_timeout_end < read_kernel_time()) co_return;
  const LeaseKey key{request.get_inode(id), LeaseScope::kContent};
  state.kernel_cache.start_invalidations({&key, 1});
  co_await state.kernel_cache.wait_for_invalidations();
}

}  // namespace reelfs::fuse
