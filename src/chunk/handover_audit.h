// Proves successors complete by the metadata, where a comparison of the disks cannot.
#pragma once

#include <memory>
#include <set>

#include "topology/shard_router.h"

namespace reelfs::chunk {

// Returns when every write that began before this call is committed, or can never be. An audit sees
// only committed chunks, so this precedes it. Does nothing below feature version 5.
Task<Status> fence_uploads(ShardRouter& router, std::shared_ptr<const ClusterMap> map);

// Scans the blocks of every shard, and returns those of `handovers` whose successor has every chunk
// that a file or a snapshot refers to. Returns none if a shard does not answer.
Task<std::set<Handover>> audit_handovers(ShardRouter& router, std::shared_ptr<const ClusterMap> map,
                                         std::set<Handover> handovers);

}  // namespace reelfs::chunk
