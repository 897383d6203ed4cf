// The FUSE operations that change a file's content under the kernel's inode lock.
#include "fuse/operations/write_operations.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "fuse/caller/system_call.h"
#include "fuse/kernel/conversions.h"
#include "fuse/operations/dispatch.h"
#include "fuse/page_cache/file_growth.h"
#include "fuse/page_cache/stale_pages.h"
#include "fuse/page_cache/write_back.h"
#include "fuse/page_cache/written_padding.h"

namespace reelfs::fuse {
namespace {

struct KernelWrite {
  [[nodiscard]] ByteSpan get_span() const { return {offset, offset + data.size()}; }

  HandleId handle;
  // For an append, where the kernel believes that the file ends.
  uint64_t offset = 0;
  Bytes data;
  // Those of the open, as fcntl and the flags of this call have changed them.
  int flags = 0;
  // The kernel has copied `data` to its pages.
  bool is_cached = false;
  // Known only for an append.
  SystemCall call;
};

Task<Result<std::shared_ptr<SessionFile>>> obtain_written_file(Request& request, KernelNode& node,
                                                               HandleId id) {
  node.file_size.record_inode_lock_holder();
  CO_ASSIGN_OR_RETURN(auto open, co_await request.obtain_file(id));
  CO_RETURN_IF_ERROR(co_await request.get_state().lost_locks.check_change(request));
  open->file->set_writer(request.get_primary_credentials());
  co_return open;
}

// Must precede a reply that extends the kernel's size over `span`, of which the call has written
// nothing. Another client may have, where a cached page has padding.
Task<> retire_padding(MountState& state, KernelNodeId id, ByteSpan span) {
  const ByteSpan padding = state.nodes.get_node(id).page_cache.find_cached_part(span);
  if (!padding.is_empty()) co_await retire_unlocked_pages(state, id, padding);
}

// For a change that bypasses the pages.
void begin_direct_change(PageCacheState& page_cache, ByteSpan span) {
  page_cache.set_pending_write(span);
  page_cache.get_replaced_bytes() = ReplacedBytes(span);
}

void end_change(PageCacheState& page_cache) {
  page_cache.set_pending_write({});
  page_cache.get_replaced_bytes() = {};
  if (auto completion = std::exchange(page_cache.get_last_page().write_completion, std::nullopt))
    completion->set_value(true);
}

// Returns the offset of the data.
Task<Result<uint64_t>> perform_write(client::OpenFile& file, const KernelWrite& write) {
  if ((write.flags & O_APPEND) != 0) co_return co_await file.append_data(write.data);
  if ((write.flags & (O_DIRECT | O_DSYNC)) != 0) {
    CO_RETURN_IF_ERROR(co_await file.commit_write(write.offset, write.data));
  } else {
    CO_RETURN_IF_ERROR(co_await file.write_at(write.offset, write.data));
  }
  co_return write.offset;
}

// True if the present pages of `span` have the data, so that their stores from now on follow it.
Task<bool> is_write_in_pages(MountState& state, KernelNodeId id, const KernelWrite& write,
                             ByteSpan span) {
  const Result<std::string> content =
      co_await state.kernel.retrieve_pages(id, span.begin, span.get_length());
  // A page that is being read has arbitrary content.
  co_return content && !state.nodes.get_node(id).page_cache.has_transfer(span) &&
      *content == write.data.get_view().substr(span.begin - write.offset, span.get_length());
}

Task<Status> perform_cached_write(Request& request, KernelNodeId id, client::OpenFile& file,
                                  const KernelWrite& write) {
  MountState& state = request.get_state();
  KernelNode& node = state.nodes.get_node(id);
  const ByteSpan span = write.get_span();
  const ByteSpan refilled_span = span.compute_intersection(
      node.page_cache.take_reads_of_other_threads(request.get_thread_id()));
  if ((write.flags & O_APPEND) == 0 && !refilled_span.is_empty() &&
      (node.page_cache.may_have_dropped_written_pages() || node.file_size.has_ever_shrunk()) &&
      !co_await is_write_in_pages(state, id, write, refilled_span)) {
    const Result<Bytes> content =
        co_await file.read_at(refilled_span.begin, refilled_span.get_length());
    node.page_cache.get_replaced_bytes() =
        content ? ReplacedBytes(refilled_span, content->get_view()) : ReplacedBytes(refilled_span);
  }
  CO_ASSIGN_OR_RETURN(const uint64_t offset, co_await perform_write(file, write));
  node.page_cache.set_pending_write({});
  co_await retire_padding(state, id, {node.file_size.get_size(), write.offset});
  // With O_APPEND from fcntl, the kernel has cached the data at its own offset.
  const ByteSpan stale_span = offset == write.offset ? refilled_span : span;
  if (stale_span.is_empty()) co_return Status();
  co_await invalidate_unlocked_pages(state, id, stale_span);
  co_return co_await collect_invalidated_pages(state, id);
}

Task<Status> perform_direct_write(Request& request, KernelNodeId id, client::OpenFile& file,
                                  const KernelWrite& write) {
  MountState& state = request.get_state();
  KernelNode& node = state.nodes.get_node(id);
  if ((write.flags & O_APPEND) == 0) begin_direct_change(node.page_cache, write.get_span());
  Task<Result<uint64_t>> commit =
      (write.flags & O_APPEND) == 0
          ? perform_write(file, write)
          : append_whole_call(state.blocking_inspection_pool, file,
                              {request.get_thread_id(), write.call, write.offset, write.data},
                              state.files.get_handle(write.handle).split_append);
  CO_ASSIGN_OR_RETURN(const uint64_t offset, co_await commit);
  node.page_cache.set_pending_write({});
  // Another handle may have cached these bytes, or zeros where the file has now grown.
  const uint64_t old_size = node.file_size.get_size();
  const ByteSpan stale_span = node.page_cache.find_cached_part(
      write.get_span().compute_hull({std::min(offset, old_size), offset + write.data.size()}));
  if (stale_span.is_empty()) co_return Status();
  if (stale_span.end > old_size) {
    co_await retire_pages(state, id, stale_span);
  } else {
    co_await state.file_notifier.invalidate_pages(id, stale_span);
  }
  co_return co_await collect_invalidated_pages(state, id);
}

Task<Status> serve_write(Request& request, KernelNodeId id, KernelWrite write) {
  KernelNode& node = request.get_state().nodes.get_node(id);
  const PageCacheState::LockHolder lock_holder(node.page_cache);
  const absl::Cleanup cleanup = [&node] { end_change(node.page_cache); };
  absl::Cleanup on_failure = [&node] { node.page_cache.forget_refresh(); };
  node.file_size.get_possible_sizes().record_lock_holder(write.handle);
  // The kernel can take this size although the request fails, if an earlier part has succeeded.
  node.file_size.get_possible_sizes().raise_maximum(write.get_span().end);
  record_written_padding(request, id, write.get_span(), write.is_cached);
  if (write.is_cached) {
    node.page_cache.set_pending_write(write.get_span());
    node.page_cache.mark_populated(write.get_span());
    request.get_state().file_synchronizer.get_writable_cache().record_pages(id);
    node.page_cache.get_baselines().record_content(write.get_span(), write.data.get_view());
    write.data = co_await restore_zeroed_bytes(request, id, write.offset, std::move(write.data),
                                               (write.flags & O_APPEND) != 0);
  }
  if ((write.flags & O_APPEND) != 0) {
    write.call = SystemCall(co_await read_system_call(request.get_thread_id()));
    // The request does not have the flags of pwritev2.
    if (write.call.overrides_append_flag()) write.flags &= ~O_APPEND;
  }
  auto file = co_await obtain_written_file(request, node, write.handle);
  if (!file && write.is_cached) {
    // The kernel has copied the refused data to its pages.
    node.page_cache.set_pending_write({});
    co_await invalidate_unlocked_pages(request.get_state(), id, write.get_span());
  }
  CO_ASSIGN_OR_RETURN(const auto open, std::move(file));
  if (LastPageState& last_page = node.page_cache.get_last_page();
      !last_page.written_padding.is_empty() && has_read_write_handle(request.get_state(), id))
    last_page.write_completion.emplace();
  const auto perform = write.is_cached ? perform_cached_write : perform_direct_write;
  CO_RETURN_IF_ERROR(co_await perform(request, id, *open->file, write));
  if (write.get_span().end > node.file_size.get_size())
    co_await wait_for_lowering_callers(request.get_state(), id);
  co_await protect_written_padding(request.get_state(), id, write.offset, write.data,
                                   write.is_cached);
  node.file_size.record_extension(write.get_span().end, open->file->get_known_size());
  // The kernel never gets the size of the whole append if its caller is killed.
  if (const auto& append = request.get_state().files.get_handle(write.handle).split_append;
      append && !append->remaining_data.empty()) {
    node.file_size.observe_size(open->file->get_known_size());
  }
  // After an append to a file that has shrunk, the kernel restores its old size.
  if (open->file->get_known_size() < write.get_span().end) {
    record_size_reply(request, id, write.get_span().end, /*holds_inode_lock=*/true);
  }
  std::move(on_failure).Cancel();
  fuse_reply_write(request.take_handle(), write.data.size());
  co_return Status();
}

Task<Status> serve_allocate(Request& request, KernelNodeId id, HandleId handle, int mode,
                            off_t offset, off_t length) {
  CO_ASSIGN_OR_RETURN(const AllocateRequest allocation,
                      convert_to_allocation(mode, offset, length));
  KernelNode& node = request.get_state().nodes.get_node(id);
  CO_ASSIGN_OR_RETURN(const auto open, co_await obtain_written_file(request, node, handle));
  const ByteSpan span{allocation.offset, allocation.offset + allocation.length};
  const PageCacheState::LockHolder lock_holder(node.page_cache);
  const absl::Cleanup cleanup = [&node] { end_change(node.page_cache); };
  absl::Cleanup on_failure = [&node] { node.page_cache.forget_refresh(); };
  if (allocation.zeroes_range) begin_direct_change(node.page_cache, span);
  CO_RETURN_IF_ERROR(co_await open->file->allocate_range(allocation));
  node.page_cache.set_pending_write({});
  // The kernel zeroes its pages only after the reply, and can write them back until then.
  if (allocation.zeroes_range && may_have_dirty_pages(request.get_state(), id)) {
    co_await request.get_state().file_notifier.invalidate_pages(id, span);
    CO_RETURN_IF_ERROR(co_await collect_invalidated_pages(request.get_state(), id));
  }
  if (!allocation.keeps_size) {
    co_await retire_padding(request.get_state(), id, {node.file_size.get_size(), span.end});
    if (span.end > node.file_size.get_size())
      co_await wait_for_lowering_callers(request.get_state(), id);
    node.file_size.record_extension(span.end, open->file->get_known_size());
  }
  if (allocation.zeroes_range) node.page_cache.get_baselines().record_content(span, {});
  // The kernel zeroes a partial page in place, and so can hide a store that has been written back.
  if (allocation.zeroes_range &&
      (span.begin != round_down_to_page(span.begin) || span.end != round_down_to_page(span.end))) {
    node.page_cache.forget_refreshes_until(watch_reply(request, id));
  }
  std::move(on_failure).Cancel();
  co_return Status();
}

}  // namespace

void add_write_operations(fuse_lowlevel_ops& operations) {
  operations.write = [](fuse_req_t handle, fuse_ino_t node, const char* content, size_t size,
                        off_t offset, fuse_file_info* file) {
    if (file->writepage != 0) {
      // Thousands can be unanswered, and each would keep a whole request buffer.
      dispatch_request(handle, serve_write_back, KernelNodeId(node), HandleId(file->fh), offset,
                       Bytes(std::string(content, size)));
      return;
    }
    Bytes data = get_mount_state(handle).kernel.share_request_data({content, size});
    dispatch_request(handle, serve_write, KernelNodeId(node),
                     KernelWrite{HandleId(file->fh), static_cast<uint64_t>(offset), std::move(data),
                                 file->flags, uses_page_cache(*file)});
  };
  operations.fallocate = [](fuse_req_t handle, fuse_ino_t node, int mode, off_t offset,
                            off_t length, fuse_file_info* file) {
    dispatch_request(handle, serve_allocate, KernelNodeId(node), HandleId(file->fh), mode, offset,
                     length);
  };
}

}  // namespace reelfs::fuse
