#include "chunk/store/batch_writer.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::chunk {

BatchWriter::BatchWriter(Process& process, Disk& disk, SegmentFiles& files, ChunkIndex& index,
                         SegmentChecker& checker, DiskSpace& space, SegmentId next_segment,
                         const StoreOptions& options, LogEntryCounter count_log_entries)
    : process_(process),
      disk_(disk),
      files_(files),
      index_(index),
      checker_(checker),
      space_(space),
      options_(options),
      pool_(process.create_disk_pool(disk, "chunk-write", options.writer_count)),
      limiter_(options, std::move(count_log_entries)),
      next_segment_(next_segment) {}

Task<Status> BatchWriter::append_chunk(ChunkReference chunk, Bytes data,
                                       std::optional<ChunkLabel> label, WritePurpose purpose,
                                       std::optional<BlockChecksums> relocated_checksums) {
  const Future<Status> completion;
  CO_RETURN_IF_ERROR(enqueue_request({chunk, std::move(data), std::move(label), purpose,
                                      std::move(relocated_checksums), &get_loop(), completion}));
  co_return co_await completion.take_value();
}

Status BatchWriter::enqueue_request(Request request) {
  {
    const std::lock_guard lock(mutex_);
    if (queued_bytes_ >= options_.queue_bytes) {
      record_coverage("chunk.write_queue_full");
      return make_error({ErrorCode::kUnavailable,
                         fmt::format("{} bytes of chunks are waiting for the disk", queued_bytes_),
                         WriteChunkRequest::kQueueFullDetail});
    }
    queued_bytes_ += request.data.size() + sizeof(Request);
    pending_chunks_.insert(request.chunk);
    queue_.push_back(std::move(request));
    if (active_writer_count_ == options_.writer_count) return {};
    ++active_writer_count_;
  }
  pool_.submit_work([this] { drain_queue(); }, [] {});
  return {};
}

WriteProgress BatchWriter::get_write_progress(const ChunkReference& chunk) {
  const std::lock_guard lock(mutex_);
  return {pending_chunks_.contains(chunk), finished_count_ + limiter_.get_piece_count()};
}

void BatchWriter::complete_request(Request request, Status status) {
  {
    const std::lock_guard lock(mutex_);
    pending_chunks_.erase(pending_chunks_.find(request.chunk));
    ++finished_count_;
  }
  request.loop->post_from_any_thread(
      [completion = std::move(request.completion), status = std::move(status)] {
        completion.set_value(status);
      });
}

void BatchWriter::drain_queue() {
  for (std::vector<Request> batch = take_batch(); !batch.empty(); batch = take_batch()) {
    batch = admit_requests(std::move(batch));
    if (batch.empty()) continue;
    const Status status = write_batch(batch);
    for (Request& request : batch) complete_request(std::move(request), status);
  }
}

std::vector<BatchWriter::Request> BatchWriter::take_batch() {
  const std::lock_guard lock(mutex_);
  std::vector<Request> batch;
  size_t byte_count = 0;
  size_t labelled_range_count = 0;
  auto request = queue_.begin();
  while (request != queue_.end() && byte_count < options_.batch_bytes &&
         batch.size() < kMaximumBatchChunkCount &&
         labelled_range_count < kBatchLabelledRangeLimit) {
    if (!batch.empty() && is_fragment(request->chunk) != is_fragment(batch.front().chunk)) {
      ++request;
      continue;
    }
    byte_count += request->data.size();
    if (request->label) labelled_range_count += request->label->ranges.size();
    batch.push_back(std::move(*request));
    request = queue_.erase(request);
  }
  queued_bytes_ -= byte_count + batch.size() * sizeof(Request);
  if (batch.empty() && --active_writer_count_ == 0) limiter_.record_empty_backlog();
  return batch;
}

std::vector<BatchWriter::Request> BatchWriter::admit_requests(std::vector<Request> requests) {
  const Result<uint64_t> usage = space_.refresh_usage();
  uint64_t free_bytes = usage.value_or(0);
  // The free bytes then include what the log has released from its own reserve.
  const bool is_metadata_low_on_space = disk_.get_monitor().get_condition() == DiskCondition::kFull;
  std::vector<Request> admitted_requests;
  admitted_requests.reserve(requests.size());
  for (Request& request : requests) {
    const uint64_t reserve = space_.get_reserve_bytes(request.purpose);
    if (!usage) {
      complete_request(std::move(request), make_error(usage.error()));
    } else if (free_bytes < reserve + request.data.size() ||
               (is_metadata_low_on_space && request.purpose == WritePurpose::kNewData)) {
      record_coverage("chunk.store_full");
      complete_request(std::move(request),
                       make_error(ErrorCode::kNoSpace, "{} bytes are free and {} are reserved",
                                  free_bytes, reserve));
    } else {
      free_bytes -= request.data.size();
      admitted_requests.push_back(std::move(request));
    }
  }
  return admitted_requests;
}

Status BatchWriter::write_batch(const std::vector<Request>& requests) {
  if (has_failed_) return make_error(ErrorCode::kIoError, "an earlier fdatasync failed");
  ASSIGN_OR_RETURN(OpenSegment segment, acquire_segment(is_fragment(requests.front().chunk)));
  Status status = append_to_segment(segment, requests);
  // Recovery cannot read past a partial batch, so nothing is appended behind one.
  if (!status || segment.size >= std::min(options_.segment_bytes, space_.get_segment_limit()) ||
      should_force_path("chunk.seal_segment_early")) {
    // Without the file, recovery reads the headers in the segment.
    if (status && options_.stores_header_files)
      static_cast<void>(files_.write_header_file(segment.id, segment.headers));
    seal_segment(segment.id);
  } else {
    const std::lock_guard lock(mutex_);
    idle_segments_.push_back(std::move(segment));
  }
  return status;
}

Status BatchWriter::append_to_segment(OpenSegment& segment, const std::vector<Request>& requests) {
  BatchHeader header{.segment = segment.id, .offset = segment.size};
  std::vector<std::string_view> buffers(1);
  std::vector<bool> is_relocation;
  for (const Request& request : requests) {
    const std::string_view data = request.data.get_view();
    header.entries.push_back(
        {request.chunk,
         request.relocated_checksums ? *request.relocated_checksums : compute_block_checksums(data),
         request.label});
    buffers.push_back(data);
    is_relocation.push_back(request.relocated_checksums.has_value());
  }
  const std::string encoded_header = encode_batch_header(header);
  buffers.front() = encoded_header;
  const StoredBatch batch = locate_chunks(std::move(header), encoded_header.size());
  limiter_.record_write_latency(disk_.get_monitor().get_report().latencies.write);
  RETURN_IF_ERROR(limiter_.write_to_cache(*segment.file, segment.size, buffers));

  if (!is_bug_planted("chunk.acknowledge_before_sync")) {
    Status status = limiter_.write_back_range(*segment.file, segment.size, batch.end_offset);
    if (status) status = segment.file->sync_data();
    if (!status) {
      has_failed_ = true;
      const std::string message = fmt::format("fdatasync of chunk segment {} failed: {}",
                                              segment.id, describe_error(status.error()));
      disk_.get_monitor().record_error(message);
      if (&disk_ == &process_.get_data_disk()) process_.exit_with_error(message);
      return status;
    }
  }
  if (Status status = index_.add_batch(segment.id, batch, is_relocation); !status) {
    // Without a working index no segment is removed, so retries would fill the disk. A closed index
    // has no retries, and the reopened disk may have replayed the batch.
    if (!has_error(status, ErrorCode::kUnavailable))
      static_cast<void>(segment.file->set_size(segment.size));
    return status;
  }
  segment.size = batch.end_offset;
  if (options_.stores_header_files) segment.headers += encoded_header;
  const std::lock_guard lock(mutex_);
  std::vector<ChunkReference>& new_chunks = new_chunks_[segment.id];
  for (const Request& request : requests) new_chunks.push_back(request.chunk);
  return {};
}

ChunksBySegment BatchWriter::take_new_chunks() {
  const std::lock_guard lock(mutex_);
  return std::exchange(new_chunks_, {});
}

std::optional<BatchWriter::OpenSegment> BatchWriter::take_idle_segment(bool holds_fragments) {
  const std::lock_guard lock(mutex_);
  const auto position = std::ranges::find(idle_segments_.rbegin(), idle_segments_.rend(),
                                          holds_fragments, &OpenSegment::holds_fragments);
  if (position == idle_segments_.rend()) return std::nullopt;
  OpenSegment segment = std::move(*position);
  idle_segments_.erase(std::next(position).base());
  return segment;
}

Result<BatchWriter::OpenSegment> BatchWriter::acquire_segment(bool holds_fragments) {
  while (std::optional<OpenSegment> segment = take_idle_segment(holds_fragments)) {
    // An append would go to a removed file, or hide a truncation behind a hole.
    if (checker_.check_segment(segment->id)) return std::move(*segment);
    seal_segment(segment->id);
  }
  SegmentId id;
  {
    const std::lock_guard lock(mutex_);
    id = std::exchange(next_segment_, next_segment_.get_next());
  }
  Result<std::shared_ptr<File>> file = files_.create_segment(id);
  if (!file) {
    // The file may exist. As a sealed, empty segment it is removed.
    seal_segment(id);
    return make_error(std::move(file.error()));
  }
  return OpenSegment{id, std::move(*file), 0, {}, holds_fragments};
}

void BatchWriter::seal_segment(SegmentId segment) {
  // If the flag is not stored, the next recovery examines the segment and seals it.
  static_cast<void>(index_.seal_segment(segment));
}

void BatchWriter::seal_idle_segments(
    const std::function<bool(const SegmentSummary&)>& should_seal) {
  std::vector<SegmentId> segments;
  {
    const std::lock_guard lock(mutex_);
    for (const OpenSegment& segment : idle_segments_) {
      if (should_seal(index_.get_segment(segment.id))) segments.push_back(segment.id);
    }
    std::erase_if(idle_segments_, [&](const OpenSegment& segment) {
      return std::ranges::find(segments, segment.id) != segments.end();
    });
  }
  for (const SegmentId segment : segments) seal_segment(segment);
}

}  // namespace reelfs::chunk
