#include "fuse/permissions/acl_attributes.h"

#include <spdlog/spdlog.h>

#include "fuse/caller/kernel_stack.h"
#include "fuse/nodes/open_retry.h"
#include "protocol/acl.h"

namespace reelfs::fuse {
namespace {

constexpr std::string_view kAccessAclName = "system.posix_acl_access";
constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

Result<std::string> encode_acl_attribute(const Permissions& permissions, AclKind kind) {
  const InodeAcls& acls = permissions.acls;
  if (kind == AclKind::kDefault && !acls.default_acl.empty())
    return encode_linux_acl(acls.default_acl);
  if (kind == AclKind::kAccess && !acls.masked_entries.empty())
    return encode_linux_acl(get_access_acl(permissions));
  return make_error(ErrorCode::kNoAttribute);
}

Task<bool> may_be_permission_check(pid_t thread_id) {
  std::string frames = co_await read_sleeping_stack(thread_id);
  co_return frames.empty() || KernelStack(std::move(frames)).is_acl_check();
}

Task<Result<Permissions>> read_current_permissions(Request& request, KernelNodeId id) {
  // The request keeps the node.
  const KernelNode& node = request.get_state().nodes.get_node(id);
  const std::optional<Permissions>& last = node.permissions.get_last_permissions();
  // The daemon's own walks can hold the kernel's locks, and must not wait for a shard.
  if (last && is_own_thread(request.get_thread_id())) co_return *last;
  client::Session& session = *request.get_session();
  Result<Permissions> permissions;
  if (node.directory) {
    permissions = co_await session.get_directory_permissions(node.inode);
  } else {
    permissions = (co_await session.get_attributes(node.inode)).map(get_permissions);
  }
  if (last && has_error(permissions, ErrorCode::kStaleInode)) co_return *last;
  co_return permissions;
}

}  // namespace

std::optional<AclKind> find_acl_kind(std::string_view attribute_name) {
  if (attribute_name == kAccessAclName) return AclKind::kAccess;
  if (attribute_name == kDefaultAclName) return AclKind::kDefault;
  return std::nullopt;
}

std::optional<Result<std::string>> find_known_acl(MountState& state, KernelNodeId id,
                                                  AclKind kind) {
  const Permissions* permissions = state.nodes.get_node(id).permissions.find_unambiguous_acls();
  if (permissions == nullptr) return std::nullopt;
  return encode_acl_attribute(*permissions, kind);
}

Task<Result<std::string>> read_current_acl(Request& request, KernelNodeId id, AclKind kind) {
  CO_ASSIGN_OR_RETURN(const Permissions permissions,
                      co_await read_current_permissions(request, id));
  // Without an ACL, the check would use a mode from before the removal, which has the former mask.
  if (kind == AclKind::kAccess && permissions.acls.masked_entries.empty() &&
      request.get_state().nodes.get_node(id).permissions.has_had_access_acl() &&
      co_await may_be_permission_check(request.get_thread_id())) {
    co_return encode_linux_acl(get_access_acl(permissions));
  }
  co_return encode_acl_attribute(permissions, kind);
}

Task<Result<std::string>> list_acl_names(Request& request, KernelNodeId id) {
  Permissions permissions;
  if (const auto* known =
          request.get_state().nodes.get_node(id).permissions.find_unambiguous_acls()) {
    permissions = *known;
  } else {
    CO_ASSIGN_OR_RETURN(permissions, co_await read_current_permissions(request, id));
  }
  std::string names;
  if (!permissions.acls.masked_entries.empty()) names.append(kAccessAclName).push_back('\0');
  if (!permissions.acls.default_acl.empty()) names.append(kDefaultAclName).push_back('\0');
  co_return names;
}

Task<Status> serve_set_acl(Request& request, KernelNodeId id, AclKind kind,
                           std::optional<std::string> value) {
  CO_ASSIGN_OR_RETURN(Acl acl, value ? decode_linux_acl(*value) : Acl());
  SetAttributesRequest changes{.credentials = request.read_credentials(),
                               .inode = request.get_inode(id)};
  if (!co_await request.get_state().client.confirm_acl_support()) {
    if (std::ranges::any_of(acl, &AclEntry::is_named)) {
      spdlog::warn("cannot set an ACL of inode {} until every node has been upgraded",
                   changes.inode);
    }
    co_return make_error(ErrorCode::kNotSupported);
  }
  // cp -a removes the default ACL of each directory that it creates.
  if (kind == AclKind::kDefault && acl.empty() && !is_snapshot_inode(changes.inode)) {
    CO_ASSIGN_OR_RETURN(const Permissions current, co_await read_current_permissions(request, id));
    if (current.acls.default_acl.empty()) co_return Status();
  }
  (kind == AclKind::kAccess ? changes.access_acl : changes.default_acl) = std::move(acl);
  changes.open_proof = co_await take_open_proof(request, id);
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await await_attribute_call(
                          request, id, request.get_session()->set_attributes(std::move(changes))));
  request.get_state().nodes.get_node(id).permissions.observe_attributes(attributes);
  co_return Status();
}

}  // namespace reelfs::fuse
