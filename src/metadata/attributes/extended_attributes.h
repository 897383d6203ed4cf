// Extended attributes in the "user." namespace, with Linux's permission rules.
#pragma once

#include <map>

#include "metadata/inode_row.h"
#include "protocol/inode_operations.h"
#include "runtime/task.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::file {

using ExtendedAttributeMap = std::map<std::string, std::string>;

// XATTR_SIZE_MAX and XATTR_LIST_MAX of Linux.
inline constexpr size_t kMaximumAttributeValueSize = 64 << 10;
inline constexpr size_t kMaximumAttributeListSize = 64 << 10;
// The limit on the names and values of one inode together.
inline constexpr size_t kMaximumAttributeBytes = 256 << 10;

Task<Result<std::string>> get_extended_attribute(ShardLeader& leader,
                                                 GetExtendedAttributeRequest request);
Task<Result<std::vector<std::string>>> list_extended_attributes(
    ShardLeader& leader, ListExtendedAttributesRequest request);
Task<Result<rpc::Empty>> set_extended_attribute(ShardLeader& leader,
                                                SetExtendedAttributeRequest request);

}  // namespace reelfs::metadata::file
