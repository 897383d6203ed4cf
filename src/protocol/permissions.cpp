#include "protocol/permissions.h"

#include <algorithm>

namespace reelfs {
namespace {

// The access mask of each class of users.
struct ClassRights {
  unsigned owner = 0;
  unsigned group = 0;
  unsigned others = 0;
};

ClassRights get_class_rights(const Permissions& permissions) {
  const unsigned mode = permissions.mode;
  return {(mode & S_IRWXU) >> 6, (mode & S_IRWXG) >> 3, mode & S_IRWXO};
}

}  // namespace

bool is_group_member(const Credentials& credentials, GroupId group) {
  return credentials.group == group || std::ranges::find(credentials.supplementary_groups, group) !=
                                           credentials.supplementary_groups.end();
}

bool has_owner_rights(const Credentials& credentials, UserId owner) {
  return credentials.user == kRootUser || credentials.user == owner;
}

Status check_access(const Credentials& credentials, const Permissions& permissions, FileType type,
                    uint8_t access_mask) {
  const ClassRights rights = get_class_rights(permissions);
  unsigned granted_mask = rights.others;
  if (credentials.user == kRootUser) {
    granted_mask = kAccessRead | kAccessWrite | rights.owner | rights.group | rights.others;
    if (type == FileType::kDirectory) granted_mask |= kAccessExecute;
  } else if (credentials.user == permissions.user) {
    granted_mask = rights.owner;
  } else if (is_group_member(credentials, permissions.group)) {
    granted_mask = rights.group;
  }
  if ((access_mask & ~granted_mask & S_IRWXO) != 0) return make_error(ErrorCode::kAccessDenied);
  return {};
}

bool depends_on_groups(const Credentials& credentials, const Permissions& permissions,
                       uint8_t access_mask) {
  const ClassRights rights = get_class_rights(permissions);
  return !has_owner_rights(credentials, permissions.user) &&
         !is_group_member(credentials, permissions.group) &&
         ((rights.group ^ rights.others) & access_mask) != 0;
}

bool is_granted_to_everyone(const Permissions& permissions, uint8_t access_mask) {
  const ClassRights rights = get_class_rights(permissions);
  return (rights.owner & rights.group & rights.others & access_mask) == access_mask;
}

bool is_private_to_owner(const Permissions& permissions) {
  const ClassRights rights = get_class_rights(permissions);
  return (rights.group | rights.others) == 0;
}

bool is_affected_by_squashing(const Credentials& credentials) {
  return credentials.user == kRootUser || is_group_member(credentials, GroupId());
}

void squash_root(Credentials& credentials) {
  if (credentials.user == kRootUser) credentials.user = UserId(kAnonymousId);
  if (credentials.group == GroupId()) credentials.group = GroupId(kAnonymousId);
  std::ranges::replace(credentials.supplementary_groups, GroupId(), GroupId(kAnonymousId));
}

Status check_name(std::string_view name) {
  if (name.size() > kMaximumNameLength) return make_error(ErrorCode::kNameTooLong);
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a name is empty, '.' or '..', or has '/' or NUL");
  }
  return {};
}

}  // namespace reelfs
