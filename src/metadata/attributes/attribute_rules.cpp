#include "metadata/attributes/attribute_rules.h"

#include "metadata/content/content_rows.h"
#include "protocol/acl.h"

namespace reelfs::metadata::file {
namespace {

Status check_write_permission(const SetAttributesRequest& request, const InodeRow& row) {
  if (request.token && (request.token->access_mask & kAccessWrite) != 0) return {};
  return check_access(request.credentials, row.permissions, row.type, kAccessWrite);
}

Status check_size_change(const SetAttributesRequest& request, const InodeRow& row) {
  if (!request.size) return {};
  RETURN_IF_ERROR(check_regular_file(row.type));
  RETURN_IF_ERROR(check_write_permission(request, row));
  if (*request.size > kMaximumFileSize) return make_error(ErrorCode::kFileTooLarge);
  return {};
}

Status check_owner_and_mode_change(const SetAttributesRequest& request, const InodeRow& row) {
  const Credentials& credentials = request.credentials;
  if (credentials.user == kRootUser || !(request.user || request.group || request.mode)) return {};
  const Permissions& current = row.permissions;
  const GroupId new_group = request.group.value_or(current.group);
  if (credentials.user == current.user && request.user.value_or(current.user) == current.user &&
      (new_group == current.group || is_group_member(credentials, new_group))) {
    return {};
  }
  return make_error(ErrorCode::kNotPermitted);
}

Status check_acl_change(const SetAttributesRequest& request, const InodeRow& row) {
  if (!request.access_acl && !request.default_acl) return {};
  if (row.type == FileType::kSymlink)
    return make_error(ErrorCode::kNotSupported, "a symbolic link has no ACL");
  if (request.default_acl && !request.default_acl->empty() && row.type != FileType::kDirectory)
    return make_error(ErrorCode::kAccessDenied, "only a directory has a default ACL");
  if (has_owner_rights(request.credentials, row.permissions.user)) return {};
  return make_error(ErrorCode::kNotPermitted);
}

Status check_time_change(const SetAttributesRequest& request, const InodeRow& row) {
  if (!(request.access_time || request.modification_time) ||
      has_owner_rights(request.credentials, row.permissions.user)) {
    return {};
  }
  if (request.access_time.value_or(TimeUpdate()).time ||
      request.modification_time.value_or(TimeUpdate()).time) {
    return make_error(ErrorCode::kNotPermitted);
  }
  return check_write_permission(request, row);
}

}  // namespace

Status check_data_access(const Credentials& credentials, const std::optional<OpenToken>& token,
                         const Permissions& permissions, uint8_t access) {
  // To execute a file, a client must read it.
  const uint8_t sufficient_mask = access == kAccessRead ? kAccessRead | kAccessExecute : access;
  if (token) {
    if ((token->access_mask & sufficient_mask) != 0) return {};
    return make_error(ErrorCode::kBadHandle);
  }
  if (has_owner_rights(credentials, permissions.user) ||
      (access == kAccessRead &&
       check_access(credentials, permissions, FileType::kRegular, kAccessExecute))) {
    return {};
  }
  return check_access(credentials, permissions, FileType::kRegular, access);
}

void record_content_change(InodeRow& row, const Credentials& writer, const ChangeContext& context) {
  record_inode_change(row, context);
  advance_modification_time(row, context);
  if (writer.user != kRootUser) clear_privilege_bits(row.permissions, writer);
}

Status apply_attribute_changes(const SetAttributesRequest& request, const ChangeContext& context,
                               InodeRow& row) {
  RETURN_IF_ERROR(check_size_change(request, row));
  RETURN_IF_ERROR(check_owner_and_mode_change(request, row));
  RETURN_IF_ERROR(check_acl_change(request, row));
  RETURN_IF_ERROR(check_time_change(request, row));

  if (request.size) {
    record_content_change(row, request.credentials, context);
  } else {
    record_inode_change(row, context);
  }
  Permissions& permissions = row.permissions;
  // A mount's kernel sends an empty request for chown(-1, -1). It also sends one before a write
  // that clears setuid or setgid, whose caller need not be the owner.
  const bool is_empty_chown =
      !has_attribute_changes(request) && has_owner_rights(request.credentials, permissions.user);
  if ((request.user || request.group || is_empty_chown) && row.type != FileType::kDirectory) {
    clear_privilege_bits(permissions, request.credentials);
  }
  permissions.user = request.user.value_or(permissions.user);
  permissions.group = request.group.value_or(permissions.group);
  if (request.mode) permissions.mode = *request.mode & kModeMask;
  if (request.access_acl) set_access_acl(permissions, *request.access_acl);
  if (request.default_acl) permissions.acls.default_acl = *request.default_acl;
  const bool sets_mode = request.mode || (request.access_acl && !request.access_acl->empty());
  if (sets_mode && !may_keep_setgid(request.credentials, permissions.group))
    permissions.mode &= ~S_ISGID;
  if (request.access_time) row.access_time = request.access_time->time.value_or(context.now);
  if (request.modification_time && request.modification_time->time) {
    row.modification_time = *request.modification_time->time;
    row.lagging_clock_time.reset();
  } else if (request.modification_time && !request.size) {
    advance_modification_time(row, context);
  }
  return {};
}

}  // namespace reelfs::metadata::file
