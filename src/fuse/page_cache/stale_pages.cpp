#include "fuse/page_cache/stale_pages.h"

#include "fuse/page_cache/write_back.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kNotificationPollInterval = 200us;
// Another invalidation can block a notification for a few polls.
constexpr int kBlockedNotificationPollCount = 10;
// Ends the wait for a reader whose execve is closing the file, which needs its inode lock.
constexpr Duration kReaderSelectionTimeout = 1s;

}  // namespace

// A read takes its pages first and the size second, and can be preempted in between.
Task<> wait_for_preempted_readers(MountState& state, KernelNodeId id) {
  KernelNode* node = state.nodes.find_node(id);
  if (node == nullptr || node->file_size.get_readers().is_empty()) co_return;
  const auto readers = std::make_shared<EndReaders>(node->file_size.get_readers());
  const Future<bool> selection = state.kernel.start_work(
      state.blocking_inspection_pool, [readers] { *readers = readers->select_finished_threads(); });
  const bool is_selected = co_await selection.wait_for(kReaderSelectionTimeout);
  node = state.nodes.find_node(id);
  if (node == nullptr) co_return;
  if (is_selected) node->file_size.get_readers().remove_threads(*readers);
  co_await wait_for_thread_progress(state.inspection_pool,
                                    node->file_size.get_readers().list_threads());
}

Task<> refresh_pages(MountState& state, KernelNodeId id, client::OpenFile& file) {
  const client::BaseVersion version = co_await file.obtain_base_version();
  PageCacheState& page_cache = state.nodes.get_node(id).page_cache;
  std::optional<Future<bool>> completion = page_cache.find_refresh(version);
  if (!completion || has_failed_writable_handle(state, id)) {
    if (page_cache.may_have_pages()) {
      completion = state.file_notifier.start_invalidation(id, kWholeFile)->get_completion();
    } else {
      completion.emplace().set_value(true);
    }
    page_cache.record_refresh(version, *completion);
  }
  co_await completion->get_value();
}

Task<> drop_cached_pages(MountState& state, KernelNodeId id) {
  PageCacheState& page_cache = state.nodes.get_node(id).page_cache;
  page_cache.forget_refresh();
  if (page_cache.may_have_pages()) co_await state.file_notifier.invalidate_pages(id);
}

Task<> wait_for_lowering_callers(MountState& state, KernelNodeId id) {
  KernelFileSize& file_size = state.nodes.get_node(id).file_size;
  if (!file_size.take_lowering_caller()) co_return;
  const ByteSpan span{file_size.get_size(), kMaximumFileSize};
  co_await retire_unlocked_pages(state, id, span);
  // They may have zeroed a page that was read during that wait.
  co_await invalidate_unlocked_pages(state, id, span);
}

Task<> retire_pages(MountState& state, KernelNodeId id, ByteSpan span) {
  co_await state.file_notifier.invalidate_pages(id, span);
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

Task<bool> wait_for_unsent_write(MountState& state, KernelNodeId id,
                                 const PageCacheState::Transfer& read) {
  if (read.has_seen_lock_holder() || !has_read_write_handle(state, id)) {
    co_return true;
  }
  // Each blocked notification occupies a thread.
  std::shared_ptr<Notification>& blocked_wait = state.nodes.get_node(id).blocked_lock_wait;
  if (blocked_wait && !blocked_wait->get_completion().is_ready()) co_return false;
  const std::shared_ptr<Notification> lock_wait = state.file_notifier.start_inode_lock_wait(id);
  for (int blocked_poll_count = 0; blocked_poll_count < kBlockedNotificationPollCount;) {
    if (co_await lock_wait->get_completion().wait_for(kNotificationPollInterval) ||
        read.has_seen_lock_holder()) {
      co_return true;
    }
    if (lock_wait->is_blocked()) ++blocked_poll_count;
  }
  blocked_wait = lock_wait;
  co_return false;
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
