#include "gateway/access/authorization.h"

#include <algorithm>

namespace reelfs::gateway {
namespace {

Credentials apply_export_rules(Credentials credentials, const ResolvedGroups& resolved,
                               const ExportRules& rules) {
  const auto& groups = rules.squashes_root ? resolved.squashed_groups : resolved.groups;
  if (rules.resolves_groups && groups) credentials.supplementary_groups = *groups;
  if (rules.squashes_root) squash_root(credentials);
  return credentials;
}

}  // namespace

void Authorization::add_grants(std::span<const ExportGrant> grants) {
  for (const ExportGrant& grant : grants) {
    if (std::ranges::count(grants_, grant) == 0) grants_.push_back(grant);
  }
}

void Authorization::restrict_grants(const ExportRules& rules) {
  for (ExportGrant& grant : grants_) restrict_rules(grant.rules, rules);
}

bool Authorization::has_root(InodeId export_root) const {
  return std::ranges::count(grants_, export_root, &ExportGrant::root) > 0;
}

bool Authorization::has_rights(ExportRights rights) const {
  return std::ranges::any_of(grants_, [rights](const ExportGrant& grant) {
    return !(rights.allows_changes && grant.rules.is_read_only) &&
           !(rights.allows_root && grant.rules.squashes_root);
  });
}

ExportGrant Authorization::select_grant(bool is_change) const {
  if (is_empty()) return {};
  return std::ranges::min(grants_, {}, [is_change](const ExportGrant& grant) {
    return std::tuple(is_change && grant.rules.is_read_only, grant.rules.squashes_root,
                      !grant.rules.resolves_groups);
  });
}

Status Authorization::check_writable(InodeId inode) const {
  if (has_rights({.allows_changes = true}) && !is_snapshot_inode(inode)) return {};
  return make_error(ErrorCode::kReadOnly);
}

Credentials Authorization::map_credentials(Credentials credentials, const ResolvedGroups& groups,
                                           bool is_change) const {
  return apply_export_rules(std::move(credentials), groups, select_grant(is_change).rules);
}

Status Authorization::check_access(const Credentials& credentials, const ResolvedGroups& groups,
                                   const Attributes& attributes, uint8_t access_mask) const {
  const bool is_change = (access_mask & kAccessWrite) != 0;
  if (is_change) RETURN_IF_ERROR(check_writable(attributes.inode));
  return reelfs::check_access(map_credentials(credentials, groups, is_change),
                              get_permissions(attributes), attributes.type, access_mask);
}

void ExportSet::add_export(const ExportGrant& grant) {
  grants_.push_back(grant);
  restrict_rules(strictest_rules_, grant.rules);
  available_rights_.allows_changes |= !grant.rules.is_read_only;
  available_rights_.allows_root |= !grant.rules.squashes_root;
}

ExportRights ExportSet::limit_rights(ExportRights rights) const {
  return {rights.allows_changes && available_rights_.allows_changes,
          rights.allows_root && available_rights_.allows_root};
}

ExportRootList ExportSet::list_roots() const {
  ExportRootList roots(refused_roots_.begin(), refused_roots_.end());
  for (const ExportGrant& grant : grants_) roots.push_back(grant.root);
  return roots;
}

bool ExportSet::is_export_root(InodeId directory) const {
  return find_rules(directory) != nullptr || std::ranges::binary_search(refused_roots_, directory);
}

const ExportRules* ExportSet::find_rules(InodeId export_root) const {
  const auto* const grant = std::ranges::lower_bound(grants_, export_root, {}, &ExportGrant::root);
  return grant != grants_.end() && grant->root == export_root ? &grant->rules : nullptr;
}

Authorization ExportSet::authorize_root(InodeId export_root) const {
  const ExportRules* const rules = find_rules(export_root);
  return rules == nullptr ? Authorization() : Authorization({export_root, *rules});
}

}  // namespace reelfs::gateway
