// POSIX permission checks. No other code derives a right from a mode or an ACL.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <span>
#include <string_view>

#include "base/result.h"
#include "protocol/types.h"

namespace reelfs {

inline constexpr uint16_t kModeMask = 07777;
// The user and the group of a squashed root, and of an NFS caller without credentials.
inline constexpr uint32_t kAnonymousId = 65534;

struct Permissions {
  uint16_t mode = 0;
  UserId user;
  GroupId group;
  // From feature version 5.
  InodeAcls acls;

  friend bool operator==(const Permissions&, const Permissions&) = default;
};

// The access mask of each class of users.
struct ClassRights {
  uint8_t owner = 0;
  uint8_t group = 0;
  uint8_t others = 0;
};

constexpr ClassRights get_class_rights(uint16_t mode) {
  return {static_cast<uint8_t>((mode & S_IRWXU) >> 6), static_cast<uint8_t>((mode & S_IRWXG) >> 3),
          static_cast<uint8_t>(mode & S_IRWXO)};
}

constexpr uint16_t replace_class_rights(uint16_t mode, ClassRights rights) {
  return (mode & ~ACCESSPERMS) | (rights.owner << 6) | (rights.group << 3) | rights.others;
}

// Returns the masked entries that a check uses. Linux ignores an ACL whose mask is empty.
inline std::span<const AclEntry> get_effective_entries(const Permissions& permissions) {
  if ((permissions.mode & S_IRWXG) == 0) return {};
  return permissions.acls.masked_entries;
}

inline Permissions get_permissions(const Attributes& attributes) {
  return {attributes.mode, attributes.user, attributes.group, attributes.acls};
}

inline void set_permissions(Attributes& attributes, const Permissions& permissions) {
  attributes.mode = permissions.mode;
  attributes.user = permissions.user;
  attributes.group = permissions.group;
  attributes.acls = permissions.acls;
}

[[nodiscard]] bool is_group_member(const Credentials& credentials, GroupId group);
[[nodiscard]] bool may_keep_setgid(const Credentials& credentials, GroupId group);
// Without group execute permission, the setgid bit grants nothing and a group member keeps it.
void clear_privilege_bits(Permissions& permissions, const Credentials& credentials);
// True for the owner and for root.
[[nodiscard]] bool has_owner_rights(const Credentials& credentials, UserId owner);
// Returns kAccessDenied unless `credentials` have every right in `access_mask`.
Status check_access(const Credentials& credentials, const Permissions& permissions, FileType type,
                    uint8_t access_mask);
// True if check_access could give another result with more supplementary groups.
[[nodiscard]] bool depends_on_groups(const Credentials& credentials, const Permissions& permissions,
                                     uint8_t access_mask);
// True only if check_access succeeds for any credentials.
[[nodiscard]] bool is_granted_to_everyone(const Permissions& permissions, uint8_t access_mask);
// True if check_access grants nothing except to the owner and to root.
[[nodiscard]] bool is_private_to_owner(const Permissions& permissions);
// True if squash_root changes `credentials`.
[[nodiscard]] bool is_affected_by_squashing(const Credentials& credentials);
// Replaces user and group 0 by kAnonymousId.
void squash_root(Credentials& credentials);
// Accepts any 1 to 255 bytes without '/' and NUL, other than "." and "..".
Status check_name(std::string_view name);

}  // namespace reelfs
