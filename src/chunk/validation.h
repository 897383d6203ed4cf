// Argument checks that chunk clients and servers share.
#pragma once

#include "base/result.h"
#include "chunk/messages.h"

namespace reelfs::chunk {

inline Status check_chunk_size(size_t size, size_t limit = kMaximumChunkSize) {
  if (size > 0 && size <= limit) return {};
  return make_error(ErrorCode::kInvalidArgument, "chunk size {} is not between 1 and {}", size,
                    limit);
}

inline Status check_chunk_range(const ChunkReference& chunk, uint32_t offset, uint32_t length) {
  const size_t limit = chunk.encoding == ChunkEncoding::kReedSolomon
                           ? size_t{chunk.data_fragment_count} * kMaximumChunkSize
                           : get_stored_size_limit(chunk);
  if (uint64_t{offset} + length <= chunk.size) return check_chunk_size(chunk.size, limit);
  return make_error(ErrorCode::kInvalidArgument, "offset={} and length={} exceed chunk.size={}",
                    offset, length, chunk.size);
}

inline Status check_list_length(size_t length) {
  if (length <= kMaximumListLength) return {};
  return make_error(ErrorCode::kInvalidArgument, "list length {} exceeds the limit of {}", length,
                    kMaximumListLength);
}

inline Status check_label(const ChunkLabel& label) {
  if (label.ranges.empty()) return make_error(ErrorCode::kInvalidArgument, "label.ranges is empty");
  return check_list_length(label.ranges.size());
}

}  // namespace reelfs::chunk
