#include "transfer/source_acls.h"

#include <linux/xattr.h>
#include <sys/stat.h>

#include "nfs/acl_translation.h"
#include "nfs/owner_names.h"
#include "nfs/wire/xdr.h"
#include "protocol/acl.h"

namespace reelfs::transfer {
namespace {

constexpr std::string_view kNfsAclName = "system.nfs4_acl";

Result<nfs::PosixAcls> translate_nfs_acl(std::string_view value, FileType type) {
  nfs::XdrDecoder decoder(value);
  auto aces = decoder.read_value<std::vector<nfs::Ace>>();
  if (!decoder.is_valid()) return make_error(ErrorCode::kInvalidArgument, "it is malformed");
  for (nfs::Ace& ace : aces) {
    if (!nfs::has_named_principal(ace)) continue;
    const nfs::OwnerKind kind = (ace.flags & nfs::Ace::kIdentifiesGroup) != 0
                                    ? nfs::OwnerKind::kGroup
                                    : nfs::OwnerKind::kUser;
    const auto id = nfs::resolve_owner_name(nfs::look_up_system_owner, kind, ace.principal);
    if (!id)
      return make_error(ErrorCode::kNotFound, "this machine has no id for {}", ace.principal);
    ace.principal = std::to_string(*id);
  }
  Result<nfs::PosixAcls> acls = nfs::convert_to_posix_acls(aces, type);
  if (!acls) return make_error(ErrorCode::kNotSupported, "no POSIX ACL is equivalent");
  return acls;
}

}  // namespace

bool is_acl_attribute(std::string_view name) {
  return name == XATTR_NAME_POSIX_ACL_ACCESS || name == XATTR_NAME_POSIX_ACL_DEFAULT ||
         name == kNfsAclName;
}

Status apply_acl(std::string_view name, std::string_view value, FileType type,
                 Permissions& permissions) {
  if (name == kNfsAclName) {
    ASSIGN_OR_RETURN(nfs::PosixAcls acls, translate_nfs_acl(value, type));
    const uint16_t source_mask = permissions.mode & S_IRWXG;
    set_access_acl(permissions, acls.access_acl);
    // An NFSv4 ACL has only the effective rights, so a wider mask is known from the mode alone.
    if (!permissions.acls.masked_entries.empty() &&
        (permissions.mode & S_IRWXG & ~source_mask) == 0)
      permissions.mode |= source_mask;
    permissions.acls.default_acl = std::move(acls.default_acl);
    return {};
  }
  ASSIGN_OR_RETURN(Acl acl, decode_linux_acl(value));
  if (name == XATTR_NAME_POSIX_ACL_ACCESS) {
    set_access_acl(permissions, acl);
  } else {
    permissions.acls.default_acl = std::move(acl);
  }
  return {};
}

}  // namespace reelfs::transfer
