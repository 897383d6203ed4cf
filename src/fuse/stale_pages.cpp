#include "fuse/stale_pages.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kNotificationPollInterval = 200us;
// Another invalidation can block a notification for a few polls.
constexpr int kBlockedNotificationPollCount = 10;

// A read takes its pages first and the size second, and can be preempted in between.
Task<> wait_for_preempted_readers(MountState& state, KernelNodeId id) {
  if (KernelNode* node = state.nodes.find_node(id)) {
    co_await wait_for_thread_progress(state.inspection_pool, node->file_size.list_live_readers());
  }
}

}  // namespace

Task<> retire_pages(MountState& state, KernelNodeId id, uint64_t offset) {
  co_await state.file_notifier.invalidate_pages(id, {offset, kWholeFile.end});
  co_await wait_for_preempted_readers(state, id);
}

Task<> invalidate_unlocked_pages(MountState& state, KernelNodeId id, ByteSpan span) {
  co_await wait_unless_blocked(state.nodes.get_node(id).page_cache,
                               state.file_notifier.start_invalidation(id, span), span);
}

Task<> retire_unlocked_pages(MountState& state, KernelNodeId id, ByteSpan span) {
  co_await invalidate_unlocked_pages(state, id, span);
  co_await wait_for_preempted_readers(state, id);
}

Task<> wait_unless_blocked(const PageCacheState& page_cache,
                           std::shared_ptr<Notification> notification, ByteSpan span) {
  for (int blocked_poll_count = 0; blocked_poll_count < kBlockedNotificationPollCount;) {
    if (co_await notification->get_completion().wait_for(kNotificationPollInterval)) break;
    const bool is_blocked = !page_cache.has_transfer(span) && notification->is_blocked();
    blocked_poll_count = is_blocked ? blocked_poll_count + 1 : 0;
  }
}

}  // namespace reelfs::fuse
