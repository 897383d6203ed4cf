#pragma once

#include <optional>

#include "base/result.h"
#include "protocol/types.h"
#include "topology/cluster_map.h"

namespace reelfs::gateway {

[[nodiscard]] OpenToken issue_open_token(const ClusterMap& map, SessionId session, InodeId inode,
                                         uint8_t access_mask);
// Returns kBadHandle if `token` is present and was not issued for `inode`.
Status verify_open_token(const ClusterMap& map, InodeId inode,
                         const std::optional<OpenToken>& token);

}  // namespace reelfs::gateway
