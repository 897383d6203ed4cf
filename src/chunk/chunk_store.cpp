#include "chunk/chunk_store.h"

#include <atomic>
#include <functional>
#include <mutex>

#include "chunk/erasure/fragment_format.h"
#include "chunk/store/batch_writer.h"
#include "chunk/store/recovery.h"
#include "chunk/store/segment_reclaimer.h"
#include "chunk/validation.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

constexpr size_t kMaximumWaitingRequestCount = 4096;
constexpr size_t kCheckedSegmentPageSize = 1024;
constexpr Duration kTruncationPause = 2ms;
// The remaining segments are then removed whole, so that removal keeps up with any rate of writes.
constexpr Duration kTruncationTimeout = 10s;

// A thread-safe list that drops what does not fit.
class BoundedChunkList {
 public:
  bool try_append_chunk(const ChunkReference& chunk) {
    const std::lock_guard lock(mutex_);
    if (chunks_.size() == kCapacity) return false;
    chunks_.push_back(chunk);
    return true;
  }
  std::vector<ChunkReference> take_chunks() {
    const std::lock_guard lock(mutex_);
    return std::exchange(chunks_, {});
  }

 private:
  static constexpr size_t kCapacity = 1U << 18;

  std::mutex mutex_;
  std::vector<ChunkReference> chunks_;
};

// Thread-safe.
class ChunkMultiset {
 public:
  void add_chunks(const std::vector<ChunkReference>& chunks) {
    const std::lock_guard lock(mutex_);
    chunks_.insert(chunks.begin(), chunks.end());
  }
  // Removes one occurrence of each of `chunks`, which must have been added.
  void remove_chunks(const std::vector<ChunkReference>& chunks) {
    const std::lock_guard lock(mutex_);
    for (const ChunkReference& chunk : chunks) chunks_.erase(chunks_.find(chunk));
  }
  bool contains_chunk(const ChunkReference& chunk) {
    const std::lock_guard lock(mutex_);
    return chunks_.contains(chunk);
  }

 private:
  std::mutex mutex_;
  std::multiset<ChunkReference> chunks_;
};

}  // namespace

struct ChunkStore::Components {
  struct VerifiedChunk {
    Bytes data;
    BlockChecksums checksums;
    std::optional<ChunkLabel> label;
  };

  Components(Process& process, Disk& disk, storage::KeyValueStore& index_store,
             const StoreOptions& options)
      : files(disk),
        disk_monitor(disk.get_monitor()),
        index(index_store),
        scrub_log(disk),
        space(disk, options.reserve_bytes),
        read_pool(process.create_disk_pool(disk, "chunk-read", options.reader_count)),
        maintenance_pool(process.create_disk_pool(disk, "chunk-reclaim", 1)) {}

  Status recover_store(Process& process, Disk& disk, const StoreOptions& options,
                       uint32_t skipped_segment_count, LogEntryCounter count_log_entries) {
    ASSIGN_OR_RETURN(SegmentId next_segment, recover_segments(files, index, scrub_log));
    next_segment.value += skipped_segment_count;
    RETURN_IF_ERROR(space.refresh_usage());
    writer = std::make_unique<BatchWriter>(process, disk, files, index, checker, space,
                                           next_segment, options, std::move(count_log_entries));
    reclaimer =
        std::make_unique<SegmentReclaimer>(files, index, space, *writer, scrub_log, options);
    return {};
  }

  // Like run_blocking, for the requests of peers, which keep arriving while the disk hangs.
  template <typename Work>
  Task<std::invoke_result_t<Work&>> run_request(WorkerPool& pool, Work work) {
    if (request_count >= kMaximumWaitingRequestCount)
      co_return make_error(ErrorCode::kUnavailable, "{} requests are waiting for the disk",
                           request_count.load());
    ++request_count;
    co_return co_await run_blocking(pool, [this, work = std::move(work)] {
      --request_count;
      return work();
    });
  }

  // Returns read_file(file, location) for the current location of `chunk`. Blocks.
  template <typename Reader>
  std::invoke_result_t<Reader, File&, const ChunkLocation&> read_location(
      const ChunkReference& chunk, Reader read_file) {
    ASSIGN_OR_RETURN(std::optional<ChunkLocation> location, index.find_location(chunk));
    while (location && location->size == chunk.size) {
      auto result =
          files.open_segment(location->segment).and_then([&](const std::shared_ptr<File>& file) {
            return read_file(*file, *location);
          });
      if (result) return result;
      // Compaction may have moved the chunk, and truncated or removed the segment, since the
      // lookup.
      const SegmentId segment = location->segment;
      ASSIGN_OR_RETURN(location, index.find_location(chunk));
      if (!location || location->segment != segment) continue;
      if (has_error(result, ErrorCode::kIoError)) ++read_error_count;
      if (!has_error(result, ErrorCode::kUnavailable)) scrub_log.record_damage(segment);
      if (!has_error(result, ErrorCode::kNotFound)) return result;
      return make_error(ErrorCode::kCorruptData, "chunk segment {} is missing", segment);
    }
    return make_error(ErrorCode::kNotFound);
  }

  void report_damaged_chunk(const ChunkReference& chunk) {
    if (!damaged_chunks.try_append_chunk(chunk)) scrub_log.mark_suspect_segments_unverified();
  }

  Task<Result<Bytes>> read_range(ChunkReference chunk, uint32_t offset, uint32_t length,
                                 bool is_uncached) {
    ++read_count;
    CO_RETURN_IF_ERROR(check_chunk_range(chunk, offset, length));
    Result<Bytes> data = co_await run_request(read_pool, [=, this] {
      return read_location(chunk, [=](File& file, const ChunkLocation& location) {
        if (is_uncached) file.drop_cached_range(location.offset + offset, length);
        return read_verified_range(file, location, offset, length);
      });
    });
    if (!data && !has_error(data, ErrorCode::kNotFound) &&
        !has_error(data, ErrorCode::kUnavailable)) {
      report_damaged_chunk(chunk);
    }
    co_return data;
  }

  Task<> truncate_segments(const std::vector<SegmentId>& segments) {
    const TimePoint deadline = get_loop().get_time() + kTruncationTimeout;
    for (const SegmentId segment : segments) {
      const auto shrink_segment = [this, segment] { return reclaimer->shrink_segment(segment); };
      while (get_loop().get_time() < deadline &&
             (co_await run_blocking(maintenance_pool, shrink_segment)).value_or(false)) {
        co_await sleep_for(kTruncationPause);
      }
    }
  }

  Task<> punch_holes() {
    const TimePoint deadline = get_loop().get_time() + kTruncationTimeout;
    const auto punch_next_hole = [this] { return reclaimer->punch_next_hole(); };
    while (co_await run_blocking(maintenance_pool, punch_next_hole)) {
      if (get_loop().get_time() < deadline) co_await sleep_for(kTruncationPause);
    }
  }

  static Result<VerifiedChunk> read_verified_chunk(File& file, const ChunkLocation& location) {
    ASSIGN_OR_RETURN(Bytes data, read_verified_range(file, location, 0, location.size));
    return VerifiedChunk{std::move(data), location.checksums};
  }

  SegmentFiles files;
  DiskMonitor& disk_monitor;
  ChunkIndex index;
  ScrubLog scrub_log;
  SegmentChecker checker{files, index, scrub_log};
  DiskSpace space;
  WorkerPool& read_pool;
  WorkerPool& maintenance_pool;
  // Created after recovery.
  std::unique_ptr<BatchWriter> writer;
  std::unique_ptr<SegmentReclaimer> reclaimer;

  std::atomic<uint64_t> write_count = 0;
  std::atomic<size_t> request_count = 0;
  BoundedChunkList damaged_chunks;
  ChunkMultiset pending_deletions;
  std::atomic<uint64_t> read_count = 0;
  std::atomic<uint64_t> read_error_count = 0;
};

Result<std::unique_ptr<ChunkStore>> ChunkStore::open_store(Process& process,
                                                           storage::KeyValueStore& index_store,
                                                           const StoreOptions& options,
                                                           LogEntryCounter count_log_entries) {
  Disk& disk = process.get_data_disk();
  auto store = std::make_unique<Components>(process, disk, index_store, options);
  RETURN_IF_ERROR(store->recover_store(process, disk, options, 0, std::move(count_log_entries)));
  return std::unique_ptr<ChunkStore>(new ChunkStore(std::move(store)));
}

Result<std::unique_ptr<ChunkStore>> ChunkStore::open_data_disk_store(
    Process& process, Disk& disk, storage::KeyValueStore& index_store,
    const StoreOptions& options) {
  auto store = std::make_unique<Components>(process, disk, index_store, options);
  store->index.enable_batch_rows();
  // An older copy of the disk or the index may have segment ids that neither has now. After a
  // random gap, no id ever names two different segments.
  const auto skipped_segment_count =
      static_cast<uint32_t>(compute_keyed_hash(process.generate_secret(), ""));
  RETURN_IF_ERROR(store->recover_store(process, disk, options, skipped_segment_count, {}));
  return std::unique_ptr<ChunkStore>(new ChunkStore(std::move(store)));
}

ChunkStore::ChunkStore(std::unique_ptr<Components> components)
    : components_(std::move(components)) {}

ChunkStore::~ChunkStore() = default;

void ChunkStore::close_files() {
  components_->files.close_directory();
  components_->writer->seal_idle_segments([](const SegmentSummary&) { return true; });
}

bool ChunkStore::has_failed() { return components_->writer->has_failed(); }

Task<Status> ChunkStore::write_chunk(ChunkReference chunk, Bytes data,
                                     std::optional<ChunkLabel> label) {
  ++components_->write_count;
  return write_restored_chunk(chunk, std::move(data), WritePurpose::kNewData, std::move(label));
}

Task<Status> ChunkStore::write_restored_chunk(ChunkReference chunk, Bytes data,
                                              WritePurpose purpose,
                                              std::optional<ChunkLabel> label) {
  CO_RETURN_IF_ERROR(check_chunk_size(data.size(), get_stored_size_limit(chunk)));
  if (label) CO_RETURN_IF_ERROR(check_label(*label));
  if (const std::optional<FragmentIndex> index = get_fragment_index(chunk.group)) {
    CO_RETURN_IF_ERROR(verify_fragment(data.get_view(), *index));
  }
  if (data.size() != chunk.size) {
    co_return make_error(ErrorCode::kInvalidArgument, "chunk.size={} differs from data size {}",
                         chunk.size, data.size());
  }
  co_return co_await components_->writer->append_chunk(chunk, std::move(data), std::move(label),
                                                       purpose);
}

Task<Result<std::optional<ChunkLabel>>> ChunkStore::find_label(ChunkReference chunk) {
  return components_->run_request(components_->read_pool,
                                  [=, this] { return components_->index.find_label(chunk); });
}

Task<Result<std::vector<LabelledChunk>>> ChunkStore::find_labelled_chunks(
    std::vector<FileWindow> windows) {
  return components_->run_request(components_->read_pool, [this, windows = std::move(windows)] {
    return components_->index.find_labelled_chunks(windows);
  });
}

WriteProgress ChunkStore::get_write_progress(const ChunkReference& chunk) {
  return components_->writer->get_write_progress(chunk);
}

Task<Result<Bytes>> ChunkStore::read_chunk(ChunkReference chunk, uint32_t offset, uint32_t length) {
  return components_->read_range(chunk, offset, length, /*is_uncached=*/false);
}

Task<CopyState> ChunkStore::verify_chunk(ChunkReference chunk) {
  const Result<Bytes> data =
      co_await components_->read_range(chunk, 0, chunk.size, /*is_uncached=*/true);
  if (data) co_return CopyState::kIntact;
  if (has_error(data, ErrorCode::kUnavailable)) co_return CopyState::kUnreachable;
  co_return has_error(data, ErrorCode::kNotFound) ? CopyState::kMissing : CopyState::kCorrupt;
}

Task<> ChunkStore::check_segment_files() {
  for (SegmentRange range = get_segment_range(); range.begin < range.end;) {
    range.begin = co_await run_blocking(components_->maintenance_pool, [this, range]() mutable {
      for (size_t count = 0; count < kCheckedSegmentPageSize; ++count) {
        const std::optional<SegmentId> segment = find_first_segment(range);
        if (!segment) return range.end;
        components_->checker.check_segment(*segment);
        range.begin = segment->get_next();
      }
      return range.begin;
    });
  }
}

Task<Result<UndeletedChunks>> ChunkStore::find_undeleted_chunks(
    std::vector<ChunkReference> chunks) {
  return components_->run_request(components_->maintenance_pool,
                                  [this, chunks = std::move(chunks)] {
                                    return components_->reclaimer->find_undeleted_chunks(chunks);
                                  });
}

Task<Result<std::vector<ChunkReference>>> ChunkStore::delete_chunks(
    std::vector<ChunkReference> chunks) {
  components_->pending_deletions.add_chunks(chunks);
  return run_blocking(components_->maintenance_pool, [this, chunks = std::move(chunks)] {
    auto deleted_chunks = components_->reclaimer->delete_chunks(chunks);
    components_->pending_deletions.remove_chunks(chunks);
    return deleted_chunks;
  });
}

bool ChunkStore::is_deletion_pending(const ChunkReference& chunk) {
  return components_->pending_deletions.contains_chunk(chunk);
}

Task<Result<std::vector<ChunkReference>>> ChunkStore::list_chunks(ChunkRange range, size_t limit) {
  return components_->run_request(
      components_->read_pool, [=, this] { return components_->index.list_chunks(range, limit); });
}

Task<Result<std::vector<ChunkReference>>> ChunkStore::find_missing_chunks(
    std::vector<ChunkReference> chunks) {
  using Chunks = std::vector<ChunkReference>;
  return run_blocking(
      components_->read_pool, [this, chunks = std::move(chunks)]() -> Result<Chunks> {
        Chunks missing_chunks;
        for (const ChunkReference& chunk : chunks) {
          ASSIGN_OR_RETURN(const auto location, components_->index.find_location(chunk));
          if (!location) missing_chunks.push_back(chunk);
        }
        return missing_chunks;
      });
}

Task<std::vector<bool>> ChunkStore::check_chunks_in_index(std::vector<ChunkReference> chunks) {
  return run_blocking(components_->read_pool, [this, chunks = std::move(chunks)] {
    std::vector<bool> results;
    for (const ChunkReference& chunk : chunks) {
      const auto location = components_->index.find_location(chunk).value_or(std::nullopt);
      results.push_back(location && location->size == chunk.size &&
                        !components_->scrub_log.is_segment_suspect(location->segment));
    }
    return results;
  });
}

Task<Result<std::vector<ChunkReference>>> ChunkStore::list_bucket(ChunkGroupId group,
                                                                  BucketIndex bucket) {
  auto chunks = co_await list_chunks({group, bucket, bucket}, kMaximumListLength);
  if (chunks && chunks->size() == kMaximumListLength) co_return make_error(ErrorCode::kOutOfRange);
  co_return chunks;
}

std::vector<ChunkGroupId> ChunkStore::list_groups() { return components_->index.list_groups(); }

uint64_t ChunkStore::get_group_byte_count(ChunkGroupId group) {
  return components_->index.get_group_totals(group).byte_count;
}

Digest ChunkStore::get_group_digest(ChunkGroupId group) {
  return components_->index.get_group_totals(group).digest;
}

BucketDigests ChunkStore::get_bucket_digests(ChunkGroupId group) {
  return components_->index.get_bucket_digests(group);
}

ChunksBySegment ChunkStore::take_new_chunks() { return components_->writer->take_new_chunks(); }

std::set<SegmentId> ChunkStore::list_unchecked_segments() {
  return components_->index.list_unchecked_segments();
}

Task<Status> ChunkStore::mark_segments_checked(std::vector<SegmentId> segments) {
  return run_blocking(components_->maintenance_pool, [this, segments = std::move(segments)] {
    return components_->index.mark_segments_checked(segments);
  });
}

Task<Status> ChunkStore::store_recheck_progress(RecheckProgress progress,
                                                size_t checked_chunk_count) {
  return run_blocking(components_->maintenance_pool, [=, this] {
    return components_->index.store_recheck_progress(progress, checked_chunk_count);
  });
}

std::optional<RecheckProgress> ChunkStore::get_recheck_progress() {
  return components_->index.get_recheck_progress();
}

SegmentRange ChunkStore::get_segment_range() { return components_->index.get_segment_range(); }

std::optional<SegmentId> ChunkStore::find_first_segment(SegmentRange range) {
  return components_->index.find_first_segment(range);
}

ScrubLog& ChunkStore::get_scrub_log() { return components_->scrub_log; }

Task<Status> ChunkStore::store_scrub_log() {
  return run_blocking(components_->maintenance_pool,
                      [this] { return components_->scrub_log.store_changes(); });
}

std::vector<ChunkReference> ChunkStore::take_damaged_chunks() {
  return components_->damaged_chunks.take_chunks();
}

ChunkUsage ChunkStore::get_usage() {
  const SegmentSummary totals = components_->index.get_totals();
  return {.total_bytes = components_->space.get_total_bytes(),
          .available_bytes = get_available_bytes(),
          .segment_bytes = totals.size - totals.hole_bytes,
          .live_bytes = std::min(totals.live_bytes, totals.size - totals.hole_bytes),
          .chunk_count = totals.chunk_count};
}

bool ChunkStore::has_unread_range() { return components_->index.has_unread_range(); }

DiskMonitor& ChunkStore::get_disk_monitor() { return components_->disk_monitor; }

uint64_t ChunkStore::get_write_count() { return components_->write_count; }

uint64_t ChunkStore::get_read_count() { return components_->read_count; }

uint64_t ChunkStore::get_read_error_count() { return components_->read_error_count; }

uint64_t ChunkStore::get_available_bytes() { return components_->space.get_available_bytes(); }

Task<Status> ChunkStore::refresh_usage() {
  return run_blocking(components_->maintenance_pool, [this]() -> Status {
    RETURN_IF_ERROR(components_->space.refresh_usage());
    return {};
  });
}

Task<Result<std::vector<SegmentId>>> ChunkStore::reclaim_segments() {
  SegmentReclaimer& reclaimer = *components_->reclaimer;
  WorkerPool& pool = components_->maintenance_pool;
  CO_ASSIGN_OR_RETURN(
      const std::vector<SegmentId> segments,
      co_await run_blocking(pool, [&reclaimer] { return reclaimer.prepare_empty_segments(); }));
  for (const SegmentId segment : segments)
    get_scrub_log().record_intact_segment(segment, get_scrub_log().get_finding_count(segment));
  co_await components_->punch_holes();
  co_await components_->truncate_segments(segments);
  co_return co_await run_blocking(pool, [&reclaimer, segments] {
    return reclaimer.remove_segments(segments).map(
        [&] { return reclaimer.list_sparse_segments(); });
  });
}

Task<Result<std::vector<ChunkReference>>> ChunkStore::list_segment_chunks(SegmentId segment) {
  return run_blocking(components_->maintenance_pool,
                      [=, this] { return components_->reclaimer->list_segment_chunks(segment); });
}

Task<Status> ChunkStore::punch_unused_ranges(SegmentId segment) {
  return run_blocking(components_->maintenance_pool,
                      [=, this] { return components_->reclaimer->punch_unused_ranges(segment); });
}

Task<Status> ChunkStore::relocate_chunk(ChunkReference chunk) {
  auto copy = co_await run_blocking(
      components_->maintenance_pool, [=, this]() -> Result<Components::VerifiedChunk> {
        ASSIGN_OR_RETURN(auto verified,
                         components_->read_location(chunk, Components::read_verified_chunk));
        ASSIGN_OR_RETURN(verified.label, components_->index.find_label(chunk));
        return verified;
      });
  if (has_error(copy, ErrorCode::kNotFound)) co_return Status();
  if (!copy) {
    components_->report_damaged_chunk(chunk);
    co_return make_error(std::move(copy.error()));
  }
  record_coverage("chunk.relocation");
  co_return co_await components_->writer->append_chunk(
      chunk, std::move(copy->data), std::move(copy->label), WritePurpose::kRelocation,
      std::move(copy->checksums));
}

}  // namespace reelfs::chunk
