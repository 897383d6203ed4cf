#pragma once

#include "chunk/maintenance/context.h"
#include "chunk/maintenance/throttle.h"

namespace reelfs::chunk {

// Deletes the local chunks of a group that this node has left, each after every member has
// acknowledged it or verified its own copy.
class GroupHandover {
 public:
  explicit GroupHandover(const MaintenanceContext& context)
      : context_(context), throttle_(context.options.repair_bytes_per_second) {}

  // Returns false if chunks of such groups remain.
  Task<bool> hand_over_groups();

 private:
  Task<Status> hand_over_page(ChunkList chunks);
  Task<Status> hand_over_chunk(ChunkReference chunk);
  Task<Status> ensure_copy(StorageTarget member, ChunkReference chunk, const ChunkGroupInfo& group);

  const MaintenanceContext& context_;
  Throttle throttle_;
};

}  // namespace reelfs::chunk
