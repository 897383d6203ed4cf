#include "fuse/permissions/ancestor_check.h"

#include <algorithm>

#include "fuse/caller/calling_thread.h"
#include "fuse/caller/process_status.h"
#include "fuse/kernel/kernel_request.h"

namespace reelfs::fuse {
namespace {

// Outdated locations can form a loop.
constexpr size_t kMaximumDepth = 1 << 16;

bool is_searchable_for_everyone(const KernelNode& directory) {
  const std::optional<Permissions>& permissions = directory.permissions.get_last_permissions();
  return permissions && !directory.permissions.needs_refresh() &&
         is_granted_to_everyone(*permissions, kAccessExecute);
}

// Calls `predicate(ancestor, has_cached_name)` for the ancestors of `id` that are not known to be
// searchable for everyone, until it returns true. `has_cached_name` is true if a name between that
// ancestor and `id` has ever had a timeout below such a directory.
bool find_private_ancestor(NodeTable& nodes, KernelNodeId id, const auto& predicate) {
  const KernelNode* node = nodes.find_node(id);
  bool has_cached_name = false;
  for (size_t depth = 0; depth < kMaximumDepth && node != nullptr && id != kRootNode; ++depth) {
    has_cached_name |= node->has_had_private_entry_timeout;
    id = node->get_last_name().parent;
    node = nodes.find_node(id);
    if (node != nullptr && !is_searchable_for_everyone(*node) && predicate(*node, has_cached_name))
      return true;
  }
  return false;
}

// True if the caller can have inherited a working directory that is below `ancestor`, and is the
// node `id` or above it. A process that the kernel has checked has entered that directory.
Task<bool> has_inherited_access(Request& request, KernelNodeId id, InodeId ancestor) {
  MountState& state = request.get_state();
  const std::optional<ino_t> directory = co_await run_blocking(
      state.inspection_pool,
      std::bind_front(read_invoker_directory, request.get_thread_id(), state.device));
  for (size_t depth = 0; directory && depth < kMaximumDepth && id != kRootNode; ++depth) {
    const KernelNode* node = state.nodes.find_node(id);
    if (node == nullptr || node->inode == ancestor) break;
    if (node->inode == InodeId(*directory)) co_return true;
    id = node->get_last_name().parent;
  }
  co_return false;
}

bool may_be_found_without_lookup(const KernelNode* node) {
  return node != nullptr && (node->directory || node->has_had_entry_timeout);
}

// A call on a directory's descriptor also sends some of these.
bool may_follow_walk(uint32_t opcode) {
  static constexpr auto kOpcodes = std::to_array<uint32_t>(
      {FUSE_OPENDIR, FUSE_CREATE, FUSE_TMPFILE, FUSE_MKDIR, FUSE_MKNOD, FUSE_SYMLINK, FUSE_LINK,
       FUSE_UNLINK, FUSE_RMDIR, FUSE_RENAME, FUSE_RENAME2, FUSE_SETATTR, FUSE_READLINK,
       FUSE_GETXATTR, FUSE_LISTXATTR, FUSE_SETXATTR, FUSE_REMOVEXATTR});
  return std::ranges::count(kOpcodes, opcode) > 0;
}

}  // namespace

std::array<KernelNodeId, 2> list_checked_nodes(NodeTable& nodes, const char* kernel_request) {
  const fuse_in_header header = parse_request_header(kernel_request);
  const KernelNodeId id(header.nodeid);
  const KernelNode* node = nodes.find_node(id);
  if (!may_be_found_without_lookup(node)) return {};
  if (header.opcode == FUSE_LINK) {
    const KernelNodeId source(parse_request_body<fuse_link_in>(kernel_request).oldnodeid);
    if (may_be_found_without_lookup(nodes.find_node(source))) return {id, source};
  }
  if (header.opcode == FUSE_RENAME || header.opcode == FUSE_RENAME2)
    return {id, KernelNodeId(parse_request_body<fuse_rename_in>(kernel_request).newdir)};
  if (may_follow_walk(header.opcode) || (header.opcode == FUSE_GETATTR && !node->directory))
    return {id};
  return {};
}

bool needs_ancestor_check(const Request& request, KernelNodeId id) {
  if (id == KernelNodeId() ||
      request.get_state().options.kernel_cache_mode == KernelCacheMode::kOff)
    return false;
  const client::Session& session = *request.get_session();
  const bool is_root = request.get_primary_credentials().user == kRootUser;
  if (is_root && !session.squashes_root() && !session.may_have_export()) return false;
  return find_private_ancestor(request.get_state().nodes, id,
                               [](const KernelNode&, bool is_cached) { return is_cached; }) &&
         (is_root || !request.lacks_search_capability()) && !is_own_thread(request.get_thread_id());
}

Task<Status> check_ancestors(Request& request, KernelNodeId id) {
  client::Session& session = *request.get_session();
  CO_RETURN_IF_ERROR(co_await session.refresh_root_squashing());
  const bool is_root = request.get_primary_credentials().user == kRootUser;
  if (is_root && !session.squashes_root()) co_return Status();
  CO_RETURN_IF_ERROR(co_await request.load_groups());
  Credentials credentials = request.read_credentials();
  if (session.squashes_root()) squash_root(credentials);
  std::vector<InodeId> directories;
  find_private_ancestor(request.get_state().nodes, id,
                        [&](const KernelNode& ancestor, bool has_cached_name) {
                          if (has_cached_name) directories.push_back(ancestor.inode);
                          return false;
                        });
  for (const InodeId directory : directories) {
    const Result<Permissions> permissions = co_await session.get_directory_permissions(directory);
    // It has been removed, so it is no longer an ancestor.
    if (has_error(permissions, ErrorCode::kStaleInode)) continue;
    if (!permissions) co_return make_error(permissions.error());
    Status status = check_access(credentials, *permissions, FileType::kDirectory, kAccessExecute);
    if (status) continue;
    // The kernel has then checked each search of it. A request of root can have the credentials of
    // the mounter of an overlayfs instead of those of its thread.
    if (!is_root && is_owner_unmapped(request.get_thread_id(), permissions->user.value,
                                      permissions->group.value)) {
      continue;
    }
    if (!co_await has_inherited_access(request, id, directory)) co_return status;
    break;
  }
  co_return Status();
}

bool has_private_ancestor(NodeTable& nodes, KernelNodeId id) {
  return find_private_ancestor(nodes, id, [](const KernelNode&, bool) { return true; });
}

bool does_search_depend_on_root_group(const Permissions& permissions) {
  if (is_granted_to_everyone(permissions, kAccessExecute)) return false;
  return permissions.group == GroupId() ||
         std::ranges::any_of(get_effective_entries(permissions), [](const AclEntry& entry) {
           return entry.is_named() && entry.tag != AclTag::kUser && entry.id == 0;
         });
}

}  // namespace reelfs::fuse
