#pragma once

#include <set>

#include "chunk/chunk_store_set.h"
#include "chunk/peers.h"

namespace reelfs::chunk {

using GroupsByDisk = std::map<DiskIndex, std::set<ChunkGroupId>>;

// Returns the groups of all `stores` for which another holder has a different digest or does not
// answer. Sends one request to each node that is not dead.
Task<GroupsByDisk> find_differing_groups(const Peers& peers, const ChunkStoreSet& stores,
                                         Duration call_timeout);

}  // namespace reelfs::chunk
