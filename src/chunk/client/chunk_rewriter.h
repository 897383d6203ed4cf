#pragma once

#include "chunk/client/chunk_reader.h"
#include "chunk/client/chunk_writer.h"
#include "chunk/rewrite_request.h"

namespace reelfs::chunk {

// Serves RewriteChunksRequest, one at a time. Each is followed by a pause as long as it took, so
// the rate follows the speed and the load of the disks and the network.
class ChunkRewriter {
 public:
  ChunkRewriter(ChunkReader& reader, ChunkWriter& writer) : reader_(reader), writer_(writer) {}

  Task<Result<std::vector<ChunkReference>>> rewrite_chunks(RewriteChunksRequest request);
  [[nodiscard]] uint64_t get_rewritten_bytes() const { return rewritten_bytes_; }

 private:
  Task<Result<std::vector<ChunkReference>>> copy_slices(const RewriteChunksRequest& request,
                                                        ChunkWriter::Redundancy redundancy);

  ChunkReader& reader_;
  ChunkWriter& writer_;
  uint64_t rewritten_bytes_ = 0;
  Semaphore mutex_{1};
  TimePoint next_start_time_ = TimePoint::min();
};

}  // namespace reelfs::chunk
