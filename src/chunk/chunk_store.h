#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "chunk/messages.h"
#include "chunk/options.h"
#include "chunk/store/scrub_log.h"
#include "chunk/store/segment_reclaimer.h"
#include "chunk/store/write_back_limiter.h"
#include "runtime/process.h"
#include "runtime/task.h"
#include "storage/key_value_store.h"

namespace reelfs::chunk {

// The chunk copies of one disk: segment files in its directory "chunks", and an
// index in a key-value store. Every method may be called from any event loop of the process.
class ChunkStore {
 public:
  // Recovers the store; this blocks. `index_store` may be shared: the index uses only keys that
  // start with the byte 0xfc.
  static Result<std::unique_ptr<ChunkStore>> open_store(Process& process,
                                                        storage::KeyValueStore& index_store,
                                                        const StoreOptions& options = {},
                                                        LogEntryCounter count_log_entries = {});
  // The same for a data disk, whose index may be missing, or older or newer than the disk.
  static Result<std::unique_ptr<ChunkStore>> open_data_disk_store(
      Process& process, Disk& disk, storage::KeyValueStore& index_store,
      const StoreOptions& options);
  ~ChunkStore();

  // Closes the segment files for good; this blocks. Requires that `index_store` refuses writes.
  void close_files();
  // True after a failed fdatasync. The store then refuses writes until it is opened again.
  [[nodiscard]] bool has_failed();

  // Stores `data` durably, in place of an existing copy. Fails with kNoSpace rather than use the
  // reserve, and with kUnavailable if the backlog is full.
  Task<Status> write_chunk(ChunkReference chunk, Bytes data,
                           std::optional<ChunkLabel> label = std::nullopt);
  // The same, but get_write_count omits it, and `purpose` may allow a part of the reserve.
  Task<Status> write_restored_chunk(ChunkReference chunk, Bytes data, WritePurpose purpose,
                                    std::optional<ChunkLabel> label = std::nullopt);
  [[nodiscard]] WriteProgress get_write_progress(const ChunkReference& chunk);
  // Verifies the checksums of the blocks that it reads. Fails with kNotFound or kCorruptData.
  Task<Result<Bytes>> read_chunk(ChunkReference chunk, uint32_t offset, uint32_t length);
  // See ChunkIndex for both.
  Task<Result<std::optional<ChunkLabel>>> find_label(ChunkReference chunk);
  Task<Result<std::vector<LabelledChunk>>> find_labelled_chunks(std::vector<FileWindow> windows);
  // Reads from the device, and not from the page cache.
  Task<CopyState> verify_chunk(ChunkReference chunk);
  // Compares the size of every segment file with the index; see SegmentChecker.
  Task<> check_segment_files();
  // Returns, for each of `chunks`, whether it is indexed in a segment that is not suspect.
  Task<std::vector<bool>> check_chunks_in_index(std::vector<ChunkReference> chunks);
  // Returns those of `chunks` that existed. A crash can undo this until the next reclaim_segments.
  Task<Result<std::vector<ChunkReference>>> delete_chunks(std::vector<ChunkReference> chunks);
  // True while a call of delete_chunks for `chunk` is in progress, although a read may succeed.
  [[nodiscard]] bool is_deletion_pending(const ChunkReference& chunk);
  Task<Result<UndeletedChunks>> find_undeleted_chunks(std::vector<ChunkReference> chunks);

  Task<Result<std::vector<ChunkReference>>> list_chunks(ChunkRange range, size_t limit);
  // Fails with kOutOfRange if the bucket has kMaximumListLength chunks.
  Task<Result<std::vector<ChunkReference>>> list_bucket(ChunkGroupId group, BucketIndex bucket);
  // Returns those of `chunks` that are not in the index.
  Task<Result<std::vector<ChunkReference>>> find_missing_chunks(std::vector<ChunkReference> chunks);
  // Returns the groups that have chunks here, in order.
  [[nodiscard]] std::vector<ChunkGroupId> list_groups();
  [[nodiscard]] uint64_t get_group_byte_count(ChunkGroupId group);
  [[nodiscard]] Digest get_group_digest(ChunkGroupId group);
  [[nodiscard]] BucketDigests get_bucket_digests(ChunkGroupId group);
  // Returns the chunks that were written or relocated since the last call.
  ChunksBySegment take_new_chunks();
  // Returns the sealed or removed segments that were not passed to mark_segments_checked, also
  // before a restart. take_new_chunks has their chunks, or has returned them.
  [[nodiscard]] std::set<SegmentId> list_unchecked_segments();
  // A crash that undoes an earlier deletion undoes this too.
  Task<Status> mark_segments_checked(std::vector<SegmentId> segments);
  // As above. See ChunkIndex for this and the next three.
  Task<Status> store_recheck_progress(RecheckProgress progress, size_t checked_chunk_count);
  [[nodiscard]] std::optional<RecheckProgress> get_recheck_progress();
  [[nodiscard]] SegmentRange get_segment_range();
  [[nodiscard]] std::optional<SegmentId> find_first_segment(SegmentRange range);
  [[nodiscard]] ScrubLog& get_scrub_log();
  Task<Status> store_scrub_log();
  // Returns the chunks that could not be read since the last call. If there are too many, their
  // segments become unverified in the scrub log.
  std::vector<ChunkReference> take_damaged_chunks();

  // The disk figures are those of the last write, reclaim_segments or refresh_usage.
  [[nodiscard]] ChunkUsage get_usage();
  // True if the disk may have chunks that the index lacks, because recovery could not read them.
  [[nodiscard]] bool has_unread_range();
  [[nodiscard]] uint64_t get_available_bytes();
  [[nodiscard]] DiskMonitor& get_disk_monitor();
  Task<Status> refresh_usage();
  // The number of write_chunk calls so far.
  [[nodiscard]] uint64_t get_write_count();
  // The same for read_chunk and verify_chunk.
  [[nodiscard]] uint64_t get_read_count();
  // The number of reads of chunks for which the device has returned an error.
  [[nodiscard]] uint64_t get_read_error_count();

  // Removes the segments without live chunks, and flushes the index if a checkpoint is due. Returns
  // the segments that are worth compacting, the sparsest first.
  Task<Result<std::vector<SegmentId>>> reclaim_segments();
  // Returns the live chunks of a segment, in the order of their offsets.
  Task<Result<std::vector<ChunkReference>>> list_segment_chunks(SegmentId segment);
  // Moves a chunk to the end of an open segment, unless it is deleted meanwhile. A damaged copy
  // stays where it is, fails with kCorruptData and is reported by take_damaged_chunks.
  Task<Status> relocate_chunk(ChunkReference chunk);
  // Frees the deleted and relocated chunks of a sealed segment that are larger than one block, or
  // precede the first batch with a live chunk.
  Task<Status> punch_unused_ranges(SegmentId segment);

 private:
  struct Components;
  explicit ChunkStore(std::unique_ptr<Components> components);

  std::unique_ptr<Components> components_;
};

}  // namespace reelfs::chunk
