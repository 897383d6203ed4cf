#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "chunk/chunk_store.h"
#include "chunk/garbage_query.h"
#include "chunk/maintenance_counters.h"
#include "chunk/peers.h"
#include "topology/shard_router.h"

namespace reelfs::chunk {

using ChunkList = std::vector<ChunkReference>;

// What the background tasks of a disk share. Their functions take references and callbacks that
// must stay valid until the returned task completes.
struct MaintenanceContext {
  // Returns one verdict per chunk; none for a chunk whose shard does not answer.
  Task<std::vector<std::optional<ChunkVerdict>>> query_verdicts(
      std::span<const ChunkReference> chunks, bool fences_writers) const;

  // Passes the chunks that `target` holds in `range` to `visit_page`, in pages that are not empty.
  // Stops at the first error.
  Task<Status> visit_chunks(StorageTarget target, ChunkRange range,
                            std::function<Task<Status>(ChunkList)> visit_page) const;

  ShardRouter& router;
  Peers peers;
  StorageTarget own_target;
  ChunkStore& store;
  MaintenanceOptions options;
  mutable MaintenanceCounters counters;
  // The chunks that only one of two buckets has, by the XOR of the buckets' digests. An entry never
  // becomes wrong, and serves every peer with the same difference.
  mutable std::map<Digest, ChunkList> bucket_differences;
};

}  // namespace reelfs::chunk
