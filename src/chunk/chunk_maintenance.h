#pragma once

#include <memory>

#include "chunk/chunk_store.h"
#include "chunk/maintenance_counters.h"
#include "chunk/options.h"
#include "topology/shard_router.h"

namespace reelfs::chunk {

// The background work of a node: repair, scrubbing, garbage collection and compaction. Construct it
// on the event loop of the first data lane, with that lane's router. The constructor registers the
// handlers and starts the tasks.
class ChunkMaintenance {
 public:
  ChunkMaintenance(ShardRouter& router, const ClusterMapHolder& map_holder, NodeId own_node,
                   ChunkStore& store, const MaintenanceOptions& options = {});
  ~ChunkMaintenance();

  [[nodiscard]] MaintenanceCounters get_counters() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace reelfs::chunk
