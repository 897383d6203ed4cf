// The FUSE operations on open files.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "fuse/caller/process_status.h"
#include "fuse/kernel/conversions.h"
#include "fuse/nodes/open_retry.h"
#include "fuse/nodes/redundant_lookup.h"
#include "fuse/operations/dispatch.h"
#include "fuse/operations/lock_operations.h"
#include "fuse/operations/publication.h"
#include "fuse/operations/write_operations.h"
#include "fuse/page_cache/file_growth.h"
#include "fuse/page_cache/short_read.h"
#include "fuse/page_cache/size_refresh.h"
#include "fuse/page_cache/stale_pages.h"
#include "fuse/page_cache/write_back.h"
#include "fuse/page_cache/written_padding.h"
#include "protocol/permissions.h"

namespace reelfs::fuse {
namespace {

// The kernel takes longer to copy this than another thread takes to wake.
constexpr size_t kMinimumBackgroundReplySize = size_t{128} << 10;

PageCacheState& get_page_cache(Request& request, KernelNodeId node) {
  return request.get_state().nodes.get_node(node).page_cache;
}

KernelFileSize& get_file_size(Request& request, KernelNodeId node) {
  return request.get_state().nodes.get_node(node).file_size;
}

// Adds the handle, and fills in the fields of `file_info` that the reply to an open carries.
// The caller sets `file_info.direct_io` if the kernel's size of the file may be wrong.
void register_handle(Request& request, KernelNodeId node, Credentials credentials,
                     std::unique_ptr<client::OpenFile> file, fuse_file_info& file_info) {
  FileHandle handle{.node = node,
                    .credentials = std::move(credentials),
                    .options = convert_to_open_options(file_info.flags & ~O_TRUNC)};
  PageCacheState& page_cache = get_page_cache(request, node);
  const bool is_size_wrong = file_info.direct_io != 0;
  // The page cache would split an append at page boundaries, and store it at the wrong offset.
  // fcntl can set O_APPEND later, but a readable handle needs the cache for mappings.
  const int access_mode = file_info.flags & O_ACCMODE;
  const bool bypasses_cache = is_size_wrong || access_mode == O_WRONLY ||
                              (access_mode != O_RDONLY && (file_info.flags & O_APPEND) != 0);
  // See refresh_pages. Older kernels drop the pages for O_TRUNC only without this flag.
  file_info.keep_cache = (file_info.flags & O_TRUNC) == 0 ? 1 : 0;
  file_info.direct_io = bypasses_cache ? 1 : 0;
  if (!has_read_write_handle(request.get_state(), node)) {
    page_cache.forget_complete_invalidations();
  } else if ((file_info.flags & (O_CREAT | O_TRUNC)) != 0) {
    page_cache.mark_kernel_invalidation();
  }
  // Each mmap of such a handle drops the pages.
  if (bypasses_cache && access_mode != O_WRONLY) page_cache.mark_kernel_invalidation();
  if (access_mode == O_RDWR) handle.mapping_process_id = read_process_id(request.get_thread_id());
  handle.current = std::make_shared<SessionFile>(request.get_session(), std::move(file));
  const HandleId id = request.get_state().files.add_handle(std::move(handle));
  file_info.fh = id.value;
  MountState& state = request.get_state();
  state.file_synchronizer.get_index().add_handle(request.get_inode(node), id, node);
  if ((file_info.flags & O_TRUNC) != 0) state.file_synchronizer.record_truncating_open(id, node);
  if (access_mode != O_RDONLY) state.writable_handles[{node, id}] = &state.files.get_handle(id);
  if (access_mode == O_RDWR) state.file_synchronizer.get_writable_cache().record_pages(node);
  if (access_mode != O_WRONLY && !is_size_wrong) {
    get_file_size(request, node).add_readable_handle(id);
    watch_unapplied_reply(state, node);
  }
}

// The kernel has `size` when the open of the handle `id` returns.
void record_opened_size(Request& request, KernelNodeId node, HandleId id, uint64_t size) {
  const auto& handles = request.get_state().writable_handles;
  const auto first = handles.lower_bound({node, HandleId()});
  if (first == handles.end() || first->first >= std::pair(node, id)) {
    get_file_size(request, node).reset_possible_sizes(size);
  } else if (handles.contains({node, id})) {
    get_file_size(request, node).reset_possible_sizes(size, id);
  }
}

std::unique_ptr<FileHandle> unregister_handle(MountState& state, HandleId id) {
  std::unique_ptr<FileHandle> handle = state.files.take_handle(id);
  state.nodes.get_node(handle->node).file_size.remove_handle(id);
  state.file_synchronizer.get_running_opens().remove_open(handle->node, id);
  return handle;
}

void finish_release(MountState& state, HandleId id, const FileHandle& handle) {
  state.writable_handles.erase({handle.node, id});
  state.file_synchronizer.get_writable_cache().record_release(handle.node);
  state.file_synchronizer.get_index().remove_handle(handle.current->file->get_inode(), id);
}

// For a handle that the kernel has not received.
void discard_handle(MountState& state, HandleId id) {
  finish_release(state, id, *unregister_handle(state, id));
}

// After a truncation the kernel discards the pages, and an invalidation would write them back.
Task<> refresh_opened_pages(MountState& state, KernelNodeId node, client::OpenFile& file,
                            client::OpenOptions options) {
  if (!options.truncates || !may_have_dirty_pages(state, node))
    co_await refresh_pages(state, node, file);
}

Task<Status> serve_open(Request& request, KernelNodeId node, fuse_file_info file_info) {
  const client::Session& session = *request.get_session();
  client::OpenOptions options = convert_to_open_options(file_info.flags);
  const auto& observation = request.get_state().nodes.get_node(node).link_observation;
  if (observation && observation->session == session.get_id()) {
    options.round_count_before_lookup = observation->round_count;
  }
  Credentials credentials = request.read_credentials();
  OpenFileSynchronizer& synchronizer = request.get_state().file_synchronizer;
  const uint64_t refresh_count = synchronizer.get_refresh_count();
  std::optional<RunningOpens::Truncation> running_truncation;
  // Only reads, mappings and the offset after an append depend on the kernel's size.
  if (options.truncates && ((file_info.flags & (O_ACCMODE | O_APPEND)) != O_WRONLY ||
                            get_file_size(request, node).has_readable_handle()))
    running_truncation.emplace(synchronizer.get_running_opens());
  std::optional<PageCacheState::TruncatingOpen> truncation;
  if (options.truncates) {
    // The kernel discards no write-back that it has started, and waits for them only in a setattr.
    CO_RETURN_IF_ERROR(co_await drop_mapped_pages(request.get_state(), node));
    truncation.emplace(get_page_cache(request, node));
  }
  CO_ASSIGN_OR_RETURN(auto file, co_await open_found_file(request, node, credentials, options));
  truncation.reset();
  co_await refresh_opened_pages(request.get_state(), node, *file, options);
  if (options.truncates) {
    co_await prepare_truncation_reply(request, node, 0, /*holds_inode_lock=*/false);
  } else if (!co_await refresh_kernel_file_size(request.get_state(), node, *file)) {
    file_info.direct_io = 1;
  }
  // After the reply to a truncating open, the kernel sets its size to 0.
  const bool may_refresh_size = !options.truncates && file_info.direct_io == 0;
  register_handle(request, node, std::move(credentials), std::move(file), file_info);
  if (const KernelFileSize& file_size = get_file_size(request, node);
      file_size.is_confirmed(file_size.get_version())) {
    record_opened_size(request, node, HandleId(file_info.fh), file_size.get_newest_size());
  }
  absl::Cleanup discard_unsent_handle =
      [&state = request.get_state(), id = HandleId(file_info.fh)] { discard_handle(state, id); };
  if (options.truncates)
    synchronizer.get_running_opens().add_open(node,
                                              {HandleId(file_info.fh), request.get_thread_id()});
  if (may_refresh_size && synchronizer.get_refresh_count() != refresh_count)
    CO_RETURN_IF_ERROR(co_await synchronizer.refresh_file(HandleId(file_info.fh)));
  if (fuse_reply_open(request.take_handle(), &file_info) == 0)
    std::move(discard_unsent_handle).Cancel();
  co_return Status();
}

Task<Status> serve_create(Request& request, KernelName name, mode_t mode,
                          fuse_file_info file_info) {
  const client::CreateFileOptions options{
      .mode = static_cast<uint16_t>(mode & kModeMask & ~request.get_umask()),
      .is_exclusive = (file_info.flags & O_EXCL) != 0,
      .open = convert_to_open_options(file_info.flags),
      .is_anonymous = (file_info.flags & O_TMPFILE) == O_TMPFILE,
      .umasked_bits = static_cast<uint16_t>(mode & request.get_umask())};
  request.get_state().nodes.get_directory(name.parent).permission_check_count = 0;
  // This spreads the files over the partitions of the directory.
  if (options.is_anonymous) name.name = fmt::format("{:x}", get_loop().generate_random());
  Credentials credentials = request.read_credentials();
  OpenFileSynchronizer& synchronizer = request.get_state().file_synchronizer;
  const uint64_t refresh_count = synchronizer.get_refresh_count();
  auto file = convert_stale_to_not_found(
      co_await request.get_session()->create_file(credentials, request.get_entry(name), options));
  // Another client has created a symbolic link or a special file since the kernel's lookup.
  if (!options.is_exclusive && has_error(file, ErrorCode::kAlreadyExists)) {
    if (co_await try_begin_create_retry(request, name))
      co_return make_error(ErrorCode::kStaleInode);
    co_return co_await serve_create(request, std::move(name), mode, file_info);
  }
  // EEXIST precedes these errors, and the kernel's lookup may have been skipped.
  if (options.is_exclusive &&
      (has_error(file, ErrorCode::kReadOnly) || has_error(file, ErrorCode::kAccessDenied) ||
       has_error(file, ErrorCode::kNoSpace) || has_error(file, ErrorCode::kQuotaExceeded))) {
    if (co_await request.get_session()->lookup_entry(credentials, request.get_entry(name)))
      co_return make_error(ErrorCode::kAlreadyExists);
  }
  if (!file) co_return make_error(std::move(file.error()));

  const Attributes& attributes = (*file)->get_opened_attributes();
  fuse_entry_param entry = request.register_entry(name, attributes);
  const KernelNodeId node(entry.ino);
  co_await refresh_opened_pages(request.get_state(), node, **file, options.open);
  if (options.open.truncates) {
    entry.attr.st_size = 0;
    co_await prepare_truncation_reply(request, node, 0, /*holds_inode_lock=*/false);
  } else if (!(*file)->was_created() || request.get_state().nodes.get_node(node).lookup_count > 1) {
    entry.attr.st_size = static_cast<off_t>(
        co_await prepare_size_reply(request, node, attributes, /*holds_inode_lock=*/false));
  }
  request.get_state().nodes.get_node(node).creating_thread = request.get_thread_id();
  register_handle(request, node, std::move(credentials), std::move(*file), file_info);
  record_opened_size(request, node, HandleId(file_info.fh), entry.attr.st_size);
  synchronizer.get_running_opens().add_open(
      node, {HandleId(file_info.fh), request.get_thread_id(), refresh_count});
  if (fuse_reply_create(request.take_handle(), &entry, &file_info) != 0) {
    discard_handle(request.get_state(), HandleId(file_info.fh));
    request.get_state().nodes.forget_lookups(node, 1);
  }
  co_return Status();
}

Task<Status> serve_read(Request& request, KernelNodeId node, fuse_file_info file_info,
                        uint64_t offset, size_t length) {
  const bool is_cached = uses_page_cache(file_info);
  PageCacheState& page_cache = get_page_cache(request, node);
  const ByteSpan span{offset, offset + length};
  std::optional<PageCacheState::Transfer> transfer;
  Semaphore::Permit permit;
  if (is_cached) {
    co_await page_cache.wait_while_read_is_withheld(span);
    transfer.emplace(page_cache, span);
    page_cache.mark_populated(span);
    page_cache.get_last_page().record_valid_pages(span);
    request.get_state().file_synchronizer.get_writable_cache().record_pages(node);
    permit = co_await page_cache.acquire_read_permit(length);
    if (!co_await wait_for_unsent_write(request.get_state(), node, *transfer)) {
      page_cache.record_read(request.get_thread_id(), span);
      co_await wait_for_preempted_writer(request.get_state(), node, span);
    }
  }
  Bytes data;
  for (LoweringAttempts attempts;;) {
    if (transfer) {
      co_await page_cache.wait_for_pending_write(span);
      transfer->take_overlap();
    }
    CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(HandleId(file_info.fh)));
    const uint64_t expected_size = get_file_size(request, node).get_newest_size();
    Result<Bytes> result = co_await open->file->read_at(
        offset, length, !is_cached && (file_info.flags & O_DIRECT) != 0);
    // In a live session that error is a lost write, which every repetition would return at once.
    if (has_error(result, ErrorCode::kSessionExpired) && open->session->has_ended()) continue;
    CO_ASSIGN_OR_RETURN(data, std::move(result));
    if (!transfer) break;
    if (transfer->take_overlap()) continue;
    bool may_reply = true;
    if (data.size() < length) {
      get_file_size(request, node).record_short_read(offset + data.size(), expected_size);
      transfer->set_waiting(true);
      if (transfer->take_lock_holder() || page_cache.is_truncating()) attempts.ignored_count = 0;
      may_reply = co_await prepare_short_reply(request, node, offset + data.size(), attempts);
      transfer->set_waiting(false);
    }
    if (may_reply && !transfer->take_overlap()) break;
  }
  if (transfer) {
    page_cache.get_baselines().record_content(span, data.get_view());
    page_cache.get_replaced_bytes().remove_span(span);
  }
  // A short read changes the kernel's size of the file, so it stays in order with other replies.
  if (data.size() == length && length >= kMinimumBackgroundReplySize) {
    co_await request.get_state()
        .kernel.reply_in_background(request.take_handle(), data)
        .get_value();
  } else {
    request.reply_with_data(data.get_view());
  }
  co_return Status();
}

// Sent for each close of a descriptor.
Task<Status> serve_flush(Request& request, HandleId id, LockOwnerId owner) {
  if (id == HandleId()) co_return Status();
  const std::shared_ptr<SessionFile> open = request.get_state().files.get_handle(id).current;
  Status flush_status = co_await open->file->flush_for_descriptor_close();
  Status release_status = co_await release_locks_for_close(request.get_state(), id, owner);
  if (MountState& state = request.get_state();
      may_have_dirty_pages(state, state.files.get_handle(id).node))
    co_await state.file_synchronizer.wait_for_collections();
  // A program can exit without seeing this error.
  if (!flush_status) co_await store_loss_mark(request.get_state(), open->file->get_inode());
  co_return flush_status ? release_status : flush_status;
}

Task<> close_handle(MountState& state, HandleId id) {
  const KernelNodeId node = state.files.get_handle(id).node;
  const NodePin pin(state.nodes, node);
  const std::unique_ptr<FileHandle> handle = unregister_handle(state, id);
  state.lost_locks.record_release(handle->current->file->get_inode(), id);
  PageCacheState& page_cache = state.nodes.get_node(node).page_cache;
  // The stores to its mappings precede this request, but can arrive through another handle.
  if (may_have_dirty_pages(state, node)) co_await state.background_requests.wait_for_writes(node);
  client::OpenFile& file = *handle->current->file;
  // The kernel discards this error. A lost write stays recorded for the inode.
  if (const Status status = co_await file.close_file(); !status) {
    page_cache.forget_refresh();
    spdlog::error("closing inode {} failed: {}", file.get_inode(), describe_error(status.error()));
  }
  if (state.writable_handles.contains({node, id})) co_await finish_lost_writes(state, node);
  finish_release(state, id, *handle);
  if (!handle->current->session->has_ended()) {
    page_cache.get_baselines().retain_pages(file.list_lock_boundaries());
  }
}

// Sent after the last descriptor and mapping are gone. It releases flock and OFD locks.
Task<Status> serve_release(Request& request, HandleId id) {
  MountState& state = request.get_state();
  if (id == HandleId()) co_return Status();
  if (state.files.get_handle(id).current->file->has_locks()) {
    // This waits for write-backs, which the kernel would queue behind too many unanswered releases.
    state.requests.spawn_task(close_handle(state, id));
  } else {
    co_await close_handle(state, id);
  }
  co_return Status();
}

Task<Status> serve_synchronize(Request& request, KernelNodeId node, HandleId id) {
  if (id == HandleId()) co_return Status();
  const PageCacheState::LockHolder lock_holder(get_page_cache(request, node));
  const auto open = co_await request.obtain_file(id);
  Status status = open ? Status() : make_error(open.error());
  if (open) status = co_await (*open)->file->flush_writes();
  if (!status) co_await store_loss_mark(request.get_state(), request.get_inode(node));
  co_return status;
}

Task<Status> serve_seek(Request& request, KernelNodeId node, HandleId id, off_t offset,
                        int whence) {
  if (whence != SEEK_HOLE && whence != SEEK_DATA) co_return make_error(ErrorCode::kInvalidArgument);
  if (offset < 0) co_return make_error(ErrorCode::kBeyondEndOfFile);
  CO_RETURN_IF_ERROR(co_await collect_mapped_stores(request.get_state(), node));
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
  CO_ASSIGN_OR_RETURN(const uint64_t found_offset,
                      co_await open->file->seek_offset(offset, whence == SEEK_HOLE));
  fuse_reply_lseek(request.take_handle(), static_cast<off_t>(found_offset));
  co_return Status();
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = [](fuse_req_t handle, fuse_ino_t node, fuse_file_info* file) {
    // The descriptor of collect_mapped_stores needs no handle.
    if (is_own_thread(fuse_req_ctx(handle)->pid)) {
      file->keep_cache = file->noflush = 1;
      fuse_reply_open(handle, file);
      return;
    }
    dispatch_request(handle, serve_open, KernelNodeId(node), *file);
  };
  operations.create = [](fuse_req_t handle, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* file) {
    dispatch_request(handle, serve_create, KernelName{KernelNodeId(parent), name}, mode, *file);
  };
  operations.read = [](fuse_req_t handle, fuse_ino_t node, size_t length, off_t offset,
                       fuse_file_info* file) {
    dispatch_request(handle, serve_read, KernelNodeId(node), *file, offset, length);
  };
  operations.flush = [](fuse_req_t handle, fuse_ino_t /*node*/, fuse_file_info* file) {
    dispatch_request(handle, serve_flush, HandleId(file->fh), LockOwnerId(file->lock_owner));
  };
  operations.release = [](fuse_req_t handle, fuse_ino_t /*node*/, fuse_file_info* file) {
    dispatch_request(handle, serve_release, HandleId(file->fh));
  };
  operations.fsync = [](fuse_req_t handle, fuse_ino_t node, int /*is_data_only*/,
                        fuse_file_info* file) {
    dispatch_request(handle, serve_synchronize, KernelNodeId(node), HandleId(file->fh));
  };
  operations.lseek = [](fuse_req_t handle, fuse_ino_t node, off_t offset, int whence,
                        fuse_file_info* file) {
    dispatch_request(handle, serve_seek, KernelNodeId(node), HandleId(file->fh), offset, whence);
  };
}

}  // namespace reelfs::fuse
