#pragma once

#include <cstdint>
#include <type_traits>

#include "metadata/file/messages.h"
#include "metadata/leader_context.h"
#include "protocol/data_operations.h"
#include "protocol/inode_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::metadata {

// Decides on a change that adds entries or data. Fails with kNoSpace unless the cluster has
// `byte_count` bytes available. If only the leader's disk is full, the error is transient, because
// the leadership or the replica is about to move. It is also transient while the controller's
// summary of the available bytes is overdue.
Status check_available_space(const LeaderContext& leader, uint64_t byte_count = 1);

// The same for a change of the row `key`, which adds data only if a snapshot keeps its value.
Status check_space_for_history(const LeaderContext& leader, storage::View& view, const Key& key);
// The same for a change that leaves `remaining_bytes` of the row `key`. Those are written again,
// and only a later compaction frees the old value.
Status check_space_for_rewrite(const LeaderContext& leader, storage::View& view, const Key& key,
                               uint64_t remaining_bytes);

// The requests that check_available_space may refuse.
template <typename Request>
inline constexpr bool kNeedsSpace =
    std::is_same_v<Request, CreateRequest> || std::is_same_v<Request, LinkRequest> ||
    std::is_same_v<Request, file::CommitWriteRequest> || std::is_same_v<Request, AllocateRequest> ||
    std::is_same_v<Request, SetExtendedAttributeRequest>;

// True if the latest measurements show no space. Space may have returned since.
[[nodiscard]] bool has_space_shortage(const LeaderContext& leader);
// Waits until has_space_shortage is false, or is based on measurements from after this call.
Task<> confirm_space_shortage(const LeaderContext& leader);

}  // namespace reelfs::metadata
