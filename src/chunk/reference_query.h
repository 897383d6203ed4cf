// The question with which the controller learns from a shard what chunk groups must contain.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "chunk/chunk_reference.h"
#include "rpc/method.h"

namespace reelfs::chunk {

struct ChunkReferencePage {
  std::vector<ChunkReference> chunks;
  // Unset in the last page.
  std::optional<std::string> next_cursor;
};

// Sent as ShardRequest. Scans a bounded part of the blocks of the shard's files and snapshots, and
// returns their chunks in `groups`. Those of blocks that are being erased may be garbage.
struct ListChunkReferencesRequest {
  static constexpr MethodId kMethod{293};
  using Response = ChunkReferencePage;

  // Sorted.
  std::vector<ChunkGroupId> groups;
  // Empty for the first page.
  std::string cursor;
};

}  // namespace reelfs::chunk
