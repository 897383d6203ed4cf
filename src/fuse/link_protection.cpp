#include "fuse/link_protection.h"

#include <fstream>

#include "protocol/permissions.h"

namespace reelfs::fuse {

Task<Status> check_link_protection(client::Session& session, const Credentials& credentials,
                                   InodeId inode) {
  // An unreadable setting counts as on, which is the default of Debian.
  if (credentials.user == kRootUser ||
      std::ifstream("/proc/sys/fs/protected_hardlinks").get() == '0') {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await session.get_attributes(inode));
  if (!is_safe_link_source(credentials, attributes)) co_return make_error(ErrorCode::kNotPermitted);
  co_return Status();
}

bool is_safe_link_source(const Credentials& credentials, const Attributes& attributes) {
  constexpr uint16_t kExecutableSetGroup = S_ISGID | S_IXGRP;
  const bool grants_rights = (attributes.mode & S_ISUID) != 0 ||
                             (attributes.mode & kExecutableSetGroup) == kExecutableSetGroup;
  return has_owner_rights(credentials, attributes.user) ||
         (attributes.type == FileType::kRegular && !grants_rights &&
          check_access(credentials, get_permissions(attributes), attributes.type,
                       kAccessRead | kAccessWrite));
}

}  // namespace reelfs::fuse
