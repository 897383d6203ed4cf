#pragma once

#include <absl/container/flat_hash_map.h>

#include "chunk/chunk_client.h"
#include "metadata/directory_router.h"
#include "metadata/inode_allocator.h"
#include "metadata/options.h"
#include "metadata/transaction/ancestor_validator.h"
#include "topology/map_lease.h"

namespace reelfs::metadata {

// The last known parent of each directory. A hint, which transactions validate.
using ParentCache = absl::flat_hash_map<InodeId, ParentPointer>;

// What the shard leaders of one lane share. It outlives their terms.
struct LaneResources {
  ShardRouter& router;
  DirectoryRouter& directory_router;
  chunk::ChunkClient& chunk_client;
  Options options;
  ParentCache parent_cache;
  AncestorValidator ancestor_validator{router};
  InodeRanges remote_inode_ranges;
  // Must be valid when the retention of the trash permits a deletion.
  MapLease map_lease{router};
};

}  // namespace reelfs::metadata
