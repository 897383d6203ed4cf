#include "protocol/permissions.h"

#include <algorithm>

namespace reelfs {

bool is_group_member(const Credentials& credentials, GroupId group) {
  return credentials.group == group || std::ranges::find(credentials.supplementary_groups, group) !=
                                           credentials.supplementary_groups.end();
}

bool has_owner_rights(const Credentials& credentials, UserId owner) {
  return credentials.user == kRootUser || credentials.user == owner;
}

Status check_access(const Credentials& credentials, const Permissions& permissions, FileType type,
                    uint8_t access_mask) {
  unsigned granted_mask = permissions.mode;
  if (credentials.user == kRootUser) {
    const bool is_executable =
        type == FileType::kDirectory || (permissions.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    granted_mask = kAccessRead | kAccessWrite | (is_executable ? kAccessExecute : 0);
  } else if (credentials.user == permissions.user) {
    granted_mask >>= 6;
  } else if (is_group_member(credentials, permissions.group)) {
    granted_mask >>= 3;
  }
  if ((access_mask & ~granted_mask & S_IRWXO) != 0) return make_error(ErrorCode::kAccessDenied);
  return {};
}

bool depends_on_groups(const Credentials& credentials, const Permissions& permissions,
                       uint8_t access_mask) {
  return !has_owner_rights(credentials, permissions.user) &&
         !is_group_member(credentials, permissions.group) &&
         ((permissions.mode ^ (permissions.mode >> 3)) & access_mask) != 0;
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
