#include "fuse/cache_barrier.h"

#include "fuse/request.h"

namespace reelfs::fuse {

Task<> CacheBarrier::pass_barrier(Request& request, KernelNodeId id, const SystemCall& call) {
  client::Session& session = *request.get_session();
  // The getattr fails.
  if (session.has_ended()) co_return;
  if (session.get_id() != session_) attach_session(request);
  if (!co_await session.get_cache().acquire_lease()) invalidate_all();
  co_await state_.attribute_cache.prepare_walk(request, id, call);
  co_await state_.entry_cache.wait_for_recalled_names(request, id, call);
}

void CacheBarrier::attach_session(Request& request) {
  invalidate_all();
  session_ = request.get_session()->get_id();
  client::MetadataCache& cache = request.get_session()->get_cache();
  cache.add_recall_handler([this, &cache](std::span<const LeaseKey> keys) {
    if (state_.is_stopping) return;
    for (const LeaseKey& key : keys) {
      const std::optional<KernelNodeId> id = state_.nodes.find_directory(key.directory);
      if (!id || key.scope == LeaseScope::kAbsence) continue;
      state_.attribute_cache.invalidate_node(*id);
      state_.entry_cache.handle_recall(*id, key, cache.get_values());
    }
  });
}

void CacheBarrier::invalidate_all() {
  state_.attribute_cache.invalidate_directories();
  state_.entry_cache.recall_all_names();
}

}  // namespace reelfs::fuse
