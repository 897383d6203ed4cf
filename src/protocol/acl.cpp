#include "protocol/acl.h"

#include <algorithm>
#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

namespace reelfs {
namespace {

constexpr uint32_t kUndefinedAclId = UINT32_MAX;
constexpr uint32_t kLinuxAclVersion = 2;

using LinuxAclHeader = boost::endian::little_uint32_t;

struct LinuxAclEntry {
  boost::endian::little_uint16_t tag;
  boost::endian::little_uint16_t rights;
  boost::endian::little_uint32_t id;
};

std::optional<uint8_t> find_acl_rights(const Acl& acl, AclTag tag) {
  const auto entry = std::ranges::find(acl, tag, &AclEntry::tag);
  return entry == acl.end() ? std::nullopt : std::optional(entry->rights);
}

bool is_valid_acl_entry(const AclEntry& entry) {
  return std::has_single_bit(static_cast<uint8_t>(entry.tag)) && entry.tag <= AclTag::kOthers &&
         entry.rights <= kAccessAll &&
         (entry.is_named() ? entry.id != kUndefinedAclId : entry.id == 0);
}

}  // namespace

Status check_acl(const Acl& acl) {
  using enum AclTag;
  if (acl.empty()) return {};
  if (acl.size() > kMaximumAclEntryCount) {
    return make_error(ErrorCode::kValueTooLarge, "{} ACL entries exceed the limit of {}",
                      acl.size(), kMaximumAclEntryCount);
  }
  for (size_t index = 0; index < acl.size(); ++index) {
    const auto [tag, id, rights] = acl[index];
    if (!is_valid_acl_entry(acl[index]) ||
        (index > 0 && std::pair(acl[index - 1].tag, acl[index - 1].id) >= std::pair(tag, id))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "ACL entry {} (tag={} id={} rights={}) is invalid, repeated or unsorted",
                        index, static_cast<int>(tag), id, rights);
    }
  }
  if (!find_acl_rights(acl, kOwner) || !find_acl_rights(acl, kOwningGroup) ||
      !find_acl_rights(acl, kOthers)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an ACL lacks the entry of the owner, the owning group or others");
  }
  if (std::ranges::any_of(acl, &AclEntry::is_named) && !find_acl_rights(acl, kMask))
    return make_error(ErrorCode::kInvalidArgument, "an ACL with named entries lacks a mask");
  return {};
}

Acl get_access_acl(const Permissions& permissions) {
  const ClassRights rights = get_class_rights(permissions.mode);
  const Acl& masked_entries = permissions.acls.masked_entries;
  Acl acl{{.tag = AclTag::kOwner, .rights = rights.owner}};
  acl.insert(acl.end(), masked_entries.begin(), masked_entries.end());
  acl.push_back({.tag = masked_entries.empty() ? AclTag::kOwningGroup : AclTag::kMask,
                 .rights = rights.group});
  acl.push_back({.tag = AclTag::kOthers, .rights = rights.others});
  return acl;
}

void set_access_acl(Permissions& permissions, const Acl& acl) {
  permissions.acls.masked_entries.clear();
  if (acl.empty()) return;
  // The mask, or else the owning group.
  const auto group_class = acl.end() - 2;
  permissions.acls.masked_entries.assign(acl.begin() + 1, group_class);
  permissions.mode = replace_class_rights(
      permissions.mode, {acl.front().rights, group_class->rights, acl.back().rights});
}

void inherit_default_acl(Permissions& permissions, FileType type, const Acl& default_acl) {
  const uint16_t requested_mode = permissions.mode;
  set_access_acl(permissions, default_acl);
  permissions.mode &= requested_mode;
  if (type == FileType::kDirectory) permissions.acls.default_acl = default_acl;
}

void remove_write_rights(Permissions& permissions) {
  ClassRights rights = get_class_rights(permissions.mode);
  Acl& masked_entries = permissions.acls.masked_entries;
  if (rights.group == kAccessWrite && !masked_entries.empty()) {
    // An empty mask would give the named users and groups the rights of others.
    for (AclEntry& entry : masked_entries) entry.rights = 0;
    rights.group = rights.others;
  }
  permissions.mode =
      replace_class_rights(permissions.mode, rights) & ~(S_IWUSR | S_IWGRP | S_IWOTH);
  permissions.acls.default_acl.clear();
}

uint16_t compute_base_mode(const Permissions& permissions) {
  ClassRights rights = get_class_rights(permissions.mode);
  rights.group &=
      find_acl_rights(permissions.acls.masked_entries, AclTag::kOwningGroup).value_or(kAccessAll);
  return replace_class_rights(permissions.mode, rights);
}

uint16_t compute_restrictive_mode(const Permissions& permissions) {
  ClassRights rights = get_class_rights(permissions.mode);
  const uint8_t mask = rights.group;
  for (const AclEntry& entry : get_effective_entries(permissions)) {
    // A named user may be in the owning group. A named group only adds to that group's rights.
    if (entry.tag != AclTag::kGroup) rights.group &= entry.rights;
    if (entry.is_named()) rights.others &= entry.rights & mask;
  }
  return replace_class_rights(permissions.mode, rights);
}

std::string encode_linux_acl(const Acl& acl) {
  std::string value;
  const auto append_bytes = [&value](const auto& field) {
    value.append(reinterpret_cast<const char*>(&field), sizeof(field));
  };
  append_bytes(LinuxAclHeader(kLinuxAclVersion));
  for (const AclEntry& entry : acl) {
    append_bytes(LinuxAclEntry{static_cast<uint16_t>(entry.tag), entry.rights,
                               entry.is_named() ? entry.id : kUndefinedAclId});
  }
  return value;
}

Result<Acl> decode_linux_acl(std::string_view value) {
  LinuxAclHeader version = 0;
  if (value.size() % sizeof(LinuxAclEntry) == sizeof(version))
    std::memcpy(&version, value.data(), sizeof(version));
  if (version != kLinuxAclVersion) {
    return make_error(ErrorCode::kInvalidArgument, "{} bytes are not an ACL of version {}",
                      value.size(), kLinuxAclVersion);
  }
  Acl acl;
  for (size_t offset = sizeof(version); offset < value.size(); offset += sizeof(LinuxAclEntry)) {
    LinuxAclEntry encoded{};
    std::memcpy(&encoded, &value[offset], sizeof(encoded));
    // UINT8_MAX is invalid for both fields.
    AclEntry entry{.tag = static_cast<AclTag>(std::min<uint16_t>(encoded.tag, UINT8_MAX)),
                   .rights = static_cast<uint8_t>(std::min<uint16_t>(encoded.rights, UINT8_MAX))};
    if (entry.is_named()) entry.id = encoded.id;
    acl.push_back(entry);
  }
  std::ranges::sort(acl);
  RETURN_IF_ERROR(check_acl(acl));
  return acl;
}

}  // namespace reelfs
