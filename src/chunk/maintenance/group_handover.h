#pragma once

#include "chunk/maintenance/context.h"
#include "chunk/maintenance/transfer_window.h"

namespace reelfs::chunk {

// Deletes the local chunks of a group that this disk has left, each after every member has
// acknowledged it or verified its own copy. For a fragment that is the member with its index. While
// the map lists the disk as leaving, it keeps everything, and its successor pulls.
class GroupHandover {
 public:
  explicit GroupHandover(const MaintenanceContext& context)
      : context_(context), throttle_(context.options.repair_bytes_per_second) {}

  Task<> hand_over_forever();

 private:
  // Returns false if chunks of such groups remain.
  Task<bool> hand_over_groups();
  Task<Status> hand_over_page(ChunkList chunks);
  Task<Status> hand_over_chunk(ChunkReference chunk);
  Task<Status> ensure_copy(StorageTarget member, ChunkReference chunk, const ChunkGroupInfo& group,
                           bool may_write);

  const MaintenanceContext& context_;
  Throttle throttle_;
  TransferWindow window_{context_.own_target.disk, throttle_};
};

}  // namespace reelfs::chunk
