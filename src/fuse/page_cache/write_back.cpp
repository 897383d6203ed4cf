#include "fuse/page_cache/write_back.h"

#include <fcntl.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "fuse/caller/process_status.h"
#include "fuse/kernel/kernel_version.h"
#include "fuse/page_cache/lease_probe.h"
#include "fuse/relocation/mount_walk.h"
#include "fuse/session_recovery.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kLockHolderPollInterval = 2ms;

auto get_writable_handles(const MountState& state, KernelNodeId node) {
  return std::ranges::subrange(state.writable_handles.lower_bound({node, HandleId()}),
                               state.writable_handles.lower_bound({node.get_next(), HandleId()}));
}

template <typename Predicate>
bool has_writable_handle_with(const MountState& state, KernelNodeId node, Predicate predicate) {
  return std::ranges::any_of(get_writable_handles(state, node),
                             [&](const auto& entry) { return predicate(*entry.second); });
}

bool is_readable_handle(const FileHandle& handle) {
  return (handle.options.access_mask & kAccessRead) != 0;
}

// An older kernel writes back a copy of the page, and an invalidation does not wait for that.
bool writes_back_copies() {
  static const bool kWritesBackCopies = is_kernel_older_than("6.16");
  return kWritesBackCopies;
}

Task<Status> collect_written_pages(MountState& state, std::vector<KernelNodeId> nodes) {
  if (writes_back_copies()) co_return co_await collect_write_backs(state, std::move(nodes));
  for (const KernelNodeId id : nodes) co_await state.background_requests.wait_for_writes(id);
  co_return Status();
}

// The kernel withholds write-backs only under the inode lock. Except in a truncation, it resumes
// them before it sends a request.
Task<> wait_for_resumed_write_backs(MountState& state, KernelNodeId id) {
  const auto may_withhold = [&state, id] {
    if (!may_have_dirty_pages(state, id)) return false;
    const PageCacheState& page_cache = state.nodes.get_node(id).page_cache;
    return !page_cache.has_lock_holder() || page_cache.is_truncating();
  };
  if (!may_withhold()) co_return;
  const std::shared_ptr<Notification> lock_wait = state.file_notifier.start_inode_lock_wait(id);
  while (!co_await lock_wait->get_completion().wait_for(kLockHolderPollInterval)) {
    if (!may_withhold()) break;
  }
}

// The kernel writes a page back through the handle that was mapped last, which need not be that of
// the store.
Task<Result<SessionFilePointer>> obtain_write_back_file(Request& request, KernelNodeId node,
                                                        HandleId id) {
  const MountState& state = request.get_state();
  if (has_failed_by_expiry(state.files.get_handle(id))) {
    if (SessionFilePointer open = find_read_write_file(state, node)) co_return open;
  }
  co_return co_await request.obtain_file(id);
}

// A handle that has seen a loss is not opened again, so its reads would fail too.
Task<> reopen_writable_handles(MountState& state, KernelNodeId node) {
  std::vector<HandleId> ids;
  for (const auto& [key, handle] : get_writable_handles(state, node)) ids.push_back(key.second);
  for (const HandleId id : ids) {
    const FileHandle* handle = state.files.find_handle(id);
    // The handle's own calls return this error.
    if (handle != nullptr && handle->current->session->has_ended())
      static_cast<void>(co_await reopen_handle(state, id));
  }
}

Task<Status> buffer_write_back(Request& request, KernelNodeId node, HandleId id, uint64_t offset,
                               Bytes data) {
  MountState& state = request.get_state();
  PageCacheState& page_cache = state.nodes.get_node(node).page_cache;
  const std::vector<ByteSpan> spans =
      page_cache.get_baselines().list_changed_spans(offset, data.get_view());
  page_cache.get_baselines().record_write_back(offset, data.get_view());
  std::shared_ptr<SessionFile> open;
  // This gives the open file its current size.
  Result<Attributes> attributes;
  do {
    CO_ASSIGN_OR_RETURN(open, co_await obtain_write_back_file(request, node, id));
    attributes = co_await open->session->get_attributes(open->file->get_inode());
  } while (has_error(attributes, ErrorCode::kSessionExpired));
  if (!attributes) co_return make_error(std::move(attributes.error()));
  CO_RETURN_IF_ERROR(state.lost_locks.check_write_back(request, node));
  for (ByteSpan span : spans) {
    while (!span.is_empty()) {
      // The page can have a store that follows that write.
      co_await page_cache.wait_for_pending_write(span);
      co_await page_cache.wait_for_truncating_opens();
      // A mapping cannot extend a file. The kernel's size, to which it crops, can be out of date.
      span = span.compute_intersection({0, open->file->get_known_size()});
      if (span.is_empty()) break;
      const ByteSpan replaced = page_cache.get_replaced_bytes().find_first_range(
          span.begin, data.get_view().substr(span.begin - offset, span.get_length()));
      CO_RETURN_IF_ERROR(co_await open->file->buffer_write(
          span.begin, data.get_slice(span.begin - offset, replaced.begin - span.begin)));
      span.begin = replaced.end;
    }
  }
  co_return Status();
}

}  // namespace

bool has_writable_handle(const MountState& state, KernelNodeId node) {
  return has_writable_handle_with(state, node, [](const FileHandle& /*handle*/) { return true; });
}

bool has_read_write_handle(const MountState& state, KernelNodeId node) {
  return has_writable_handle_with(state, node, is_readable_handle);
}

SessionFilePointer find_read_write_file(const MountState& state, KernelNodeId node) {
  for (const auto& [key, handle] : get_writable_handles(state, node)) {
    if (is_readable_handle(*handle) && !handle->current->session->has_ended())
      return handle->current;
  }
  return nullptr;
}

bool may_have_dirty_pages(MountState& state, KernelNodeId node) {
  return has_read_write_handle(state, node) &&
         state.nodes.get_node(node).page_cache.may_have_pages();
}

bool has_failed_writable_handle(const MountState& state, KernelNodeId node) {
  return has_writable_handle_with(state, node, [](const FileHandle& handle) {
    return handle.current->file->has_seen_lost_write() || has_failed_by_expiry(handle);
  });
}

Task<std::vector<KernelNodeId>> try_call_with_files(MountState& state,
                                                    std::vector<KernelNodeId> nodes,
                                                    int (*function)(int)) {
  const OwnMount mount{state.options.mount_point, state.device, state.node_generation};
  const std::set<KernelNodeId> leased_nodes = co_await select_leased_nodes(state, nodes);
  const auto remaining_nodes = std::make_shared<std::vector<KernelNodeId>>(std::move(nodes));
  const auto open_and_call = [mount, leased_nodes, remaining_nodes, function] {
    std::erase_if(*remaining_nodes, [&](KernelNodeId id) {
      if (leased_nodes.contains(id)) return false;
      return function(open_own_node(mount, id, O_RDONLY | O_NONBLOCK).get_value()) == 0;
    });
    return 0;
  };
  co_await state.kernel.call_own_mount(open_and_call);
  co_return std::move(*remaining_nodes);
}

Task<Status> drop_mapped_pages(MountState& state, KernelNodeId node) {
  if (!may_have_dirty_pages(state, node)) co_return Status();
  co_await state.file_notifier.invalidate_pages(node);
  co_return co_await collect_invalidated_pages(state, node);
}

Task<Status> drop_all_mapped_pages(MountState& state, KernelNodeId node) {
  if (!may_have_dirty_pages(state, node)) co_return Status();
  co_await state.file_notifier.invalidate_pages(node);
  if (writes_back_copies()) co_await state.file_notifier.wait_for_inode_lock(node);
  co_return co_await collect_invalidated_pages(state, node);
}

Task<Status> collect_mapped_stores(MountState& state, KernelNodeId node) {
  // Without FOPEN_NOFLUSH the close takes the inode lock, which the request can hold.
  static const bool kMayOmitFlush = !is_kernel_older_than("5.16");
  return kMayOmitFlush ? collect_stores_of_files(state, {node}) : drop_mapped_pages(state, node);
}

Task<Status> collect_stores_of_files(MountState& state, std::vector<KernelNodeId> nodes) {
  std::erase_if(nodes, [&state](KernelNodeId id) { return !may_have_dirty_pages(state, id); });
  if (nodes.empty()) co_return Status();
  const auto write_pages = [](int descriptor) {
    return sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
  };
  std::set<KernelNodeId> truncated_nodes;
  const auto add_truncated_nodes = [&] {
    for (const KernelNodeId id : nodes) {
      const KernelNode* node = state.nodes.find_node(id);
      if (node != nullptr && node->page_cache.is_truncating()) truncated_nodes.insert(id);
    }
  };
  add_truncated_nodes();
  const std::vector<KernelNodeId> unwritten_nodes =
      co_await try_call_with_files(state, nodes, write_pages);
  for (const KernelNodeId id : unwritten_nodes) co_await state.file_notifier.invalidate_pages(id);
  CO_RETURN_IF_ERROR(co_await collect_written_pages(state, nodes));
  // Before Linux 6.16, that omits the write-backs which the kernel withholds during a truncation.
  add_truncated_nodes();
  for (const KernelNodeId id : truncated_nodes) {
    co_await state.file_notifier.wait_for_inode_lock(id);
    CO_RETURN_IF_ERROR(co_await collect_invalidated_pages(state, id));
  }
  co_return Status();
}

Task<Status> collect_withheld_write_backs(MountState& state, std::vector<KernelNodeId> nodes) {
  if (!writes_back_copies()) co_return Status();
  for (const KernelNodeId id : nodes) co_await wait_for_resumed_write_backs(state, id);
  co_return co_await collect_write_backs(state, std::move(nodes));
}

Task<Status> synchronize_mapped_stores(MountState& state, KernelNodeId node) {
  if (!may_have_dirty_pages(state, node) ||
      (co_await try_call_with_files(state, std::vector(1, node), fdatasync)).empty())
    co_return Status();
  co_return co_await drop_mapped_pages(state, node);
}

Task<Status> collect_invalidated_pages(MountState& state, KernelNodeId node) {
  if (!may_have_dirty_pages(state, node)) co_return Status();
  co_return co_await collect_written_pages(state, std::vector(1, node));
}

Task<Status> collect_write_backs(MountState& state, std::vector<KernelNodeId> nodes) {
  // Any file that the kernel still has identifies the end of its queues.
  for (const KernelNodeId node : nodes) {
    Status status = co_await state.background_requests.wait_for_queued_requests(node);
    if (status) break;
    if (!has_error(status, ErrorCode::kStaleInode)) co_return status;
  }
  for (const KernelNodeId node : nodes) co_await state.background_requests.wait_for_writes(node);
  co_return Status();
}

Task<Status> commit_file(Request& request, KernelNodeId node, InodeId inode, bool collects_stores) {
  if (collects_stores)
    CO_RETURN_IF_ERROR(co_await collect_mapped_stores(request.get_state(), node));
  // The stores are buffered in a newer session if that of the request has expired.
  CO_RETURN_IF_ERROR(request.get_session()->check_not_ended());
  co_await request.get_session()->flush_inode(inode);
  co_return Status();
}

void record_failed_write_back(MountState& state, KernelNodeId node, ErrorCode code) {
  if (!has_writable_handle(state, node)) return;
  const SessionFile& open = *get_writable_handles(state, node).begin()->second->current;
  open.session->get_lost_writes().record_discarded_store(open.file->get_inode(), code);
  for (const auto& [key, handle] : get_writable_handles(state, node))
    handle->write_back_error = code;
  state.file_synchronizer.get_index().mark_changed(open.file->get_inode());
  state.nodes.get_node(node).page_cache.forget_refresh();
}

Status report_failed_write_backs(MountState& state, pid_t thread_id) {
  Status status;
  for (const auto& [key, handle] : state.writable_handles) {
    if (handle->write_back_error && handle->mapping_process_id == read_process_id(thread_id))
      status = make_error(*std::exchange(handle->write_back_error, std::nullopt));
  }
  return status;
}

// The reply is never an error. After one, the kernel would omit the flush of the next close, which
// releases its POSIX locks.
Task<Status> serve_write_back(Request& request, KernelNodeId node, HandleId id, uint64_t offset,
                              Bytes data) {
  MountState& state = request.get_state();
  const ByteSpan span{offset, offset + data.size()};
  PageCacheState& page_cache = state.nodes.get_node(node).page_cache;
  [[maybe_unused]] PageCacheState::Transfer transfer(page_cache, span);
  page_cache.get_last_page().record_write_back(span);
  const Semaphore::Permit permit = co_await page_cache.acquire_write_back_permit();
  if (const Status status = co_await buffer_write_back(request, node, id, offset, data); !status) {
    co_await reopen_writable_handles(state, node);
    record_failed_write_back(state, node, status.error().code);
    state.file_notifier.start_invalidation(node, span);
    client::OpenFile& file = *state.files.get_handle(id).current->file;
    file.record_lost_range({span.begin, std::min(span.end, file.get_known_size())});
  }
  fuse_reply_write(request.take_handle(), data.size());
  co_return Status();
}

}  // namespace reelfs::fuse
