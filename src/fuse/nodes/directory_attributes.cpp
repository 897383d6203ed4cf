#include "fuse/nodes/directory_attributes.h"

#include <bit>

#include "fuse/caller/kernel_stack.h"
#include "fuse/caller/system_call.h"
#include "fuse/permissions/search_check.h"
#include "runtime/future.h"

namespace reelfs::fuse {
namespace {

constexpr uint64_t kMinimumCheckCountForLease = 4;
// A program that creates files often creates their directories too, which recalls the lease.
constexpr uint64_t kMinimumCheckCountForLeaseInCreate = 32;
constexpr Duration kMaximumCheckInterval = 2s;
// Bounds the time for which a relocation holds the kernel's rename mutex during an outage.
constexpr Duration kRelocationReadTimeout = 500ms;

// Requests the lease with exponential backoff, because a changing directory loses it.
void record_permission_check(Request& request, KernelDirectory& directory, const SystemCall& call) {
  const TimePoint now = get_loop().get_time();
  // A directory that has split has a link count of 1, and is leased only without recent creates.
  if (call.is_rename() || call.is_removal() || call.creates_name() ||
      (call.may_create_file() && directory.attributes.link_count < 2))
    return;
  if (now - std::exchange(directory.permission_check_time, now) > kMaximumCheckInterval)
    directory.permission_check_count = 0;
  const uint64_t check_count = ++directory.permission_check_count;
  const uint64_t minimum_count =
      call.may_create_file() ? kMinimumCheckCountForLeaseInCreate : kMinimumCheckCountForLease;
  if (check_count < minimum_count || !std::has_single_bit(check_count)) return;
  request.get_state().requests.spawn_task(
      lease_attributes(request.get_session(), directory.attributes.inode));
}

Task<> store_refreshed_attributes(Request& request, KernelNodeId node, Future<Attributes> result) {
  const Attributes known_attributes = request.get_state().nodes.get_directory(node).attributes;
  result.set_value((co_await read_directory_permissions(request, node)).value_or(known_attributes));
}

// True if the kernel is checking whether `call` may add an entry to the directory `id`.
bool is_check_for_new_entry(Request& request, KernelNodeId id, const SystemCall& call) {
  const pid_t thread_id = request.get_thread_id();
  // A rename also checks the directories that it moves.
  const bool adds_entry = call.is_rename()
                              ? request.get_state().lookups.get_last_parent(thread_id) == id
                              : call.creates_name() || call.may_create_file();
  if (!adds_entry || call.may_keep_hidden_reference()) return false;
  const KernelStack stack(read_kernel_stack(thread_id));
  return stack.is_permission_check() && !stack.is_path_walk();
}

}  // namespace

Task<> lease_attributes(std::shared_ptr<client::Session> session, InodeId inode) {
  static_cast<void>(co_await session->get_attributes(inode));
}

Task<Result<Attributes>> read_directory_permissions(Request& request, KernelNodeId node) {
  Attributes attributes = request.get_state().nodes.get_directory(node).attributes;
  CO_ASSIGN_OR_RETURN(const Permissions permissions,
                      co_await request.get_session()->get_directory_permissions(attributes.inode));
  set_permissions(attributes, permissions);
  co_return attributes;
}

std::optional<Attributes> find_root_attributes_for_daemon(Request& request, KernelNodeId node) {
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  if (node != kRootNode || !is_own_thread(thread_id) ||
      state.relocator.is_walking_thread(thread_id))
    return std::nullopt;
  // Older permissions would undo a refresh of PermissionRefresher.
  const auto& permissions = state.nodes.get_node(node).permissions.get_last_permissions();
  if (!permissions || !check_access(request.read_credentials(), *permissions, FileType::kDirectory,
                                    kAccessExecute)) {
    return std::nullopt;
  }
  Attributes attributes = state.nodes.get_directory(node).attributes;
  set_permissions(attributes, *permissions);
  return attributes;
}

Task<Result<Attributes>> refresh_known_attributes(Request& request, KernelNodeId node) {
  const Future<Attributes> attributes;
  TaskScope scope;
  scope.spawn_task(store_refreshed_attributes(request, node, attributes));
  if (request.get_state().relocator.is_renaming_thread(request.get_thread_id()) &&
      !co_await attributes.wait_for(kRelocationReadTimeout)) {
    co_return make_error(ErrorCode::kAccessDenied);
  }
  co_return co_await attributes.take_value();
}

Task<Result<Attributes>> read_directory_attributes(Request& request, KernelNodeId node) {
  client::Session& session = *request.get_session();
  // The request keeps the node.
  Attributes& known_attributes = request.get_state().nodes.get_directory(node).attributes;
  const InodeId inode = known_attributes.inode;
  const pid_t thread_id = request.get_thread_id();
  // That thread holds the kernel's rename mutex. Its permissions must be current all the same,
  // because a concurrent check of another thread can use them.
  if (request.get_state().relocator.is_renaming_thread(thread_id))
    co_return co_await refresh_known_attributes(request, node);
  LookupHistory& lookups = request.get_state().lookups;
  const SystemCall call = co_await lookups.obtain_system_call(thread_id);
  if (call.may_keep_hidden_reference() &&
      !request.get_state().relocator.is_walking_thread(thread_id)) {
    request.record_hidden_reference(
        node, call.is_chdir() ? WatchKind::kWorkingDirectory : WatchKind::kOtherReference);
  }
  if (call.creates_exclusively()) {
    const KernelStack stack(read_kernel_stack(thread_id));
    if (stack.is_permission_check() && !stack.is_path_walk())
      lookups.record_create_check(thread_id, node);
  }
  if (const auto permissions = lookups.take_rename_permissions(thread_id, call, inode)) {
    set_permissions(known_attributes, *permissions);
    CO_RETURN_IF_ERROR(co_await check_search(request, node, call, known_attributes));
    co_return known_attributes;
  }
  bool needs_only_permissions = false;
  if (!session.has_cached_attributes(inode)) {
    needs_only_permissions =
        call.needs_only_permissions() ||
        (call.is_known() && KernelStack(read_kernel_stack(thread_id)).is_permission_check());
  }
  if (needs_only_permissions)
    record_permission_check(request, request.get_state().nodes.get_directory(node), call);
  Task<Result<Attributes>> read = needs_only_permissions ? read_directory_permissions(request, node)
                                                         : session.get_attributes(inode);
  Result<Attributes> attributes = co_await std::move(read);
  if (attributes) {
    known_attributes = *attributes;
    CO_RETURN_IF_ERROR(co_await check_search(request, node, call, *attributes));
  }
  if (!has_error(attributes, ErrorCode::kStaleInode) || is_snapshot_inode(inode))
    co_return attributes;
  // A call in a removed directory must give ENOENT, so the kernel's check must not give EACCES. The
  // reply to a concurrent stat can replace the mode of this one.
  if (is_check_for_new_entry(request, node, call)) co_return make_error(ErrorCode::kNotFound);
  known_attributes.link_count = 0;
  attributes = known_attributes;
  if (needs_only_permissions) {
    attributes->mode |= S_IWUSR | S_IWGRP | S_IWOTH;
    for (AclEntry& entry : attributes->acls.masked_entries) entry.rights |= kAccessWrite;
  }
  co_return attributes;
}

}  // namespace reelfs::fuse
