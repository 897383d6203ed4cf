#include "fuse/group_inference.h"

#include <cstdio>

#include "fuse/conversions.h"
#include "fuse/kernel_request.h"
#include "fuse/request.h"
#include "protocol/permissions.h"

namespace reelfs::fuse {
namespace {

constexpr uint8_t kEntryChangeAccess = kAccessWrite | kAccessExecute;

PassedChecks list_rename_checks(const char* request, size_t body_size, uint32_t flags) {
  const KernelName source{KernelNodeId(parse_request_header(request).nodeid),
                          request + sizeof(fuse_in_header) + body_size};
  const KernelName destination{
      KernelNodeId(parse_request_body<fuse_rename_in>(request).newdir),
      request + sizeof(fuse_in_header) + body_size + source.name.size() + 1};
  PassedChecks checks{{source.parent, destination.parent}, kEntryChangeAccess};
  if (source.parent == destination.parent) return checks;
  checks.moved_entries.push_back(source);
  if ((flags & RENAME_EXCHANGE) != 0) checks.moved_entries.push_back(destination);
  return checks;
}

PassedChecks list_attribute_checks(KernelNodeId node, const fuse_setattr_in& changes) {
  PassedChecks checks{{node}};
  if ((changes.valid & (FATTR_SIZE | FATTR_ATIME | FATTR_MTIME)) != 0)
    checks.access_mask = kAccessWrite;
  checks.sets_setgid = (changes.valid & FATTR_MODE) != 0 && (changes.mode & S_ISGID) != 0;
  if ((changes.valid & FATTR_GID) != 0) checks.new_group = GroupId(changes.gid);
  return checks;
}

Task<Result<Permissions>> read_node_permissions(const Request& request, KernelNodeId id) {
  const KernelNode& node = request.get_state().nodes.get_node(id);
  client::Session& session = *request.get_session();
  if (node.directory) co_return co_await session.get_directory_permissions(node.inode);
  co_return (co_await session.get_attributes(node.inode)).map(get_permissions);
}

}  // namespace

PassedChecks list_passed_checks(const char* request) {
  const fuse_in_header header = parse_request_header(request);
  const KernelNodeId node(header.nodeid);
  switch (header.opcode) {
    case FUSE_LOOKUP:
      return {{node}, kAccessExecute};
    case FUSE_GETXATTR:
    case FUSE_OPENDIR:
      return {{node}, kAccessRead};
    case FUSE_REMOVEXATTR:
    case FUSE_SETXATTR:
      return {{node}, kAccessWrite};
    case FUSE_CREATE:
    case FUSE_LINK:
    case FUSE_MKDIR:
    case FUSE_MKNOD:
    case FUSE_RMDIR:
    case FUSE_SYMLINK:
    case FUSE_TMPFILE:
    case FUSE_UNLINK:
      return {{node}, kEntryChangeAccess};
    case FUSE_OPEN: {
      const client::OpenOptions options = convert_to_open_options(
          static_cast<int>(parse_request_body<fuse_open_in>(request).flags));
      return {{node},
              static_cast<uint8_t>(options.access_mask | (options.truncates ? kAccessWrite : 0))};
    }
    case FUSE_RENAME:
      return list_rename_checks(request, sizeof(fuse_rename_in), 0);
    case FUSE_RENAME2:
      return list_rename_checks(request, sizeof(fuse_rename2_in),
                                parse_request_body<fuse_rename2_in>(request).flags);
    case FUSE_SETATTR:
      return list_attribute_checks(node, parse_request_body<fuse_setattr_in>(request));
    default:
      return {};
  }
}

Task<Result<std::vector<GroupId>>> infer_groups(const Request& request,
                                                const PassedChecks& checks) {
  Credentials credentials = request.get_primary_credentials();
  std::vector<GroupId>& groups = credentials.supplementary_groups;
  if (credentials.user == kRootUser) co_return groups;
  const auto infer_group = [&](const Permissions& permissions, uint8_t access_mask) {
    // Only the rights of root depend on the type.
    if (!check_access(credentials, permissions, FileType::kRegular, access_mask))
      groups.push_back(permissions.group);
  };
  if (checks.new_group) groups.push_back(*checks.new_group);
  for (const KernelNodeId node : checks.nodes) {
    const Result<Permissions> permissions = co_await read_node_permissions(request, node);
    // The operation reports a missing inode in its own way.
    if (has_error(permissions, ErrorCode::kStaleInode)) continue;
    CO_RETURN_IF_ERROR(permissions);
    if (checks.sets_setgid) groups.push_back(permissions->group);
    infer_group(*permissions, checks.access_mask);
  }
  for (const KernelName& name : checks.moved_entries) {
    const Result<Attributes> attributes = co_await request.get_session()->lookup_entry(
        credentials, request.get_entry(name), client::LookupDetail::kDirectoryPermissions);
    if (attributes && attributes->type == FileType::kDirectory)
      infer_group(get_permissions(*attributes), kAccessWrite);
  }
  co_return groups;
}

}  // namespace reelfs::fuse
