// The content of segment files; see docs/formats/chunks.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "chunk/chunk_label.h"
#include "runtime/disk.h"

namespace reelfs::chunk {

using SegmentId = StrongId<struct SegmentIdTag, uint64_t>;

// The segment ids from `begin` up to, and excluding, `end`.
struct SegmentRange {
  SegmentId begin;
  SegmentId end;
};

inline constexpr uint32_t kStoreFormatVersion = 1;
// Each block of a chunk has its own checksum, so that a small read verifies little.
inline constexpr uint32_t kBlockSize = 64U << 10;
inline constexpr size_t kMaximumBatchChunkCount = 1024;
// A batch ends with the chunk whose label reaches this total.
inline constexpr size_t kBatchLabelledRangeLimit = 4096;

using BlockChecksums = std::vector<uint32_t>;

struct BatchEntry {
  ChunkReference chunk;
  BlockChecksums checksums;
  // From feature version 4.
  std::optional<ChunkLabel> label;
};

// Precedes the data of the chunks that one fdatasync covers.
struct BatchHeader {
  // The header's own position, which distinguishes it from stale disk content.
  SegmentId segment;
  uint64_t offset = 0;
  std::vector<BatchEntry> entries;
};

struct ChunkLocation {
  SegmentId segment;
  uint64_t offset = 0;
  uint32_t size = 0;
  BlockChecksums checksums;
  // The encoded size of the label, or 0, and its get_window_index. From feature version 4.
  uint32_t label_size = 0;
  uint64_t window_index = 0;

  friend bool operator==(const ChunkLocation&, const ChunkLocation&) = default;
};

struct LocatedChunk {
  ChunkReference chunk;
  ChunkLocation location;
  std::optional<ChunkLabel> label;
};

struct StoredBatch {
  std::vector<LocatedChunk> chunks;
  uint64_t end_offset = 0;
};

BlockChecksums compute_block_checksums(std::string_view data);
std::string encode_batch_header(const BatchHeader& header);
// Returns the positions of the chunks behind a header whose encoding has `header_size` bytes.
StoredBatch locate_chunks(BatchHeader header, size_t header_size);

// Reads the header at `offset`, and no chunk data. Returns nothing at the end of the file and at a
// torn or damaged header. Fails with kNotSupported for a newer format.
Result<std::optional<StoredBatch>> read_batch(File& file, SegmentId segment, uint64_t offset);
// Returns the offset of the first intact header from `offset` on, and skips unreadable pages. Fails
// if no page is readable, not even the first of the file, since the whole disk may be detached.
// Sets `has_read_error` if it skips anything.
Result<std::optional<uint64_t>> find_next_batch(File& file, SegmentId segment, uint64_t offset,
                                                bool& has_read_error);
// Returns the batches that the concatenated `headers` of `segment` describe.
Result<std::vector<StoredBatch>> parse_batch_headers(const Bytes& headers, SegmentId segment);

// Reads part of a chunk. Fails with kCorruptData if a block that overlaps the range is damaged.
Result<Bytes> read_verified_range(File& file, const ChunkLocation& location, uint32_t offset,
                                  uint32_t length);

}  // namespace reelfs::chunk
