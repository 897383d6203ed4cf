#include "fuse/page_cache/written_padding.h"

#include <absl/cleanup/cleanup.h>

#include "fuse/caller/written_bytes.h"
#include "fuse/kernel/kernel_version.h"
#include "fuse/page_cache/stale_pages.h"
#include "fuse/page_cache/write_back.h"

namespace reelfs::fuse {
namespace {

// Ends a wait that depends on the reply, as for a buffer that is a mapping of the written page.
constexpr Duration kPaddingWaitTimeout = 5s;
constexpr Duration kWriteBackArrivalTimeout = 1s;
constexpr Duration kWriteBackPollInterval = 1ms;

bool does_write_back_zero_padding() {
  static const bool kZeroesPadding = !is_kernel_older_than("6.17");
  return kZeroesPadding;
}

// Returns the written padding if its page can be dirty.
ByteSpan find_endangered_padding(MountState& state, KernelNodeId id) {
  const LastPageState& last_page = state.nodes.get_node(id).page_cache.get_last_page();
  const ByteSpan padding = last_page.written_padding;
  return !padding.is_empty() && last_page.may_be_valid(padding.begin) &&
                 has_read_write_handle(state, id)
             ? padding
             : ByteSpan();
}

bool differs_only_by_zeros(std::string_view data, std::string_view original, ByteSpan indexes) {
  for (size_t index = 0; index < data.size(); ++index) {
    const bool may_be_zeroed = data[index] == '\0' && index >= indexes.begin && index < indexes.end;
    if (data[index] != original[index] && !may_be_zeroed) return false;
  }
  return true;
}

// A write-back sends its request after it has zeroed the page. Without one, another thread has
// changed the caller's buffer.
Task<bool> wait_for_write_back(MountState& state, KernelNodeId id, uint64_t offset) {
  const LastPageState& last_page = state.nodes.get_node(id).page_cache.get_last_page();
  const TimePoint deadline = get_loop().get_time() + kWriteBackArrivalTimeout;
  while (!last_page.has_write_back(offset) && get_loop().get_time() < deadline)
    co_await sleep_for(kWriteBackPollInterval);
  co_return last_page.has_write_back(offset);
}

std::shared_ptr<Notification> start_last_page_drop(MountState& state, KernelNodeId id,
                                                   ByteSpan padding) {
  state.nodes.get_node(id).page_cache.get_last_page().valid_end = round_down_to_page(padding.begin);
  return state.file_notifier.start_invalidation(id, padding);
}

}  // namespace

void record_written_padding(Request& request, KernelNodeId id, ByteSpan span, bool is_cached) {
  if (!does_write_back_zero_padding()) return;
  KernelNode& node = request.get_state().nodes.get_node(id);
  LastPageState& last_page = node.page_cache.get_last_page();
  const uint64_t size = node.file_size.get_size();
  const ByteSpan page{round_down_to_page(size), round_down_to_page(size) + get_page_size()};
  const pid_t previous_thread_id =
      std::exchange(last_page.writer_thread_id, request.get_thread_id());
  if (size != page.begin) {
    last_page.written_padding = span.compute_intersection({size, page.end});
    if (is_cached && span.begin <= page.begin && span.end >= page.end)
      last_page.record_valid_pages(page);
  } else if (span.begin != size || previous_thread_id != request.get_thread_id() ||
             last_page.written_padding.end > size) {
    // Otherwise this can be a further request of the same call.
    last_page.written_padding = {};
  }
}

Task<Bytes> restore_zeroed_bytes(Request& request, KernelNodeId id, uint64_t offset, Bytes data,
                                 bool is_append) {
  MountState& state = request.get_state();
  const ByteSpan padding = find_endangered_padding(state, id);
  if (padding.is_empty() || padding.begin < offset) co_return data;
  const ByteSpan indexes{padding.begin - offset, padding.end - offset};
  if (data.get_view().find('\0', indexes.begin) >= indexes.end) co_return data;
  const pid_t thread_id = request.get_thread_id();
  auto source = SystemCall(co_await read_system_call(thread_id)).find_write_source();
  if (!source) co_return data;
  source->is_append |= is_append;
  const auto original = std::make_shared<std::optional<std::string>>();
  const ByteSpan span{offset, offset + data.size()};
  const auto read_original = [original, thread_id, source, span] {
    *original = read_written_bytes(thread_id, *source, span);
  };
  const Future<bool> completion =
      state.kernel.start_work(state.blocking_inspection_pool, read_original);
  if (!co_await completion.wait_for(kPaddingWaitTimeout) || !*original ||
      **original == data.get_view() ||
      !differs_only_by_zeros(data.get_view(), **original, indexes) ||
      !co_await wait_for_write_back(state, id, padding.begin)) {
    co_return data;
  }
  co_return Bytes(std::move(**original));
}

Task<> protect_written_padding(MountState& state, KernelNodeId id, uint64_t offset, Bytes data,
                               bool is_cached) {
  const ByteSpan padding = find_endangered_padding(state, id);
  if (padding.is_empty()) co_return;
  PageCacheState& page_cache = state.nodes.get_node(id).page_cache;
  if (page_cache.get_last_page().forget_dropped_pages()) co_return;
  page_cache.get_last_page().written_padding = {};
  const bool has_copied_data = is_cached && padding.begin >= offset;
  // A cached write can have a later page locked.
  const uint64_t size = is_cached ? padding.end : offset + data.size();
  std::shared_ptr<Notification> drop;
  bool is_store_complete = false;
  {
    // Before the raise, a new page could be zeroed too.
    page_cache.set_withheld_reads(padding);
    const absl::Cleanup resume_reads = [&page_cache] { page_cache.set_withheld_reads({}); };
    // The raise would show a zeroed page to readers. A page that was never written back is kept,
    // because its next read would commit the buffered writes.
    if (!has_copied_data || page_cache.get_last_page().has_write_back(padding.begin)) {
      drop = start_last_page_drop(state, id, padding);
      co_await wait_unless_blocked(page_cache, drop, padding);
      co_await wait_for_preempted_readers(state, id);
    }
    const bool is_dropped = drop && drop->get_completion().is_ready();
    if (!is_dropped && page_cache.get_replaced_bytes().is_empty())
      page_cache.get_replaced_bytes() = ReplacedBytes(padding, {});
    const auto store = state.file_notifier.start_size_store(id, size, /*keeps_page=*/!drop);
    co_await wait_unless_blocked(page_cache, store, {});
    if (is_dropped) co_return;
    is_store_complete = store->get_completion().is_ready();
  }
  // The page may be locked by this write, and then has its data or no valid content.
  bool may_be_locked = false;
  if (has_copied_data) {
    const std::string content =
        (co_await state.kernel.retrieve_pages(id, padding.begin, padding.get_length()))
            .value_or("");
    const bool has_data =
        content == data.get_view().substr(padding.begin - offset, padding.get_length());
    if (has_data && is_store_complete && !drop) co_return;
    may_be_locked = has_data || content.empty();
  }
  if (!drop) drop = start_last_page_drop(state, id, padding);
  if (may_be_locked) co_return;
  co_await drop->get_completion().wait_for(kPaddingWaitTimeout);
  co_await wait_unless_blocked(page_cache, drop, padding);
}

Task<> wait_for_padding_write(MountState& state, KernelNodeId id) {
  if (const auto completion = state.nodes.get_node(id).page_cache.get_last_page().write_completion)
    co_await completion->wait_for(kPaddingWaitTimeout);
}

Task<> wait_for_preempted_writer(MountState& state, KernelNodeId id, ByteSpan span) {
  const LastPageState& last_page = state.nodes.get_node(id).page_cache.get_last_page();
  if (!last_page.written_padding.compute_intersection(span).is_empty())
    co_await wait_for_thread_progress(state.inspection_pool, {last_page.writer_thread_id});
}

}  // namespace reelfs::fuse
