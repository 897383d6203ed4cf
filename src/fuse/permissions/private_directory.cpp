#include "fuse/permissions/private_directory.h"

#include <algorithm>

namespace reelfs::fuse {
namespace {

bool do_all_rights_include_search(const Permissions& permissions) {
  const auto is_empty_or_has_search = [](uint8_t rights) {
    return rights == 0 || (rights & kAccessExecute) != 0;
  };
  const ClassRights rights = get_class_rights(permissions.mode);
  // The owner may always change the mode.
  return (rights.owner & kAccessExecute) != 0 && is_empty_or_has_search(rights.group) &&
         is_empty_or_has_search(rights.others) &&
         std::ranges::all_of(get_effective_entries(permissions), [&](const AclEntry& entry) {
           return is_empty_or_has_search(entry.rights & rights.group);
         });
}

}  // namespace

bool is_private_directory(const Permissions& permissions) {
  return !is_granted_to_everyone(permissions, kAccessExecute);
}

bool continues_private_parent(const Permissions& directory, const Permissions& parent) {
  return (directory.mode & ACCESSPERMS) == (parent.mode & ACCESSPERMS) &&
         directory.user == parent.user && directory.group == parent.group &&
         directory.acls.masked_entries == parent.acls.masked_entries &&
         is_private_directory(directory) && do_all_rights_include_search(directory);
}

// The kernel reads no ACL for the owner, or if the mode gives the group no right.
bool do_acl_reads_show_searches(const Permissions& permissions, bool may_squash_root) {
  const ClassRights rights = get_class_rights(permissions.mode);
  return permissions.acls.masked_entries.empty() && rights.group != 0 &&
         (rights.owner & kAccessExecute) != 0 &&
         (permissions.user != kRootUser || !may_squash_root);
}

bool does_search_depend_on_root_group(const Permissions& permissions) {
  if (!is_private_directory(permissions)) return false;
  return permissions.group == GroupId() ||
         std::ranges::any_of(get_effective_entries(permissions), [](const AclEntry& entry) {
           return entry.is_named() && entry.tag != AclTag::kUser && entry.id == 0;
         });
}

}  // namespace reelfs::fuse
