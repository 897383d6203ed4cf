#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "chunk/options.h"
#include "chunk/store/chunk_index.h"
#include "chunk/store/disk_space.h"
#include "chunk/store/segment_checker.h"
#include "chunk/store/segment_files.h"
#include "chunk/store/write_back_limiter.h"
#include "runtime/future.h"
#include "runtime/process.h"

namespace reelfs::chunk {

using ChunksBySegment = std::map<SegmentId, std::vector<ChunkReference>>;

// Appends chunks to segments with group commit. Each of a few writer threads takes the queued
// chunks of all event loops, appends them to its own segment with one fdatasync, and indexes
// them. One writer's write overlaps another's sync. Thread-safe.
class BatchWriter {
 public:
  BatchWriter(Process& process, Disk& disk, SegmentFiles& files, ChunkIndex& index,
              SegmentChecker& checker, DiskSpace& space, SegmentId next_segment,
              const StoreOptions& options, LogEntryCounter count_log_entries);

  // `relocated_checksums` is set if compaction is moving the chunk. It keeps its checksums, so that
  // damage stays detectable.
  Task<Status> append_chunk(ChunkReference chunk, Bytes data, std::optional<ChunkLabel> label,
                            WritePurpose purpose,
                            std::optional<BlockChecksums> relocated_checksums = std::nullopt);

  // Seals the open segments that no writer is using and that satisfy `should_seal`. Blocks.
  void seal_idle_segments(const std::function<bool(const SegmentSummary&)>& should_seal);
  // See ChunkStore.
  ChunksBySegment take_new_chunks();
  WriteProgress get_write_progress(const ChunkReference& chunk);
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  struct Request {
    ChunkReference chunk;
    Bytes data;
    std::optional<ChunkLabel> label;
    WritePurpose purpose = WritePurpose::kNewData;
    std::optional<BlockChecksums> relocated_checksums;
    EventLoop* loop = nullptr;
    // Used only on `loop`.
    Future<Status> completion;
  };

  struct OpenSegment {
    SegmentId id;
    std::shared_ptr<File> file;
    uint64_t size = 0;
    // Only with StoreOptions::stores_header_files.
    std::string headers;
    // Fragments outlive the copies that they replace, so the two never share a segment.
    bool holds_fragments = false;
  };

  Status enqueue_request(Request request);
  void complete_request(Request request, Status status);

  void drain_queue();
  // Returns either copies or fragments. Returns no requests, and retires the calling writer, if the
  // queue is empty.
  std::vector<Request> take_batch();
  // Completes the requests that do not fit on the disk, and returns the others.
  std::vector<Request> admit_requests(std::vector<Request> requests);
  Status write_batch(const std::vector<Request>& requests);
  Status append_to_segment(OpenSegment& segment, const std::vector<Request>& requests);
  std::optional<OpenSegment> take_idle_segment(bool holds_fragments);
  Result<OpenSegment> acquire_segment(bool holds_fragments);
  void seal_segment(SegmentId segment);

  Process& process_;
  Disk& disk_;
  SegmentFiles& files_;
  ChunkIndex& index_;
  SegmentChecker& checker_;
  DiskSpace& space_;
  const StoreOptions options_;
  WorkerPool& pool_;
  WriteBackLimiter limiter_;

  std::mutex mutex_;
  std::deque<Request> queue_;
  size_t queued_bytes_ = 0;
  // Also has the chunks that are being written.
  std::multiset<ChunkReference> pending_chunks_;
  uint64_t finished_count_ = 0;
  size_t active_writer_count_ = 0;
  std::vector<OpenSegment> idle_segments_;
  ChunksBySegment new_chunks_;
  SegmentId next_segment_;
  // Set by a failed fdatasync. On the metadata disk, that also ends the process.
  std::atomic<bool> has_failed_ = false;
};

}  // namespace reelfs::chunk
