#include "fuse/nodes/redundant_lookup.h"

#include "fuse/caller/kernel_stack.h"
#include "fuse/nodes/open_retry.h"
#include "fuse/permissions/cached_lookup.h"
#include "protocol/permissions.h"
#include "topology/snapshots.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kCreateRetryTimeout = 1s;

// On a read-only mount the kernel omits its second check, for write permission.
bool follows_create_check(Request& request, KernelNodeId directory) {
  return request.get_state().lookups.follows_create_check(request.get_thread_id(), directory);
}

// If the kernel refuses the create, only the lookup can give EEXIST.
Task<bool> may_create_entry(Request& request, KernelNodeId directory) {
  if (!follows_create_check(request, directory)) co_return false;
  const Result<Permissions> permissions =
      co_await request.get_session()->get_directory_permissions(request.get_inode(directory));
  if (!permissions) co_return false;
  co_return check_access(request.read_credentials(), *permissions, FileType::kDirectory,
                         kAccessWrite)
      .has_value();
}

// True if the kernel's check of the right to create a file in `directory` must have succeeded.
bool has_kernel_granted_create(Request& request, KernelNodeId directory) {
  const KernelPermissions& known = request.get_state().nodes.get_node(directory).permissions;
  const std::optional<Permissions>& permissions = known.get_last_permissions();
  // After a change, a delayed reply can give the kernel earlier permissions.
  if (!follows_create_check(request, directory) || !permissions ||
      known.get_version() != PermissionVersion())
    return false;
  constexpr uint8_t kRights = kAccessWrite | kAccessExecute;
  const Credentials credentials = request.read_credentials();
  // Root can lack CAP_DAC_OVERRIDE.
  if (credentials.user == kRootUser) {
    return (permissions->user == kRootUser &&
            (get_class_rights(permissions->mode).owner & kRights) == kRights) ||
           is_granted_to_everyone(*permissions, kRights);
  }
  return check_access(credentials, *permissions, FileType::kDirectory, kRights).has_value();
}

// True if a miss is probable and leads to a create, whose ESTALE makes the kernel repeat the call.
bool may_assume_miss(Request& request, const KernelName& name) {
  const pid_t thread_id = request.get_thread_id();
  MountState& state = request.get_state();
  return has_kernel_granted_create(request, name.parent) &&
         !state.lookups.has_stale_reply(thread_id) && !state.lost_locks.is_active() &&
         name.name != kSnapshotDirectoryName && !state.nodes.find_recent_directory(name) &&
         state.miss_predictor.predicts_miss(thread_id) &&
         KernelStack(read_kernel_stack(thread_id)).is_atomic_open();
}

Task<bool> is_lookup_redundant(Request& request, const KernelName& name) {
  const pid_t thread_id = request.get_thread_id();
  MountState& state = request.get_state();
  const SystemCall call(co_await read_system_call(thread_id));
  if (call.creates_exclusively()) {
    if (!KernelStack(read_kernel_stack(thread_id)).is_atomic_open()) co_return false;
    co_return co_await may_create_entry(request, name.parent);
  }
  if (call.may_create_file() && may_assume_miss(request, name)) {
    state.lookups.exchange_assumed_miss(thread_id, true);
    co_return true;
  }
  // With RENAME_NOREPLACE, EEXIST precedes the permission checks.
  // The kernel must know which directory a directory replaces; see lookup_history.h.
  co_return call.is_rename() && call.may_delete_directory() &&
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
  lookups.exchange_assumed_miss(request.get_thread_id(), false);
  if (const auto conflict = lookups.find_create_conflict(request.get_thread_id(), name)) {
    if (conflict->attributes.type != FileType::kRegular) co_return conflict->attributes;
    request.set_link_observation(conflict->observation);
    co_return co_await session.get_attributes(conflict->attributes.inode);
  }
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
  if (*reply && follows_create_check(request, name.parent))
    request.get_state().miss_predictor.record_existing_name();
  if (*reply && is_snapshot_directory((*reply)->inode) &&
      co_await replaces_empty_snapshot_directory(request, (*reply)->inode))
    co_return make_error(ErrorCode::kNotFound);
  co_return co_await admit_repeated_open(request, name, std::move(*reply));
}

Task<Status> resolve_failed_create(Request& request, const KernelName& name, Error error,
                                   bool has_assumed_miss) {
  MountState& state = request.get_state();
  const Result<Attributes> found =
      convert_stale_to_not_found(co_await request.get_session()->lookup_entry(
          request.read_credentials(), request.get_entry(name)));
  if (!found) {
    if (error.code != ErrorCode::kAlreadyExists) co_return make_error(std::move(error));
    co_return has_error(found, ErrorCode::kNotFound) ? Status() : make_error(found.error());
  }
  if (found->type == FileType::kDirectory) co_return make_error(ErrorCode::kIsDirectory);
  // The kernel checks less before the open of a file that it takes to be new.
  if (found->type == FileType::kRegular && !has_assumed_miss) co_return Status();
  const KernelTime end_time =
      co_await state.kernel_cache.suspend_all_attributes(kCreateRetryTimeout);
  co_await state.lookups.begin_create_retry(request.get_thread_id(), name,
                                            {*found, request.get_link_observation()}, end_time);
  co_return make_error(ErrorCode::kStaleInode);
}

}  // namespace reelfs::fuse
