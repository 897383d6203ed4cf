#include "chunk/store/write_back_limiter.h"

#include <algorithm>
#include <utility>

#include "chunk/chunk_reference.h"

namespace reelfs::chunk {
namespace {

// A smaller batch delays the log little, and does not wait for the large ones.
constexpr uint64_t kMinimumLimitedBytes = uint64_t{128} << 10;
// Writers fail a disk that finishes no piece within ClientOptions::call_timeout.
constexpr uint64_t kMaximumPieceBytes = uint64_t{4} << 20;
// Replaces pieces above kMaximumChunkSize from an idle period or kSlowWriteLatency until a latency
// below kFastWriteLatency. A disk of 1 MiB/s then does not count as stalled.
constexpr uint64_t kSlowDiskPieceBytes = uint64_t{512} << 10;
constexpr Duration kSlowWriteLatency = 2s;
constexpr Duration kFastWriteLatency = 400ms;
constexpr uint64_t kLoadSampleBytes = uint64_t{32} << 20;
// A stream causes one entry per chunk, and a few per file. More come from other clients.
constexpr uint64_t kMaximumStreamEntriesPerChunk = 4;

}  // namespace

WriteBackLimiter::WriteBackLimiter(const StoreOptions& options, LogEntryCounter count_log_entries)
    : options_(options), count_log_entries_(std::move(count_log_entries)) {
  set_depth(options_.normal_depth_bytes);
}

Status WriteBackLimiter::write_to_cache(File& file, uint64_t offset,
                                        std::span<const std::string_view> buffers) {
  std::vector<std::string_view> piece;
  uint64_t piece_end = get_piece_end(offset);
  uint64_t position = offset;
  for (std::string_view buffer : buffers) {
    while (buffer.size() > piece_end - position) {
      piece.push_back(buffer.substr(0, piece_end - position));
      buffer.remove_prefix(piece.back().size());
      RETURN_IF_ERROR(file.write_at(offset, piece));
      ++piece_count_;
      piece.clear();
      offset = position = piece_end;
      piece_end = get_piece_end(offset);
    }
    piece.push_back(buffer);
    position += buffer.size();
  }
  return file.write_at(offset, piece);
}

Status WriteBackLimiter::write_back_range(File& file, uint64_t begin, uint64_t end) {
  if (end - begin < kMinimumLimitedBytes) return {};
  acquire_permit(end - begin);
  Status status;
  while (status && begin < end) {
    // An unaligned remainder of about one piece is not worth two round trips to the device.
    const bool is_last = end - begin < get_piece_bytes() + kMinimumLimitedBytes;
    const uint64_t piece_end = is_last ? end : std::min(get_piece_end(begin), end);
    status = file.write_back_range(begin, piece_end - begin);
    ++piece_count_;
    begin = piece_end;
  }
  release_permit();
  return status;
}

void WriteBackLimiter::record_write_latency(Duration latency) {
  const std::lock_guard lock(mutex_);
  may_be_slow_ =
      latency == Duration() || latency >= (may_be_slow_ ? kFastWriteLatency : kSlowWriteLatency);
}

void WriteBackLimiter::record_empty_backlog() {
  const std::lock_guard lock(mutex_);
  was_backlog_empty_ = true;
}

void WriteBackLimiter::acquire_permit(uint64_t byte_count) {
  std::unique_lock lock(mutex_);
  sample_load(byte_count);
  permit_available_.wait(lock, [this] { return used_permit_count_ < permit_count_; });
  ++used_permit_count_;
}

void WriteBackLimiter::release_permit() {
  const std::lock_guard lock(mutex_);
  --used_permit_count_;
  permit_available_.notify_one();
}

void WriteBackLimiter::sample_load(uint64_t byte_count) {
  sampled_bytes_ += byte_count;
  if (!count_log_entries_ || sampled_bytes_ < kLoadSampleBytes) return;
  const uint64_t entry_count = count_log_entries_();
  const bool is_log_busy = entry_count - first_log_entry_count_ >
                           sampled_bytes_ / kMaximumChunkSize * kMaximumStreamEntriesPerChunk;
  // A burst ends sooner at the full depth, and its writer waits for it as much as for a commit.
  const bool is_saturated = !std::exchange(was_backlog_empty_, false);
  set_depth(is_log_busy && is_saturated ? options_.contended_depth_bytes
                                        : options_.normal_depth_bytes);
  first_log_entry_count_ = entry_count;
  sampled_bytes_ = 0;
  permit_available_.notify_all();
}

void WriteBackLimiter::set_depth(uint64_t depth_bytes) {
  permit_count_ = std::clamp<uint64_t>(depth_bytes / kMaximumChunkSize, 1, options_.writer_count);
  piece_bytes_ = std::min(depth_bytes / permit_count_, kMaximumPieceBytes);
}

uint64_t WriteBackLimiter::get_piece_bytes() {
  const std::lock_guard lock(mutex_);
  return may_be_slow_ && piece_bytes_ > kMaximumChunkSize ? kSlowDiskPieceBytes : piece_bytes_;
}

uint64_t WriteBackLimiter::get_piece_end(uint64_t offset) {
  const uint64_t piece_bytes = get_piece_bytes();
  return (offset / piece_bytes + 1) * piece_bytes;
}

}  // namespace reelfs::chunk
