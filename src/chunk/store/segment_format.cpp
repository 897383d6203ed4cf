#include "chunk/store/segment_format.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/codec.h"
#include "base/hash.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

// A header starts with three little-endian 32-bit fields. The checksum covers all that follows it.
constexpr size_t kChecksumPosition = 0;
constexpr size_t kVersionPosition = 4;
constexpr size_t kBodySizePosition = 8;
constexpr size_t kPrefixSize = 12;
constexpr size_t kMaximumBodySize = kMaximumBatchChunkCount * 1024;
// The body starts with its field count, which has one byte.
constexpr size_t kSegmentIdPosition = kPrefixSize + 1;
// The page cache fails a whole page for one bad sector.
constexpr uint64_t kSearchPageSize = 4096;
// At least the encoded segment id and offset of a header.
constexpr size_t kSearchOverlapSize = 20;

uint32_t load_prefix_field(std::string_view header, size_t position) {
  return boost::endian::load_little_u32(reinterpret_cast<const uint8_t*>(header.data()) + position);
}

void store_prefix_field(std::string& header, size_t position, uint32_t value) {
  boost::endian::store_little_u32(reinterpret_cast<uint8_t*>(header.data()) + position, value);
}

constexpr uint32_t count_blocks(uint32_t size) { return (size + kBlockSize - 1) / kBlockSize; }

bool is_entry_valid(const BatchEntry& entry) {
  return entry.chunk.size <= get_stored_size_limit(entry.chunk) &&
         entry.checksums.size() == count_blocks(entry.chunk.size) &&
         (!entry.label || !entry.label->ranges.empty());
}

}  // namespace

BlockChecksums compute_block_checksums(std::string_view data) {
  BlockChecksums checksums;
  checksums.reserve(count_blocks(data.size()));
  for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
    checksums.push_back(compute_crc32c(data.substr(offset, kBlockSize)));
  }
  return checksums;
}

std::string encode_batch_header(const BatchHeader& header) {
  std::string output(kPrefixSize, '\0');
  Encoder(output).write_value(header);
  store_prefix_field(output, kVersionPosition, kStoreFormatVersion);
  store_prefix_field(output, kBodySizePosition, output.size() - kPrefixSize);
  store_prefix_field(output, kChecksumPosition,
                     compute_crc32c(std::string_view(output).substr(kVersionPosition)));
  return output;
}

StoredBatch locate_chunks(BatchHeader header, size_t header_size) {
  StoredBatch batch{.end_offset = header.offset + header_size};
  batch.chunks.reserve(header.entries.size());
  for (BatchEntry& entry : header.entries) {
    ChunkLocation location{header.segment, batch.end_offset, entry.chunk.size,
                           std::move(entry.checksums)};
    if (entry.label) {
      location.label_size = static_cast<uint32_t>(encode_value(*entry.label).size());
      location.window_index = get_window_index(*entry.label);
    }
    batch.chunks.push_back({entry.chunk, std::move(location), std::move(entry.label)});
    batch.end_offset += entry.chunk.size;
  }
  return batch;
}

namespace {

// Each call of `read_next` returns up to the given number of further bytes of the header.
template <typename Reader>
Result<std::optional<StoredBatch>> parse_batch(SegmentId segment, uint64_t offset,
                                               Reader read_next) {
  ASSIGN_OR_RETURN(const Bytes prefix_bytes, read_next(kPrefixSize));
  const std::string_view prefix = prefix_bytes.get_view();
  if (prefix.size() < kPrefixSize) return std::nullopt;
  const size_t body_size = load_prefix_field(prefix, kBodySizePosition);
  if (body_size == 0 || body_size > kMaximumBodySize) return std::nullopt;

  ASSIGN_OR_RETURN(const Bytes body, read_next(body_size));
  const uint32_t checksum =
      compute_crc32c(body.get_view(), compute_crc32c(prefix.substr(kVersionPosition)));
  if (checksum != load_prefix_field(prefix, kChecksumPosition)) return std::nullopt;
  if (const uint32_t version = load_prefix_field(prefix, kVersionPosition);
      version > kStoreFormatVersion) {
    return make_error(ErrorCode::kNotSupported,
                      "chunk segment {} has format version {}; the newest supported is {}", segment,
                      version, kStoreFormatVersion);
  }

  Result<BatchHeader> header = decode_value<BatchHeader>(body.get_view());
  if (!header || header->segment != segment || header->offset != offset ||
      !std::ranges::all_of(header->entries, is_entry_valid)) {
    return std::nullopt;
  }
  return locate_chunks(std::move(*header), kPrefixSize + body_size);
}

}  // namespace

Result<std::optional<StoredBatch>> read_batch(File& file, SegmentId segment, uint64_t offset) {
  return parse_batch(segment, offset, [&](size_t length) {
    return file.read_at(std::exchange(offset, offset + length), length);
  });
}

Result<std::optional<uint64_t>> find_next_batch(File& file, SegmentId segment, uint64_t offset,
                                                bool& has_read_error) {
  ASSIGN_OR_RETURN(const uint64_t file_size, file.get_size());
  const std::string encoded_segment = encode_value(segment);
  bool has_readable_page = false;
  // The current page, and the end of the previous one.
  std::string window;
  for (uint64_t page_offset = offset / kSearchPageSize * kSearchPageSize; page_offset < file_size;
       page_offset += kSearchPageSize) {
    const Result<Bytes> page = file.read_at(page_offset, kSearchPageSize);
    window.erase(0, window.size() - (page ? std::min(window.size(), kSearchOverlapSize) : 0));
    has_read_error |= !page;
    if (has_error(page, ErrorCode::kIoError)) continue;
    RETURN_IF_ERROR(page);
    has_readable_page = true;
    const uint64_t window_offset = page_offset - window.size();
    window += page->get_view();
    for (size_t position = window.find(encoded_segment); position != std::string::npos;
         position = window.find(encoded_segment, position + 1)) {
      if (window_offset + position < offset + kSegmentIdPosition) continue;
      const uint64_t candidate = window_offset + position - kSegmentIdPosition;
      if (!std::string_view(window)
               .substr(position + encoded_segment.size())
               .starts_with(encode_value(candidate))) {
        continue;
      }
      const auto batch = read_batch(file, segment, candidate);
      has_read_error |= !batch;
      if (has_error(batch, ErrorCode::kIoError)) continue;
      RETURN_IF_ERROR(batch);
      if (*batch) return candidate;
    }
  }
  if (!has_readable_page) RETURN_IF_ERROR(file.read_at(0, 1));
  return std::nullopt;
}

Result<std::vector<StoredBatch>> parse_batch_headers(const Bytes& headers, SegmentId segment) {
  std::vector<StoredBatch> batches;
  size_t position = 0;
  const auto read_next = [&](size_t length) -> Result<Bytes> {
    length = std::min(length, headers.size() - position);
    return headers.get_slice(std::exchange(position, position + length), length);
  };
  while (position < headers.size()) {
    ASSIGN_OR_RETURN(
        std::optional<StoredBatch> batch,
        parse_batch(segment, batches.empty() ? 0 : batches.back().end_offset, read_next));
    if (!batch) return make_error(ErrorCode::kCorruptData);
    batches.push_back(std::move(*batch));
  }
  return batches;
}

Result<Bytes> read_verified_range(File& file, const ChunkLocation& location, uint32_t offset,
                                  uint32_t length) {
  REELFS_CHECK(location.checksums.size() == count_blocks(location.size) &&
                   uint64_t{offset} + length <= location.size,
               "cannot verify offset={} length={} of a chunk with size={} checksum_count={}",
               offset, length, location.size, location.checksums.size());
  const uint32_t first_block = offset / kBlockSize;
  const uint32_t begin = first_block * kBlockSize;
  const uint32_t end = std::min(count_blocks(offset + length) * kBlockSize, location.size);
  ASSIGN_OR_RETURN(const Bytes blocks, file.read_at(location.offset + begin, end - begin));
  if (blocks.size() != end - begin) {
    return make_error(ErrorCode::kCorruptData, "chunk segment {} ends before offset {}",
                      location.segment, location.offset + end);
  }
  const BlockChecksums checksums = compute_block_checksums(blocks.get_view());
  if (!std::equal(checksums.begin(), checksums.end(), location.checksums.begin() + first_block) &&
      !is_bug_planted("chunk.skip_checksum")) {
    record_coverage("chunk.checksum_mismatch");
    return make_error(ErrorCode::kCorruptData,
                      "checksum mismatch in chunk segment {} between offsets {} and {}",
                      location.segment, location.offset + begin, location.offset + end);
  }
  return blocks.get_slice(offset - begin, length);
}

}  // namespace reelfs::chunk
