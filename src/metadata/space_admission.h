#pragma once

#include <cstdint>
#include <type_traits>

#include "metadata/file/messages.h"
#include "metadata/shard_leader.h"
#include "protocol/data_operations.h"
#include "protocol/inode_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::metadata {

// Decides on a change that adds entries or data. Fails with kNoSpace unless the cluster has
// `byte_count` bytes available. If only the leader's disk is full, the error is transient, because
// the leadership or the replica is about to move.
Status check_available_space(const ShardLeader& leader, uint64_t byte_count = 1);

// The requests that check_available_space may refuse.
template <typename Request>
inline constexpr bool kNeedsSpace =
    std::is_same_v<Request, CreateRequest> || std::is_same_v<Request, LinkRequest> ||
    std::is_same_v<Request, file::CommitWriteRequest> || std::is_same_v<Request, AllocateRequest> ||
    std::is_same_v<Request, SetExtendedAttributeRequest>;

// True if only the controller's report says that the cluster is full. Space may have returned
// since.
[[nodiscard]] bool is_space_shortage_unconfirmed(const ShardLeader& leader);
// Waits until the cluster has space, or until a report from after this call would have arrived.
Task<> confirm_space_shortage(const ShardLeader& leader);

}  // namespace reelfs::metadata
