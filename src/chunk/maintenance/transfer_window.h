#pragma once

#include <functional>
#include <span>

#include "chunk/maintenance/throttle.h"
#include "runtime/wait_list.h"

namespace reelfs::chunk {

// Paces the chunks that a data disk receives or hands over. A hard disk takes about as long for a
// small chunk as for a large one, so the window counts chunks. Unlike a batch it does not wait for
// the slowest of many disks. It shrinks while the other disks have long queues.
class TransferWindow {
 public:
  // `throttle` counts bytes, and must outlive this object. It alone paces the metadata disk,
  // whose log must not wait.
  TransferWindow(DiskIndex disk, Throttle& throttle) : disk_(disk), throttle_(throttle) {}

  // See Throttle::process_chunks.
  Task<Status> process_chunks(std::span<const ChunkReference> chunks,
                              std::function<Task<Status>(ChunkReference)> process_chunk);

 private:
  struct Transfers {
    size_t outstanding_count = 0;
    Status status;
    WaitList progress;
  };

  Task<> run_transfer(Task<Status> transfer, Transfers& transfers);

  DiskIndex disk_;
  Throttle& throttle_;
  size_t window_size_ = 1;
};

}  // namespace reelfs::chunk
