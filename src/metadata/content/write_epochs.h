// The fence between the chunk collector and slow writers.
#pragma once

#include "chunk/garbage_query.h"
#include "chunk/reference_query.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"
#include "storage/view.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::file {

struct WriteEpochs {
  // New chunks are written with this epoch.
  WriteEpoch current{1};
  // A chunk of a lower epoch can never be committed. Not above `current`.
  WriteEpoch minimum{1};
};

[[nodiscard]] WriteEpochs load_write_epochs(storage::View& view);
[[nodiscard]] bool is_chunk_committable(const WriteEpochs& epochs, const chunk::ChunkId& chunk);

class ChunkClassifier {
 public:
  explicit ChunkClassifier(LeaderContext& leader) : leader_(leader) {}

  Task<Result<std::vector<chunk::ChunkVerdict>>> classify_chunks(
      chunk::FindUnreferencedChunksRequest request);
  Task<Result<chunk::UploadFence>> fence_uploads(chunk::FenceUploadsRequest request);
  // Called when a gateway asks for the current epoch, which it does while it writes chunks.
  void record_writer() { writer_time_ = get_loop().get_time(); }

 private:
  // Raises the minimum if the grace period has passed, or else starts a new epoch if `is_needed`.
  Task<Status> advance_epochs(bool is_needed);

  LeaderContext& leader_;
  // Not earlier than the time when the current epoch began.
  TimePoint supersession_time_ = get_loop().get_time();
  TimePoint writer_time_ = get_loop().get_time();
};

}  // namespace reelfs::metadata::file
