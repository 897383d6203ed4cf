// The part of ChunkIndex that changes locations together with their summaries.
#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "chunk/store/chunk_index.h"

namespace reelfs::chunk {
namespace {

// At least the header bytes of an unlabelled chunk that is alone in its batch. A segment of tiny
// chunks is therefore not sparse, and is not compacted again and again.
constexpr uint64_t kHeaderAllowance = 96;

uint64_t count_live_bytes(const ChunkLocation& location) {
  return kHeaderAllowance + location.label_size + location.size;
}

std::string encode_label_row(const ChunkReference& chunk, const ChunkLabel& label) {
  LabelledChunk row{chunk, label, chunk.group};
  if (is_fragment(chunk)) {
    row.chunk = {chunk.id, get_map_group(chunk.group), label.stripe_size,
                 ChunkEncoding::kReedSolomon, label.data_fragment_count};
  }
  return encode_value(row);
}

}  // namespace

// One atomic change of the index. The memory summaries change only if it commits.
class ChunkIndex::Update {
 public:
  explicit Update(ChunkIndex& index) : index_(index), update_lock_(index.update_mutex_) {}

  SegmentSummary& edit_segment(SegmentId segment) {
    const auto [position, is_new] = segments_.try_emplace(segment);
    if (is_new) position->second = index_.get_segment(segment);
    return position->second;
  }

  void mark_segment_unchecked(SegmentId segment) {
    const std::lock_guard lock(index_.summary_mutex_);
    if (!index_.unchecked_segments_.contains(segment)) unchecked_segment_ = segment;
  }

  void add_batch_row(SegmentId segment, const StoredBatch& batch) {
    std::vector<ChunkReference> chunks(batch.chunks.size());
    std::ranges::transform(batch.chunks, chunks.begin(), &LocatedChunk::chunk);
    batch_row_.emplace(make_index_key(IndexTable::kBatch, {segment.value, batch.end_offset, 0}),
                       encode_value(chunks));
  }

  // Erases the chunk if `stored` is nullptr. Returns whether it existed.
  Result<bool> set_location(const ChunkReference& chunk, const LocatedChunk* stored,
                            bool requires_existence) {
    const ChunkLocation* const location = stored != nullptr ? &stored->location : nullptr;
    std::string key = make_chunk_key(chunk.group, chunk.id);
    ASSIGN_OR_RETURN(const std::optional<ChunkLocation> previous, find_location(key, chunk));
    if (!previous && requires_existence) return false;
    BucketSummary& bucket = edit_bucket(chunk.group, get_bucket(chunk.id));
    if (previous) {
      SegmentSummary& segment = edit_segment(previous->segment);
      REELFS_CHECK(segment.chunk_count > 0 && segment.live_bytes >= count_live_bytes(*previous) &&
                       bucket.byte_count >= previous->size,
                   "the chunk index omits a chunk of size={} from its summaries: segment={} "
                   "chunk_count={} live_bytes={} bucket_byte_count={}",
                   previous->size, previous->segment, segment.chunk_count, segment.live_bytes,
                   bucket.byte_count);
      bucket.byte_count -= previous->size;
      segment.live_bytes -= count_live_bytes(*previous);
      --segment.chunk_count;
      if (previous->label_size > 0) label_rows_[make_label_key(chunk, *previous)].clear();
      if (location == nullptr && is_fragment(chunk)) segment.hole_bytes += previous->size;
    }
    if (location != nullptr) {
      bucket.byte_count += location->size;
      SegmentSummary& segment = edit_segment(location->segment);
      REELFS_CHECK(
          location->size == chunk.size && location->offset + location->size <= segment.size,
          "a chunk of size={} does not fit its location: segment={} segment_size={} offset={} "
          "size={}",
          chunk.size, location->segment, segment.size, location->offset, location->size);
      segment.live_bytes += count_live_bytes(*location);
      ++segment.chunk_count;
      if (stored->label)
        label_rows_[make_label_key(chunk, *location)] = encode_label_row(chunk, *stored->label);
    }
    if (previous.has_value() != (location != nullptr)) bucket.digest ^= compute_chunk_digest(chunk);
    locations_.insert_or_assign(std::move(key), location);
    return previous.has_value();
  }

  Status commit_changes() {
    RETURN_IF_ERROR(write_rows());
    const std::lock_guard lock(index_.summary_mutex_);
    for (const auto& [segment, summary] : segments_) index_.set_segment(segment, summary);
    for (const auto& [bucket, summary] : buckets_) {
      index_.set_bucket(bucket.first, bucket.second, summary);
    }
    if (unchecked_segment_) index_.unchecked_segments_.insert(*unchecked_segment_);
    index_.unflushed_chunk_count_ += locations_.size();
    return {};
  }

 private:
  Result<std::optional<ChunkLocation>> find_location(const std::string& key,
                                                     const ChunkReference& chunk) {
    const auto position = locations_.find(key);
    if (position == locations_.end()) return index_.find_location(chunk);
    if (position->second == nullptr) return std::nullopt;
    return *position->second;
  }

  BucketSummary& edit_bucket(ChunkGroupId group, BucketIndex bucket) {
    const auto [position, is_new] = buckets_.try_emplace({group, bucket});
    if (is_new) {
      const std::lock_guard lock(index_.summary_mutex_);
      position->second = index_.buckets_[group][bucket];
    }
    return position->second;
  }

  Status write_rows() {
    const std::unique_ptr<storage::KeyValueBatch> batch = index_.store_.create_batch();
    for (const auto& [key, location] : locations_) {
      if (location != nullptr) {
        batch->put_value(key, encode_value(*location));
      } else {
        batch->erase_row(key);
      }
    }
    for (const auto& [key, value] : label_rows_) {
      if (value.empty()) {
        batch->erase_row(key);
      } else {
        batch->put_value(key, value);
      }
    }
    for (const auto& [segment, summary] : segments_) {
      batch->put_value(make_segment_key(segment), encode_value(summary));
    }
    for (const auto& [bucket, summary] : buckets_) {
      batch->put_value(make_index_key(IndexTable::kBucket, {bucket.first.value, bucket.second}),
                       encode_value(summary));
    }
    if (unchecked_segment_) batch->put_value(make_unchecked_segment_key(*unchecked_segment_), {});
    if (batch_row_) batch->put_value(batch_row_->first, batch_row_->second);
    return batch->commit_writes();
  }

  ChunkIndex& index_;
  const std::lock_guard<std::mutex> update_lock_;
  std::map<std::string, const ChunkLocation*> locations_;
  // An empty value erases the row.
  std::map<std::string, std::string> label_rows_;
  std::map<SegmentId, SegmentSummary> segments_;
  std::map<std::pair<ChunkGroupId, BucketIndex>, BucketSummary> buckets_;
  std::optional<SegmentId> unchecked_segment_;
  std::optional<std::pair<std::string, std::string>> batch_row_;
};

Status ChunkIndex::add_batch(SegmentId segment, const StoredBatch& batch,
                             const std::vector<bool>& is_relocation) {
  Update update(*this);
  SegmentSummary& summary = update.edit_segment(segment);
  REELFS_CHECK(!summary.is_sealed && batch.end_offset > summary.size,
               "cannot append a batch with end_offset={}: segment={} size={} is_sealed={}",
               batch.end_offset, segment, summary.size, summary.is_sealed);
  summary.size = batch.end_offset;
  update.mark_segment_unchecked(segment);
  if (has_batch_rows_) update.add_batch_row(segment, batch);
  for (size_t index = 0; index < batch.chunks.size(); ++index) {
    const LocatedChunk& stored = batch.chunks[index];
    RETURN_IF_ERROR(
        update.set_location(stored.chunk, &stored, !is_relocation.empty() && is_relocation[index]));
  }
  return update.commit_changes();
}

Status ChunkIndex::add_unread_batch(SegmentId segment, const StoredBatch& batch) {
  Update update(*this);
  SegmentSummary& summary = update.edit_segment(segment);
  summary.size = std::max(summary.size, batch.end_offset);
  if (has_batch_rows_) update.add_batch_row(segment, batch);
  for (const LocatedChunk& stored : batch.chunks) {
    ASSIGN_OR_RETURN(const std::optional<ChunkLocation> current, find_location(stored.chunk));
    if (!current)
      RETURN_IF_ERROR(update.set_location(stored.chunk, &stored, /*requires_existence=*/false));
  }
  return update.commit_changes();
}

Result<std::vector<ChunkReference>> ChunkIndex::erase_chunks(
    std::span<const ChunkReference> chunks) {
  Update update(*this);
  std::vector<ChunkReference> erased_chunks;
  for (const ChunkReference& chunk : chunks) {
    ASSIGN_OR_RETURN(const bool has_existed,
                     update.set_location(chunk, nullptr, /*requires_existence=*/true));
    if (has_existed) erased_chunks.push_back(chunk);
  }
  RETURN_IF_ERROR(update.commit_changes());
  return erased_chunks;
}

Status ChunkIndex::seal_segment(SegmentId segment) {
  Update update(*this);
  {
    const std::lock_guard lock(summary_mutex_);
    segments_[segment].is_sealed = true;
  }
  update.edit_segment(segment);
  return update.commit_changes();
}

}  // namespace reelfs::chunk
