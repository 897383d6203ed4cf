// The extended attributes in which Linux shows the ACLs of a source.
#pragma once

#include <string_view>

#include "protocol/permissions.h"

namespace reelfs::transfer {

[[nodiscard]] bool is_acl_attribute(std::string_view name);
// Fails if no POSIX ACL is equivalent. May wait for a name service.
Status apply_acl(std::string_view name, std::string_view value, FileType type,
                 Permissions& permissions);

}  // namespace reelfs::transfer
