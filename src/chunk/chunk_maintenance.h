#pragma once

#include <memory>

#include "chunk/chunk_store_set.h"
#include "chunk/maintenance_counters.h"
#include "chunk/options.h"
#include "topology/shard_router.h"

namespace reelfs::chunk {

// The background work of each disk: repair, scrubbing, garbage collection and compaction. Construct
// it on the event loop of the first data lane, with that lane's router. The constructor registers
// the handlers and starts the tasks.
class ChunkMaintenance {
 public:
  ChunkMaintenance(ShardRouter& router, const ClusterMapHolder& map_holder, NodeId own_node,
                   const ChunkStoreSet& stores, const MaintenanceOptions& options = {});
  ~ChunkMaintenance();

  // The sums over all disks.
  [[nodiscard]] MaintenanceCounters get_counters() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace reelfs::chunk
