// The FUSE operations on open files.
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "fuse/conversions.h"
#include "fuse/dispatch.h"
#include "fuse/file_growth.h"
#include "fuse/size_refresh.h"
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
  handle.bypasses_cache = is_size_wrong || ((file_info.flags & O_APPEND) != 0 &&
                                            (handle.options.access_mask & kAccessWrite) != 0);
  handle.unconfirmed_refresh = page_cache.begin_open(file->get_opened_attributes().change_counter);
  file_info.keep_cache = handle.unconfirmed_refresh ? 0 : 1;
  file_info.direct_io = handle.bypasses_cache ? 1 : 0;
  // Some kernels do not drop the pages for an open that bypasses them.
  if (handle.bypasses_cache) handle.unconfirmed_refresh.reset();
  handle.current = std::make_shared<SessionFile>(request.get_session(), std::move(file));
  const HandleId id = request.get_state().files.add_handle(std::move(handle));
  file_info.fh = id.value;
  if ((file_info.flags & O_ACCMODE) != O_RDONLY)
    request.get_state().writable_handles.try_emplace({node, id});
  if ((file_info.flags & O_ACCMODE) != O_WRONLY && !is_size_wrong)
    get_file_size(request, node).add_readable_handle(id);
  if ((file_info.flags & O_TRUNC) != 0) get_file_size(request, node).record_truncation(0);
}

std::unique_ptr<FileHandle> unregister_handle(MountState& state, HandleId id) {
  std::unique_ptr<FileHandle> handle = state.files.take_handle(id);
  state.nodes.get_node(handle->node).file_size.remove_handle(id);
  return handle;
}

// For a handle that the kernel has not received.
void discard_handle(MountState& state, HandleId id) {
  state.writable_handles.erase({unregister_handle(state, id)->node, id});
}

Task<Status> serve_open(Request& request, KernelNodeId node, fuse_file_info file_info) {
  client::Session& session = *request.get_session();
  client::OpenOptions options = convert_to_open_options(file_info.flags);
  const auto& observation = request.get_state().nodes.get_node(node).link_observation;
  if (observation && observation->session == session.get_id()) {
    options.round_count_before_lookup = observation->round_count;
  }
  Credentials credentials = request.read_credentials();
  CO_ASSIGN_OR_RETURN(auto file,
                      co_await session.open_file(credentials, request.get_inode(node), options));
  if (!options.truncates && (file_info.flags & O_ACCMODE) != O_WRONLY &&
      !co_await refresh_kernel_file_size(request.get_state(), node, *file)) {
    file_info.direct_io = 1;
  }
  register_handle(request, node, std::move(credentials), std::move(file), file_info);
  if (fuse_reply_open(request.take_handle(), &file_info) != 0) {
    discard_handle(request.get_state(), HandleId(file_info.fh));
  }
  co_return Status();
}

Task<Status> serve_create(Request& request, KernelName name, mode_t mode,
                          fuse_file_info file_info) {
  const client::CreateFileOptions options{
      .mode = static_cast<uint16_t>(mode & kModeMask),
      .is_exclusive = (file_info.flags & O_EXCL) != 0,
      .open = convert_to_open_options(file_info.flags),
      .is_anonymous = (file_info.flags & O_TMPFILE) == O_TMPFILE};
  request.get_state().nodes.get_directory(name.parent).permission_check_count = 0;
  // This spreads the files over the partitions of the directory.
  if (options.is_anonymous) name.name = fmt::format("{:x}", get_loop().generate_random());
  Credentials credentials = request.read_credentials();
  auto file = convert_stale_to_not_found(
      co_await request.get_session()->create_file(credentials, request.get_entry(name), options));
  // A node of release 0.2.0 cannot decode the request.
  if (options.is_anonymous && has_error(file, ErrorCode::kCorruptData)) {
    co_return make_error(ErrorCode::kNotSupported);
  }
  // Another client has created a symbolic link or a special file since the kernel's lookup.
  if (!options.is_exclusive && has_error(file, ErrorCode::kAlreadyExists)) {
    co_return make_error(ErrorCode::kStaleInode);
  }
  // EEXIST precedes these errors, and the kernel's lookup may have been skipped.
  if (options.is_exclusive &&
      (has_error(file, ErrorCode::kReadOnly) || has_error(file, ErrorCode::kAccessDenied) ||
       has_error(file, ErrorCode::kNoSpace))) {
    if (co_await request.get_session()->lookup_entry(credentials, request.get_entry(name)))
      co_return make_error(ErrorCode::kAlreadyExists);
  }
  if (!file) co_return make_error(std::move(file.error()));

  co_await announce_file_size(request.get_state(), (*file)->get_opened_attributes());
  const fuse_entry_param entry = request.register_entry(name, (*file)->get_opened_attributes());
  const KernelNodeId node(entry.ino);
  request.get_state().nodes.get_node(node).creating_thread = request.get_thread_id();
  register_handle(request, node, std::move(credentials), std::move(*file), file_info);
  if (fuse_reply_create(request.take_handle(), &entry, &file_info) != 0) {
    discard_handle(request.get_state(), HandleId(file_info.fh));
    request.get_state().nodes.forget_lookups(node, 1);
  }
  co_return Status();
}

Task<Status> serve_read(Request& request, KernelNodeId node, HandleId id, uint64_t offset,
                        size_t length) {
  get_page_cache(request, node).mark_populated();
  Result<Bytes> result;
  do {
    CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
    result = co_await open->file->read_at(offset, length);
  } while (has_error(result, ErrorCode::kSessionExpired));
  CO_ASSIGN_OR_RETURN(const Bytes data, std::move(result));
  if (data.size() < length) get_file_size(request, node).lower_size(offset + data.size());
  // A short read changes the kernel's size of the file, so it stays in order with other replies.
  if (data.size() == length && length >= kMinimumBackgroundReplySize) {
    request.get_state().kernel.reply_in_background(request.take_handle(), data);
  } else {
    request.reply_with_data(data.get_view());
  }
  co_return Status();
}

Task<Status> serve_write(Request& request, KernelNodeId node, HandleId id, uint64_t offset,
                         Bytes data) {
  const size_t size = data.size();
  get_page_cache(request, node).mark_populated();
  get_page_cache(request, node).mark_modified();
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
  CO_RETURN_IF_ERROR(co_await open->file->write_at(offset, std::move(data)));
  get_file_size(request, node).raise_size(offset + size);
  fuse_reply_write(request.take_handle(), size);
  co_return Status();
}

// A mapping cannot extend a file. The kernel's size, to which it crops, can be out of date.
Task<Status> buffer_write_back(Request& request, KernelNodeId node, HandleId id, uint64_t offset,
                               Bytes data) {
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
  request.get_state().writable_handles[{node, id}] = open;
  const uint64_t file_size = open->file->get_known_size();
  if (offset >= file_size) co_return Status();
  co_return co_await open->file->write_at(offset, data.get_slice(0, file_size - offset));
}

Task<Status> serve_write_back(Request& request, KernelNodeId node, HandleId id, uint64_t offset,
                              Bytes data) {
  get_page_cache(request, node).mark_modified();
  Status status = co_await buffer_write_back(request, node, id, offset, data);
  if (status) {
    fuse_reply_write(request.take_handle(), data.size());
  } else {
    get_page_cache(request, node).record_write_back_error(status.error().code);
  }
  co_return status;
}

// `kernel_offset` is where the kernel believes that the file ends.
Task<Status> serve_append(Request& request, KernelNodeId node, HandleId id, uint64_t kernel_offset,
                          Bytes data) {
  const size_t size = data.size();
  MountState& state = request.get_state();
  // O_APPEND that was set by fcntl leaves the handle cached. The kernel then holds the written
  // pages locked until the reply, so invalidating them first would deadlock.
  const bool bypasses_cache = state.files.get_handle(id).bypasses_cache;
  PageCacheState& page_cache = get_page_cache(request, node);
  page_cache.mark_modified();
  if (!bypasses_cache) page_cache.mark_populated();
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
  CO_ASSIGN_OR_RETURN(const uint64_t offset, co_await open->file->append_data(std::move(data)));
  const uint64_t first_stale_offset = std::min(offset, kernel_offset);
  // Another handle may have cached the last page, with zeros where the file has now grown.
  if (bypasses_cache && page_cache.may_have_pages()) {
    co_await retire_pages(state, node, first_stale_offset);
  }
  get_file_size(request, node).raise_size(kernel_offset + size);
  fuse_reply_write(request.take_handle(), size);
  if (!bypasses_cache && offset != kernel_offset) {
    co_await state.kernel.invalidate_pages(node, first_stale_offset);
  }
  co_return Status();
}

// Sent for each close of a descriptor.
Task<Status> serve_flush(Request& request, HandleId id, LockOwnerId owner) {
  const std::shared_ptr<SessionFile> open = request.get_state().files.get_handle(id).current;
  Status flush_status = co_await open->file->flush_for_descriptor_close();
  Status release_status = co_await open->file->release_owner_locks(owner);
  co_return flush_status ? release_status : flush_status;
}

// Sent after the last descriptor and mapping are gone. It releases flock and OFD locks.
Task<Status> serve_release(Request& request, HandleId id) {
  const std::unique_ptr<FileHandle> handle = unregister_handle(request.get_state(), id);
  if (handle->unconfirmed_refresh) {
    get_page_cache(request, handle->node).confirm_refresh(*handle->unconfirmed_refresh);
  }
  client::OpenFile& file = *handle->current->file;
  const Status status = co_await file.close_file();
  const auto writable = request.get_state().writable_handles.extract({handle->node, id});
  if (!status) {
    // The kernel discards this error. It can concern writes through a mapping.
    if (writable && writable.mapped())
      get_page_cache(request, handle->node).record_write_back_error(status.error().code);
    spdlog::error("closing inode {} failed: {}", file.get_inode(), describe_error(status.error()));
  }
  co_return Status();
}

Task<Status> serve_synchronize(Request& request, HandleId id) {
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
  co_return co_await open->file->flush_writes();
}

Task<Status> serve_allocate(Request& request, KernelNodeId node, HandleId id, int mode,
                            off_t offset, off_t length) {
  CO_ASSIGN_OR_RETURN(AllocateRequest allocation, convert_to_allocation(mode, offset, length));
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
  CO_RETURN_IF_ERROR(co_await open->file->allocate_range(std::move(allocation)));
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) get_file_size(request, node).raise_size(offset + length);
  co_return Status();
}

Task<Status> serve_seek(Request& request, HandleId id, off_t offset, int whence) {
  if (whence != SEEK_HOLE && whence != SEEK_DATA) co_return make_error(ErrorCode::kInvalidArgument);
  if (offset < 0) co_return make_error(ErrorCode::kBeyondEndOfFile);
  CO_ASSIGN_OR_RETURN(const auto open, co_await request.obtain_file(id));
  CO_ASSIGN_OR_RETURN(const uint64_t found_offset,
                      co_await open->file->seek_offset(offset, whence == SEEK_HOLE));
  fuse_reply_lseek(request.take_handle(), static_cast<off_t>(found_offset));
  co_return Status();
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = [](fuse_req_t handle, fuse_ino_t node, fuse_file_info* file) {
    dispatch_request(handle, serve_open, KernelNodeId(node), *file);
  };
  operations.create = [](fuse_req_t handle, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* file) {
    dispatch_request(handle, serve_create, KernelName{KernelNodeId(parent), name}, mode, *file);
  };
  operations.read = [](fuse_req_t handle, fuse_ino_t node, size_t length, off_t offset,
                       fuse_file_info* file) {
    dispatch_request(handle, serve_read, KernelNodeId(node), HandleId(file->fh), offset, length);
  };
  operations.write = [](fuse_req_t handle, fuse_ino_t node, const char* data, size_t size,
                        off_t offset, fuse_file_info* file) {
    const auto serve_system_call = (file->flags & O_APPEND) != 0 ? serve_append : serve_write;
    dispatch_request(handle, file->writepage != 0 ? serve_write_back : serve_system_call,
                     KernelNodeId(node), HandleId(file->fh), offset,
                     get_mount_state(handle).kernel.share_request_data({data, size}));
  };
  operations.flush = [](fuse_req_t handle, fuse_ino_t /*node*/, fuse_file_info* file) {
    dispatch_request(handle, serve_flush, HandleId(file->fh), LockOwnerId(file->lock_owner));
  };
  operations.release = [](fuse_req_t handle, fuse_ino_t /*node*/, fuse_file_info* file) {
    dispatch_request(handle, serve_release, HandleId(file->fh));
  };
  operations.fsync = [](fuse_req_t handle, fuse_ino_t /*node*/, int /*is_data_only*/,
                        fuse_file_info* file) {
    dispatch_request(handle, serve_synchronize, HandleId(file->fh));
  };
  operations.fallocate = [](fuse_req_t handle, fuse_ino_t node, int mode, off_t offset,
                            off_t length, fuse_file_info* file) {
    dispatch_request(handle, serve_allocate, KernelNodeId(node), HandleId(file->fh), mode, offset,
                     length);
  };
  operations.lseek = [](fuse_req_t handle, fuse_ino_t /*node*/, off_t offset, int whence,
                        fuse_file_info* file) {
    dispatch_request(handle, serve_seek, HandleId(file->fh), offset, whence);
  };
}

}  // namespace reelfs::fuse
