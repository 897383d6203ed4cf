// Linearizable reads that can grant lease keys.
#pragma once

#include "metadata/messages.h"

namespace reelfs::metadata {

class ShardLeader;

// Returns the claims that conflict with every intent that may change `entry` or its partition.
[[nodiscard]] LockClaims make_entry_read_claims(const HashedName& entry);

Task<Result<EntryDetails>> read_entry(ShardLeader& leader, ReadEntryRequest request);
Task<Result<PartitionPage>> list_partition(ShardLeader& leader, ListPartitionRequest request);
Task<Result<LeasedAttributes>> lease_inode(ShardLeader& leader, LeaseInodeRequest request);
Task<Result<GrantOutcome>> lease_subtree(ShardLeader& leader, LeaseSubtreeRequest request);

}  // namespace reelfs::metadata
