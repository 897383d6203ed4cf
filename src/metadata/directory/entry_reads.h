// Linearizable reads of the entries of a partition.
#pragma once

#include "metadata/messages.h"

namespace reelfs::metadata {

// Returns the claims that conflict with every intent that may change `entry` or its partition.
[[nodiscard]] LockClaims make_entry_read_claims(const HashedName& entry);

Task<Result<EntryDetails>> read_entry(ShardLeader& leader, ReadEntryRequest request);
Task<Result<PartitionPage>> list_partition(ShardLeader& leader, ListPartitionRequest request);

}  // namespace reelfs::metadata
