// The keys of the chunk index in the key-value store; see docs/formats/chunks.md.
#pragma once

#include <boost/endian/conversion.hpp>
#include <initializer_list>
#include <string>
#include <string_view>

#include "chunk/chunk_reference.h"
#include "chunk/store/segment_format.h"

namespace reelfs::chunk {

// The values are stored. The comments give the key's integers and the row type.
enum class IndexTable : uint8_t {
  kVersion = 1,           // none: uint32_t
  kSegment = 2,           // segment: SegmentSummary
  kBucket = 3,            // group, bucket: BucketSummary
  kChunk = 4,             // group, nonce, inode, epoch: ChunkLocation
  kUncheckedSegment = 5,  // segment: empty
  kBatch = 6,             // segment, end offset or 0, page: std::vector<ChunkReference>
  kRecheck = 7,           // none: RecheckProgress
  // Earlier releases ignore it.
  kUnreadRange = 8,  // segment, begin offset, end offset: empty
  // From feature version 4.
  kLabel = 9,  // inode, window index, nonce, epoch, group: LabelledChunk
};

inline constexpr char kIndexKeyPrefix = '\xfc';
inline constexpr size_t kIndexKeyHeaderSize = 2;

inline std::string make_index_key(IndexTable table, std::initializer_list<uint64_t> integers = {}) {
  std::string key(kIndexKeyHeaderSize + integers.size() * sizeof(uint64_t), kIndexKeyPrefix);
  key[1] = static_cast<char>(table);
  auto* position = reinterpret_cast<uint8_t*>(key.data()) + kIndexKeyHeaderSize;
  for (const uint64_t integer : integers) {
    boost::endian::store_big_u64(position, integer);
    position += sizeof(uint64_t);
  }
  return key;
}

inline std::string make_table_end_key(IndexTable table) {
  return make_index_key(static_cast<IndexTable>(static_cast<uint8_t>(table) + 1));
}

inline std::string make_segment_key(SegmentId segment) {
  return make_index_key(IndexTable::kSegment, {segment.value});
}

inline std::string make_unchecked_segment_key(SegmentId segment) {
  return make_index_key(IndexTable::kUncheckedSegment, {segment.value});
}

inline uint64_t parse_index_key(std::string_view key, size_t integer_index) {
  return boost::endian::load_big_u64(reinterpret_cast<const uint8_t*>(key.data()) +
                                     kIndexKeyHeaderSize + integer_index * sizeof(uint64_t));
}

inline std::string make_chunk_key(ChunkGroupId group, const ChunkId& id) {
  return make_index_key(IndexTable::kChunk,
                        {group.value, id.nonce, id.inode.value, id.epoch.value});
}

inline std::string make_label_key(const ChunkReference& chunk, const ChunkLocation& location) {
  return make_index_key(IndexTable::kLabel,
                        {chunk.id.inode.value, location.window_index, chunk.id.nonce,
                         chunk.id.epoch.value, chunk.group.value});
}

inline ChunkReference parse_chunk_key(std::string_view key, uint32_t size) {
  return {.id = {.inode = InodeId(parse_index_key(key, 2)),
                 .epoch = WriteEpoch(parse_index_key(key, 3)),
                 .nonce = parse_index_key(key, 1)},
          .group = ChunkGroupId(parse_index_key(key, 0)),
          .size = size};
}

}  // namespace reelfs::chunk
