#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "chunk/messages.h"
#include "chunk/options.h"
#include "chunk/store/segment_format.h"
#include "chunk/store/write_back_limiter.h"
#include "runtime/process.h"
#include "runtime/task.h"
#include "storage/key_value_store.h"

namespace reelfs::chunk {

// The chunk copies of one node: segment files in the directory "chunks" of the data disk, and an
// index in a key-value store. Every method may be called from any event loop of the process.
class ChunkStore {
 public:
  // Recovers the store; this blocks. `index_store` may be shared: the index uses only keys that
  // start with the byte 0xfc.
  static Result<std::unique_ptr<ChunkStore>> open_store(Process& process,
                                                        storage::KeyValueStore& index_store,
                                                        const StoreOptions& options = {},
                                                        LogEntryCounter count_log_entries = {});
  ~ChunkStore();

  // Stores `data` durably, in place of an existing copy. Fails with kNoSpace rather than use the
  // reserve, and with kUnavailable if the backlog is full.
  Task<Status> write_chunk(ChunkReference chunk, Bytes data);
  // Verifies the checksums of the blocks that it reads. Fails with kNotFound or kCorruptData.
  Task<Result<Bytes>> read_chunk(ChunkReference chunk, uint32_t offset, uint32_t length);
  Task<CopyState> verify_chunk(ChunkReference chunk);
  // A crash can undo a deletion until the next reclaim_segments.
  Task<Status> delete_chunks(std::vector<ChunkReference> chunks);

  Task<Result<std::vector<ChunkReference>>> list_chunks(ChunkRange range, size_t limit);
  // Returns those of `chunks` that are not in the index.
  Task<Result<std::vector<ChunkReference>>> find_missing_chunks(std::vector<ChunkReference> chunks);
  // Returns the groups that have chunks here, in order.
  [[nodiscard]] std::vector<ChunkGroupId> list_groups();
  [[nodiscard]] uint64_t get_group_byte_count(ChunkGroupId group);
  [[nodiscard]] Digest get_group_digest(ChunkGroupId group);
  [[nodiscard]] BucketDigests get_bucket_digests(ChunkGroupId group);
  // Return the chunks that were written, or that could not be read, since the last call. The lists
  // are bounded and may be incomplete.
  std::vector<ChunkReference> take_new_chunks();
  std::vector<ChunkReference> take_damaged_chunks();

  // The disk figures are those of the last write or reclaim_segments.
  [[nodiscard]] ChunkUsage get_usage();
  [[nodiscard]] uint64_t get_available_bytes();
  // The number of write_chunk calls so far.
  [[nodiscard]] uint64_t get_write_count();

  // Removes the segments without live chunks, and flushes the index if a checkpoint is due. Returns
  // the segments that are worth compacting, the sparsest first.
  Task<Result<std::vector<SegmentId>>> reclaim_segments();
  // Returns the fewest sealed segments that have the newest `chunk_count` chunks, the newest first.
  [[nodiscard]] std::vector<SegmentId> list_newest_segments(uint64_t chunk_count);
  // Returns the live chunks of a sealed segment.
  Task<Result<std::vector<ChunkReference>>> list_segment_chunks(SegmentId segment);
  // Moves a chunk to the end of an open segment, unless it is deleted meanwhile.
  Task<Status> relocate_chunk(ChunkReference chunk);

 private:
  struct Components;
  explicit ChunkStore(std::unique_ptr<Components> components);

  std::unique_ptr<Components> components_;
};

}  // namespace reelfs::chunk
