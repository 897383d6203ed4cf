#include "fuse/nodes/redundant_lookup.h"

#include "fuse/caller/kernel_stack.h"
#include "fuse/nodes/open_retry.h"
#include "fuse/permissions/cached_lookup.h"
#include "protocol/permissions.h"
#include "topology/snapshots.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kCreateRetryTimeout = 1s;

// If the kernel refuses the create, only the lookup can give EEXIST.
Task<bool> may_create_entry(Request& request, KernelNodeId directory) {
  // On a read-only mount the kernel omits its second check, for write permission.
  if (!request.get_state().lookups.follows_create_check(request.get_thread_id(), directory))
    co_return false;
  const Result<Permissions> permissions =
      co_await request.get_session()->get_directory_permissions(request.get_inode(directory));
  if (!permissions) co_return false;
  co_return check_access(request.read_credentials(), *permissions, FileType::kDirectory,
                         kAccessWrite)
      .has_value();
}

Task<bool> is_lookup_redundant(Request& request, const KernelName& name) {
  const pid_t thread_id = request.get_thread_id();
  MountState& state = request.get_state();
  const SystemCall call(co_await read_system_call(thread_id));
  if (call.creates_exclusively()) {
    if (!KernelStack(read_kernel_stack(thread_id)).is_atomic_open()) co_return false;
    co_return co_await may_create_entry(request, name.parent);
  }
  // With RENAME_NOREPLACE, EEXIST precedes the permission checks.
  // The kernel must know which directory a directory replaces; see lookup_history.h.
  // It must also know a replaced file that an inotify watch keeps without a dentry.
  co_return call.is_rename() && call.may_delete_directory() && !state.nodes.has_file_at(name) &&
      state.nodes.find_file(state.lookups.find_rename_source(thread_id, name)) &&
      KernelStack(read_kernel_stack(thread_id)).is_lookup_outside_walk();
}

// The kernel would refuse to restore a real `.snapshot` if it found the virtual one.
Task<bool> replaces_empty_snapshot_directory(Request& request, InodeId directory) {
  const SystemCall call(co_await read_system_call(request.get_thread_id()));
  if (!call.creates_name() && !call.creates_exclusively()) co_return false;
  const auto page = co_await request.get_session()->call(ReadDirectoryRequest{
      .credentials = request.read_credentials(), .directory = directory, .entry_limit = 1});
  co_return page && page->entries.empty();
}

}  // namespace

Task<Result<Attributes>> resolve_lookup(Request& request, const KernelName& name) {
  constexpr auto kDetail = client::LookupDetail::kDirectoryPermissions;
  client::Session& session = *request.get_session();
  LookupHistory& lookups = request.get_state().lookups;
  if (const auto conflict = lookups.find_create_conflict(request.get_thread_id(), name))
    co_return *conflict;
  auto reply = find_cached_entry(request, name, kDetail);
  if (!reply) CO_RETURN_IF_ERROR(co_await request.load_groups());
  if (!reply && (lookups.repeats_miss(request.get_thread_id(), name) ||
                 co_await is_lookup_redundant(request, name))) {
    reply = make_error(ErrorCode::kNotFound);
  }
  if (!reply) {
    reply =
        co_await session.lookup_entry(request.read_credentials(), request.get_entry(name), kDetail);
    if (has_error(*reply, ErrorCode::kNotFound) && request.is_caller_visible())
      lookups.record_miss(request.get_thread_id(), name);
  }
  if (*reply && is_snapshot_directory((*reply)->inode) &&
      co_await replaces_empty_snapshot_directory(request, (*reply)->inode))
    co_return make_error(ErrorCode::kNotFound);
  co_return co_await admit_repeated_open(request, name, std::move(*reply));
}

Task<bool> try_begin_create_retry(Request& request, const KernelName& name) {
  const Result<Attributes> found = co_await request.get_session()->lookup_entry(
      request.read_credentials(), request.get_entry(name));
  if (!found) co_return !has_error(found, ErrorCode::kNotFound);
  if (found->type == FileType::kRegular || found->type == FileType::kDirectory) co_return false;
  MountState& state = request.get_state();
  const KernelTime end_time =
      co_await state.kernel_cache.suspend_all_attributes(kCreateRetryTimeout);
  co_await state.lookups.begin_create_retry(request.get_thread_id(), name, *found, end_time);
  co_return true;
}

}  // namespace reelfs::fuse
