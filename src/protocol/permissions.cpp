#include "protocol/permissions.h"

#include <sys/stat.h>

#include <algorithm>

namespace reelfs {
namespace {

bool includes_rights(unsigned rights, uint8_t access_mask) {
  return (access_mask & ~rights & kAccessAll) == 0;
}

// Returns nothing if no masked entry applies to `credentials`. One entry must have all the rights.
std::optional<bool> evaluate_masked_entries(const Credentials& credentials,
                                            const Permissions& permissions, uint8_t access_mask) {
  const uint8_t mask = get_class_rights(permissions.mode).group;
  std::optional<bool> result;
  for (const AclEntry& entry : get_effective_entries(permissions)) {
    const bool is_granted = includes_rights(entry.rights & mask, access_mask);
    if (entry.tag == AclTag::kUser) {
      if (credentials.user == UserId(entry.id)) return is_granted;
    } else if (is_group_member(credentials,
                               entry.is_named() ? GroupId(entry.id) : permissions.group)) {
      if (is_granted) return true;
      result = false;
    }
  }
  return result;
}

bool is_access_granted(const Credentials& credentials, const Permissions& permissions,
                       FileType type, uint8_t access_mask) {
  const ClassRights rights = get_class_rights(permissions.mode);
  if (credentials.user == kRootUser) {
    return type == FileType::kDirectory ||
           includes_rights(kAccessRead | kAccessWrite | rights.owner | rights.group | rights.others,
                           access_mask);
  }
  if (credentials.user == permissions.user) return includes_rights(rights.owner, access_mask);
  if (const auto is_granted = evaluate_masked_entries(credentials, permissions, access_mask))
    return *is_granted;
  return includes_rights(
      is_group_member(credentials, permissions.group) ? rights.group : rights.others, access_mask);
}

}  // namespace

bool is_group_member(const Credentials& credentials, GroupId group) {
  return credentials.group == group || std::ranges::find(credentials.supplementary_groups, group) !=
                                           credentials.supplementary_groups.end();
}

bool may_keep_setgid(const Credentials& credentials, GroupId group) {
  return credentials.user == kRootUser || is_group_member(credentials, group);
}

void clear_privilege_bits(Permissions& permissions, const Credentials& credentials) {
  permissions.mode &= ~S_ISUID;
  if ((permissions.mode & S_IXGRP) != 0 || !may_keep_setgid(credentials, permissions.group)) {
    permissions.mode &= ~S_ISGID;
  }
}

bool has_owner_rights(const Credentials& credentials, UserId owner) {
  return credentials.user == kRootUser || credentials.user == owner;
}

Status check_access(const Credentials& credentials, const Permissions& permissions, FileType type,
                    uint8_t access_mask) {
  if (is_access_granted(credentials, permissions, type, access_mask)) return {};
  return make_error(ErrorCode::kAccessDenied);
}

bool depends_on_groups(const Credentials& credentials, const Permissions& permissions,
                       uint8_t access_mask) {
  if (has_owner_rights(credentials, permissions.user)) return false;
  const ClassRights rights = get_class_rights(permissions.mode);
  const std::span<const AclEntry> entries = get_effective_entries(permissions);
  if (entries.empty()) {
    return !is_group_member(credentials, permissions.group) &&
           ((rights.group ^ rights.others) & access_mask) != 0;
  }
  const std::optional<bool> result = evaluate_masked_entries(credentials, permissions, access_mask);
  if (result == true) return false;
  const bool is_granted = result.value_or(includes_rights(rights.others, access_mask));
  return std::ranges::any_of(entries, [&](const AclEntry& entry) {
    return entry.tag != AclTag::kUser &&
           includes_rights(entry.rights & rights.group, access_mask) != is_granted;
  });
}

bool is_granted_to_everyone(const Permissions& permissions, uint8_t access_mask) {
  const ClassRights rights = get_class_rights(permissions.mode);
  unsigned common_rights = rights.owner & rights.group & rights.others;
  for (const AclEntry& entry : get_effective_entries(permissions)) common_rights &= entry.rights;
  return includes_rights(common_rights, access_mask);
}

bool is_private_to_owner(const Permissions& permissions) {
  const ClassRights rights = get_class_rights(permissions.mode);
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
