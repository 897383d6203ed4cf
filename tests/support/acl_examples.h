#pragma once

#include <absl/strings/str_split.h>

#include <random>

#include "protocol/acl.h"

namespace reelfs {

// `text` has the form "u::7,u:1001:0,g::5,m::5,o::4".
inline Acl parse_acl(const std::string& text) {
  Acl acl;
  for (const absl::string_view entry : absl::StrSplit(text, ',')) {
    const std::vector<std::string> fields = absl::StrSplit(entry, ':');
    const bool is_named = !fields[1].empty();
    AclTag tag = fields[0] == "m" ? AclTag::kMask : AclTag::kOthers;
    if (fields[0] == "u") tag = is_named ? AclTag::kUser : AclTag::kOwner;
    if (fields[0] == "g") tag = is_named ? AclTag::kGroup : AclTag::kOwningGroup;
    acl.push_back({tag, is_named ? static_cast<uint32_t>(std::stoul(fields[1])) : 0,
                   static_cast<uint8_t>(std::stoul(fields[2]))});
  }
  return acl;
}

// Returns a valid ACL with `entry_count` entries, whose ids have the longest encoding.
inline Acl make_large_acl(size_t entry_count) {
  Acl acl = parse_acl("u::7,g::5,m::7,o::5");
  for (uint32_t id = 1U << 31; acl.size() < entry_count; ++id)
    acl.insert(acl.end() - 2, {AclTag::kGroup, id, kAccessAll});
  return acl;
}

// The owner is user 1 in group 1. Users and groups 1 to 3 may have entries.
inline Permissions generate_permissions(std::mt19937_64& random) {
  Acl acl = parse_acl("u::0,u:1:0,u:2:0,u:3:0,g::0,g:1:0,g:2:0,g:3:0,m::0,o::0");
  std::erase_if(acl, [&](const AclEntry& entry) { return entry.is_named() && random() % 2 == 0; });
  for (AclEntry& entry : acl) entry.rights = random() % 3 == 0 ? kAccessAll : random() % 8;
  Permissions permissions{.user = UserId(1), .group = GroupId(1)};
  set_access_acl(permissions, acl);
  return permissions;
}

// Users 1 to 4, each with every subset of groups 1 to 3.
inline std::vector<Credentials> list_acl_test_credentials() {
  std::vector<Credentials> list;
  for (uint32_t index = 0; index < 32; ++index) {
    Credentials& credentials = list.emplace_back(UserId(1 + (index / 8)), GroupId(9));
    for (uint32_t bit = 0; bit < 3; ++bit) {
      if ((index >> bit & 1) != 0) credentials.supplementary_groups.emplace_back(bit + 1);
    }
  }
  return list;
}

}  // namespace reelfs
