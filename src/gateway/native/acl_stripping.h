// Responses for clients before release 0.5.0, which cannot decode an ACL. See
// journal/design/acls.md.
#pragma once

#include "protocol/acl.h"
#include "protocol/capabilities.h"
#include "runtime/test_hooks.h"

namespace reelfs::gateway {

// Returns false if the remaining mode gives somebody more rights than the ACL did.
inline bool strip_acls(Permissions& permissions, FileType type) {
  const uint16_t restrictive_mode = compute_restrictive_mode(permissions);
  // A kernel opens a special file without a request.
  const bool is_checked_by_server = type == FileType::kRegular || type == FileType::kDirectory;
  const uint16_t base_mode = compute_base_mode(permissions);
  // `chmod u+x` sends the group bits back as the mask, and an empty mask disables every denial.
  const bool has_group_rights = get_class_rights(base_mode).group != 0;
  permissions.mode = is_checked_by_server && has_group_rights ? base_mode : restrictive_mode;
  permissions.acls = {};
  return permissions.mode == restrictive_mode;
}

// The client evaluates the modes that it has leased, so it gets no lease if one is too permissive.
template <typename Response>
void strip_response_acls(Response& response) {
  bool may_cache = true;
  visit_response_attributes(response, [&may_cache](Attributes& attributes) {
    Permissions permissions = get_permissions(attributes);
    may_cache &= strip_acls(permissions, attributes.type);
    set_permissions(attributes, permissions);
  });
  if constexpr (requires { response.grant; }) {
    if (!response.grant) return;
    may_cache &= strip_acls(response.grant->directory_permissions, FileType::kDirectory);
    if (may_cache || is_bug_planted("acl.previous_release_gets_lease")) return;
    response.grant.reset();
    response.descendants.clear();
    response.is_refused = true;
  }
}

}  // namespace reelfs::gateway
