#include "fuse/redundant_lookup.h"

#include <sys/stat.h>

#include "fuse/kernel_stack.h"
#include "protocol/permissions.h"

namespace reelfs::fuse {
namespace {

// False also if the directory has one of `excluded_mode_bits`.
Task<bool> is_directory_writable(Request& request, KernelNodeId directory,
                                 uint16_t excluded_mode_bits = 0) {
  const Result<Permissions> permissions =
      co_await request.get_session()->get_directory_permissions(request.get_inode(directory));
  if (!permissions || (permissions->mode & excluded_mode_bits) != 0) co_return false;
  co_return check_access(request.read_credentials(), *permissions, FileType::kDirectory,
                         kAccessWrite)
      .has_value();
}

// If the kernel refuses the create, only the lookup can give EEXIST.
Task<bool> may_create_entry(Request& request, KernelNodeId directory) {
  // On a read-only mount the kernel omits its second check, for write permission.
  if (!request.get_state().lookups.follows_repeated_getattr(request.get_thread_id()))
    co_return false;
  co_return co_await is_directory_writable(request, directory);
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
  co_return call.is_rename() && call.may_delete_directory() &&
      state.nodes.find_file(state.lookups.find_rename_source(thread_id, name)) &&
      KernelStack(read_kernel_stack(thread_id)).is_lookup_outside_walk();
}

// Old attributes may replace those of a node only if no other call can be using it.
std::optional<Attributes> find_unused_attributes(Request& request, Attributes attributes) {
  NodeTable& nodes = request.get_state().nodes;
  const std::optional<KernelNodeId> id = nodes.find_file(attributes.inode);
  if (!id || nodes.get_node(*id).lookup_count != 1 ||
      request.get_session()->is_inode_open(attributes.inode)) {
    return std::nullopt;
  }
  attributes.size = nodes.get_node(*id).file_size.get_size();
  return attributes;
}

}  // namespace

Task<Result<Attributes>> resolve_lookup(Request& request, const KernelName& name) {
  constexpr auto kDetail = client::LookupDetail::kDirectoryPermissions;
  client::Session& session = *request.get_session();
  LookupHistory& lookups = request.get_state().lookups;
  auto reply = session.find_entry_without_groups(request.get_primary_credentials(),
                                                 request.get_entry(name), kDetail);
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
  co_return std::move(*reply);
}

Task<bool> try_assume_rename_source(Request& request, const KernelName& name) {
  const pid_t thread_id = request.get_thread_id();
  MountState& state = request.get_state();
  const std::optional<CreatedFile> file = state.lookups.take_created_file(thread_id, name);
  // A repeated call must not fail with ESTALE.
  if (!file || !find_unused_attributes(request, file->attributes) ||
      state.lookups.has_retry(thread_id) || state.entry_cache.find_cached_inode(thread_id, name)) {
    co_return false;
  }
  const SystemCall call(co_await read_system_call(thread_id));
  if (!call.is_rename() ||
      !KernelStack(read_kernel_stack(thread_id)).is_revalidation_outside_walk())
    co_return false;
  // In a sticky directory the kernel checks the file's owner.
  if (!co_await is_directory_writable(request, name.parent, S_ISVTX)) co_return false;
  const auto paths = co_await read_caller_paths(state.inspection_pool, thread_id,
                                                call.get_rename_path_addresses());
  if (!paths || paths->front().filename() != name.name) co_return false;
  // After a trailing slash the kernel fails with ENOTDIR.
  if (!paths->back().has_filename() || paths->back().filename() == name.name) co_return false;

  const std::optional<Attributes> attributes = find_unused_attributes(request, file->attributes);
  if (!attributes || !state.entry_cache.try_require_lookup(thread_id, paths->back().filename()))
    co_return false;
  state.lookups.record_assumed_source(thread_id, *file);
  request.reply_with_unlisted_entry(name, *attributes);
  co_return true;
}

Task<Status> check_assumed_source(Request& request, const KernelName& destination,
                                  const Result<Attributes>& reply) {
  LookupHistory& lookups = request.get_state().lookups;
  const std::optional<CreatedFile> source = lookups.find_assumed_source(request.get_thread_id());
  if (!source) co_return Status();
  if (has_error(reply, ErrorCode::kNotFound) &&
      co_await is_directory_writable(request, destination.parent)) {
    co_return Status();
  }
  const Result<Attributes> found = co_await request.get_session()->lookup_entry(
      request.read_credentials(), request.get_entry(source->name),
      client::LookupDetail::kDirectoryIdentity);
  if (found && found->inode == source->attributes.inode) co_return Status();
  co_return make_error(ErrorCode::kStaleInode);
}

}  // namespace reelfs::fuse
