#include "fuse/permissions/cached_lookup.h"

#include <algorithm>

#include "fuse/caller/calling_thread.h"
#include "protocol/permissions.h"

namespace reelfs::fuse {
namespace {

// Root squashing replaces the caller's group 0 with kAnonymousId, which the kernel does not know.
bool names_squashed_group(const Permissions& permissions) {
  const auto is_affected = [](uint32_t group) { return group == 0 || group == kAnonymousId; };
  return is_affected(permissions.group.value) ||
         std::ranges::any_of(permissions.acls.masked_entries, [&](const AclEntry& entry) {
           return entry.tag != AclTag::kUser && entry.is_named() && is_affected(entry.id);
         });
}

// The kernel sends a lookup only after it has checked the right to search `directory`, with the
// caller's current groups. Returns true if a check of `permissions` must have the same result.
bool has_kernel_verified_search(const Request& request, KernelNodeId directory,
                                const Permissions& permissions) {
  const KernelPermissions& known = request.get_state().nodes.get_node(directory).permissions;
  // After a change, a delayed reply can give the kernel earlier permissions.
  if (known.get_version() != PermissionVersion() || known.get_last_permissions() != permissions)
    return false;
  return request.get_primary_credentials().user != kRootUser && request.is_caller_visible() &&
         !(request.get_session()->squashes_root() && names_squashed_group(permissions)) &&
         !may_gain_search_capability(request.get_thread_id());
}

}  // namespace

std::optional<Result<Attributes>> find_cached_entry(const Request& request, const KernelName& name,
                                                    client::LookupDetail detail) {
  return request.get_session()->find_entry_without_groups(
      request.get_primary_credentials(), request.get_entry(name), detail,
      [&](const Permissions& permissions) {
        return has_kernel_verified_search(request, name.parent, permissions);
      });
}

}  // namespace reelfs::fuse
