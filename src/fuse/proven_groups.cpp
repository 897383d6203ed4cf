#include "fuse/proven_groups.h"

#include "fuse/conversions.h"
#include "fuse/kernel_request.h"
#include "protocol/permissions.h"

namespace reelfs::fuse {
namespace {

struct GroupProver {
  // The caller has passed the check `is_allowed(credentials, permissions)` for the node `id`.
  template <typename Check>
  void add_check(uint64_t id, Check is_allowed) {
    const KernelNode* node = nodes.find_node(KernelNodeId(id));
    if (node == nullptr) return;
    std::optional<GroupId> needed_group;
    for (const Permissions& permissions : node->permissions.list_possible_values()) {
      if (is_allowed(caller, permissions)) return;
      if (!is_allowed(Credentials{caller.user, permissions.group}, permissions)) continue;
      if (needed_group.value_or(permissions.group) != permissions.group) return;
      needed_group = permissions.group;
    }
    if (needed_group) groups.push_back(*needed_group);
  }

  void add_access_check(uint64_t id, uint8_t access_mask) {
    add_check(id, [access_mask](const Credentials& credentials, const Permissions& permissions) {
      return has_access(credentials, permissions, access_mask);
    });
  }

  // See may_setattr and setattr_prepare in Linux.
  void add_setattr_checks(uint64_t id, const fuse_setattr_in& changes) {
    const auto has_fields = [&](uint32_t fields) { return (changes.valid & fields) == fields; };
    if (has_fields(FATTR_SIZE)) {
      if (!has_fields(FATTR_FH)) add_access_check(id, kAccessWrite);
    } else if (has_fields(FATTR_GID)) {
      const GroupId group(changes.gid);
      const auto values = nodes.get_node(KernelNodeId(id)).permissions.list_possible_values();
      if (!values.empty() && std::ranges::count(values, group, &Permissions::group) == 0)
        groups.push_back(group);
    } else if (has_fields(FATTR_MODE) && (changes.mode & S_ISGID) != 0) {
      add_check(id, [](const Credentials& credentials, const Permissions& permissions) {
        return is_group_member(credentials, permissions.group);
      });
    } else if (has_fields(FATTR_ATIME_NOW | FATTR_MTIME_NOW)) {
      add_check(id, [](const Credentials& credentials, const Permissions& permissions) {
        return credentials.user == permissions.user ||
               has_access(credentials, permissions, kAccessWrite);
      });
    }
  }

  // Only the rights of root depend on the type.
  static bool has_access(const Credentials& credentials, const Permissions& permissions,
                         uint8_t access_mask) {
    return check_access(credentials, permissions, FileType::kRegular, access_mask).has_value();
  }

  NodeTable& nodes;
  Credentials caller;
  std::vector<GroupId> groups;
};

}  // namespace

std::vector<GroupId> list_proven_groups(NodeTable& nodes, const char* request) {
  constexpr uint8_t kEntryChangeAccess = kAccessWrite | kAccessExecute;
  const fuse_in_header header = parse_request_header(request);
  GroupProver prover{nodes, {UserId(header.uid), GroupId(header.gid)}};
  if (prover.caller.user == kRootUser) return {};
  switch (header.opcode) {
    case FUSE_LOOKUP:
      prover.add_access_check(header.nodeid, kAccessExecute);
      break;
    case FUSE_GETXATTR:
    case FUSE_OPENDIR:
      prover.add_access_check(header.nodeid, kAccessRead);
      break;
    case FUSE_REMOVEXATTR:
    case FUSE_SETXATTR:
      prover.add_access_check(header.nodeid, kAccessWrite);
      break;
    case FUSE_RENAME:
    case FUSE_RENAME2:
      prover.add_access_check(parse_request_body<fuse_rename_in>(request).newdir,
                              kEntryChangeAccess);
      [[fallthrough]];
    case FUSE_CREATE:
    case FUSE_LINK:
    case FUSE_MKDIR:
    case FUSE_MKNOD:
    case FUSE_RMDIR:
    case FUSE_SYMLINK:
    case FUSE_UNLINK:
      prover.add_access_check(header.nodeid, kEntryChangeAccess);
      break;
    case FUSE_OPEN: {
      const client::OpenOptions options = convert_to_open_options(
          static_cast<int>(parse_request_body<fuse_open_in>(request).flags));
      prover.add_access_check(header.nodeid,
                              options.access_mask | (options.truncates ? kAccessWrite : 0));
      break;
    }
    case FUSE_SETATTR:
      prover.add_setattr_checks(header.nodeid, parse_request_body<fuse_setattr_in>(request));
      break;
    default:
      break;
  }
  return std::move(prover.groups);
}

}  // namespace reelfs::fuse
