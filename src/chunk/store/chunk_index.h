#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "chunk/messages.h"
#include "chunk/store/index_keys.h"
#include "chunk/store/segment_format.h"
#include "storage/key_value_store.h"

namespace reelfs::chunk {

struct SegmentSummary {
  // The batches before this offset are indexed.
  uint64_t size = 0;
  // Includes an allowance for each chunk's share of the headers.
  uint64_t live_bytes = 0;
  uint64_t chunk_count = 0;
  // A sealed segment gets no further batches.
  bool is_sealed = false;
  // The size of the deleted fragments, which become holes.
  uint64_t hole_bytes = 0;
};

struct BucketSummary {
  Digest digest = 0;
  uint64_t byte_count = 0;
};

// A single check of all chunks, for garbage that is in no deletion queue.
struct RecheckProgress {
  // ClusterMap::recovery_nonce at its start.
  uint64_t recovery_nonce = 0;
  SegmentRange remaining_segments;
};

// A part of a segment that may have batches whose headers recovery could not read.
struct UnreadRange {
  SegmentId segment;
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
};

// Maps chunks to their locations. Only the summaries of segments and buckets are in memory; they
// are stored in the same atomic batches as the locations, so they agree after a crash. Thread-safe.
// Methods that return a Result may block; the others do not.
class ChunkIndex {
 public:
  explicit ChunkIndex(storage::KeyValueStore& store) : store_(store) {}

  // Checks the format version and loads the summaries. Called first.
  Status load_summaries();

  Result<std::optional<ChunkLocation>> find_location(const ChunkReference& chunk);
  // Fails with kNotFound unless `chunk` is indexed.
  Result<std::optional<ChunkLabel>> find_label(const ChunkReference& chunk);
  Result<std::vector<LabelledChunk>> find_labelled_chunks(std::span<const FileWindow> windows);
  Result<std::vector<ChunkReference>> list_chunks(const ChunkRange& range, size_t limit);
  // Returns live chunks in the order of their offsets. Omits those of batches without a row.
  Result<std::vector<ChunkReference>> list_chunks_from_batch_rows(SegmentId segment);
  // Storing a RecheckProgress has the same effect, permanently.
  void enable_batch_rows() { has_batch_rows_ = true; }
  // `chunks` are the live chunks of `segment`. Does nothing unless batch rows are enabled.
  Status add_missing_batch_rows(SegmentId segment, std::span<const ChunkReference> chunks);
  // Reads the whole index.
  Result<std::vector<ChunkReference>> scan_for_chunks(const std::set<SegmentId>& segments);

  // Indexes a durable batch of `segment`. Its chunks replace existing copies. If `is_relocation` is
  // not empty, the chunks that it flags are indexed only if they still exist. `segment`
  // becomes unchecked.
  Status add_batch(SegmentId segment, const StoredBatch& batch,
                   const std::vector<bool>& is_relocation = {});
  // Indexes those chunks of a batch from an UnreadRange that have no other location.
  Status add_unread_batch(SegmentId segment, const StoredBatch& batch);
  Status set_range_unread(const UnreadRange& range, bool is_unread);
  Result<std::vector<UnreadRange>> list_unread_ranges();
  [[nodiscard]] bool has_unread_range() const { return has_unread_range_; }
  // Returns those of `chunks` that existed.
  Result<std::vector<ChunkReference>> erase_chunks(std::span<const ChunkReference> chunks);
  // Takes effect in memory even if it fails.
  Status seal_segment(SegmentId segment);
  // Requires that the segments are empty and get no further batches.
  Status erase_segments(const std::vector<SegmentId>& segments);
  Status mark_segments_checked(const std::vector<SegmentId>& segments);
  // `checked_chunk_count` counts toward the next flush.
  Status store_recheck_progress(const RecheckProgress& progress, size_t checked_chunk_count);
  Status flush_to_disk();

  // Aborts the process if `segment` has a live chunk.
  void assert_segment_empty(SegmentId segment);
  [[nodiscard]] SegmentSummary get_segment(SegmentId segment);
  // `matches` must not call the index.
  [[nodiscard]] std::map<SegmentId, SegmentSummary> find_segments(
      const std::function<bool(SegmentId, const SegmentSummary&)>& matches);
  // Returns a range that contains every segment.
  [[nodiscard]] SegmentRange get_segment_range();
  [[nodiscard]] std::optional<SegmentId> find_first_segment(SegmentRange range);
  [[nodiscard]] std::optional<RecheckProgress> get_recheck_progress();
  // Omits open segments, and includes erased ones.
  [[nodiscard]] std::set<SegmentId> list_unchecked_segments();
  // Returns the sums over all segments.
  [[nodiscard]] SegmentSummary get_totals();
  [[nodiscard]] std::vector<ChunkGroupId> list_groups();
  [[nodiscard]] BucketDigests get_bucket_digests(ChunkGroupId group);
  // Combines the summaries of the group's buckets.
  [[nodiscard]] BucketSummary get_group_totals(ChunkGroupId group);
  [[nodiscard]] size_t get_unflushed_chunk_count();

 private:
  class Update;
  using RowVisitor = std::function<Status(const storage::Row&)>;

  Status check_format_version();
  Status refresh_unread_range_flag();
  // Both require summary_mutex_.
  void set_bucket(ChunkGroupId group, size_t bucket, const BucketSummary& summary);
  void set_segment(SegmentId segment, const SegmentSummary& summary);
  Status visit_table(IndexTable table, const RowVisitor& visit_row);
  Status visit_batch_rows(SegmentId segment, const RowVisitor& visit_row);
  Status visit_rows(storage::ScanRequest request, const RowVisitor& visit_row);

  storage::KeyValueStore& store_;
  std::atomic<bool> has_batch_rows_ = false;
  std::atomic<bool> has_unread_range_ = false;
  // Serializes updates, and is held while they block.
  std::mutex update_mutex_;
  // Guards the members below, and is never held while blocking.
  std::mutex summary_mutex_;
  std::map<SegmentId, SegmentSummary> segments_;
  std::set<SegmentId> unchecked_segments_;
  std::optional<RecheckProgress> recheck_progress_;
  SegmentSummary totals_;
  std::map<ChunkGroupId, std::array<BucketSummary, kBucketCount>> buckets_;
  std::map<ChunkGroupId, BucketSummary> group_totals_;
  size_t unflushed_chunk_count_ = 0;
};

}  // namespace reelfs::chunk
